package simulation

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

var fileFaultSeedCount = flag.Uint64("file-fault-seeds", uint64(len(moveSteps)*len(fileOperationGroups)), "number of consecutive seeds that TestMoveOutlastsBriefFileFaults runs")

var moveSteps = []string{"copy", "seal", "last copy", "release", "verification", "deletion"}

var fileOperationGroups = map[string][]errorfs.OpKind{
	"open":   {errorfs.OpOpen, errorfs.OpOpenDir},
	"lookup": {errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpStat, errorfs.OpList},
	"read":   {errorfs.OpFileRead, errorfs.OpFileReadAt},
	"write":  {errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate},
	"sync":   {errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo},
	"create": {errorfs.OpCreate, errorfs.OpLink, errorfs.OpMkdirAll, errorfs.OpRename, errorfs.OpReuseForWrite},
	"remove": {errorfs.OpRemove, errorfs.OpRemoveAll},
}

// One group of file operations fails for a while from one step of a move on. No byte is damaged, so the move must finish
// without an operator, with every object and its full parity. Consecutive seeds cover each pair of a step and a group.
func TestMoveOutlastsBriefFileFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	groupNames := slices.Sorted(maps.Keys(fileOperationGroups))
	var failureCount atomic.Int64
	for seed := *firstSeed; seed < *firstSeed+*fileFaultSeedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 4))
		step, groupName := moveSteps[int(seed)%len(moveSteps)], groupNames[int(seed)/len(moveSteps)%len(groupNames)]
		nodes := pick(random, []int{pick(random, 1, 6)}, []int{1, 2}, []int{0, 1, 2, 3}, []int{5, 6, 7, 8}, []int{0, 1, 2, 3, 5, 6, 7, 8})
		pathPart := pick(random, "/disk0", "/disk0", "/disk0", "shardwalk-shards", "payloads-")
		duration, isSplit := pick(random, 50*time.Millisecond, 3*time.Second, 10*time.Second), random.IntN(2) == 0
		cause, restartsNodes := syscall.EIO, random.IntN(3) == 0
		if groupName == "open" || groupName == "lookup" {
			cause = pick(random, syscall.EIO, syscall.EACCES, syscall.ENOENT)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Logf("step=%q, operations=%s, nodes=%v, pathPart=%s, duration=%v, cause=%v, isSplit=%t, restartsNodes=%t",
				step, groupName, nodes, pathPart, duration, cause, isSplit, restartsNodes)
			scenario := newQuietScenario(topology3Plus1)
			scenario.seed = seed
			runMoveScript(t, scenario, func(s *moveScript) {
				var machines []*machine
				for _, node := range nodes {
					machines = append(machines, s.machines[node])
				}
				s.runMoveUntilStep(step, isSplit)
				s.failFileOperations(machines, cause, func(operation errorfs.Op) bool {
					isMatch := slices.Contains(fileOperationGroups[groupName], operation.Kind) && strings.Contains(operation.Path, pathPart)
					if isMatch {
						failureCount.Add(1)
					}
					return isMatch
				})
				s.setRules()
				if time.Sleep(duration); restartsNodes {
					s.crashMachines(machines...)
					s.startAll()
					time.Sleep(duration)
				}
				s.endFileFaults()
				s.waitUntilMoved()
				s.waitUntilReady(s.machines...)
				s.crashMachines(s.machines[0], s.machines[5])
				s.readAndList(s.strict)
			})
		})
	}
	t.Log("failed file operations:", failureCount.Load())
}

// runMoveUntilStep returns under rules that hold the move just before step. The next setRules lets it go on.
func (s *moveScript) runMoveUntilStep(step string, isSplit bool) {
	putObjects := func(keys []string) {
		for index, key := range keys {
			s.strict.putContent(key, s.newContentOfSize([]int{shardFileObjectSize, 40 << 10}[index/2]))
		}
	}
	putObjects(s.keys[:4])
	s.setRules(matchAll(rpctest.Hold, diskapi.ExportRecords.ID))
	if isSplit {
		s.startSplit()
	} else {
		s.startFullMove()
	}
	holdReports := matchAll(rpctest.Hold, moveReportMethod)
	// Each function leads from one of moveSteps to the next.
	for _, advance := range []func(){
		func() {
			s.runUntilSwitch()
			s.setRules(matchAll(rpctest.Hold, tableExchangeMethod), matchAll(rpctest.Hold, diskapi.ExportState.ID))
			putObjects(s.keys[4:8])
		},
		func() { s.setRules(matchAll(rpctest.Hold, diskapi.ExportState.ID)) },
		func() { s.setRules(matchAll(rpctest.Hold, diskapi.Release.ID)) },
		// A verification begins with the list of the disk's prepares.
		func() { s.setRules(holdReports, matchAll(rpctest.Hold, diskapi.ListOrphans.ID)) },
		func() {
			s.setRules(holdReports)
			time.Sleep(25 * time.Second) // No download keeps the old disks any more.
		},
	}[:slices.Index(moveSteps, step)] {
		advance()
		time.Sleep(100 * time.Millisecond)
	}
}
