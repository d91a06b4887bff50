package simulation

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/erasure"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/slowtest"
)

// This file fails file operations for a while without damaging a byte, on one node or on all. Once the fault has
// ended, every acknowledged object must be readable without an operator.

var transientSeedCount = flag.Uint64("transient-seeds", 143, "number of consecutive seeds that TestTransientFaultSeeds runs")

// operationClass is file operations that fail together.
type operationClass struct {
	name string
	// kinds is nil for all.
	kinds []errorfs.OpKind
}

func listOperationClasses() []operationClass {
	return []operationClass{
		{"open", []errorfs.OpKind{errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpLock}},
		{"read", []errorfs.OpKind{errorfs.OpFileRead, errorfs.OpFileReadAt}},
		{"stat", []errorfs.OpKind{errorfs.OpStat, errorfs.OpFileStat}},
		{"list", []errorfs.OpKind{errorfs.OpList}},
		{"create", []errorfs.OpKind{errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpLink, errorfs.OpReuseForWrite}},
		{"write", []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt}},
		{"sync", []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo}},
		{"rename", []errorfs.OpKind{errorfs.OpRename}},
		{"remove", []errorfs.OpKind{errorfs.OpRemove, errorfs.OpRemoveAll}},
		{"any", nil},
		// Open files go on working while a drive is unmounted.
		{unmountClass, []errorfs.OpKind{errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpLock, errorfs.OpStat, errorfs.OpList, errorfs.OpCreate,
			errorfs.OpMkdirAll, errorfs.OpLink, errorfs.OpReuseForWrite, errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll}},
	}
}

const unmountClass = "unmount"

// transientFault fails percent of the operations of a class on the paths that contain pathPart, after skippedCount of them.
type transientFault struct {
	operationClass
	pathPart              string
	errno                 syscall.Errno
	percent, skippedCount uint64
	duration              time.Duration
	affectsAllNodes       bool
}

func drawTransientFault(random *rand.Rand, class operationClass) transientFault {
	fault := transientFault{
		operationClass: class, errno: pick(random, syscall.EIO, syscall.EIO, syscall.EACCES, syscall.ENOMEM),
		pathPart: pick(random, "", "", "", "shardwalk-index", ".sst", "journal-", "MANIFEST", "payloads-", "shardwalk-shards", "shardwalk-shards/"),
		percent:  pick[uint64](random, 100, 100, 50, 5), skippedCount: pick(random, 0, 0, random.Uint64N(10), random.Uint64N(100)),
		duration: pick(random, 500*time.Millisecond, 3*time.Second, 8*time.Second, 40*time.Second), affectsAllNodes: random.IntN(4) > 0,
	}
	if class.name == unmountClass {
		fault.errno, fault.percent = syscall.ENOENT, 100
	}
	return fault
}

func (f transientFault) newInjector(seed uint64) errorfs.InjectorFunc {
	var matchCount atomic.Uint64
	return func(operation errorfs.Op) error {
		isInClass := slices.Contains(f.kinds, operation.Kind) || f.kinds == nil && operation.Kind != errorfs.OpFileClose
		if !isInClass || !strings.HasPrefix(operation.Path, "/disk") || !strings.Contains(operation.Path, f.pathPart) {
			return nil
		}
		if count := matchCount.Add(1); count <= f.skippedCount || xxh3.HashStringSeed("", seed+count)%100 >= f.percent {
			return nil
		}
		name := "write"
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			name = "read"
		}
		return &fs.PathError{Op: name, Path: operation.Path, Err: f.errno}
	}
}

// diskActivity is work that meets a fault. prepare, which may be nil, runs before the fault begins, and start after.
type diskActivity struct {
	name           string
	prepare, start func(*moveScript)
}

func listDiskActivities() []diskActivity {
	forEachNode := func(action func(*cluster, *machine)) func(*moveScript) {
		return func(s *moveScript) {
			for _, m := range s.machines[:s.scenario.nodeCount] {
				action(s.cluster, m)
			}
		}
	}
	sendRequests := func(s *moveScript) {
		s.readAndList(s.tolerant)
		s.tolerant.putContent(s.keys[3], s.newContentOfSize(object.MaxInlineSize+1))
		runConcurrently(s.keys[8:12], s.tolerant, func(c *client, key string) { c.putObject(key) })
	}
	activities := []diskActivity{
		{"open-after-power-loss", forEachNode((*cluster).crash), forEachNode((*cluster).start)},
		{"open-after-kill", forEachNode((*cluster).kill), forEachNode((*cluster).start)},
		{"requests", nil, sendRequests},
		{"scrub", nil, forEachNode(func(c *cluster, m *machine) {
			_ = m.process.Load().Heal.StartScrub(m.process.Load().lifetime, c.layout.GetDisks(m.index)[0]) // The fault may have taken the disk offline.
		})},
		{"rebuild", func(s *moveScript) { s.emptyDisks(s.machines[1]) }, sendRequests},
		{"salvage", func(s *moveScript) {
			s.waitUntil("the disk is discarded", func() bool { return s.getProcess(0).Heal.ReplaceDisk(s.test.Context(), s.layout.GetDisks(0)[0]) == nil })
		}, sendRequests},
	}
	for _, step := range listMoveSteps() {
		activities = append(activities, diskActivity{"move-" + step.name, func(s *moveScript) {
			s.startHeldMove(s.machines[5:], s.machines[:4*s.random.IntN(2)])
			s.runUntilStep(step)
		}, func(s *moveScript) { s.setRules() }})
	}
	return activities
}

func (s *moveScript) startHeldMove(added, removed []*machine) {
	s.setRules(matchAll(rpctest.Hold, diskapi.ExportPayloads.ID))
	s.changeNodes(added, removed)
}

// The counts of classes and activities are coprime, so that as many consecutive seeds as their product cover each pair.
func TestTransientFaultSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runTransientFaultSeeds(t, false)
}

// Each fault of one node affects all here, and each fault of all nodes only one.
func TestTransientFaultSeedsWithInvertedScope(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runTransientFaultSeeds(t, true)
}

func runTransientFaultSeeds(t *testing.T, invertsScope bool) {
	classes, activities := listOperationClasses(), listDiskActivities()
	for seed := *firstSeed; seed < *firstSeed+*transientSeedCount; seed++ {
		activity := activities[seed%uint64(len(activities))]
		fault := drawTransientFault(rand.New(rand.NewPCG(seed, 0)), classes[seed%uint64(len(classes))])
		fault.affectsAllNodes = fault.affectsAllNodes != invertsScope
		t.Run(fmt.Sprintf("%d-%s-%s", seed, activity.name, fault.name), func(t *testing.T) {
			t.Parallel()
			t.Logf("%+v", fault)
			scenario := newQuietScenario(topology3Plus1)
			scenario.seed = seed
			runMoveScript(t, scenario, func(s *moveScript) { s.runWithTransientFault(activity, fault) })
		})
	}
}

func (s *moveScript) runWithTransientFault(activity diskActivity, fault transientFault) {
	for index, size := range []int{erasure.StripeBufferSize + 1, object.MaxInlineSize + 1, 100} {
		s.strict.putContent(s.keys[12+index], s.newContentOfSize(size))
	}
	if activity.prepare != nil {
		activity.prepare(s)
	}
	affected := s.getStorageMachines()
	if !fault.affectsAllNodes {
		affected = []*machine{s.machines[pick(s.random, 0, s.observeTable().StorageNodes()[3])]}
	}
	for _, m := range affected {
		m.fileFault.Store(new(fault.newInjector(s.random.Uint64())))
	}
	activity.start(s)
	time.Sleep(fault.duration)
	for _, m := range affected {
		m.fileFault.Store(nil)
	}
	time.Sleep(time.Second)
	s.waitUntilMoved()
	s.waitUntilReady(s.machines...)
	s.readAndList(s.strict)
	runConcurrently(s.keys[12:], s.strict, func(c *client, key string) { c.getObject(key) })
	// A restart shows what the drives hold, and repeats the rebuilds that have failed.
	for _, m := range s.getStorageMachines() {
		s.crash(m)
	}
	s.startAll()
	s.requireMovedData(s.machines[s.scenario.nodeCount:][:1])
}
