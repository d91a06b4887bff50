package simulation

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

// The history's check enforces I10 after each of these scripts.

// listAbandonedWrites returns each kind of write of scriptKey. Each calls pause just before its last request.
func listAbandonedWrites() map[string]func(c *client, pause func()) {
	writes := map[string]func(*client, func()){
		"DeleteObjects": func(c *client, pause func()) { pause(); c.deleteObjects(scriptKey, "other") },
		"CompleteMultipartUpload": func(c *client, pause func()) {
			started := c.startUpload(scriptKey)
			pause()
			c.completeUpload(started)
		},
	}
	for name, write := range listWrites() {
		writes[name] = func(c *client, pause func()) { pause(); write(c) }
	}
	return writes
}

func TestWriteOfAPausedGatewayStaysBelowLaterWrite(t *testing.T) {
	t.Parallel()
	for name, write := range listAbandonedWrites() {
		for hidesCloses, timeout := range map[bool]time.Duration{false: 100 * time.Millisecond, true: 600 * time.Millisecond} {
			t.Run(fmt.Sprint(name, ",hidesCloses=", hidesCloses), func(t *testing.T) {
				settings := newQuietScenario(topology3Plus1)
				settings.hidesCloses, settings.cancelDelay = hidesCloses, time.Second
				runScript(t, settings, func(s *script) {
					abandoning := s.newClient(1, s.machines[3])
					abandoning.timeout = timeout
					write(abandoning, func() { s.pause(s.machines[3]) })
					s.strict.putContent(scriptKey, []byte("later"))
					s.resume(s.machines[3])
					time.Sleep(5 * time.Second)
					s.readFromEveryQuorum()
				})
			})
		}
	}
}

// failOnLastDisk runs write on node 3, whose clock is ahead. Only that node's disk gets the commit.
func (s *script) failOnLastDisk(write func(*client) bool) {
	s.machines[3].clockOffset.Store(int64(10 * time.Minute))
	failing := s.newClient(1, s.machines[3])
	failing.timeout = 200 * time.Millisecond
	s.setRules(dropWriteBacks(), matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 0, 1, 2))
	write(failing)
}

func TestFailedWriteWithAFastClockStaysBelowLaterWrite(t *testing.T) {
	t.Parallel()
	for name, write := range listWrites() {
		for _, restartsDisks := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",restartsDisks=", restartsDisks), func(t *testing.T) {
				runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
					s.failOnLastDisk(write)
					s.crash(s.machines[3])
					s.setRules()
					if restartsDisks {
						s.restartTogether(0, 1, 2)
					}
					s.strict.putContent(scriptKey, []byte("later"))
					s.start(s.machines[3])
					s.waitUntilReady(s.machines...)
					s.readFromEveryQuorum()
				})
			})
		}
	}
}

func (s *script) restartTogether(nodes ...int) {
	for _, node := range nodes {
		s.crash(s.machines[node])
	}
	for _, node := range nodes {
		s.start(s.machines[node])
	}
	for _, node := range nodes {
		s.waitUntilVoting(node)
	}
}

// Every disk that has reserved a delete is replaced, one after another, while its commits are delayed.
func TestReservationSurvivesTheReplacementOfEveryDisk(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		gateway := s.machines[4]
		gateway.clockOffset.Store(int64(10 * time.Minute))
		s.setRules(matchRequests(rpctest.Hold, diskapi.Commit.ID, func(e rpctest.Envelope) bool { return e.From == gateway.index }))
		s.tolerant.deleteObject(scriptKey)
		for node := range 4 {
			s.replaceAndHeal(node, nil)
		}
		s.newStrictClient(s.machines[0]).putContent(scriptKey, []byte("later"))
		s.setRules()
		time.Sleep(time.Second)
		s.readFromEveryQuorum()
	})
}

// A copy onto itself has read its source when the key is overwritten.
func TestSelfCopyDoesNotUndoAConcurrentWrite(t *testing.T) {
	t.Parallel()
	for name, write := range listWrites() {
		for _, isPurged := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",isPurged=", isPurged), func(t *testing.T) {
				runScript(t, newPurgingScenario(), func(s *script) {
					copier := s.newStrictClient(s.machines[0])
					copier.timeout = retryTimeout
					s.setRules(matchRequests(rpctest.Hold, diskapi.Prepare.ID, func(e rpctest.Envelope) bool { return e.From == 0 }))
					wait := startTask(func() bool { return copier.copyFrom(scriptKey, mainBucket, scriptKey).Error == "" })
					write(s.strict)
					if isPurged {
						s.purgeTombstones()
					}
					s.setRules()
					wait()
					s.readFromEveryQuorum()
				})
			})
		}
	}
}

func TestSelfCopySucceedsAfterFaults(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*script){
		"restart of all nodes": func(s *script) { s.restartTogether(0, 1, 2, 3) },
		"absent disk":          func(s *script) { s.crash(s.machines[3]) },
		"absent disk and restart of the others": func(s *script) {
			s.crash(s.machines[3])
			s.restartTogether(0, 1, 2)
		},
		"failed write on a retired disk": func(s *script) {
			s.failOnLastDisk(func(c *client) bool { return c.deleteObject(scriptKey) })
			s.crash(s.machines[3])
			s.setRules()
			s.restartTogether(0, 1, 2)
			s.requireNoError(s.getHealer(0).RetireDisk(context.Background(), layout.DiskID{Index: 3}))
		},
		"write without a commit": func(s *script) {
			s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 0, 1, 2, 3))
			s.tolerant.deleteObject(scriptKey)
			s.setRules()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				injectFault(s)
				s.strict.timeout = retryTimeout
				for range 3 {
					s.strict.copyFrom(scriptKey, mainBucket, scriptKey)
				}
				s.strict.getObject(scriptKey)
			})
		})
	}
}

func TestStalledReadOutlastsAnOverwrite(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.timeout = 5 * time.Minute
		s.strict.putContent(scriptKey, bytes.Repeat([]byte{1}, 24<<20))
		s.strict.getObjectSlowly(scriptKey, func() {
			s.strict.deleteObject(scriptKey)
			time.Sleep(50 * time.Second)
			s.crash(s.machines[0])
		})
	})
}

// Each node loses its links to two others, which leaves it exactly a quorum, and a different one than its relay's.
// The gateway without disks loses each node in turn, so one case covers its first relay, whichever node that is.
func TestRelayedWritesWithPartialLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const nodeCount = 8
	for unreachable := range layout.NodeIndex(nodeCount) {
		t.Run(fmt.Sprint("unreachable=", unreachable), func(t *testing.T) {
			runScript(t, newQuietScenario(topology{nodeCount: nodeCount, disksPerNode: 1, setSize: nodeCount, parity: 2}), func(s *script) {
				for node := range layout.NodeIndex(nodeCount) {
					s.network.Block(node, (node+1)%nodeCount)
				}
				s.network.Block(nodeCount, unreachable)
				s.network.Block((unreachable+3)%nodeCount, nodeCount)
				for range 5 {
					for _, gateway := range s.machines {
						writer := s.newStrictClient(gateway)
						writer.timeout = time.Second
						writer.putContent(scriptKey, fmt.Append(nil, time.Now(), gateway.index))
						writer.deleteObject(scriptKey)
					}
					time.Sleep(300 * time.Millisecond)
				}
			})
		})
	}
}

// The relay has prepared a write on a quorum that the gateway does not reach, and no relay answers any more.
func TestCommitAfterTheLossOfItsRelay(t *testing.T) {
	t.Parallel()
	const nodeCount, relayMethod = 8, 74
	runScript(t, newQuietScenario(topology{nodeCount: nodeCount, disksPerNode: 1, setSize: nodeCount, parity: 2}), func(s *script) {
		relayedCount := 0
		s.setRules(
			matchRequests(rpctest.Drop, relayMethod, func(rpctest.Envelope) bool { relayedCount++; return relayedCount > 1 }),
			matchRequests(rpctest.Drop, diskapi.Prepare.ID, func(e rpctest.Envelope) bool { return e.From != nodeCount && e.To >= 6 }),
			matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 4, 5),
		)
		s.strict.timeout = 3 * time.Second
		s.strict.putContent(scriptKey, []byte("content"))
	})
}

// An operator gives up a rotation on a paused node, and repeats it on another one.
func TestAbandonedRotationKeepsTheLaterSecret(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.addJobKey()
		id, gateway := s.jobKey.getNewest().ID, s.getProcess(4).gateway
		closed, cancel := context.WithCancel(context.Background())
		cancel()
		rotated, err := gateway.Keys.RotateKey(context.Background(), id)
		s.requireNoError(err)
		// The node has not read the close yet, so the request's context is still active.
		_, _ = s.getProcess(0).gateway.Keys.RotateKey(liveness.NewContext(context.Background(), &exchange{clientContext: closed, sendTime: time.Now()}), id)
		if key, err := gateway.Credentials.LookupKey(context.Background(), id); err != nil || key.Secret != rotated.Secret {
			s.test.Errorf("the acknowledged secret was replaced; error %v", err)
		}
	})
}
