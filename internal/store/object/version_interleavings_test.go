package object

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// An operation is one of these, or the removal of the initial version with that index. operationExpire expires the oldest
// version, and all others are its witnesses.
const operationExpire, operationPut, operationDelete = -3, -2, -1

// stepFault is what happens to one step of the first operation. A step is a commit or a promise.
type stepFault string

const (
	// faultPartial delivers the step only to disk 0, and ends the operation.
	faultPartial stepFault = "partial"
	// faultLagging is faultPartial while disk 3 misses all steps. An abandoned attempt of the second operation follows, and then healing.
	faultLagging stepFault = "lagging"
	// faultLate delivers the step after the second operation, and ends the first.
	faultLate stepFault = "late"
	// faultStalled is faultLate, but the operation goes on.
	faultStalled stepFault = "stalled"
)

// interleaving is one case on a 3+1 set.
type interleaving struct {
	*fixture
	first, second int
	// initial has the versions before both operations, oldest first.
	initial []Examined
}

// writeHistory enables versioning, and writes an object for each 'v' of kinds and a marker for each 'm'. The result is oldest first.
func (f *fixture) writeHistory(kinds string) []Examined {
	f.enableVersioning()
	for _, kind := range kinds {
		if kind == 'v' {
			f.putVersion(newData(1))
		} else {
			f.addMarker()
		}
	}
	return f.readHistory()
}

// readHistory returns the versions, oldest first. It fails if the key has some, but neither an object nor a marker on top.
func (f *fixture) readHistory() (history []Examined) {
	f.Helper()
	current := f.getBucket()
	f.check(f.store.VisitHistory(f.Context(), current, "key", func(version Examined) bool {
		history = slices.Insert(history, 0, version)
		return true
	}))
	if entries := f.examineRecords(ExaminedEntry); len(history) == 0 && len(entries) != 0 {
		f.Fatalf("the key has version %v, but no current object and no marker", entries[0].VersionID)
	}
	return history
}

func (c *interleaving) readIDs() (ids []record.VersionID) {
	c.Helper()
	for _, version := range c.readHistory() {
		ids = append(ids, version.VersionID)
	}
	return ids
}

func (c *interleaving) runOperation(ctx context.Context, store *Store, operation int) error {
	switch operation {
	case operationPut:
		_, err := store.Put(ctx, testBucket, "key", nil, newBody(newData(1)))
		return err
	case operationDelete:
		return store.Delete(ctx, testBucket, "key")
	case operationExpire:
		current, err := store.options.Buckets.Get(ctx, testBucket)
		if err != nil {
			return err
		}
		witnesses := slices.Clone(c.initial[1:])
		slices.Reverse(witnesses)
		return store.ExpireVersion(ctx, current, c.initial[0], witnesses)
	}
	return store.RemoveVersion(ctx, testBucket, "key", c.initial[operation].VersionID, Removal{})
}

// describeStep returns "" unless envelope is the request of a commit or of a promise.
func describeStep(envelope rpctest.Envelope) string {
	if commit := decodeCommit(envelope); commit != nil {
		return fmt.Sprint("commit", commit.Key, commit.Record.Version)
	}
	var inspection diskapi.InspectKeyRequest
	if envelope.Method == diskapi.InspectKey.ID && !envelope.IsReply {
		if _, err := inspection.UnmarshalMsg(envelope.Payload); err == nil && inspection.Promise.Counter != 0 {
			return fmt.Sprint("promise", inspection.Key, inspection.Promise)
		}
	}
	return ""
}

// startFirstOperation applies fault to the step with stepIndex. wait is nil if the operation has fewer steps.
func (c *interleaving) startFirstOperation(fault stepFault, stepIndex int) (wait func() error) {
	ctx, cancel := context.WithCancel(c.Context())
	c.Cleanup(cancel)
	var mutex sync.Mutex
	var steps []string
	c.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		step := describeStep(envelope)
		if step == "" {
			return rpctest.Deliver
		}
		mutex.Lock()
		defer mutex.Unlock()
		if !slices.Contains(steps, step) {
			steps = append(steps, step)
		}
		index := slices.Index(steps, step)
		if index >= stepIndex && fault != faultStalled {
			cancel()
		}
		switch {
		case index == stepIndex && (fault == faultLate || fault == faultStalled):
			return rpctest.Hold
		case index < stepIndex && (fault != faultLagging || envelope.To != 3), index == stepIndex && envelope.To == 0:
			return rpctest.Deliver
		}
		return rpctest.Drop
	})
	results := make(chan error, 1)
	go func() { results <- c.runOperation(ctx, c.newGateway(Options{}), c.first) }()
	time.Sleep(200 * time.Millisecond)
	mutex.Lock()
	defer mutex.Unlock()
	if len(steps) <= stepIndex {
		c.check(<-results)
		return nil
	}
	return func() error { return <-results }
}

func (f *fixture) isolateDisk(index layout.NodeIndex) {
	f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.To == index {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
}

// copyRecords writes every record of each of the disks back to the others, promises included, as healing does.
func (f *fixture) copyRecords(indexes ...layout.DiskIndex) {
	f.Helper()
	var items []diskapi.WriteBackItem
	for _, index := range indexes {
		id := layout.DiskID{Index: index}
		scanned, err := diskapi.Scan.Call(f.Context(), f.Client, f.Layout.GetNode(id), &diskapi.ScanRequest{
			Disks: []layout.DiskID{id}, Start: record.Key(record.SpaceRetiredID), End: record.Key(record.SpacePromise + 1), Limit: 1000, AllowsNonVoting: true,
		})
		f.check(err)
		for reader := record.NewRunReader(scanned.Results[0].Run); reader.Next(); {
			items = append(items, diskapi.WriteBackItem{Key: record.Key(reader.Key), Record: reader.Record, HolderBoots: scanned.Results[0].State.KnownBoots})
		}
	}
	for _, index := range indexes {
		id := layout.DiskID{Index: index}
		_, err := diskapi.WriteBack.Call(f.Context(), f.Client, f.Layout.GetNode(id), &diskapi.WriteBackRequest{Disk: id, Items: items})
		f.check(err)
	}
}

// checkSecondOperation lets the second operation succeed without disk 0, and then requires that the first changes the history
// only as a failed request may.
func (c *interleaving) checkSecondOperation(fault stepFault, waitForFirst func() error) {
	c.isolateDisk(0)
	if fault == faultLagging && c.second >= 0 {
		ctx, cancel := context.WithTimeout(c.Context(), 100*time.Millisecond)
		defer cancel()
		_ = c.runOperation(ctx, c.newGateway(Options{}), c.second)
	}
	if fault == faultLagging {
		c.copyRecords(1, 2, 3)
	}
	c.check(c.runOperation(c.Context(), c.store, c.second))
	before := c.readIDs()
	c.Network.SetFilter(nil)
	c.Network.ReleaseHeld()
	firstErr := waitForFirst()
	time.Sleep(100 * time.Millisecond)
	c.copyRecords(0, 1, 2, 3)
	c.readHistory()
	// A further write and its removal uncover a hidden marker.
	c.removeVersion(c.putVersion(newData(2)))
	after := c.readIDs()
	mayGoOn := fault == faultStalled
	for position, id := range after {
		isOwnWrite := mayGoOn && firstErr == nil && (c.first == operationPut || c.first == operationDelete) && position == len(after)-1
		if !slices.Contains(before, id) && !isOwnWrite {
			c.Fatalf("version %v has appeared: before=%v, after=%v, firstErr=%v", id, before, after, firstErr)
		}
	}
	for _, id := range before {
		// A client's removal of an object may still take effect, and so may an expiry while it has all its witnesses.
		mayVanish := c.first >= 0 && id == c.initial[c.first].VersionID && (mayGoOn || !id.IsMarker) ||
			c.first == operationExpire && id == c.initial[0].VersionID && c.second < 0 && !errors.Is(firstErr, ErrNotExpired)
		if !slices.Contains(after, id) && !mayVanish {
			c.Fatalf("version %v has vanished: before=%v, after=%v, firstErr=%v", id, before, after, firstErr)
		}
	}
	for index, version := range c.initial {
		isFirstTarget := index == c.first || index == 0 && c.first == operationExpire
		isRemoved := index == c.second || isFirstTarget && firstErr == nil
		if isPresent := slices.Contains(after, version.VersionID); isPresent && isRemoved || !isPresent && !isRemoved && !isFirstTarget {
			c.Fatalf("initial version %d: isPresent=%t, after=%v, firstErr=%v", index, isPresent, after, firstErr)
		}
	}
}

// Each operation meets each fault at each of its steps, and a second operation then succeeds.
func TestInterleavedVersionOperationsDoNotChangeLaterHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, kinds := range []string{"v", "vv", "vm", "vmm", "vmv", "vvm", "vvv", "mvv"} {
		for _, fault := range []stepFault{faultPartial, faultLagging, faultLate, faultStalled} {
			t.Run(fmt.Sprint(kinds, ",", fault), func(t *testing.T) {
				t.Parallel()
				for first := operationExpire; first < len(kinds); first++ {
					for second := operationPut; second < len(kinds) && (first != operationExpire || len(kinds) > 1); second++ {
						runInterleavings(t, kinds, fault, first, second)
					}
				}
			})
		}
	}
}

func runInterleavings(t *testing.T, kinds string, fault stepFault, first, second int) {
	for stepIndex, hasStep := 0, true; hasStep; stepIndex++ {
		hasStep = false
		t.Run(fmt.Sprintf("first=%d,second=%d,step=%d", first, second, stepIndex), func(t *testing.T) {
			runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{SmallObjectBytes: 16 << 10}, func(f *fixture) {
				tested := &interleaving{fixture: f, first: first, second: second, initial: f.writeHistory(kinds)}
				if waitForFirst := tested.startFirstOperation(fault, stepIndex); waitForFirst != nil {
					hasStep = true
					tested.checkSecondOperation(fault, waitForFirst)
				}
			})
		})
	}
}
