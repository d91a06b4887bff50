package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
	"shardwalk/internal/tools/history"
)

// The outcomes of a write, besides the status of a rejection.
const (
	applied        = http.StatusOK
	outcomeUnknown = http.StatusServiceUnavailable
)

// stalledTimeout outlasts the calls that a script holds.
const stalledTimeout = time.Minute

// conditionalWrite sends a write of key under the condition source.
type conditionalWrite func(c *client, key string, source precondition) history.Operation

func listConditionalPuts() map[string]conditionalWrite {
	return map[string]conditionalWrite{
		"PUT": (*client).putObjectIf, "copy": (*client).copyNewObjectIf,
		"large PUT": func(c *client, key string, source precondition) history.Operation {
			return c.putContentIf(key, c.newContentOfSize(shardFileObjectSize), source)
		},
		"completion": func(c *client, key string, source precondition) history.Operation {
			return c.completeUploadIf(c.startUpload(key), source)
		},
	}
}

func getOutcome(operation history.Operation) int {
	switch {
	case !operation.Succeeded():
		return outcomeUnknown
	case operation.Rejection != 0:
		return operation.Rejection
	}
	return applied
}

func (s *script) expectOutcome(operation history.Operation, expected int) {
	s.test.Helper()
	if actual := getOutcome(operation); actual != expected {
		s.test.Errorf("%s: expected status %d, actual %d (%s)", operation.Method, expected, actual, operation.Error)
	}
}

// startWrite runs write on node 0, and returns a function that delivers all messages again and waits for the result.
func (s *script) startWrite(write func(*client) history.Operation) (resume func() history.Operation) {
	writer, result := s.newClient(1, s.machines[0]), make(chan history.Operation, 1)
	writer.timeout = stalledTimeout
	go func() { result <- write(writer) }()
	time.Sleep(50 * time.Millisecond)
	return func() history.Operation {
		s.setRules()
		return <-result
	}
}

// matchObjectCommits concerns the commits of scriptKey that node from sends to any node but those in except.
func matchObjectCommits(action rpctest.Action, from layout.NodeIndex, except ...layout.NodeIndex) rule {
	return matchRequests(action, diskapi.Commit.ID, func(e rpctest.Envelope) bool {
		var request diskapi.CommitRequest
		_, err := request.UnmarshalMsg(e.Payload)
		return err == nil && e.From == from && request.Key.Space() == record.SpaceObject && request.Key.Name() == scriptKey && !slices.Contains(except, e.To)
	})
}

// stallCommit is startWrite for a write whose commit reaches no disk.
func (s *script) stallCommit(write func(*client) history.Operation) (resume func() history.Operation) {
	s.setRules(matchObjectCommits(rpctest.Hold, 0))
	return s.startWrite(write)
}

// stallConfirmedCommit is startWrite for a write whose commit reaches only disk 3, where a reader then finds it.
func (s *script) stallConfirmedCommit(write func(*client) history.Operation) (resume func() history.Operation, written precondition) {
	holdCommits := matchObjectCommits(rpctest.Hold, 0, 3)
	s.setRules(holdCommits, matchRequests(rpctest.Drop, diskapi.Read.ID, func(e rpctest.Envelope) bool { return e.From == 4 && e.To == 1 }))
	resume = s.startWrite(write)
	written = s.strict.readPrecondition(scriptKey)
	s.setRules(holdCommits)
	return resume, written
}

// stallBeforeLock is startWrite for a conditional write that has reserved its counter, and goes no further for 4 s.
func (s *script) stallBeforeLock(write func(*client) history.Operation, others ...rule) (resume func() history.Operation) {
	s.setRules(append(others, matchRequestsFrom(rpctest.Hold, diskapi.LockKey.ID, 0))...)
	return s.startWrite(write)
}

func putUnconditionally(c *client) (operation history.Operation) {
	if !c.putObject(scriptKey) {
		operation.Error = "failed"
	}
	return operation
}

// The messages are slow enough for all contenders to overlap.
func TestLosersOfARaceAreRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const contenderCount = 12
	for name, write := range listConditionalPuts() {
		t.Run(name, func(t *testing.T) {
			settings := newQuietScenario(topology5Plus2)
			settings.conditions.MaxDelay = 3 * time.Millisecond
			runScript(t, settings, func(s *script) {
				for round := range 6 {
					key, source := fmt.Sprint("race-", round/2), precondition{}
					if round%2 == 1 {
						source = s.strict.readPrecondition(key)
					}
					outcomes := make([]int, contenderCount)
					var race sync.WaitGroup
					for index := range outcomes {
						contender := s.newStrictClient(s.machines[index%len(s.machines)])
						race.Go(func() { outcomes[index] = getOutcome(write(contender, key, source)) })
					}
					race.Wait()
					if slices.Sort(outcomes); outcomes[0] != applied || outcomes[1] == applied || outcomes[contenderCount-1] == outcomeUnknown {
						s.test.Errorf("expected 1 winner and only rejected losers, actual %v", outcomes)
					}
				}
			})
		})
	}
}

// Each contender's condition keeps holding, so that all of them reach their promise.
func TestContendersTakeTurns(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology5Plus2)
	settings.conditions.MaxDelay = 3 * time.Millisecond
	runScript(t, settings, func(s *script) {
		const key = "unrecorded"
		overwrite := func(c *client, condition s3client.Condition) {
			_, _ = c.send(c.drawGateway(), "PUT", func(ctx context.Context, gateway *process) error {
				_, err := gateway.s3.PutObjectIf(ctx, copyBucket, key, nil, condition)
				if s3client.GetStatusCode(err) == http.StatusConflict {
					return nil
				}
				return err
			})
		}
		overwrite(s.strict, s3client.Condition{})
		for range 10 {
			runConcurrently(make([]string, 12), s.newStrictClient(s.machines...), func(c *client, _ string) { overwrite(c, s3client.Condition{ETag: describeContent(nil, false).ETag}) })
		}
	})
}

// The lock of the stalled write expires, and a second write replaces their common source.
func TestStalledCommitLosesToAnotherConditionalWrite(t *testing.T) {
	t.Parallel()
	writes := listConditionalPuts()
	writes["DELETE"] = (*client).deleteObjectIf
	for name, write := range writes {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				source := s.strict.readPrecondition(scriptKey)
				resume := s.stallCommit(func(c *client) history.Operation { return write(c, scriptKey, source) })
				s.expectOutcome(s.strict.putObjectIf(scriptKey, source), applied)
				s.expectOutcome(resume(), http.StatusPreconditionFailed)
				s.readFromEveryQuorum()
			})
		})
	}
}

func TestOneOfTwoCreatorsOfTheSameContentSucceeds(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.deleteObject(scriptKey)
		create := func(c *client) history.Operation { return c.putContentIf(scriptKey, []byte("locked"), precondition{}) }
		resume := s.stallCommit(create)
		s.expectOutcome(create(s.strict), applied)
		s.expectOutcome(resume(), http.StatusPreconditionFailed)
	})
}

// findLockNode returns the node that keeps the lock of scriptKey, which depends on the bucket's random id. It overwrites that key.
func (s *script) findLockNode() layout.NodeIndex {
	var lockNode atomic.Pointer[layout.NodeIndex]
	s.setRules(matchRequests(rpctest.Deliver, diskapi.LockKey.ID, func(e rpctest.Envelope) bool { return lockNode.CompareAndSwap(nil, &e.To) }))
	s.expectOutcome(s.strict.putObjectIf(scriptKey, s.strict.readPrecondition(scriptKey)), applied)
	s.setRules()
	s.strict.putObject(scriptKey)
	time.Sleep(10 * time.Millisecond)
	return *lockNode.Load()
}

// The failed write has the higher counter, and is only on a disk that the acknowledged one does not reach. That disk
// must be the one with the key's lock, which would otherwise tell the acknowledged write to take a higher counter.
func TestFailedConditionalWriteDoesNotReplaceTheWinner(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		lockNode := s.findLockNode()
		source := s.strict.readPrecondition(scriptKey)
		partition := []rule{dropWriteBacks(), matchObjectCommits(rpctest.Drop, 4, lockNode), func(e rpctest.Envelope) rpctest.Action {
			if e.From == 0 && e.To == lockNode && !e.IsReply {
				return rpctest.Drop
			}
			return rpctest.Deliver
		}}
		resume := s.stallBeforeLock(func(c *client) history.Operation { return c.putObjectIf(scriptKey, source) }, partition...)
		s.expectOutcome(s.tolerant.putObjectIf(scriptKey, source), outcomeUnknown)
		s.setRules(partition...)
		time.Sleep(time.Second)
		s.expectOutcome(resume(), applied)
		s.readFromEveryQuorum()
	})
}

// While a creator waits, another one succeeds, and its object is deleted.
func TestConditionalWriteExceedsALaterSource(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.deleteObject(scriptKey)
		resume := s.stallBeforeLock(func(c *client) history.Operation { return c.putObjectIf(scriptKey, precondition{}) })
		s.expectOutcome(s.strict.putObjectIf(scriptKey, precondition{}), applied)
		s.strict.deleteObject(scriptKey)
		s.expectOutcome(resume(), applied)
		s.readFromEveryQuorum()
	})
}

// The client gives up behind a load balancer, and then deletes the key, which makes the condition of its old request hold again (I10).
func TestAbandonedConditionalWriteDoesNotReplaceALaterWrite(t *testing.T) {
	t.Parallel()
	for _, isConfirmed := range []bool{false, true} {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			s.strict.deleteObject(scriptKey)
			resume := s.stallBeforeLock(func(c *client) history.Operation { return c.putObjectIf(scriptKey, precondition{}) })
			if isConfirmed {
				s.setRules(matchRequestsFrom(rpctest.Hold, diskapi.Read.ID, 0))
			}
			time.Sleep(liveness.MinClientTimeout)
			s.strict.deleteObject(scriptKey)
			s.expectOutcome(resume(), http.StatusConflict)
			s.readFromEveryQuorum()
		})
	}
}

// A write has been read and replaced by the time that the disks refuse the rest of its commit.
func TestAppliedWriteIsNeitherRejectedNorRepeated(t *testing.T) {
	t.Parallel()
	writes := listConditionalPuts()
	writes["unconditional PUT"] = func(c *client, _ string, _ precondition) history.Operation { return putUnconditionally(c) }
	for name, write := range writes {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				source := s.strict.readPrecondition(scriptKey)
				resume, written := s.stallConfirmedCommit(func(c *client) history.Operation { return write(c, scriptKey, source) })
				if written == source {
					s.test.Fatal("expected the reader to confirm the stalled write")
				}
				// The first promise names the stalled write as its source, so only the second excludes it.
				s.expectOutcome(s.strict.putObjectIf(scriptKey, written), applied)
				s.expectOutcome(s.strict.putObjectIf(scriptKey, s.strict.readPrecondition(scriptKey)), applied)
				s.expectOutcome(resume(), outcomeUnknown)
				s.readFromEveryQuorum()
			})
		})
	}
}

// Both creators have found the key absent, but the second only after the first one's object was deleted and purged.
func TestCreateBeforeAPurgeIsNotRejected(t *testing.T) {
	t.Parallel()
	runScript(t, newPurgingScenario(), func(s *script) {
		s.strict.deleteObject(scriptKey)
		s.purgeTombstones()
		resume, written := s.stallConfirmedCommit(func(c *client) history.Operation { return c.putObjectIf(scriptKey, precondition{}) })
		if written.value.IsAbsent() {
			s.test.Fatal("expected the reader to confirm the stalled write")
		}
		s.strict.deleteObject(scriptKey)
		s.purgeTombstones()
		s.expectOutcome(s.strict.putObjectIf(scriptKey, precondition{}), applied)
		s.expectOutcome(resume(), outcomeUnknown)
	})
}

// A copy onto itself shows by the counter of its content whether it has copied the stalled write or skipped it.
func TestSelfCopyDecidesAStalledConditionalWrite(t *testing.T) {
	t.Parallel()
	for _, expected := range []int{applied, http.StatusConflict} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				source := s.strict.readPrecondition(scriptKey)
				write := func(c *client) history.Operation { return c.putObjectIf(scriptKey, source) }
				var resume func() history.Operation
				if expected == applied {
					resume, _ = s.stallConfirmedCommit(write)
					// Each copy that skips a failed write makes a promise. The second one excludes the stalled write.
					for range 2 {
						s.setRules(matchObjectCommits(rpctest.Hold, 0, 3), matchObjectCommits(rpctest.Drop, 4))
						s.tolerant.deleteObject(scriptKey)
						s.setRules(matchObjectCommits(rpctest.Hold, 0, 3))
						s.strict.copyOntoItself(scriptKey)
					}
				} else {
					resume = s.stallCommit(write)
					s.strict.copyOntoItself(scriptKey)
				}
				s.expectOutcome(resume(), expected)
				s.readFromEveryQuorum()
			})
		})
	}
}

func TestOvertakenWriteDoesNotPrecedeAConditionalWrite(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		source := s.strict.readPrecondition(scriptKey)
		// A write that learns its prior counter before the other one begins is overtaken at its second reservation.
		s.machines[0].clockOffset.Store(int64(-time.Hour))
		s.machines[1].clockOffset.Store(int64(time.Hour))
		s.setRules(matchObjectCommits(rpctest.Drop, 1))
		failing := s.newClient(2, s.machines[1])
		failing.timeout = 50 * time.Millisecond
		failing.deleteObject(scriptKey)
		s.setRules(matchRequestsFrom(rpctest.Hold, diskapi.Reserve.ID, 0))
		resume := s.startWrite(putUnconditionally)
		time.Sleep(2 * liveness.MinClientTimeout)
		s.expectOutcome(s.strict.putObjectIf(scriptKey, source), applied)
		s.expectOutcome(resume(), outcomeUnknown)
		s.readFromEveryQuorum()
	})
}

// The copy of a multipart object has another ETag, so it cannot precede a write that has checked the old one.
func TestSelfCopyDoesNotChangeACheckedETag(t *testing.T) {
	t.Parallel()
	for name, copyObject := range map[string]conditionalWrite{
		"conditional":   (*client).copyOntoItselfIf,
		"unconditional": func(c *client, key string, _ precondition) history.Operation { return c.copyFrom(key, mainBucket, key) },
	} {
		for _, isOverwritten := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",isOverwritten=", isOverwritten), func(t *testing.T) {
				runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
					s.strict.uploadObject(scriptKey)
					source := s.strict.readPrecondition(scriptKey)
					resume := s.stallCommit(func(c *client) history.Operation { return copyObject(c, scriptKey, source) })
					s.expectOutcome(s.strict.putObjectIf(scriptKey, source), applied)
					if isOverwritten {
						s.strict.putObject(scriptKey) // The copy then no longer sees the conditional write.
					}
					if copied := resume(); copied.Succeeded() && copied.Value == source.value {
						s.test.Error("expected no copy of the object whose ETag the other write has checked")
					}
				})
			})
		}
	}
}

// The condition of the copy holds for any object, but its content is that of the one that it has read.
func TestConditionalSelfCopyDoesNotUndoAWrite(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		resume := s.stallBeforeLock(func(c *client) (operation history.Operation) {
			operation.Request, _ = c.send(c.drawGateway(), "CopyObject", func(ctx context.Context, gateway *process) error {
				_, err := gateway.s3.Fetch(ctx, s3client.Request{Method: http.MethodPut, Bucket: mainBucket, Key: scriptKey, Header: http.Header{
					"X-Amz-Copy-Source": {mainBucket + "/" + scriptKey}, "X-Amz-Metadata-Directive": {"REPLACE"}, "If-Match": {"*"},
				}})
				return err
			})
			return operation
		})
		s.strict.putObject(scriptKey)
		s.expectOutcome(resume(), applied)
		s.readFromEveryQuorum()
	})
}

// The conditional write is only on an isolated disk, and the write that it has excluded is on all the others.
func TestReaderDoesNotConfirmAWriteThatAConditionalOneExcludes(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		source := s.strict.readPrecondition(scriptKey)
		rules := s.delayWrite(listWrites()["100 bytes"])
		s.setRules(append(rules, matchObjectCommits(rpctest.Drop, 4, 1), dropWriteBacks(), matchRequestsTo(rpctest.Drop, diskapi.InspectKey.ID, 3))...)
		s.tolerant.timeout = 900 * time.Millisecond // The write first waits for the delayed one for 750 ms.
		s.expectOutcome(s.tolerant.putObjectIf(scriptKey, source), outcomeUnknown)
		s.setRules(isolateNodes(1))
		time.Sleep(10 * time.Millisecond)
		if !s.detectReproposalWithout(1) {
			s.test.Error("expected a reproposal of the excluded version")
		}
		s.readFromEveryQuorum()
	})
}

// detectReproposalWithout reads scriptKey while node is isolated, and reports whether that has asked for a promise.
func (s *script) detectReproposalWithout(node layout.NodeIndex) (isDetected bool) {
	var once sync.Once
	s.setRules(isolateNodes(node), matchRequests(rpctest.Deliver, diskapi.InspectKey.ID, func(rpctest.Envelope) bool {
		once.Do(func() { isDetected = true })
		return true
	}))
	s.strict.getObject(scriptKey)
	once.Do(func() {})
	return isDetected
}

// The commit of an excluded delete arrives when no disk that has made the promise is left.
func TestPromiseOfAConditionalWriteOutlastsItsDisks(t *testing.T) {
	t.Parallel()
	for name, replaceDisks := range map[string]func(*moveScript, []*vfs.MemFS){
		"emptied disks": func(s *moveScript, _ []*vfs.MemFS) {
			for node := range 4 {
				s.replaceAndHeal(node, nil)
			}
		},
		"restored disks": func(s *moveScript, backups []*vfs.MemFS) {
			for node, backup := range backups {
				s.replaceAndHeal(node, backup)
			}
		},
		"full move": func(s *moveScript, _ []*vfs.MemFS) { s.startFullMove(); s.waitUntilMoved() },
	} {
		t.Run(name, func(t *testing.T) {
			settings := newQuietScenario(topology3Plus1)
			settings.settings.Maintenance.PurgeInterval = time.Hour
			runMoveScript(t, settings, func(s *moveScript) {
				source, backups := s.strict.readPrecondition(scriptKey), []*vfs.MemFS{s.backUp(0), s.backUp(1), s.backUp(2), s.backUp(3)}
				excluded := s.captureCommit(func() { s.tolerant.deleteObject(scriptKey) })
				s.expectOutcome(s.strict.putObjectIf(scriptKey, source), applied)
				replaceDisks(s, backups)
				hash, _ := record.HashKey(s.layout, excluded.Key)
				gateway := s.machines[4].process.Load()
				for index := range s.layout.AllDisks().All() {
					excluded.Disk = layout.DiskID{Set: s.layout.GetPlacement().LocateHash(hash), Index: index}
					_, err := diskapi.Commit.Call(s.test.Context(), gateway.Client.Transport, s.layout.GetNode(excluded.Disk), excluded)
					if !errors.Is(err, diskapi.ErrCommitTooLate) {
						s.test.Errorf("disk %v: expected %v, actual %v", excluded.Disk, diskapi.ErrCommitTooLate, err)
					}
				}
			})
		})
	}
}

// captureCommit drops the commits of write, and returns one of them.
func (s *script) captureCommit(write func()) *diskapi.CommitRequest {
	var captured atomic.Pointer[diskapi.CommitRequest]
	s.setRules(matchRequests(rpctest.Drop, diskapi.Commit.ID, func(e rpctest.Envelope) bool {
		request := new(diskapi.CommitRequest)
		_, err := request.UnmarshalMsg(slices.Clone(e.Payload))
		if err != nil || request.Key.Space() != record.SpaceObject {
			return false
		}
		captured.Store(request)
		return true
	}))
	write()
	s.setRules()
	return captured.Load()
}

// The first request has committed the object, and its node fails before it ends the upload.
func TestRepeatedCompletionDoesNotFailOnItsOwnObject(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.deleteObject(scriptKey)
		started := s.strict.startUpload(scriptKey)
		s.stallConfirmedCommit(func(c *client) history.Operation { return c.completeUploadIf(started, precondition{}) })
		s.crash(s.machines[0])
		_, _ = s.strict.send(s.machines[4], "CompleteUpload again", func(ctx context.Context, gateway *process) error {
			_, err := gateway.s3.CompleteMultipartUploadIf(ctx, started.Upload, started.parts, s3client.Condition{IsAbsent: true})
			return err
		})
	})
}

// The write gets past its prepare before the other one commits. Both a 412 and a 409 follow.
func TestRejectedWriteLeavesNoOrphan(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, write := range listConditionalPuts() {
		for _, expected := range []int{http.StatusPreconditionFailed, http.StatusConflict} {
			for _, hardware := range []topology{topology3Plus1, {nodeCount: 8, disksPerNode: 1, setSize: 8, parity: 2}} {
				t.Run(fmt.Sprint(name, ",", expected, ",", hardware.getCodeName()), func(t *testing.T) {
					runScript(t, newQuietScenario(hardware), func(s *script) {
						s.strict.deleteObject(scriptKey)
						resume := s.stallBeforeLock(func(c *client) history.Operation { return write(c, scriptKey, precondition{}) })
						time.Sleep(liveness.MinClientTimeout)
						if s.strict.putObject(scriptKey); expected == http.StatusConflict {
							s.strict.deleteObject(scriptKey)
						}
						s.expectOutcome(resume(), expected)
						if time.Sleep(10 * time.Millisecond); s.hasOrphans() {
							s.test.Error("expected no disk to keep the prepare")
						}
					})
				})
			}
		}
	}
}

// The source commits after the first phase of the write, from a node whose clock is ahead.
func TestConditionalWriteIsNewerThanItsSource(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		gateway, ctx := s.machines[4].process.Load().s3, s.test.Context()
		writeEmptyObject := func(through *s3client.Client, condition s3client.Condition) time.Time {
			_, err := through.PutObjectIf(ctx, copyBucket, scriptKey, nil, condition)
			info, headErr := through.HeadObject(ctx, copyBucket, scriptKey)
			if err := errors.Join(err, headErr); err != nil {
				s.test.Error(err)
			}
			return info.LastModified
		}
		writeEmptyObject(gateway, s3client.Condition{})
		var actual time.Time
		resume := s.stallBeforeLock(func(*client) history.Operation {
			actual = writeEmptyObject(s.machines[0].process.Load().s3, s3client.Condition{ETag: describeContent(nil, false).ETag})
			return history.Operation{}
		})
		s.machines[4].clockOffset.Store(int64(time.Minute))
		sourceTime := writeEmptyObject(gateway, s3client.Condition{})
		if resume(); !actual.After(sourceTime) {
			s.test.Errorf("expected a time after %v, actual %v", sourceTime, actual)
		}
	})
}

// One of the nodes keeps the lock of the key (I7).
func TestConditionalWritesContinueWithoutAnyNode(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		for _, m := range s.getStorageMachines() {
			s.pause(m)
			s.expectOutcome(s.strict.putObjectIf(scriptKey, s.strict.readPrecondition(scriptKey)), applied)
			s.resume(m)
			time.Sleep(5 * time.Second)
		}
	})
}

// The reservation of the first conditional write is above that of the PUT, whose commit is as late as after a second probe.
func TestConditionalWriteWaitsForAnUnconditionalOneBelowAnotherReservation(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		source := s.strict.readPrecondition(scriptKey)
		s.setRules(matchObjectCommits(rpctest.Hold, 0), matchRequestsFrom(rpctest.Hold, diskapi.LockKey.ID, 1))
		resume := s.startWrite(putUnconditionally)
		var waits []func() bool
		for _, m := range s.machines[1:3] {
			contender := s.newStrictClient(m)
			waits = append(waits, startTask(func() bool {
				return contender.putObjectIf(scriptKey, source).Rejection == http.StatusPreconditionFailed
			}))
		}
		time.Sleep(liveness.MinClientTimeout)
		s.expectOutcome(resume(), applied)
		for index, wait := range waits {
			if !wait() {
				s.test.Errorf("contender %d: expected status 412", index)
			}
		}
	})
}
