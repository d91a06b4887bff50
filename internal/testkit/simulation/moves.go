package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/config"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/tools/history"
)

// This file has the random schedules that add and remove nodes.

func getNodeName(node layout.NodeIndex) string { return fmt.Sprint("node", node) }

// observeTable gives c.layout the newest table that any running node has, and returns its placement.
func (c *cluster) observeTable() *layout.Placement {
	for _, m := range c.machines {
		if running := m.process.Load(); running != nil && running.Client.Layout.GetPlacement().Version > c.layout.GetPlacement().Version {
			c.requireNoError(c.layout.AdoptTable(running.Client.Layout.GetPlacement().Table))
		}
	}
	return c.layout.GetPlacement()
}

func newChange(added, removed []*machine) rebalance.Change {
	change := rebalance.Change{Added: map[layout.NodeIndex]layout.Member{}, GetName: getNodeName}
	for _, m := range added {
		change.Added[m.index] = layout.Member{Name: getNodeName(m.index), Host: getNodeName(m.index), Drives: m.paths}
	}
	for _, m := range removed {
		change.Removed = append(change.Removed, m.index)
	}
	return change
}

// waitUntilMoved requires the moves to finish without help.
func (c *cluster) waitUntilMoved() {
	c.test.Helper()
	c.waitUntil("no data remains to move", func() bool {
		time.Sleep(400 * time.Millisecond)
		running := c.machines[c.scenario.nodeCount].process.Load()
		progress, err := running.Moves.GatherProgress(running.lifetime, getNodeName)
		c.trace.addEvent("progress: %s; error=%v", progress.Summary, err)
		return err == nil && progress.Stage == rebalance.StageIdle && progress.HealingDisks == 0
	})
	c.observeTable()
}

// drawMoveScenario is drawScenario with spare nodes. Every node holds one disk of a set at most.
func drawMoveScenario(seed uint64) scenario {
	s, random := drawScenario(seed), rand.New(rand.NewPCG(seed, 3))
	s.topology = pick(random, topology{4, 1, 4, 1}, topology{4, 1, 4, 1}, topology{4, 1, 4, 1}, topology{4, 2, 4, 1}, topology{7, 1, 7, 2})
	s.spareNodeCount, s.keyCount = pick(random, 1, 2, s.setSize, s.setSize, s.setSize), smallKeyCount
	s.hotKeyCount = min(s.hotKeyCount, 8)
	s.duration, s.faultInterval, s.requestInterval = 15*time.Second, pick(random, 100*time.Millisecond, 700*time.Millisecond), 400*time.Millisecond
	s.settings.Maintenance.MoveBytesPerSecond = pick(random, 512*config.KiB, 128*config.MiB, 128*config.MiB)
	s.faults = append(s.faults, selectByName(listFaultKinds(), "crash", "partition", "wipe", "restore")...)
	// Flipped bits use the budget of data loss for the rest of the run, which leaves few other losses.
	if random.IntN(2) == 0 {
		s.faults = slices.DeleteFunc(s.faults, func(kind faultKind) bool { return kind.name == "corrupt" })
	}
	return s
}

// runMoveSchedule runs one random schedule with moves, and returns counts of what it covered.
func runMoveSchedule(t *testing.T, s scenario) (counts map[string]int) {
	report := runWorkload(t, &s, func(w *workload) {
		c, faults := w.cluster, newInjector(w.cluster)
		counts = faults.counts
		runConcurrently(w.keys[:len(w.keys)*3/4], w.newStrictClient(c.machines...), func(c *client, key string) { c.putObject(key) })
		ctx, stopClients := context.WithCancel(context.Background())
		defer stopClients()
		var clients sync.WaitGroup
		endpoints := c.listEndpoints()
		for id := range uint64(s.clientCount) {
			clients.Go(func() { w.newClient(id, endpoints...).sendRequests(ctx) })
		}
		faults.injectFaultsDuringMoves()
		stopClients()
		faults.endFaults()
		clients.Wait()
		faults.tasks.Wait()
		w.recorder.AddPhase(history.Phase{Name: "faults", End: c.trace.takeInstant(), SkewedClocks: faults.hasSkewedClocks})
		w.checkMovedData(s.parity - faults.movedCorruptionCount)
		faults.checkDamageReports()
		counts["final-sets"], counts["tables"] = c.layout.GetPlacement().SetCount(), int(c.layout.GetPlacement().Version)
	})
	counts["requests"], counts["failed-requests"] = report.OperationCount, report.Total.Writes.Failed+report.Total.Reads.Failed
	addConditionalCounts(counts, report)
	addVersionCounts(counts, report)
	return counts
}

// injectFaultsDuringMoves keeps some move going, and aims each burst of faults at one of its steps.
func (i *injector) injectFaultsDuringMoves() {
	i.network.SetConditions(i.scenario.conditions)
	i.filters = []rpctest.Filter{i.signalMessage}
	i.applyFilters()
	for endTime := time.Now().Add(i.scenario.duration); time.Now().Before(endTime); {
		if placement := i.observeTable(); len(placement.Moves) == 0 || placement.IsPaused || i.random.IntN(6) == 0 {
			i.startMoveCommand(placement)
		}
		if source := pick(i.random, i.getStorageMachines()...); i.scenario.hasFault("restore") {
			i.trace.addEvent("back up node %d", source.index)
			i.backups[source] = append(i.backups[source], i.copyStorage(source, 0))
		}
		if i.random.IntN(4) == 0 {
			i.runRepairsUntil(time.Now().Add(drawInterval(i.random, i.scenario.faultInterval)))
			i.waitForMessage(pick(i.random, diskapi.ExportRecords.ID, diskapi.ExportChanges.ID, diskapi.ExportPayloads.ID, diskapi.Commit.ID))
		} else if i.waitForSwitch() {
			i.counts["bursts-in-handoffs"]++
			if i.random.IntN(2) == 0 {
				i.waitForMessage(pick(i.random, diskapi.ExportState.ID, diskapi.ExportChanges.ID, diskapi.Release.ID, diskapi.Release.ID))
			}
		}
		i.noteFinishedCopies()
		for range 1 + i.random.IntN(3) {
			kind := pick(i.random, i.scenario.faults...)
			i.counts[kind.name]++
			kind.inject(i, pick(i.random, i.machines...))
			time.Sleep(drawInterval(i.random, i.scenario.conditions.MaxDelay))
		}
	}
}

// waitForSwitch reports whether some node has adopted a table with a new handoff within a few seconds.
func (i *injector) waitForSwitch() bool {
	previous := i.observeTable()
	for endTime := time.Now().Add(3 * time.Second); time.Now().Before(endTime); {
		i.runRepairsUntil(time.Now().Add(time.Millisecond))
		if slices.ContainsFunc(i.observeTable().Handoffs, func(move layout.Move) bool { return previous.IsServing(move.Parent.ID) }) {
			return true
		}
	}
	return false
}

// startMoveCommand sends a random node an operator's command, concurrently with everything else.
func (i *injector) startMoveCommand(placement *layout.Placement) {
	var members, others []*machine
	for _, index := range i.random.Perm(len(i.machines)) {
		if m := i.machines[index]; len(placement.Nodes[index].Drives) > 0 && placement.Nodes[index].State == layout.NodeActive {
			members = append(members, m)
		} else if len(m.paths) > 0 {
			others = append(others, m)
		}
	}
	// The command names every node that stays, so that concurrent commands cannot leave fewer than a set needs.
	kept := slices.Concat(others[:pick(i.random, 0, len(others), len(others), i.random.IntN(len(others)+1))], members)
	keptCount := pick(i.random, len(kept), i.scenario.setSize)
	change := newChange(kept[:keptCount], slices.DeleteFunc(slices.Clone(kept[keptCount:]), func(m *machine) bool { return !slices.Contains(members, m) }))
	name, run := fmt.Sprint("removal of ", change.Removed, " with ", keptCount, " nodes"), func(s *rebalance.Service, ctx context.Context) error {
		_, err := s.ApplyChange(ctx, change)
		return err
	}
	switch draw := i.random.IntN(3); {
	case placement.IsPaused || len(placement.Moves) > 0 && draw == 0:
		name, run = "pause or resume", func(s *rebalance.Service, ctx context.Context) error { return s.SetPaused(ctx, !placement.IsPaused) }
	case len(placement.Moves) > 0 && draw == 1:
		name, run = "cancel", (*rebalance.Service).CancelMoves
	}
	m := pick(i.random, i.machines...)
	if running := m.process.Load(); running != nil {
		i.trace.addEvent("node %d begins %s", m.index, name)
		i.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(running.lifetime, commandTimeout)
			defer cancel()
			i.trace.addEvent("node %d ends %s: error=%v", m.index, name, run(running.Moves, ctx))
		})
	}
}

// checkMovedData requires the moves to finish, and every request to succeed without the removed nodes and maxAbsentCount others.
func (w *workload) checkMovedData(maxAbsentCount int) {
	c := w.cluster
	time.Sleep(reportLifetime)
	c.waitUntil("the moves are resumed", func() bool {
		running := c.machines[0].process.Load()
		return running.Moves.SetPaused(running.lifetime, false) == nil
	})
	c.waitUntilMoved()
	c.waitUntil("all tombstones are purged", func() bool { return c.countTombstones() == 0 })
	c.waitUntilReady(c.machines...)
	var survivors []*machine
	placement, absentCount := c.observeTable(), 0
	for _, index := range c.random.Perm(len(c.machines)) {
		switch m := c.machines[index]; {
		case placement.Nodes[index].State == layout.NodeRemoved:
			c.crash(m)
		case placement.FindGroup(m.index) != nil && absentCount < maxAbsentCount:
			absentCount++
			c.crash(m)
		default:
			survivors = append(survivors, m)
		}
	}
	survivor := w.newStrictClient(survivors...)
	runConcurrently(w.keys, survivor, func(c *client, key string) { c.getObject(key) })
	survivor.sendLifecycleAction(getKey)
	survivor.checkVersions()
	for _, idle := range w.idleUploads.uploads {
		if !w.hasLifetimePassed(idle.skippedBefore) {
			survivor.completeUpload(idle)
			survivor.getObject(idle.Key)
		}
	}
	survivor.putObject(w.keys[0])
	survivor.listObjects(newListing(10))
}
