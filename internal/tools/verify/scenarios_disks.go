package verify

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"shardwalk/internal/tools/history"
)

const (
	// purgedTombstonesMetric counts the tombstones that a node's disks have dropped.
	purgedTombstonesMetric = "shardwalk_disk_purged_tombstones_total"
	purgeTimeout           = 2 * time.Minute
	// wipeDetectionTime is how long a running node may take to notice that a disk directory is empty.
	wipeDetectionTime = 3 * time.Second
)

func getDiskScenarios() []Scenario {
	return []Scenario{
		{Name: "unreachable-then-lost", Description: "write without 1 to P disks; as those return, lose P others", run: runUnreachableThenLost},
		{Name: "replace-every-disk", Description: "lose P disks and heal, until every disk is replaced; then lose P+1", run: runReplaceEveryDisk},
		{Name: "wiped-set", Description: "empty every disk of one set, with a warm cache, then restore them", run: runWipedSet},
		{Name: "restored-disk", Description: "restore P disks from copies that predate deletes and a purge", run: runRestoredDisk},
		{Name: "swapped-disks", Description: "exchange disk directories within a node and between nodes", run: runSwappedDisks},
		{Name: "bit-flips", Description: "flip bits in shard files and index files of P disks", run: runBitFlips},
		{Name: "slow-disks", Description: "P disks of each set run 10 times slower", run: runSlowDisks},
	}
}

func runUnreachableThenLost(r *scenarioRun) {
	diskLimit := 0
	for diskLimit < r.parity && r.ctx.Err() == nil {
		diskLimit += r.CountDisksBySet([]int{0})[0]
		unreachable := r.PickNodes(r.allNodes, min(diskLimit, r.parity))
		r.holdFault("kill", unreachable, r.Kill)

		// The others are lost first, so that nothing can be healed from them.
		lost := r.pickTolerableNodes(unreachable...)
		r.beginPhase(fmt.Sprint("lose ", lost, ", start ", unreachable), "")
		r.Kill(lost)
		r.WipeDisks(lost)
		r.Start(unreachable)
		r.WaitUntilReady(r.GetNodesExcept(lost...))
		r.sleep(healthyDuration)
		r.readEveryKey(lost...)
		r.recoverNodes(lost, r.Start)
	}
}

// replaceDisks empties the disks of nodes and waits until they have healed.
func (r *scenarioRun) replaceDisks(nodes []int, whileRunning bool) {
	diskCount := 0
	for _, count := range r.CountDisksBySet(nodes) {
		diskCount += count
	}
	usedBytes := r.MeasureDiskUsage(nodes)
	var healTime time.Duration
	if whileRunning {
		r.beginPhase(fmt.Sprint("wipe the disks of running ", nodes), history.Available)
		start := time.Now()
		r.WipeDisks(nodes)
		r.sleep(wipeDetectionTime)
		r.WaitUntilReady(r.allNodes)
		healTime = time.Since(start).Round(10 * time.Millisecond)
	} else {
		r.beginPhase(fmt.Sprint("kill and wipe ", nodes), history.Available, nodes...)
		r.Kill(nodes)
		r.WipeDisks(nodes)
		r.sleep(healthyDuration)
		healTime = r.recoverNodes(nodes, r.Start)
	}
	r.addMeasurement("%d emptied disks that had held %d MiB were healed within %v (node running: %t)",
		diskCount, usedBytes>>20, healTime, whileRunning)
}

func runReplaceEveryDisk(r *scenarioRun) {
	whileRunning := false
	for nodes := range r.iterateNodeBatches {
		r.replaceDisks(nodes, whileRunning)
		whileRunning = !whileRunning
	}
	r.readEveryKey()
	// The lost disks are replaced by blank ones, which must not form a quorum.
	r.injectOutage("lose", r.pickIntolerableNodes(), outageDuration, func(nodes []int) {
		r.Kill(nodes)
		r.DetachDisks(nodes)
		r.Start(nodes)
	}, func(nodes []int) {
		r.Kill(nodes)
		r.ReturnDisks(nodes)
		r.Start(nodes)
	})
}

// runWipedSet keeps the set's files, to show that service returns with the
// disks. Writes that the set acknowledges before it notices the wipe could be
// missing from those files, so the load only lists meanwhile.
func runWipedSet(r *scenarioRun) {
	r.expectRefusals("wipe set 0", history.ListingsRefused, outageDuration, func() {
		defer r.load.SuspendWrites()()
		r.Pause(r.allNodes)
		r.WipeSet(0)
		r.Resume(r.allNodes)
		r.sleep(wipeDetectionTime)
	})
	r.beginPhase("restart with the wiped set", history.ListingsRefused)
	r.Kill(r.allNodes)
	r.Start(r.allNodes)
	r.sleep(outageDuration)
	r.restartCluster(func() { r.ReturnSet(0) })
}

func runRestoredDisk(r *scenarioRun) {
	nodes := r.pickTolerableNodes()
	r.injectTolerableFault("kill and copy", nodes, func(nodes []int) {
		r.Kill(nodes)
		r.BackUpDisks(nodes)
	}, r.Start)

	const deletionStride = 10
	r.beginPhase("delete stable keys and wait for a purge", history.Available)
	r.Abort(r.load.DeleteStableKeys(r.ctx, deletionStride))
	r.waitForPurges()

	r.injectTolerableFault("kill and restore", nodes, func(nodes []int) {
		r.Kill(nodes)
		r.RestoreDisks(nodes)
	}, r.Start)
	r.checkRedundancy(nodes)
}

// waitForPurges returns once a purge that began after the call has finished,
// allowing for one that was in progress. The load supplies the tombstones.
func (r *scenarioRun) waitForPurges() {
	const requiredIncreaseCount = 3
	deadline := time.Now().Add(purgeTimeout)
	for range requiredIncreaseCount {
		initialCount := r.SumMetric(r.allNodes, purgedTombstonesMetric)
		for r.ctx.Err() == nil && r.SumMetric(r.allNodes, purgedTombstonesMetric) == initialCount {
			r.require(time.Now().Before(deadline), "%s did not increase within %v", purgedTombstonesMetric, purgeTimeout)
			r.sleep(maintenanceInterval / 4)
		}
		r.sleep(maintenanceInterval)
	}
}

func runSwappedDisks(r *scenarioRun) {
	nodes := r.pickTolerableNodes()
	first, last := r.Info.Nodes[nodes[0]].Disks, r.Info.Nodes[nodes[len(nodes)-1]].Disks
	for _, other := range []string{first[len(first)-1].Path, last[0].Path} {
		if other == first[0].Path {
			continue
		}
		swap := func(nodes []int) {
			r.Kill(nodes)
			r.SwapDirectories(first[0].Path, other)
			r.Start(nodes)
		}
		r.readDuringFault("swap disks of", nodes, swap, swap)
	}
	r.checkRedundancy(nodes)
}

func isIndexFile(relativePath string) bool {
	name := filepath.Base(relativePath)
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "MANIFEST")
}

func isShardFile(relativePath string) bool { return strings.Contains(relativePath, "shards/") }

func runBitFlips(r *scenarioRun) {
	for _, target := range []struct {
		name    string
		matches func(string) bool
	}{
		{"shard files", isShardFile},
		{"index tables", func(path string) bool { return strings.HasSuffix(path, ".sst") }},
		{"write-ahead logs", func(path string) bool { return strings.HasSuffix(path, ".log") }},
		{"index files of any kind", isIndexFile},
	} {
		nodes := r.pickTolerableNodes()
		r.holdFault("flip bits in the "+target.name+" of", nodes, func(nodes []int) {
			r.Kill(nodes)
			fileCount := r.FlipDiskBits(nodes, target.matches)
			r.require(fileCount > 0, "nodes %v have no %s", nodes, target.name)
			r.addMeasurement("flipped a bit in each of %d %s", fileCount, target.name)
			r.Start(nodes)
		})
		r.readEveryKey(nodes...)
		r.beginPhase("wait for a scrub", history.Available, nodes...)
		r.sleep(2 * scrubInterval)
		r.WaitUntilReady(r.allNodes)
		r.checkRedundancy(nodes)
	}
}

func runSlowDisks(r *scenarioRun) {
	nodes := r.pickTolerableNodes()
	r.beginPhase(fmt.Sprint("slow the disks of ", nodes), history.Available)
	r.SlowDisks(nodes, 10)
	r.sleep(2 * faultDuration)
	r.checkRedundancy(nodes)
	r.SlowDisks(nodes, 1)
}
