package simulation

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// dropRequestsToLastDisk hides what only disk 3 holds from the gateway without disks.
func dropRequestsToLastDisk(envelope rpctest.Envelope) rpctest.Action {
	if envelope.From == 4 && envelope.To == 3 && !envelope.IsReply {
		return rpctest.Drop
	}
	return rpctest.Deliver
}

// The first request has committed on one disk. Its repeat does not reach that disk, and goes on to the next slot of the
// upload. A reader then confirms the first commit, before the repeat has its promise or before its commit arrives.
func TestRepeatedCompletionRecognizesALateCommitOfItsUpload(t *testing.T) {
	t.Parallel()
	for name, heldMethod := range map[string]rpc.MethodID{"before the promise": diskapi.LockKey.ID, "before the commit": diskapi.Commit.ID} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.strict.deleteObject(scriptKey)
				started := s.strict.startUpload(scriptKey)
				s.setRules(matchObjectCommits(rpctest.Drop, 0, 3), dropWriteBacks())
				first := s.newClient(1, s.machines[0])
				first.timeout = 100 * time.Millisecond
				s.expectOutcome(first.completeUploadIf(started, precondition{}), outcomeUnknown)
				time.Sleep(diskapi.KeyLockLease)

				var hasPromised, isHeld atomic.Bool
				holdRepeat := func(envelope rpctest.Envelope) rpctest.Action {
					var lock diskapi.LockKeyRequest
					switch {
					case envelope.From != 4 || envelope.IsReply:
						return rpctest.Deliver
					case envelope.Method == diskapi.InspectKey.ID:
						hasPromised.Store(true)
					case envelope.Method == diskapi.LockKey.ID:
						_, _ = lock.UnmarshalMsg(envelope.Payload)
					}
					isDue := heldMethod == diskapi.LockKey.ID && lock.Action != diskapi.LockRelease || matchObjectCommits(rpctest.Hold, 4)(envelope) == rpctest.Hold
					if envelope.Method != heldMethod || !isDue || !hasPromised.Load() {
						return rpctest.Deliver
					}
					isHeld.Store(true)
					return rpctest.Hold
				}
				s.setRules(matchObjectCommits(rpctest.Drop, 0), dropWriteBacks(), dropRequestsToLastDisk, holdRepeat)
				result := make(chan error, 1)
				go func() {
					_, err := s.machines[4].process.Load().s3.CompleteMultipartUploadIf(s.test.Context(), started.Upload, started.parts, s3client.Condition{IsAbsent: true})
					result <- err
				}()
				s.waitUntil("the repeat is held", isHeld.Load)

				s.setRules(holdRepeat, matchRequests(rpctest.Drop, diskapi.Read.ID, func(e rpctest.Envelope) bool { return e.From == 2 && e.To == 1 }))
				if actual := s.newStrictClient(s.machines[2]).readPrecondition(scriptKey).value; actual != started.value {
					s.test.Fatalf("expected the reader to confirm %v, actual %v", started.value, actual)
				}
				s.setRules()
				if err := <-result; err != nil {
					s.test.Errorf("expected the repeat to recognize its own object, actual %v", err)
				}
			})
		})
	}
}

// The refused commit has left its completion marker on one disk.
func TestCompletionThatLosesItsCommitLeavesItsUploadInProgress(t *testing.T) {
	t.Parallel()
	for name, endUpload := range map[string]func(*script, *upload){
		"completion": func(s *script, started *upload) {
			s.expectOutcome(s.strict.completeUploadIf(started, s.strict.readPrecondition(scriptKey)), applied)
		},
		"abort": func(s *script, started *upload) {
			_ = s.strict.sendUploadRequest(started, "AbortUpload", func(ctx context.Context, gateway *process) error {
				return gateway.s3.AbortMultipartUpload(ctx, started.Upload)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				source, started := s.strict.readPrecondition(scriptKey), s.strict.startUpload(scriptKey)
				s.setRules(matchObjectCommits(rpctest.Hold, 0, 3), dropWriteBacks(), dropRequestsToLastDisk)
				resume := s.startWrite(func(c *client) history.Operation { return c.completeUploadIf(started, source) })
				s.expectOutcome(s.strict.putObjectIf(scriptKey, source), applied)
				s.expectOutcome(resume(), http.StatusPreconditionFailed)
				s.setRules(isolateNodes(1))
				endUpload(s, started)
				s.readFromEveryQuorum()
			})
		})
	}
}

// Both uploads have the same parts, and their objects the same time.
func TestCompletionThatLosesToTheSameContentIsRejected(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		// The time of the replaced object is ahead, so both objects get the same raised time.
		s.machines[4].clockOffset.Store(int64(time.Minute))
		ctx, winner, loser := s.test.Context(), s.machines[1].process.Load().s3, s.machines[0].process.Load().s3
		_, err := s.machines[4].process.Load().s3.PutObject(ctx, copyBucket, scriptKey, nil)
		s.requireNoError(err)
		complete := func(through *s3client.Client) error {
			started, err := through.CreateMultipartUpload(ctx, copyBucket, scriptKey)
			if err != nil {
				return err
			}
			part, err := through.UploadPart(ctx, started, 1, []byte("content"))
			if err == nil {
				_, err = through.CompleteMultipartUploadIf(ctx, started, []s3client.Part{part}, s3client.Condition{ETag: describeContent(nil, false).ETag})
			}
			return err
		}
		var lostErr error
		resume := s.stallCommit(func(*client) history.Operation {
			lostErr = complete(loser)
			return history.Operation{}
		})
		s.requireNoError(complete(winner))
		if resume(); s3client.GetStatusCode(lostErr) != http.StatusPreconditionFailed {
			s.test.Errorf("expected status 412, actual %v", lostErr)
		}
	})
}

// The commit of the completion is on one disk, where the promise of a failed write excludes it. A reader confirms it by a
// reproposal. That disk is then cut off, and the object is deleted.
func TestReproposedCompletionTakesEffectOnce(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.deleteObject(scriptKey)
		started := s.strict.startUpload(scriptKey)
		s.setRules(matchObjectCommits(rpctest.Drop, 0, 3), matchObjectCommits(rpctest.Drop, 4), dropRequestsToLastDisk, dropWriteBacks())
		first := s.newClient(1, s.machines[0])
		first.timeout = 100 * time.Millisecond
		s.expectOutcome(first.completeUploadIf(started, precondition{}), outcomeUnknown)
		time.Sleep(diskapi.KeyLockLease)
		s.tolerant.timeout = 400 * time.Millisecond // Disk 3 may be the first to be asked for the lock.
		s.expectOutcome(s.tolerant.putObjectIf(scriptKey, precondition{}), outcomeUnknown)

		s.setRules(matchRequests(rpctest.Drop, diskapi.Read.ID, func(e rpctest.Envelope) bool { return e.From == 2 && e.To == 1 }))
		if actual := s.newStrictClient(s.machines[2]).readPrecondition(scriptKey).value; actual != started.value {
			s.test.Fatalf("expected the reader to confirm %v, actual %v", started.value, actual)
		}
		s.setRules(isolateNodes(3))
		s.strict.deleteObject(scriptKey)
		s.strict.requireUploadEnded(started)
		s.strict.getObject(scriptKey)
	})
}
