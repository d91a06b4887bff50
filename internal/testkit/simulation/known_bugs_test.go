//go:build reproductions

package simulation

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/knownbug"
)

// The set-up of these tests depends on the order of goroutines, so they need the build tag.

func TestKnownBugReplacementBesideUndetectedDamageLosesAnObject(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.putContent(scriptKey, newShardFileContent())
		time.Sleep(time.Minute)
		s.corruptFiles(s.machines[0], shardDirectory, 1)
		if s.getHealer(1).ReplaceDisk(context.Background(), layout.DiskID{Index: 1}) != nil {
			return
		}
		s.emptyDisks(s.machines[1])
		time.Sleep(time.Minute)
		if _, err := s.tolerant.readValue(context.Background(), s.getProcess(4), mainBucket, scriptKey); err != nil {
			violation = fmt.Errorf("the replacement of a drive was approved, and the object is unreadable: %w", err)
		}
	})
	knownbug.ReportOutcome(t, "L12", violation)
}

func TestKnownBugRecoveryOmitsALostObject(t *testing.T) {
	t.Parallel()
	const key = "unknown to the survivor"
	var violation error
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.crash(s.machines[3])
		s.requireNoError(putText(context.Background(), s.getProcess(4), copyBucket, key))
		s.destroyDisks(s.machines[:3]...)
		report := s.recoverSet(0, heal.RecoverOptions{})
		_, err := s.getProcess(0).Objects.Head(context.Background(), copyBucket, key)
		if err != nil && !slices.ContainsFunc(report.Lost, func(lost heal.LostObject) bool { return lost.Name == key }) {
			violation = fmt.Errorf("the report does not list a lost object (%w), and says %q", err, report.Unknown)
		}
	})
	knownbug.ReportOutcome(t, "W7", violation)
}

func TestKnownBugEmptiedNodeAdoptsASupersededTable(t *testing.T) {
	t.Parallel()
	var violation error
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.recoverBehindAFullMove()
		s.waitUntilReady(s.machines[:4]...)
		s.eraseMachines(s.machines[3])
		s.setRules(separateNodesBelow(3))
		s.startAll()
		time.Sleep(10 * time.Second)
		s.crashMachines(s.machines[4:]...)
		s.setRules()
		if time.Sleep(time.Minute); !s.machines[3].isReady() {
			violation = errors.Join(errors.New("the emptied node has not rejoined"), s.getProcess(3).LineageTransport.CheckOpen())
		}
	})
	knownbug.ReportOutcome(t, "C16", violation)
}

func TestKnownBugNodeIsReadyWithoutTheWritesOfAShortPartition(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		time.Sleep(10 * time.Second)
		s.setRules(isolateNodes(3))
		s.strict.putObject("missed")
		time.Sleep(500 * time.Millisecond)
		s.setRules()
		if actual, expected := s.countRootRecords(s.machines[3]), s.countRootRecords(s.machines[0]); s.machines[3].isReady() && actual < expected {
			violation = fmt.Errorf("node 3 is ready with %d of %d records", actual, expected)
		}
	})
	knownbug.ReportOutcome(t, "W9", violation)
}

// A delay of every message stands for saturated nodes.
func TestKnownBugSwitchStallsRequestsOnSlowNodes(t *testing.T) {
	t.Parallel()
	var violation error
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		measurePut := func() (time.Duration, error) {
			startTime := time.Now()
			_, err := s.getProcess(4).s3.PutObject(context.Background(), copyBucket, scriptKey, []byte("text"))
			return time.Since(startTime), err
		}
		s.network.SetConditions(rpctest.Conditions{MinDelay: 150 * time.Millisecond})
		baseline, err := measurePut()
		s.requireNoError(err)
		s.startFullMove()
		for endTime := time.Now().Add(time.Minute); time.Now().Before(endTime) && violation == nil; {
			if latency, err := measurePut(); err != nil || latency > 2*baseline {
				violation = errors.Join(fmt.Errorf("a PUT took %v during the move, and %v before it", latency, baseline), err)
			}
		}
	})
	knownbug.ReportOutcome(t, "A9", violation)
}

// startOldHandoff formats the cluster as release 0.2.0 did, and decides a table of that release in which disks 0 and 1 have switched to targets.
func (s *moveScript) startOldHandoff(targets ...layout.NodeIndex) {
	ctx := context.Background()
	plan, err := s.getProcess(4).Moves.PlanChange(ctx, newChange(s.machines[5:], nil))
	s.requireNoError(err)
	s.eraseMachines(s.machines...)
	for _, m := range s.machines {
		s.formatDisks(m, nil)
	}
	s.setRules(matchAll(rpctest.Drop, tableExchangeMethod))
	s.startMachines(s.machines[:6]...)
	parent := s.layout.GetInitialPlacement().Sets[0]
	child := layout.Set{ID: 1, Range: parent.Range, Disks: slices.Clone(parent.Disks)}
	for index, node := range targets {
		child.Disks[index] = layout.Location{Drive: layout.Drive{Node: node}, Origin: child.ID}
	}
	var encoded bytes.Buffer
	writer, children := gzip.NewWriter(&encoded), []layout.Set{child}
	s.requireNoError(errors.Join(json.NewEncoder(writer).Encode(map[string]any{
		"format_version": 1, "version": 1, "nodes": plan.Table.Nodes, "sets": children, "next_set": 2, "handoffs": []layout.Move{{Parent: parent, Children: children}},
	}), writer.Close()))
	ballotKey := record.NewKey(record.SpaceTable, 0, "p"+strings.Repeat("\x00\x00\x00\x00\x00\x00\x00\x01", 3))
	_, err = s.getProcess(0).Client.WriteRecord(ctx, quorum.Target{Key: ballotKey}, record.KindValue, encoded.Bytes())
	s.requireNoError(err)
	s.setRules()
	s.waitUntil("the handoff is decided", func() bool { return len(s.getPlacement(0).Handoffs) > 0 })
}

// Node 6 is to receive the disk of node 1, and starts only after that drive is lost. In the chain, node 1 also receives disk 0.
func TestKnownBugOneLostDriveStopsAHandoffChainOfRelease020(t *testing.T) {
	t.Parallel()
	writeAfterLoss := func(firstTarget layout.NodeIndex) (err error) {
		runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
			s.startOldHandoff(firstTarget, 6)
			time.Sleep(20 * time.Second)
			s.expectProbes(4, s.putProbes(s.machines[4]))
			s.destroyDisks(s.machines[1])
			s.startAll()
			time.Sleep(time.Minute)
			_, err = s.getProcess(4).s3.PutObject(context.Background(), probeBucket, scriptKey, nil)
		})
		return err
	}
	if err := writeAfterLoss(5); err != nil {
		t.Fatalf("without a chain: %v", err)
	}
	knownbug.ReportOutcome(t, "L10", writeAfterLoss(1))
}

// The delete of an absent key leaves a tombstone too. A delay of every message stands for the load of the deletes.
func TestKnownBugFirstPageWalksTombstonesInSequence(t *testing.T) {
	t.Parallel()
	const batchCount, batchSize = 20, 1000
	var violation error
	settings := newQuietScenario(topology3Plus1)
	settings.sampleSpacing, settings.settings.Maintenance.PurgeInterval = 1024, time.Hour
	runScript(t, settings, func(s *script) {
		ctx, gateway, keys := context.Background(), s.getProcess(4).s3, make([]string, batchSize)
		for batch := range batchCount {
			for index := range keys {
				keys[index] = fmt.Sprint(batch, "-", index)
			}
			_, err := gateway.DeleteObjects(ctx, copyBucket, keys)
			s.requireNoError(err)
		}
		s.network.SetConditions(rpctest.Conditions{MinDelay: 20 * time.Millisecond})
		measurePage := func(startAfter string) time.Duration {
			startTime := time.Now()
			page, err := gateway.ListObjects(ctx, s3client.ListRequest{Bucket: copyBucket, StartAfter: startAfter, V1: true})
			s.requireNoError(err)
			page.Release()
			return time.Since(startTime)
		}
		if actual, baseline := measurePage(""), measurePage("z"); actual > 3*baseline {
			violation = fmt.Errorf("a page behind %d tombstones took %v, and one after them %v", s.countTombstones()/4, actual, baseline)
		}
	})
	knownbug.ReportOutcome(t, "C10", violation)
}
