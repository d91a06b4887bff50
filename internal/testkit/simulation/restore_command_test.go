package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that a copy of a disk is an older copy, and that only a restore makes more than P current (I12, I17).

const restoreStepMethod rpc.MethodID = 134

var _ = registerMutations([]mutation{
	{"more than P copies catch up", "TestCopiesBeyondParityAwaitARestore", []sourceEdit{
		{"store/heal/catchup.go", "if c.recovery == nil && statuses.selectDisks(isCopy).Count()", "if false && statuses.selectDisks(isCopy).Count()"},
	}},
	{"a partly restored cluster serves its later sets", "TestPartlyRestoredClusterServesNoObject", []sourceEdit{
		{"store/placement/copies.go", "if !s.restart.isConfirmed.Load() && s.restoreNotice", "if false && s.restoreNotice"},
	}},
	{"copies adopt the table of a gateway", "TestRestoreReplacesTheTablesOfGatewaysAndEmptiedNodes", []sourceEdit{
		{"store/placement/copies.go", "return hasCopy || hasUpgrade\n", "return false && (hasCopy || hasUpgrade)\n"},
	}},
	{"a restored cluster exchanges tables with its original", "TestRestoredClusterAndItsOriginalRefuseEachOther", []sourceEdit{
		{"store/placement/copies.go", "own.RestoreID == table.RestoreID || ", "true || "},
	}},
	{"a restore keeps the access keys", "TestRestoreServesTheBackupAndDisablesAccessKeys", []sourceEdit{
		{"store/accesskey/store.go", "key.IsDisabled || key.epoch != epoch", "key.IsDisabled || false && key.epoch != epoch"},
	}},
	{"a restore accepts disks from different stops", "TestRestoreRefusesAnIncompleteBackup", []sourceEdit{
		{"store/placement/restore_plan.go", "!s.isWaiting || len(earlier) == 0", "true"},
	}},
})

// newCopyScenario has creation times, and no sync marks, as on new machines.
func newCopyScenario(hardware topology) scenario {
	s := newQuietScenario(hardware)
	s.hasCreationTimes = true
	return s
}

// diskBackup has the files of storage nodes.
type diskBackup map[*machine]*vfs.MemFS

// takeBackup stops all nodes, copies the disks and starts the nodes again.
func (s *script) takeBackup() diskBackup {
	backup := s.stopAndCopy()
	s.startAll()
	s.waitUntilReady(s.machines...)
	return backup
}

func (s *script) stopAndCopy() diskBackup {
	s.crashMachines(s.machines...)
	s.dropHeldMessages()
	backup := diskBackup{}
	for _, m := range s.getStorageMachines() {
		backup[m] = s.copyStorage(m, 0)
	}
	return backup
}

// copyBack stops all nodes, and restores the disks of machines.
func (s *script) copyBack(backup diskBackup, machines ...*machine) {
	s.crashMachines(s.machines...)
	s.dropHeldMessages()
	for _, m := range machines {
		s.restore(m, backup[m])
	}
}

func (s *script) startAllAndWait() {
	s.startAll()
	time.Sleep(10 * time.Second)
}

// runRestore also restarts the nodes that ask for it, as package node does.
func (s *script) runRestore(node int, options placement.RestoreOptions) (*placement.RestoreReport, error) {
	options.GetName = getNodeName
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	report, err := s.getProcess(node).Restorer.Restore(ctx, options)
	s.restartOnRequest()
	return report, err
}

func (s *script) restartOnRequest() {
	for _, m := range s.machines {
		if running := m.process.Load(); running != nil && len(running.Restorer.RestartRequests()) > 0 {
			s.stopProcess(m)
			s.start(m)
		}
	}
}

func (s *script) confirmRestore(node int) *placement.RestoreReport {
	s.test.Helper()
	report, err := s.runRestore(node, placement.RestoreOptions{})
	s.requireNoError(err)
	s.waitUntilReady(s.listRunningMachines()...)
	return report
}

func (s *script) listRunningMachines() []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.process.Load() == nil })
}

func (s *script) expectRefusedRestore(expectedCause string) {
	s.test.Helper()
	if _, err := s.runRestore(0, placement.RestoreOptions{}); !errors.Is(err, heal.ErrRefused) || !strings.Contains(err.Error(), expectedCause) {
		s.test.Fatalf("expected a refusal with %q, actual %v", expectedCause, err)
	}
}

// expectRestoreNotice requires a 503 that names the command from each of machines.
func (s *script) expectRestoreNotice(machines ...*machine) {
	s.test.Helper()
	for _, m := range machines {
		if err := s.listProbesOnce(m); err == nil || !strings.Contains(err.Error(), "shardwalk restore --confirm") {
			s.test.Fatalf("node %d: expected an error that names the command, actual %v%s", m.index, err, s.describeDisks())
		}
	}
}

func (s *script) listProbesOnce(m *machine) error {
	_, err := m.process.Load().s3.ListObjects(context.Background(), s3client.ListRequest{Bucket: probeBucket})
	return err
}

// expectExactProbes requires every running node to list exactly keys, and node 0 to read them.
func (s *script) expectExactProbes(keys []string) {
	s.test.Helper()
	s.expectListedProbes(keys, s.listRunningMachines()...)
	for _, key := range keys {
		_, _, err := s.getProcess(0).s3.GetObject(context.Background(), probeBucket, key)
		s.requireNoError(err)
	}
}

// changeProbes makes the cluster differ from a backup with keys, and returns its keys afterwards.
func (s *script) changeProbes(keys []string) []string {
	s.requireNoError(s.getProcess(0).s3.DeleteObject(context.Background(), probeBucket, keys[0]))
	changed := slices.Concat(keys[1:], s.putNumberedProbes(0, "later", 8))
	time.Sleep(5 * time.Second)
	return changed
}

func (s *script) addAccessKey() *accesskey.Key {
	key, err := s.getProcess(0).gateway.Keys.AddKey(context.Background(), accesskey.Grant{IsAdmin: true})
	s.requireNoError(err)
	return key
}

func (s *script) expectValidKey(key *accesskey.Key, isExpected bool) {
	s.test.Helper()
	for _, m := range s.listRunningMachines() {
		found, err := m.process.Load().gateway.Credentials.LookupKey(context.Background(), key.ID)
		if err != nil && !errors.Is(err, sigv4.ErrUnknownAccessKey) || (found.Secret == key.Secret) != isExpected {
			s.test.Fatalf("node %d: expected isValid=%t for the access key, actual error %v", m.index, isExpected, err)
		}
	}
}

func TestCopiesBeyondParityAwaitARestore(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for copyCount := 1; copyCount <= 3; copyCount++ {
		t.Run(fmt.Sprint("copyCount=", copyCount), func(t *testing.T) {
			runScript(t, newCopyScenario(topology5Plus2), func(s *script) {
				keys := s.putNumberedProbes(0, "key", 8)
				backup := s.takeBackup()
				keys = s.changeProbes(keys)
				s.copyBack(backup, s.machines[:copyCount]...)
				if s.startAllAndWait(); copyCount > s.scenario.parity {
					s.expectRestoreNotice(s.machines...)
					s.expectRefusedRestore("from different stops")
					s.requireNoError(s.recoverWithout(3, 0))
				}
				s.waitUntilReady(s.machines...)
				s.expectListedProbes(keys, s.machines...)
				// A disk that has caught up is no copy any more, so P others may follow.
				s.copyBack(backup, s.machines[5:7]...)
				s.startAll()
				s.waitUntilReady(s.machines...)
				s.expectListedProbes(keys, s.machines...)
			})
		})
	}
}

func TestRestoreServesTheBackupAndDisablesAccessKeys(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, edit := range map[string]func(*scenario){
		"new machines":      func(*scenario) {},
		"sync marks":        func(s *scenario) { s.keepsSyncMarks = true },
		"no creation times": func(s *scenario) { s.hasCreationTimes = false },
		"only sync marks":   func(s *scenario) { s.hasCreationTimes, s.keepsSyncMarks = false, true },
		"upgraded cluster":  func(s *scenario) { s.seed = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			settings := newCopyScenario(topologyTwoGroups)
			edit(&settings)
			runScript(t, settings, func(s *script) {
				keys, revoked, kept := s.putNumberedProbes(0, "key", 8), s.addAccessKey(), s.addAccessKey()
				backup := s.takeBackup()
				s.changeProbes(keys)
				s.requireNoError(s.getProcess(0).gateway.Keys.RevokeKey(context.Background(), revoked.ID))
				s.copyBack(backup, s.getStorageMachines()...)
				s.startAllAndWait()
				report, err := s.runRestore(8, placement.RestoreOptions{DryRun: true})
				if s.requireNoError(err); len(report.Sets) != 2 || report.IsApplied || !report.DisablesAccessKeys {
					t.Fatalf("unexpected report of the dry run: %+v", report)
				}
				if settings.hasCreationTimes || settings.keepsSyncMarks {
					s.expectRestoreNotice(s.machines...)
				}
				s.confirmRestore(8)
				s.expectExactProbes(keys)
				s.expectValidKey(revoked, false)
				s.expectValidKey(kept, false)

				rotated, err := s.getProcess(0).gateway.Keys.RotateKey(context.Background(), kept.ID)
				s.requireNoError(err)
				s.takeBackup()
				if report := s.confirmRestore(0); len(report.Sets) > 0 {
					t.Fatalf("a repeated restore has found copies: %+v", report)
				}
				s.expectExactProbes(keys)
				s.expectValidKey(revoked, false)
				s.expectValidKey(rotated, true)
			})
		})
	}
}

// The disks catch up by themselves, and the command arrives before that.
func TestRestoreAwaitsTheQuorumOfUnrecognizedCopies(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		revoked := s.addAccessKey()
		s.copyBack(s.takeBackup(), s.getStorageMachines()...)
		s.startAll()
		s.confirmRestore(0)
		s.expectValidKey(revoked, false)
	})
}

// A block snapshot keeps every time of every file.
func TestRestoreOfSnapshotsNeedsTheirAssumption(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topology3Plus1), func(s *script) {
		keys, revoked := s.putNumberedProbes(0, "key", 8), s.addAccessKey()
		time.Sleep(time.Second)
		restoreMachines := s.backUpMachines(s.machines...)
		s.changeProbes(keys)
		s.requireNoError(s.getProcess(0).gateway.Keys.RevokeKey(context.Background(), revoked.ID))
		restoreMachines()
		s.startAllAndWait()
		if report := s.confirmRestore(0); len(report.Sets) > 0 {
			t.Fatalf("expected no visible copy, actual %+v", report)
		}
		_, err := s.runRestore(4, placement.RestoreOptions{AssumeCopies: true}) // Only its cluster file has the gateway.
		s.requireNoError(err)
		s.waitUntilReady(s.machines...)
		s.expectExactProbes(keys)
		s.expectValidKey(revoked, false)
	})
}

func TestRestoreAcceptsUpToParityMissingDisks(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"blank", "absent copy"} {
		t.Run(cause, func(t *testing.T) {
			settings := newCopyScenario(topology5Plus2)
			settings.keepsSyncMarks = true
			runScript(t, settings, func(s *script) {
				keys := s.putNumberedProbes(0, "key", 8)
				backup := s.takeBackup()
				s.changeProbes(keys)
				s.copyBack(backup, s.getStorageMachines()...)
				if cause == "blank" {
					s.eraseMachines(s.machines[5:7]...)
					s.startAll()
				}
				s.startMachines(s.machines[:5]...)
				if objects, err := s.getHealer(0).CheckObjects(context.Background(), 0); err != nil || objects.IntactCount <= len(keys) || len(objects.Lost) > 0 {
					t.Fatalf("expected only intact objects, actual %+v and error %v", objects, err)
				}
				if report := s.confirmRestore(0); len(report.Sets[0].MissingDisks) != 2 {
					t.Fatalf("expected 2 missing disks, actual %+v", report)
				}
				keys = append(keys, s.putNumberedProbes(0, "restored", 4)...)
				if s.startAllAndWait(); cause != "blank" {
					s.waitUntilReady(s.machines[:7]...)
					s.confirmRestore(0) // The gateway has the original's table.
				}
				s.eraseMachines(s.machines[1:3]...)
				s.expectExactProbes(keys)
			})
		})
	}
}

// The node's only drive is offline during the restore, so its table is in its memory alone.
func TestNodeWithAFaultedCopyJoinsTheRestoredCluster(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newCopyScenario(topology3Plus1), func(s *moveScript) {
		keys := s.putNumberedProbes(0, "key", 8)
		s.copyBack(s.takeBackup(), s.machines[:4]...)
		for _, path := range listFiles(s.machines[3].storage, "/disk0/shardwalk-index") {
			if strings.Contains(path, "/journal-") {
				s.requireNoError(s.machines[3].storage.Remove(path))
			}
		}
		s.startAllAndWait()
		if report := s.confirmRestore(0); len(report.Sets[0].MissingDisks) != 1 || report.Sets[0].MissingDisks[0].IsOnline {
			t.Fatalf("expected one offline disk, actual %+v", report)
		}
		s.expectExactProbes(keys)
	})
}

func TestRestoreRefusesAnIncompleteBackup(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const unrestored, blank, earlier, later = 'u', 'b', 'e', 'l'
	for disks, expectedCause := range map[string]string{
		"eeeeuuuu": "was not restored", "uuuueeee": "was not restored", "eeeeeeuu": "different stops", "eeeueeee": "different stops",
		"lllellll": "different stops", "eeeellll": "different stops", "eeeeeebb": "lacks 2 disks", "eeeebbbb": "lacks 4 disks",
	} {
		for _, keepsSyncMarks := range []bool{false, true} {
			t.Run(fmt.Sprint(disks, "/keepsSyncMarks=", keepsSyncMarks), func(t *testing.T) {
				settings := newCopyScenario(topologyTwoGroups)
				settings.keepsSyncMarks = keepsSyncMarks
				runScript(t, settings, func(s *script) {
					keys := s.putNumberedProbes(0, "key", 8)
					backups := map[byte]diskBackup{earlier: s.takeBackup()}
					s.changeProbes(keys)
					backups[later] = s.takeBackup()
					s.crashMachines(s.machines...)
					for node, m := range s.getStorageMachines() {
						if state := disks[node]; state == blank {
							s.emptyDisks(m)
						} else if state != unrestored {
							s.copyBack(backups[state], m)
						}
					}
					s.startAllAndWait()
					s.expectRefusedRestore(expectedCause)
					time.Sleep(5 * time.Second)
					s.expectRestoreNotice(s.machines...)

					// It suffices to restore the other nodes.
					for node, m := range s.getStorageMachines() {
						if disks[node] != earlier {
							s.copyBack(backups[earlier], m)
						}
					}
					s.startAllAndWait()
					s.confirmRestore(0)
					s.expectExactProbes(keys)
				})
			})
		}
	}
}

// The bucket's record and some objects are in the set that was not restored.
func TestPartlyRestoredClusterServesNoObject(t *testing.T) {
	t.Parallel()
	runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
		ctx, bucketName := context.Background(), "partial"
		for s.layout.LocateSet(0, bucketName) == 0 {
			bucketName += "0"
		}
		s.requireNoError(s.getProcess(0).Buckets.Create(ctx, bucketName))
		key := s.putIntoLastSet(s.getProcess(0), bucketName)
		backup := s.takeBackup()
		s.requireNoError(s.getProcess(0).s3.DeleteObject(ctx, bucketName, key))
		s.copyBack(backup, s.machines[:4]...)
		s.startAllAndWait()
		for _, m := range s.machines {
			if _, _, err := m.process.Load().s3.GetObject(ctx, bucketName, key); s3client.GetStatusCode(err) != http.StatusServiceUnavailable {
				t.Errorf("node %d: expected status 503, actual error %v", m.index, err)
			}
		}
	})
}

// Each case is a false alarm: the copies are the current disks.
func TestMovedDisksLoseNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, moved := range [][2]int{{0, 8}, {0, 4}, {4, 8}, {0, 2}, {6, 8}, {3, 7}} {
		for _, command := range []string{"restore", "recover"} {
			t.Run(fmt.Sprint(command, "/nodes=", moved), func(t *testing.T) {
				settings := newCopyScenario(topologyTwoGroups)
				settings.keepsSyncMarks = true
				runScript(t, settings, func(s *script) {
					keys, key := s.putNumberedProbes(0, "key", 8), s.addAccessKey()
					s.takeBackup()
					// The first disk of each set is absent for the last writes.
					s.crashMachines(s.machines[0], s.machines[4])
					keys = append(keys, s.putNumberedProbes(1, "last", 8)...)
					s.copyBack(s.stopAndCopy(), s.machines[moved[0]:moved[1]]...)
					s.startAllAndWait()
					s.expectRestoreNotice(s.machines...)
					if command == "restore" {
						_, err := s.runRestore(0, placement.RestoreOptions{KeepAccessKeys: true})
						s.requireNoError(err)
					} else {
						for _, set := range s.getPlacement(0).Sets {
							s.recoverSet(set.ID, heal.RecoverOptions{KeepAccessKeys: true})
						}
					}
					s.waitUntilReady(s.machines...)
					s.expectExactProbes(keys)
					s.expectValidKey(key, true)
					s.readFromEveryQuorum()
				})
			})
		}
	}
}

// The first requestCount steps arrive. Then all nodes lose power, or only the command ends.
func TestInterruptedRestoreServesNoRevokedKeyAndCanBeRepeated(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// Local calls pass. The survey has 8 others, the nodes with data get 7 in each of three steps, and the gateway 1.
	for requestCount := 8; requestCount <= 30; requestCount++ {
		for _, losesPower := range []bool{false, true} {
			t.Run(fmt.Sprint(requestCount, "/losesPower=", losesPower), func(t *testing.T) {
				settings := newCopyScenario(topologyTwoGroups)
				settings.keepsSyncMarks = true
				runScript(t, settings, func(s *script) {
					keys, revoked := s.putNumberedProbes(0, "key", 8), s.addAccessKey()
					backup := s.takeBackup()
					s.changeProbes(keys)
					s.copyBack(backup, s.getStorageMachines()...)
					s.startAllAndWait()
					remainingCount := requestCount
					s.setRules(matchRequests(rpctest.Drop, restoreStepMethod, func(rpctest.Envelope) bool {
						remainingCount--
						return remainingCount < 0
					}))
					_, _ = s.runRestore(0, placement.RestoreOptions{}) // Only the last case completes.
					if s.setRules(); losesPower {
						s.crashMachines(s.machines...)
						s.startAllAndWait()
					}
					for _, m := range s.machines {
						if _, err := m.process.Load().gateway.Credentials.LookupKey(context.Background(), revoked.ID); err == nil {
							t.Fatalf("node %d accepts a key of the backup", m.index)
						}
					}
					s.confirmRestore(0)
					s.expectExactProbes(keys)
					s.expectValidKey(revoked, false)
				})
			})
		}
	}
}

func TestConcurrentRestoresLeaveOneHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, delay := range []time.Duration{0, 200 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
				keys, revoked := s.putNumberedProbes(0, "key", 8), s.addAccessKey()
				s.copyBack(s.takeBackup(), s.getStorageMachines()...)
				s.startAllAndWait()
				var commands sync.WaitGroup
				for _, node := range []int{0, 5} {
					restorer := s.getProcess(node).Restorer
					// Either may ask to be repeated.
					commands.Go(func() { _, _ = restorer.Restore(context.Background(), placement.RestoreOptions{GetName: getNodeName}) })
					time.Sleep(delay)
				}
				commands.Wait()
				s.confirmRestore(0)
				s.expectExactProbes(keys)
				s.expectValidKey(revoked, false)
			})
		})
	}
}

// The gateway keeps the table from after a split, and gives it to the emptied nodes before the restored ones start.
func TestRestoreReplacesTheTablesOfGatewaysAndEmptiedNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	settings := newCopyScenario(topology3Plus1)
	settings.keepsSyncMarks = true
	runMoveScript(t, settings, func(s *moveScript) {
		keys := s.putNumberedProbes(0, "key", 20)
		backup := s.takeBackup()
		s.startSplit()
		s.waitUntilMoved()
		s.changeProbes(keys)
		s.copyBack(backup, s.machines[:3]...)
		s.eraseMachines(s.machines[3])
		s.eraseMachines(s.machines[5:]...)
		s.startMachines(s.machines[3:]...)
		time.Sleep(5 * time.Second)
		s.startAllAndWait()
		s.expectRestoreNotice(s.machines...)
		s.confirmRestore(4)
		s.expectExactProbes(keys)
		// The sets of this move have the ids of the original's.
		s.startFullMove()
		s.waitUntilMoved()
		s.expectExactProbes(keys)
	})
}

func TestRestoreRefusesTheTableOfUnrestoredAddedNodes(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newCopyScenario(topology3Plus1), func(s *moveScript) {
		keys := s.putNumberedProbes(0, "key", 20)
		backup := s.takeBackup()
		s.startSplit()
		s.waitUntilMoved()
		s.copyBack(backup, s.machines[:4]...)
		s.startAllAndWait()
		s.expectRefusedRestore("a node that was not restored [" + getNodeName(5))
		s.copyBack(backup, s.getStorageMachines()...)
		s.startAllAndWait()
		s.confirmRestore(0)
		s.expectExactProbes(keys)
	})
}

func TestBackupFromEachStepOfAMoveRestores(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, step := range listMoveSteps() {
		for _, isSplit := range []bool{false, true} {
			t.Run(fmt.Sprint(step.name, "/isSplit=", isSplit), func(t *testing.T) {
				settings := newCopyScenario(topology3Plus1)
				settings.keepsSyncMarks = true
				runMoveScript(t, settings, func(s *moveScript) {
					keys := s.putNumberedProbes(0, "key", 20)
					if s.setRules(matchAll(rpctest.Hold, diskapi.ExportPayloads.ID)); isSplit {
						s.startSplit()
					} else {
						s.startFullMove()
					}
					s.runUntilStep(step)
					backup := s.takeBackup()
					s.waitUntilMoved()
					s.changeProbes(keys)
					s.copyBack(backup, s.getStorageMachines()...)
					s.startAllAndWait()
					s.expectRestoreNotice(s.machines[0])
					s.confirmRestore(0)
					s.waitUntilMoved()
					s.expectExactProbes(keys)
					s.takeBackup()
					s.expectExactProbes(keys)
				})
			})
		}
	}
}

// The removed nodes 0 to 3 are restored in a partition. They held the set with hash 0.
func TestRestoredRemovedNodesServeNoClientInAPartition(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newCopyScenario(topology3Plus1), func(s *moveScript) {
		keys, removed := s.putNumberedProbes(0, "key", 4), s.machines[:4]
		backup := s.takeBackup()
		s.startFullMove()
		s.waitUntilMoved()
		keys = s.changeProbes(keys)
		s.copyBack(backup, removed...)
		s.setRules(separateNodesBelow(4))
		s.startAllAndWait()
		s.expectRestoreNotice(removed...)
		if acknowledged := s.putProbes(removed...); len(acknowledged) > 0 {
			t.Fatalf("the restored nodes have acknowledged %q", acknowledged)
		}
		s.setRules()
		s.waitUntilReady(s.machines...)
		s.expectExactProbes(keys)
	})
}

// Nodes 0 to 3 are restored in a partition, from a copy whose table the original still has. Then they meet the original's gateway and spare nodes.
func TestRestoredClusterAndItsOriginalRefuseEachOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newCopyScenario(topology3Plus1), func(s *moveScript) {
		restored, others := s.machines[:4], s.machines[4:]
		keys, original := s.putNumberedProbes(0, "key", 4), s.getPlacement(4).Lineage
		time.Sleep(5 * time.Second)
		s.copyBack(s.stopAndCopy(), restored...)
		s.setRules(separateNodesBelow(4))
		s.startAllAndWait()
		_, err := s.runRestore(0, placement.RestoreOptions{})
		s.requireNoError(err)
		s.waitUntilReady(restored...)
		s.setRules()
		time.Sleep(30 * time.Second)
		for _, m := range others {
			if !s.getPlacement(int(m.index)).Equals(original) || s.listProbesOnce(m) == nil {
				t.Fatalf("node %d of the original has joined the restored cluster", m.index)
			}
		}
		s.expectSuperseded(false, s.machines...)
		s.expectListedProbes(keys, restored...)
		s.confirmRestore(0)
		s.expectExactProbes(keys)
	})
}
