package bucket

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

func expectRecentSetting(t *testing.T, store *Store, expected string, expectedErr error) {
	t.Helper()
	settings, err := store.GetRecentSettings(t.Context(), "name", false)
	if actual := settings.Get(SettingCORS); actual != expected || !errors.Is(err, expectedErr) {
		t.Fatalf("expected the setting %q and error %v, actual %q and %v", expected, expectedErr, actual, err)
	}
}

func TestSlotFormats(t *testing.T) {
	const fields = "01" + "0000000000000007" + "0000000000000002" + "00000000000003e8" + "0000000000000009"
	for text, expected := range map[string]string{
		"01" + fields: "", "02" + fields + "010000000161": "a",
		"02" + fields: "malformed", "01" + fields + "010000000161": "malformed", "03" + fields: "malformed", "01": "malformed",
		"02" + fields + "010000000261": "malformed", "02" + fields + "ff0000000161": "malformed", "02" + fields + "010000000161010000000162": "malformed",
	} {
		encoded, err := hex.DecodeString(text)
		expectError(t, err, nil)
		decoded, err := decodeSlot("name", 1, encoded)
		if expected == "malformed" {
			expectError(t, err, record.ErrMalformed)
		} else if err != nil || decoded.bucket.ID != 7 || decoded.bucket.Settings.Get(SettingCORS) != expected || hex.EncodeToString(decoded.encode()) != text {
			t.Errorf("%s: expected the setting %q and the same encoding, actual %+v, error=%v", text, expected, decoded, err)
		}
	}
}

func TestSettingHoldsEverywhereOnceAcknowledgedAndEndsWithItsBucket(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		ctx, store, other := t.Context(), newGateway(cluster, 0), newGateway(cluster, -time.Hour)
		expectRecentSetting(t, other, "", nil)
		expectError(t, store.SetSetting(ctx, "name", SettingCORS, "first"), ErrNotFound)
		expectError(t, store.Create(ctx, "name"), nil)
		for _, value := range []string{"first", "", "last"} {
			expectError(t, store.SetSetting(ctx, "name", SettingCORS, value), nil)
			expectRecentSetting(t, other, value, nil)
		}
		// A repeated creation and an aborted deletion keep it.
		expectError(t, store.Create(ctx, "name"), nil)
		latest, err := store.readLatest(ctx, "name")
		expectError(t, err, nil)
		_, _, err = store.swap(ctx, latest, latest.bucket.withState(stateDeleting))
		expectError(t, errors.Join(err, store.Create(ctx, "name")), nil)
		time.Sleep(settingsLifetime)
		expectRecentSetting(t, other, "last", nil)

		expectError(t, store.Delete(ctx, "name"), nil)
		expectRecentSetting(t, other, "", nil)
		expectError(t, store.Create(ctx, "name"), nil)
		time.Sleep(settingsLifetime)
		expectRecentSetting(t, other, "", nil)
	})
}

func TestConcurrentChangesOfASettingAllSucceed(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		const changeCount = 20
		cluster.Network.SetConditions(reorderingNetwork)
		stores := []*Store{newGateway(cluster, 0), newGateway(cluster, 0)}
		expectError(t, errors.Join(stores[0].Create(t.Context(), "name"), stores[0].Create(t.Context(), "name-2")), nil)
		var changes sync.WaitGroup
		errs := make([]error, changeCount)
		for index := range changeCount {
			changes.Go(func() { errs[index] = stores[index%2].SetSetting(t.Context(), "name", SettingCORS, fmt.Sprint(index)) })
		}
		changes.Wait()
		expectError(t, errors.Join(errs...), nil)
		latest, err := stores[0].readLatest(t.Context(), "name")
		page, listErr := stores[1].List(t.Context(), Query{})
		if err != nil || listErr != nil || latest.number != 1+changeCount || len(page.Buckets) != 2 || page.Buckets[0] != latest.bucket {
			t.Fatalf("expected one slot for each change, and the newest in the list, actual %+v and %+v, errors %v and %v", latest, page, err, listErr)
		}
	})
}

// waitingProxiedClient is a waitingClient behind a proxy that does not see its close.
type waitingProxiedClient struct {
	waitingClient
	deferredCheck func(context.Context) error
}

func (c *waitingProxiedClient) QueryClient(context.Context, time.Duration) (liveness.Status, error) {
	return c.Observe(), nil
}

func (c *waitingProxiedClient) ExtrapolateStatus() liveness.Status { return c.Observe() }

func (c *waitingProxiedClient) SwapDeferredCheck(check func(context.Context) error) (previous func(context.Context) error) {
	previous, c.deferredCheck = c.deferredCheck, check
	return previous
}

// The abandoned request's gateway is paused after each of its round trips in turn.
func TestAbandonedChangeOfASettingDoesNotUndoALaterRequest(t *testing.T) {
	removeSetting := func(t *testing.T, store *Store) error { return store.SetSetting(t.Context(), "name", SettingCORS, "") }
	replaceBucket := func(t *testing.T, store *Store) error {
		return errors.Join(store.Delete(t.Context(), "name"), store.Create(t.Context(), "name"))
	}
	for name, test := range map[string]struct {
		runLater  func(*testing.T, *Store) error
		isProxied bool
	}{
		"removal": {removeSetting, false}, "removal, proxied": {removeSetting, true},
		"new bucket": {replaceBucket, false}, "new bucket, proxied": {replaceBucket, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
				const delay = time.Millisecond
				healthy, paused := newPausableGateways(t, cluster, delay)
				for pauseTime := time.Duration(0); pauseTime < 50*delay; pauseTime += 2 * delay {
					var client liveness.Observer = waitingClient(time.Now())
					if test.isProxied {
						client = &waitingProxiedClient{waitingClient: waitingClient(time.Now())}
					}
					finished := make(chan error)
					go func() {
						finished <- paused.SetSetting(liveness.NewContext(t.Context(), client), "name", SettingCORS, "abandoned")
					}()
					time.Sleep(pauseTime)
					cluster.Network.Pause(0)
					time.Sleep(time.Second)
					expectError(t, test.runLater(t, healthy), nil)
					cluster.Network.Resume(0)
					<-finished
					if current, err := healthy.Get(t.Context(), "name"); err != nil || current.Settings != "" {
						t.Fatalf("pauseTime=%v: expected no settings, actual %q, error=%v", pauseTime, current.Settings, err)
					}
				}
			})
		})
	}
}

func TestRepairOfCopiesSkipsOlderSlots(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		const changeCount = 40
		ctx, store := t.Context(), newGateway(cluster, 0)
		expectError(t, store.Create(ctx, "name"), nil)
		for range changeCount {
			expectError(t, store.SetSetting(ctx, "name", SettingCORS, strings.Repeat("v", MaxSettingSize)), nil)
		}
		latest, err := store.readLatest(ctx, "name")
		expectError(t, err, nil)
		latest.number, latest.proposer = latest.number+1, newRandomID()
		home := store.locateName("name")
		_, err = store.client.WriteRecord(ctx, quorum.Target{Set: home, Key: newDecisionKey("name", latest.number)}, record.KindValue, latest.encode())
		expectError(t, err, nil)

		var byteCount atomic.Int64
		cluster.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			byteCount.Add(int64(len(message.Payload)))
			return rpctest.Deliver
		})
		expectError(t, store.RepairCopies(ctx, home), nil)
		if limit := int64(changeCount / 2 * MaxSettingSize); byteCount.Load() > limit {
			t.Errorf("expected at most %d bytes between nodes, actual %d", limit, byteCount.Load())
		}
		copies, err := store.readCatalog(ctx, store.listCopySets(home)[0], record.SpaceBucketCopy)
		if actual := copies.newest["name"].number; err != nil || actual != latest.number {
			t.Errorf("expected a copy of slot %d, actual slot %d, error=%v", latest.number, actual, err)
		}
	})
}

func TestInventedNamesDoNotExcludeOtherLookups(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		ctx, store := t.Context(), newGateway(cluster, 0)
		expectError(t, errors.Join(store.Create(ctx, "name"), store.SetSetting(ctx, "name", SettingCORS, "value")), nil)
		expectRecentSetting(t, store, "value", nil)
		time.Sleep(settingsLifetime)
		startTime, readCount := time.Now(), 0
		for index := range 10 * unknownNameReadRate {
			if _, err := store.GetRecentSettings(ctx, fmt.Sprint("invented", index), false); !errors.Is(err, ErrTooManyLookups) {
				readCount++
			}
		}
		if limit := int(unknownNameReadRate * (1 + time.Since(startTime).Seconds())); readCount > limit {
			t.Errorf("expected at most %d reads, actual %d", limit, readCount)
		}
		expectRecentSetting(t, store, "value", nil)
		_, err := store.GetRecentSettings(ctx, "authorized", true)
		expectError(t, err, nil)
	})
}

func TestSettingsWithoutAQuorumAreAnError(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		store := newGateway(cluster, 0)
		expectError(t, errors.Join(store.Create(t.Context(), "name"), store.SetSetting(t.Context(), "name", SettingCORS, "value")), nil)
		expectRecentSetting(t, store, "value", nil)
		cluster.Network.Pause(0)
		cluster.Network.Pause(1)
		expectRecentSetting(t, store, "value", nil)
		time.Sleep(settingsLifetime)
		expectRecentSetting(t, store, "value", quorum.ErrNoQuorum)
		cluster.Network.Resume(0)
		cluster.Network.Resume(1)
		time.Sleep(time.Minute)
		expectRecentSetting(t, store, "value", nil)
	})
}
