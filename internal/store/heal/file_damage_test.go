package heal

import (
	"bytes"
	"errors"
	"flag"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/damagefs"
	"shardwalk/internal/testkit/slowtest"
)

const damagedNode = 3

var runsAllDamage = flag.Bool("all-damage", false, "run TestDamageOfEachKindOfFile at every fill level in every state, instead of at every second")

// fileKind is a kind of file in a disk directory.
type fileKind struct {
	name, pattern string
	// isNeeded says that the disk reads every damaged byte, so that it must report the damage.
	isNeeded bool
	// isOldest selects the first matching file instead of the last.
	isOldest bool
	isEmpty  bool
}

var fileKinds = []fileKind{
	{name: "identity", pattern: "shardwalk-disk.json", isNeeded: true},
	{name: "identity_backup", pattern: "shardwalk-disk-backup.json", isNeeded: true},
	{name: "journal", pattern: "shardwalk-index/journal-*", isNeeded: true},
	{name: "sealed_payloads", pattern: "shardwalk-index/payloads-*", isNeeded: true, isOldest: true},
	{name: "active_payloads", pattern: "shardwalk-index/payloads-*", isNeeded: true},
	{name: "shard", pattern: "shardwalk-shards/*/*", isNeeded: true},
	{name: "table", pattern: "shardwalk-index/*.sst", isNeeded: true},
	{name: "manifest", pattern: "shardwalk-index/MANIFEST-*"},
	{name: "manifest_tail", pattern: "shardwalk-index/manifest-tail"},
	{name: "options", pattern: "shardwalk-index/OPTIONS-*"},
	{name: "manifest_marker", pattern: "shardwalk-index/marker.manifest.*", isEmpty: true},
	{name: "format_marker", pattern: "shardwalk-index/marker.format-version.*", isEmpty: true},
	{name: "marker_bound", pattern: "shardwalk-index/min-marker-*", isEmpty: true},
	{name: "open_marker", pattern: "shardwalk-index/opened-*", isEmpty: true},
	{name: "file_list", pattern: "shardwalk-index/file-list"},
	{name: "stop_marker", pattern: "shardwalk-index/stopped-*", isEmpty: true},
	{name: "pebble_log", pattern: "shardwalk-index/[0-9]*.log", isEmpty: true},
	{name: "lock", pattern: "shardwalk-index/LOCK", isEmpty: true},
	{name: "ballast", pattern: "shardwalk-ballast/*", isEmpty: true},
}

// fillLevel is the space of a drive on which the disk has about 2.5 MiB of data and 3 MiB of ballast. The reserve is a quarter of it.
type fillLevel struct {
	name                       string
	totalBytes, availableBytes int64
}

var fillLevels = []fillLevel{
	{"nearly_empty", 64 << 20, 58 << 20},
	{"over_half", 8 << 20, 3 << 20},
	{"full", 8 << 20, 2 << 20},
	{"no_free_byte", 8 << 20, 0},
}

// damageRun is a cluster whose files can be damaged.
type damageRun struct {
	*testCluster
	drives       map[layout.NodeIndex]*damagefs.FS
	warningCount atomic.Int64
	objectSizes  []int
}

// Write counts a line of the disks' log.
func (r *damageRun) Write(line []byte) (int, error) {
	if !bytes.Contains(line, []byte(errKilled.Error())) {
		r.warningCount.Add(1)
	}
	return r.t.Output().Write(line)
}

// Whatever happens to one file, nothing acknowledged is lost or wrong, the damage is reported, and the disk heals (I18).
func TestDamageOfEachKindOfFile(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	forEachDamage(t, func(t *testing.T, file fileKind, damage damagefs.Kind) {
		for stateIndex, state := range append(file.listStoppedStates(), "running") {
			for levelIndex, level := range fillLevels {
				if *runsAllDamage || (stateIndex+levelIndex)%2 == 1 {
					t.Run(path.Join(level.name, state), func(t *testing.T) {
						runWithDamage(t, level, func(r *damageRun) { r.checkDamage(file, damage, state) })
					})
				}
			}
		}
	})
}

// Beyond parity no peer can hide a silent loss. A read then fails, or returns what was acknowledged (G1).
func TestSameDamageOnAllDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	forEachDamage(t, func(t *testing.T, file fileKind, damage damagefs.Kind) {
		for _, state := range file.listStoppedStates() {
			t.Run(state, func(t *testing.T) {
				runWithDamage(t, fillLevels[0], func(r *damageRun) {
					for _, node := range r.Nodes {
						r.enterState(node.Index, state)
						r.damageFile(node.Index, file, damage)
					}
					for _, node := range r.Nodes {
						r.StartNode(node.Index)
					}
					time.Sleep(10 * time.Second)
					r.expectContent(quorum.ErrNoQuorum, object.ErrUnreadable)
				})
			})
		}
	})
}

func forEachDamage(t *testing.T, test func(*testing.T, fileKind, damagefs.Kind)) {
	for _, file := range fileKinds {
		for _, damage := range []damagefs.Kind{damagefs.FlipBit, damagefs.Zero, damagefs.Unreadable, damagefs.Truncate, damagefs.Delete} {
			if !file.isEmpty || damage == damagefs.Delete {
				t.Run(path.Join(file.name, string(damage)), func(t *testing.T) {
					t.Parallel()
					test(t, file, damage)
				})
			}
		}
	}
}

// listStoppedStates includes a kill if that leaves the file unlike a clean stop.
func (k fileKind) listStoppedStates() []string {
	if k.name == "journal" || k.name == "active_payloads" {
		return []string{"killed", "stopped"}
	}
	return []string{"stopped"}
}

// runWithDamage calls test once the disks have each kind of file, and the damaged node's drive is at level.
func runWithDamage(t *testing.T, level fillLevel, test func(*damageRun)) {
	r, options := &damageRun{drives: map[layout.NodeIndex]*damagefs.FS{}, objectSizes: []int{0, 100, 5000, largeSize}}, testOptions{}
	options.Logger = slog.New(slog.NewTextHandler(r, &slog.HandlerOptions{Level: slog.LevelWarn}))
	options.WrapFS = func(node *disktest.Node) vfs.FS {
		if r.drives[node.Index] == nil {
			r.drives[node.Index] = damagefs.New(node.FS)
			if err := r.drives[node.Index].SetCapacity(level.totalBytes, 64<<20); err != nil {
				t.Error(err)
			}
		}
		return r.drives[node.Index]
	}
	runCluster(t, options, func(c *testCluster) {
		r.testCluster = c
		for index := range 16 {
			r.objectSizes = append(r.objectSizes, 220_000+index)
		}
		c.putObjects(r.objectSizes...)
		c.writeValues("deleted", 1)
		c.scrubDisk(damagedNode) // It writes a checkpoint.
		c.deleteKey("deleted0")
		c.writeValue("last", lastValue)
		time.Sleep(time.Second)
		c.check(r.drives[damagedNode].SetCapacity(level.totalBytes, level.availableBytes))
		time.Sleep(time.Second)
		test(r)
	})
}

const lastValue = "last value"

var errKilled = errors.New("the node was killed")

// enterState stops a node, unless state is "running". A killed node writes no checkpoint.
func (r *damageRun) enterState(index layout.NodeIndex, state string) {
	if state == "killed" {
		r.GetDisk(getDiskID(index)).Reopen(errKilled)
	}
	if state != "running" {
		r.stopNode(index)
	}
}

func (r *damageRun) checkDamage(file fileKind, damage damagefs.Kind, state string) {
	r.enterState(damagedNode, state)
	if r.damageFile(damagedNode, file, damage); state == "running" {
		time.Sleep(4 * time.Second)
		r.expectContent()
		if r.waitUntilReady(); file.name != "journal" { // After a scrub, no open would read the damage.
			r.waitUntilHealed()
		}
		r.enterState(damagedNode, "killed")
	}
	r.StartNode(damagedNode)
	r.waitUntilHealed()
	r.expectIntactPayloads(r.objectSizes...)
	r.expectEqualDisks(len(r.listVersions(0)))
	// Every quorum now includes the damaged disk.
	r.stopNode(0)
	r.expectContent()
	if isObsolete := file.name == "journal" && state == "stopped"; file.isNeeded && !isObsolete && r.warningCount.Load() == 0 {
		r.t.Error("the damage was not reported")
	}
}

func (r *damageRun) expectContent(toleratedErrors ...error) {
	r.t.Helper()
	isTolerated := func(err error) bool {
		return slices.ContainsFunc(toleratedErrors, func(tolerated error) bool { return errors.Is(err, tolerated) })
	}
	for _, size := range r.objectSizes {
		if body, err := r.getObject(size); !isTolerated(err) && (err != nil || !bytes.Equal(body, generateBody(size))) {
			r.t.Fatalf("object of size %d: actual size %d, error %v", size, len(body), err)
		}
	}
	for name, expected := range map[string]string{"last": lastValue, "deleted0": ""} {
		if result, err := r.client.Read(r.t.Context(), 0, newKey(name), diskapi.DetailRecord); !isTolerated(err) && (err != nil || string(result.Record.Value) != expected) {
			r.t.Fatalf("key %q: expected value %q, actual %+v, error %v", name, expected, result, err)
		}
	}
}

// waitUntilHealed scrubs the disk, and waits until it is ready.
func (r *damageRun) waitUntilHealed() {
	r.t.Helper()
	r.waitUntilReady()
	r.warningCount.Add(int64(r.scrubDisk(damagedNode).DamagedCount))
	time.Sleep(time.Second)
	r.waitUntilReady()
	r.warningCount.Add(int64(r.sumCounter(func(m *metrics) prometheus.Counter { return m.damagedPayloads })))
}

// listDiskFiles returns the paths of the files under directory, in order.
func listDiskFiles(fileSystem vfs.FS, directory string) (paths []string) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return []string{directory}
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, listDiskFiles(fileSystem, path.Join(directory, name))...)
	}
	return paths
}

func (k fileKind) matchesPath(filePath string) bool {
	isMatch, _ := path.Match(k.pattern, strings.TrimPrefix(filePath, "/disk0/")) // The patterns are valid.
	return isMatch
}

// damageFile damages the last write if the file is a journal, and otherwise the middle of the file.
func (r *damageRun) damageFile(index layout.NodeIndex, file fileKind, damage damagefs.Kind) {
	synctest.Wait()
	var damagedPath string
	for _, listed := range listDiskFiles(r.drives[index], "/disk0") {
		if !slices.ContainsFunc(fileKinds, func(known fileKind) bool { return known.matchesPath(listed) }) {
			r.t.Fatalf("fileKinds lacks the kind of %s", listed)
		}
		if file.matchesPath(listed) && (damagedPath == "" || !file.isOldest) {
			damagedPath = listed
		}
	}
	if damagedPath == "" && (file.name == "stop_marker" || file.name == "file_list") { // A running disk has none, nor has one without a free byte.
		return
	}
	content, err := r.drives[index].FS.(*vfs.MemFS).UnsafeGetFileDataBuffer(damagedPath)
	r.check(err)
	offset := int64(len(content) / 2)
	if file.name == "journal" {
		offset = int64(bytes.LastIndex(content, []byte(lastValue)))
	}
	if damage == damagefs.Zero || damage == damagefs.Unreadable {
		offset -= offset % damagefs.SectorSize
	}
	r.check(r.drives[index].Apply(damage, damagedPath, offset, damagefs.SectorSize))
}
