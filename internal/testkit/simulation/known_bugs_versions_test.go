package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/knownbug"
)

// matchCommits concerns the commits for which isMatch holds.
func matchCommits(action rpctest.Action, isMatch func(rpctest.Envelope, *diskapi.CommitRequest) bool) rule {
	return matchRequests(action, diskapi.Commit.ID, func(e rpctest.Envelope) bool {
		var request diskapi.CommitRequest
		_, err := request.UnmarshalMsg(e.Payload)
		return err == nil && isMatch(e, &request)
	})
}

// checkObject returns an error that begins with description unless scriptKey has a current object.
func (s *expiryScript) checkObject(description string) error {
	_, err := s.getObjects().Head(s.ctx, expiryBucket, scriptKey)
	if errors.Is(err, object.ErrNotFound) {
		return fmt.Errorf("%s: %w", description, err)
	}
	s.requireNoError(err)
	return nil
}

// Releases before 0.4.0 stored the time of the gateway. This one stores the same record only if every clock is behind.
func TestKnownBugObjectOfASlowGatewayOfAnEarlierReleaseExpiresEarly(t *testing.T) {
	t.Parallel()
	var violation error
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.setLifecycle(currentRule)
		s.advanceClocks(-dueAge)
		s.putVersion(scriptKey)
		s.advanceClocks(dueAge)
		s.runScan()
		violation = s.checkObject("the object has expired directly after its write")
	})
	knownbug.ReportOutcome(t, "expiry-old-clock", violation)
}

// TestRestorePausesExpiry has the same steps with a copy that the nodes recognize.
func TestKnownBugBlockSnapshotAppliesItsLifecycleRules(t *testing.T) {
	t.Parallel()
	var violation error
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.setLifecycle(currentRule)
		s.putVersion(scriptKey)
		restoreMachines := s.backUpMachines(s.machines...)
		s.setLifecycle()
		s.advanceClocks(dueAge)
		s.crashMachines(s.machines...)
		restoreMachines()
		s.startAllAndWait()
		s.runScan()
		violation = s.checkObject("a rule that was removed after the snapshot has deleted the object")
	})
	knownbug.ReportOutcome(t, "expiry-snapshot", violation)
}

// The new rules are decided, and the fence of the old ones reaches no disk.
func TestKnownBugExpiryOutlastsAFailedChangeOfRules(t *testing.T) {
	t.Parallel()
	var violation error
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.setLifecycle(currentRule)
		s.putVersion(scriptKey)
		s.advanceClocks(dueAge)
		var isStalled atomic.Bool
		s.setRules(matchCommits(rpctest.Hold, func(e rpctest.Envelope, _ *diskapi.CommitRequest) bool {
			isStalled.CompareAndSwap(false, e.From == 4)
			return e.From == 4
		}), matchCommits(rpctest.Drop, func(_ rpctest.Envelope, request *diskapi.CommitRequest) bool {
			return request.Key.Space() == record.SpaceFence
		}))
		waitForScan := startTask(func() bool { return s.scanOn(4) == nil })
		s.waitUntil("the scan stalls", isStalled.Load)
		ctx, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
		defer cancel()
		changeErr := s.getProcess(0).Buckets.SetSetting(ctx, expiryBucket, bucket.SettingLifecycle, "")
		current, err := s.getProcess(1).Buckets.Get(s.ctx, expiryBucket)
		if s.requireNoError(err); changeErr == nil || current.Settings.Get(bucket.SettingLifecycle) != "" || s.checkObject("") != nil {
			t.Fatalf("expected a failed change that has removed the rules, and the object; actual error %v, bucket %+v", changeErr, current)
		}
		s.setRules()
		waitForScan()
		violation = s.checkObject("a rule has deleted the object after a read of the bucket had no rule")
	})
	knownbug.ReportOutcome(t, "expiry-failed-change", violation)
}

func TestKnownBugConcurrentSelfCopiesOfAVersionFail(t *testing.T) {
	t.Parallel()
	var violation error
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.putVersion(scriptKey)
		var copies errgroup.Group
		for range 16 {
			copies.Go(func() error {
				_, err := s.getObjects().Copy(s.ctx, expiryBucket, scriptKey, object.CopyRequest{
					SourceBucket: expiryBucket, SourceKey: scriptKey,
					Transfer: func(source *object.Reader, put func(object.Metadata, object.Body) error) error {
						return put(nil, object.Body{Reader: source, Size: source.Info.Size})
					},
				})
				return err
			})
		}
		violation = copies.Wait()
	})
	knownbug.ReportOutcome(t, "versions-self-copies", violation)
}
