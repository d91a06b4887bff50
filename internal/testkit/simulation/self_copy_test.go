package simulation

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/testkit/slowtest"
	"shardwalk/internal/tools/history"
)

var _ = registerMutations([]mutation{
	{"the floor target omits rewrites", "TestOldCopyDoesNotReviveAbortedSelfCopy", []sourceEdit{
		{"store/heal/maintenance.go", "State.Highest+1", "State.Highest"},
		// The purge of a promise raises the floor too.
		{"disk/reservations.go", "if request.Promise.Counter <=", "if true || request.Promise.Counter <="},
	}},
	{"a self-copy ignores pending writes", "TestSelfCopyReplacesAFailedWriteOnAnAbsentDisk", []sourceEdit{
		{"replication/quorum/rewrite.go", "max(inspected.pending, inspected.commitCutoff+1)", "inspected.commitCutoff + 1"},
	}},
	{"a commit ignores promises", "TestSkippedWriteIsNotAcknowledged", []sourceEdit{
		{"disk/writes.go", "} else if isExcluded {", "} else if isExcluded && false {"},
	}},
	{"a late write-back ignores promises", "TestLateWriteBackDoesNotConfirmASkippedWrite", []sourceEdit{
		{"disk/writes.go", "return !isExcluded && (", "return ("},
	}},
	{"a late write-back ignores purged promises", "TestLateWriteBackDoesNotConfirmASkippedWrite", []sourceEdit{
		{"disk/writes.go", "version.Counter > b.state.Floor || version == current.Version", "true"},
	}},
	{"a write-back confirms an excluded version", "TestPartialSelfCopyDoesNotUndoAnObservedWrite", []sourceEdit{
		{"disk/writes.go", "return !isExcluded, b.replaceRecord", "return true, b.replaceRecord"},
	}},
	{"a restart forgets contested keys", "TestPartialSelfCopyDoesNotUndoAnObservedWrite", []sourceEdit{
		{"disk/promises.go", "record.Space(name[0]) != record.SpacePromise", "true"},
	}},
	{"a walk ignores contested keys", "TestPartialSelfCopyDoesNotUndoAnObservedWrite", []sourceEdit{
		{"replication/walk/merge.go", "len(keys) == 0", "true"},
	}},
	{"a feed counts excluded changes", "TestPartialSelfCopyDoesNotUndoAnObservedWrite", []sourceEdit{
		{"listing/changefeed/log.go", "reported.Version.Counter < excludedBound", "false"},
	}},
	{"a purged key is not contested", "TestLateSelfCopyDoesNotReviveAPurgedKey", []sourceEdit{
		{"record/promise.go", "return version.Counter <", "return version.Counter != 0 && version.Counter <"},
	}},
})

// The first phase of a PUT has reached disks 0 and 1 when its client gives up behind a load balancer. A copy onto
// itself then finds that reservation on only one disk of its quorum.
func TestAbandonedWriteDoesNotReplaceALaterSelfCopy(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.hidesCloses = true
	runScript(t, settings, func(s *script) {
		time.Sleep(10 * time.Second)
		abandoning := s.newClient(1, s.machines[0])
		abandoning.timeout = 600 * time.Millisecond
		s.setRules(
			matchRequests(rpctest.Hold, diskapi.Prepare.ID, func(e rpctest.Envelope) bool { return e.From == 0 && e.To >= 2 }),
			matchRequestsTo(rpctest.Drop, diskapi.InspectKey.ID, 0),
		)
		abandoning.putContent(scriptKey, []byte("abandoned"))
		s.tolerant.timeout = strictTimeout
		copied := s.tolerant.copyFrom(scriptKey, mainBucket, scriptKey)
		s.setRules()
		time.Sleep(time.Second)
		if actual := s.strict.getObject(scriptKey); copied.Succeeded() && actual != copied.Value {
			s.test.Errorf("expected the acknowledged copy %v, actual %v", copied.Value, actual)
		}
	})
}

// A copy onto itself reserves no counter, so on a set without other writes it lies above every reservation ceiling.
func TestOldCopyDoesNotReviveAbortedSelfCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// A restart of all nodes at once adds the writes that record a cluster restart.
	for _, restarts := range [][][]int{{{0, 1, 2}, {3}}, {{0, 1, 2, 3}}} {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			s.strict.putContent(scriptKey, []byte("acknowledged"))
			for _, nodes := range restarts {
				s.restartTogether(nodes...)
			}
			time.Sleep(2 * time.Minute)
			s.setRules(dropWriteBacks(), deliverCommitsOnlyTo(0))
			s.tolerant.copyFrom(scriptKey, mainBucket, scriptKey)
			backup := s.backUp(0)
			s.replaceAndHeal(0, nil)
			s.setRules()
			time.Sleep(3 * time.Minute)
			s.skippedTime.Store(int64(2 * day))
			s.waitUntil("the orphan mark has expired", func() bool { return s.inspectDisk(1).OrphanMarkDigest == 0 })
			// The restart empties the disks' memory of recent payloads.
			s.restartTogether(1, 2, 3)
			s.replaceAndHeal(0, backup)
			s.readFromEveryQuorum()
		})
	}
}

func (c *client) copyOntoItself(key string) { c.copyFrom(key, mainBucket, key) }

func matchRequestsFrom(action rpctest.Action, method rpc.MethodID, node layout.NodeIndex) rule {
	return matchRequests(action, method, func(envelope rpctest.Envelope) bool { return envelope.From == node })
}

func TestSelfCopyReplacesAFailedWriteOnAnAbsentDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, write := range listWrites() {
		for _, restartsDisks := range []bool{false, true} {
			for method, copyObject := range map[string]func(*client, string){"CopyObject": (*client).copyOntoItself, "multipart": (*client).copyOntoItselfInParts} {
				t.Run(fmt.Sprint(name, ",", method, ",restartsDisks=", restartsDisks), func(t *testing.T) {
					runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
						expected := s.strict.getObject(scriptKey)
						s.failOnLastDisk(write)
						s.crash(s.machines[3])
						s.setRules()
						if restartsDisks {
							s.restartTogether(0, 1, 2)
						}
						copyObject(s.strict, scriptKey)
						s.start(s.machines[3])
						s.waitUntilReady(s.machines...)
						s.readFromEveryQuorum()
						if actual := s.strict.getObject(scriptKey); actual != expected {
							s.test.Errorf("expected the acknowledged copy %v, actual %v", expected, actual)
						}
					})
				})
			}
		}
	}
}

// The commits of a write are delayed until a copy onto itself has stopped waiting for them.
func TestSkippedWriteIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	for name, write := range listWrites() {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				writer := s.newClient(1, s.machines[0])
				writer.timeout = strictTimeout
				s.setRules(matchRequestsFrom(rpctest.Hold, diskapi.Commit.ID, 0))
				waitForWrite := startTask(func() bool { return write(writer) })
				s.strict.copyOntoItself(scriptKey)
				s.setRules()
				waitForWrite()
				s.readFromEveryQuorum()
			})
		})
	}
}

// A reader has found a failed write on disk 3, and its write-back is delayed until a copy onto itself has skipped that write.
func TestLateWriteBackDoesNotConfirmASkippedWrite(t *testing.T) {
	t.Parallel()
	for _, isPurged := range []bool{false, true} {
		t.Run(fmt.Sprint("isPurged=", isPurged), func(t *testing.T) {
			runScript(t, newPurgingScenario(), func(s *script) {
				holdWriteBacks := matchRequestsTo(rpctest.Hold, diskapi.WriteBack.ID, 0, 1, 2, 3)
				s.setRules(holdWriteBacks, deliverCommitsOnlyTo(3), matchRequestsTo(rpctest.Drop, diskapi.Read.ID, 0))
				s.tolerant.deleteObject(scriptKey)
				waitForRead := startTask(func() bool { return s.strict.getObject(scriptKey).IsAbsent() })
				time.Sleep(100 * time.Millisecond)
				s.setRules(holdWriteBacks, matchRequestsTo(rpctest.Drop, diskapi.Read.ID, 3), matchRequestsTo(rpctest.Drop, diskapi.InspectKey.ID, 3))
				s.newStrictClient(s.machines[1]).copyOntoItself(scriptKey)
				s.setRules(matchRequestsFrom(rpctest.Hold, diskapi.WriteBack.ID, 4))
				if isPurged {
					s.purgeTombstones()
				}
				s.setRules()
				waitForRead()
				s.readFromEveryQuorum()
			})
		})
	}
}

func dropKeyReads() rule {
	return matchRequests(rpctest.Drop, diskapi.Read.ID, func(e rpctest.Envelope) bool { return bytes.Contains(e.Payload, []byte(scriptKey)) })
}

// delayWrite runs write on node 3, and holds its only commit, which is for disk 3. It returns the rules that do so.
func (s *script) delayWrite(write func(*client) bool) []rule {
	writer := s.newClient(1, s.machines[3])
	writer.timeout = 200 * time.Millisecond
	rules := []rule{
		matchRequests(rpctest.Drop, diskapi.Commit.ID, func(e rpctest.Envelope) bool { return e.From == 3 && e.To != 3 }),
		matchRequestsFrom(rpctest.Hold, diskapi.Commit.ID, 3),
	}
	s.setRules(rules...)
	write(writer)
	return rules
}

// failSelfCopy gets promises from disks 0 to 2, applies commitRule to the commits of the copy, and then releases the commit of delayWrite.
func (s *script) failSelfCopy(delayRules []rule, commitRule rule) {
	holdWriteBacks := matchRequestsTo(rpctest.Hold, diskapi.WriteBack.ID, 0, 1, 2, 3)
	s.setRules(append(delayRules, commitRule, holdWriteBacks, matchRequestsTo(rpctest.Drop, diskapi.InspectKey.ID, 3))...)
	s.tolerant.timeout = 2400 * time.Millisecond
	s.tolerant.copyOntoItself(scriptKey)
	s.setRules(commitRule, holdWriteBacks, dropKeyReads())
	time.Sleep(10 * time.Millisecond)
}

// keepBlockCached polls the bucket until stop is called.
func (s *script) keepBlockCached() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	poller, request := s.newClient(2, s.machines[4]), newListing(100)
	request.V1, poller.timeout = true, 100*time.Millisecond
	wait := startTask(func() bool {
		for timing.Sleep(ctx, 100*time.Millisecond) {
			poller.listObjects(request)
		}
		return true
	})
	s.listFromCache(s.getProcess(4), mainBucket)
	return func() { cancel(); wait() }
}

// Only disk 1 has a copy onto itself, and only disk 3 the write that it skips. A client that does not reach disk 1
// observes the key, directly or after healing or catch-ups have spread the skipped write.
func TestPartialSelfCopyDoesNotUndoAnObservedWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// A read of the change feed would resolve the key before the client observes it.
	runWithoutReads := func(s *script, run func()) {
		s.setRules(isolateNodes(1), dropKeyReads())
		run()
		s.setRules(isolateNodes(1))
	}
	listAfterHealing := func(s *script, forcesWalk bool) {
		runWithoutReads(s, func() { time.Sleep(15 * time.Second) })
		request := newListing(100)
		request.V1, request.ForceWalk = true, forcesWalk
		s.strict.listObjects(request)
	}
	for writeName, write := range listWrites() {
		for observerName, observeKey := range map[string]func(*script){
			"GET": func(s *script) { s.strict.getObject(scriptKey) },
			"GET after catch-ups": func(s *script) {
				runWithoutReads(s, func() { s.restartTogether(0, 2, 3); s.restartTogether(0, 2, 3) })
				s.strict.getObject(scriptKey)
			},
			"walk after healing":        func(s *script) { listAfterHealing(s, true) },
			"cached page after healing": func(s *script) { listAfterHealing(s, false) },
			"cached pages without reads": func(s *script) {
				runWithoutReads(s, func() { time.Sleep(15 * time.Second) })
				s.setRules(dropKeyReads())
				time.Sleep(5 * time.Second)
			},
			"concurrent GETs": func(s *script) {
				runConcurrently(slices.Repeat([]string{scriptKey}, 16), s.newStrictClient(s.machines[2:]...), func(c *client, key string) { c.getObject(key) })
			},
		} {
			// Depending on the order of goroutines, only a quarter of the runs expose a faulty change feed.
			isCached, runCount := strings.HasPrefix(observerName, "cached"), 1
			if isCached {
				runCount = 4
			}
			for range runCount {
				t.Run(writeName+","+observerName, func(t *testing.T) {
					runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
						if isCached {
							defer s.keepBlockCached()()
						}
						s.contestKey(write)
						observeKey(s)
						s.setRules()
						time.Sleep(3 * time.Second)
						s.waitUntilReady(s.machines...)
						s.readFromEveryQuorum()
					})
				})
			}
		}
	}
}

// A purge removes the tombstone of a skipped delete, while its floor stays below the delayed commits of the copy.
func TestLateSelfCopyDoesNotReviveAPurgedKey(t *testing.T) {
	t.Parallel()
	for name, observeKey := range map[string]func(*client){
		"GET":     func(c *client) { c.getObject(scriptKey) },
		"listing": func(c *client) { c.listObjects(newListing(100)) },
	} {
		t.Run(name, func(t *testing.T) {
			settings := newQuietScenario(topology3Plus1)
			settings.settings.Maintenance.PurgeInterval = 10 * time.Second
			runScript(t, settings, func(s *script) {
				s.purgeTombstones()
				floor := s.inspectDisk(0).State.Floor
				rules := s.delayWrite(func(c *client) bool { return c.deleteObject(scriptKey) })
				s.strict.putObject("next floor")
				// This reservation puts the copy above the next floor.
				s.setRules(append(rules, matchRequestsFrom(rpctest.Drop, diskapi.Commit.ID, 4))...)
				s.tolerant.putObject(scriptKey)
				time.Sleep(5 * time.Second)
				holdCopy := matchRequestsFrom(rpctest.Hold, diskapi.Commit.ID, 4)
				s.failSelfCopy(rules, holdCopy)
				s.setRules(holdCopy)
				s.waitUntil("only the promise is left", func() bool { return s.inspectDisk(0).State.Floor > floor && s.countTombstones() == 4 })
				observeKey(s.newStrictClient(s.machines[1]))
				s.setRules()
				time.Sleep(10 * time.Millisecond)
				s.readFromEveryQuorum()
			})
		})
	}
}

// A purge refuses the commit of a copy onto itself. Its cutoff is the counter of a conditional write of another key.
func TestSelfCopyDoesNotWaitForThePurgeCutoff(t *testing.T) {
	t.Parallel()
	settings := newPurgingScenario()
	settings.settings.Maintenance.OrphanInterval = 1500 * time.Millisecond
	runScript(t, settings, func(s *script) {
		resume := s.stallCommit(func(c *client) history.Operation { return c.copyFrom(scriptKey, mainBucket, scriptKey) })
		floor := s.inspectDisk(0).State.Floor
		s.expectOutcome(s.strict.putObjectIf("other", precondition{}), applied)
		s.waitUntil("the floor is the counter of the conditional write", func() bool {
			state := s.inspectDisk(0).State
			return state.Floor > floor && state.Floor == state.Highest && record.IsConditionalCounter(state.Floor)
		})
		resumeTime := time.Now()
		s.expectOutcome(resume(), applied)
		if elapsed := time.Since(resumeTime); elapsed > 100*time.Millisecond {
			s.test.Errorf("expected a retry without a wait, actual %v of simulated time", elapsed)
		}
		s.readFromEveryQuorum()
	})
}

// The restarts leave different reservation ceilings, so concurrent copies may choose different counters.
func TestConcurrentSelfCopiesSucceedAfterRestarts(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology5Plus2)
	settings.conditions.MaxDelay = 5 * time.Millisecond
	runScript(t, settings, func(s *script) {
		runConcurrently(s.keys, s.strict, func(c *client, key string) { c.putObject(key) })
		s.crash(s.machines[6])
		for node := range 6 {
			time.Sleep(3 * time.Second)
			s.strict.putObject("other")
			s.restartTogether(node)
		}
		time.Sleep(time.Second)
		runConcurrently(slices.Repeat(s.keys, 8), s.newStrictClient(s.machines[:6]...), (*client).copyOntoItself)
	})
}

var rewriteSeedCount = flag.Uint64("rewrite-seeds", 3, "number of schedules of TestRewriteSeeds")

// TestRewriteSeeds runs random schedules in which copies onto themselves often skip a failed write.
func TestRewriteSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *rewriteSeedCount, func(seed uint64) scenario {
		s, random := drawScenario(seed), rand.New(rand.NewPCG(seed, 4))
		s.focusFaults("partial-commits", "partial-commits", "partial-commits", "partial-commits", "partition", "partition", "kill", "late-messages")
		s.focusRequests("self-copy", "self-copy", "self-copy", "self-copy", "self-copy", "multipart-self-copy", "delete", "read-twice", "list", "list-directories")
		s.hotKeyCount, s.clientCount, s.duration, s.faultInterval = 6, 12, 20*time.Second, 400*time.Millisecond
		s.requestInterval = pick(random, 300*time.Millisecond, time.Second)
		return s
	})
}
