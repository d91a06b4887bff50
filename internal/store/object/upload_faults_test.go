package object

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/store/bucket"
)

func TestCompletionDoesNotWaitForAnUnreachableHolderOfItsPart(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		uploadID, data := f.createUpload("key"), newData(5000)
		f.StopNode(0)
		completion := f.putParts("key", uploadID, data)
		f.StartNode(0)
		time.Sleep(time.Minute)
		f.Network.Pause(1)
		start := time.Now()
		if f.check(f.complete("key", uploadID, completion)); time.Since(start) > 2*time.Second {
			f.Errorf("the completion took %v of simulated time", time.Since(start))
		}
		f.expectContent("key", data)
	})
}

// The commit reaches two disks, a PUT replaces it, and a repeat ends the upload before the other disks refuse the commit.
func TestCompletionThatMayHaveCountedIsNotRefused(t *testing.T) {
	t.Parallel()
	checkReplacedCompletion(t, func(f *fixture, _ string) { f.Network.ReleaseHeld() })
}

// As above, but new lifecycle rules fence the bucket's generation after that refusal, so the completion starts over.
func TestCompletionThatMayHaveCountedIsNotRefusedInTheNextGeneration(t *testing.T) {
	t.Parallel()
	checkReplacedCompletion(t, func(f *fixture, uploadID string) {
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.Read.ID && !envelope.IsReply && bytes.Contains(envelope.Payload, []byte(uploadID)) {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		f.Network.ReleaseHeld()
		time.Sleep(100 * time.Millisecond)
		f.check(f.store.options.Buckets.SetSetting(f.Context(), testBucket, bucket.SettingLifecycle, "rules"))
		f.Network.SetFilter(nil)
		f.Network.ReleaseHeld()
	})
}

// confirmableClient is a waitingClient until isConfirmed is set, and has no wait time afterwards.
type confirmableClient struct {
	waitingClient
	isConfirmed atomic.Bool
}

func (c *confirmableClient) Observe() liveness.Status {
	if c.isConfirmed.Load() {
		return liveness.Status{}
	}
	return c.waitingClient.Observe()
}

// A PUT replaces the object before its commit, so the decision alone completes the upload. New lifecycle rules then
// make the completion start over, and it meets that decision.
func TestCompletionIsNotRefusedByItsOwnDecision(t *testing.T) {
	t.Parallel()
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		uploadID := f.createUpload("key")
		completion := f.putParts("key", uploadID, newData(1))
		holdRequests := func(method rpc.MethodID, text string) {
			f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
				if envelope.Method == method && !envelope.IsReply && bytes.Contains(envelope.Payload, []byte(text)) {
					return rpctest.Hold
				}
				return rpctest.Deliver
			})
		}
		target, _ := f.readStored()
		holdRequests(diskapi.Prepare.ID, string(target.Key))
		results := make(chan error, 1)
		client := &confirmableClient{waitingClient: waitingClient(time.Now())}
		go func() {
			_, err := f.store.CompleteUpload(liveness.NewContext(f.Context(), client), testBucket, "key", uploadID, completion)
			results <- err
		}()
		time.Sleep(time.Second)
		f.Network.SetFilter(nil)
		f.put("key", newData(2))
		holdRequests(diskapi.Read.ID, uploadID)
		f.Network.ReleaseHeld()
		time.Sleep(20 * time.Millisecond)
		f.put("key", newData(3)) // The first PUT has overtaken the completion, and this one is its successor.
		time.Sleep(200 * time.Millisecond)
		client.isConfirmed.Store(true)
		f.check(f.store.options.Buckets.SetSetting(f.Context(), testBucket, bucket.SettingLifecycle, "rules"))
		f.Network.SetFilter(nil)
		f.Network.ReleaseHeld()
		if err := <-results; err != nil && !errors.Is(err, ErrCompletionPending) {
			f.Errorf("the only completion of the upload failed with error=%v, expected none or ErrCompletionPending", err)
		}
	})
}

// checkReplacedCompletion calls releaseCommits to deliver the first completion's held commits.
func checkReplacedCompletion(t *testing.T, releaseCommits func(f *fixture, uploadID string)) {
	runFixture(t, disktest.Options{SetSize: 4, Parity: 1}, Options{}, func(f *fixture) {
		uploadID := f.createUpload("key")
		completion := f.putParts("key", uploadID, newData(1))
		target, _ := f.readStored()
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.Commit.ID && !envelope.IsReply && envelope.To > 1 && bytes.Contains(envelope.Payload, []byte(target.Key)) {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		results := make(chan error, 1)
		go func() { results <- f.complete("key", uploadID, completion) }()
		time.Sleep(100 * time.Millisecond)
		f.Network.SetFilter(nil)
		f.put("key", newData(2))
		f.expectError(f.complete("key", uploadID, completion), ErrNoSuchUpload)
		_, current := f.readStored()
		f.check(f.store.client.ExcludeCounter(f.Context(), target.Set, target.Key, current, current.Version.Counter-1))
		releaseCommits(f, uploadID)
		if err := <-results; errors.Is(err, ErrNoSuchUpload) {
			f.Error("both completions were refused, although the upload has ended")
		}
	})
}
