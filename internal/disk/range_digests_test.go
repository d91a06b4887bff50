package disk

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/rangedigest"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

func (f *hostFixture) waitForDigests(d *Disk) {
	f.Helper()
	f.waitUntil("the range digests are built", func() bool {
		_, isAnswered := d.readRangeDigest(new(newFullScan()))
		return isAnswered
	})
}

// requireExactDigest compares the maintained digest with that of a real scan, and that scan's run with a plain one.
func (f *hostFixture) requireExactDigest(d *Disk, request diskapi.ScanRequest) {
	f.Helper()
	request.ComparesDigests = true
	maintained, isAnswered := d.readRangeDigest(&request)
	requireEqual(f, "isAnswered", isAnswered, true)
	widened, err := d.scan(&request, nil)
	f.requireSuccess(err)
	requireEqual(f, "digest", maintained.Digest, widened.RangeDigest)
	requireEqual(f, "Next", maintained.Next, widened.Next)
	requireEqual(f, "Next is after Start", widened.Next > request.Start, true)
	plain, err := d.scan(&diskapi.ScanRequest{Start: request.Start, End: widened.Next, Limit: math.MaxInt, AllowsNonVoting: request.AllowsNonVoting}, nil)
	f.requireSuccess(err)
	requireEqual(f, "run", string(widened.Run), string(plain.Run))
}

// listDigestRanges returns the start and the digest of each range.
func listDigestRanges(d *Disk) (ranges []string) {
	d.digests.mutex.Lock()
	defer d.digests.mutex.Unlock()
	for start := objectsStart; start < objectsEnd; {
		span := d.digests.ranges.FindSpan(rangedigest.Query{Start: start, End: record.Successor(start), RecordCount: 1}, math.MaxInt)
		ranges, start = append(ranges, fmt.Sprintf("%q: %x", span.Start, span.Encode())), span.End
	}
	return ranges
}

// changeGenerator draws writes of ascending versions.
type changeGenerator struct {
	*rand.Rand
	counter uint64
}

func (g *changeGenerator) drawName() string { return fmt.Sprintf("%04d", g.IntN(1500)) }

func (g *changeGenerator) drawChanges(count int) (changes []diskapi.Change) {
	for range count {
		g.counter++
		change := diskapi.Change{Key: newObjectKey(g.drawName())}
		if kind := record.Kind(g.IntN(4)); kind != record.KindAbsent {
			change.Record = newWrite("", kind, g.counter).record
		}
		changes = append(changes, change)
	}
	return changes
}

func (g *changeGenerator) drawScan() diskapi.ScanRequest {
	first, second := g.drawName(), g.drawName()
	return diskapi.ScanRequest{Start: newObjectKey(min(first, second)), End: newObjectKey(max(first, second) + "0"), Limit: minRangeScanLimit + g.IntN(400)}
}

func (f *hostFixture) replaceRecords(changes []diskapi.Change) {
	f.Helper()
	var err error
	f.mutate(func(b *batch) {
		for _, change := range changes {
			err = errors.Join(err, b.replaceRecord(change.Key, change.Record))
		}
	})
	f.requireSuccess(err)
}

func TestRangeDigestsMatchScansUnderRandomOperations(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f, _ := startVotingFixture(t)
			generator := &changeGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}
			for range 40 {
				f.applyRandomOperation(generator)
				f.waitForDigests(f.getDisk())
				f.requireExactDigest(f.getDisk(), newFullScan())
				for range 10 {
					f.requireExactDigest(f.getDisk(), generator.drawScan())
				}
			}
			// Disks with different histories must cut the same records alike.
			maintained := listDigestRanges(f.getDisk())
			f.restart()
			f.waitForDigests(f.getDisk())
			if rebuilt := listDigestRanges(f.getDisk()); !slices.Equal(maintained, rebuilt) || len(rebuilt) < 4 {
				t.Fatalf("maintained ranges %v, rebuilt ranges %v", maintained, rebuilt)
			}
		})
	}
}

func (f *hostFixture) applyRandomOperation(generator *changeGenerator) {
	switch generator.IntN(5) {
	case 0:
		for range 50 {
			generator.counter += 2
			f.write(generator.drawName(), record.Kind(1+generator.IntN(3)), generator.counter-1)
			f.writeBack(newWrite(generator.drawName(), record.KindTombstone, generator.counter), math.MaxUint32)
		}
	case 1:
		f.mutate(func(b *batch) { b.editState().Floor = generator.counter })
		f.requireSuccess(f.host.DropTombstones(f.Context(), layout.DiskID{}, 0))
	case 2:
		// A power loss, and a catch-up that may overlap the build.
		survivor := f.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		f.closeHost()
		f.options.FS = survivor
		f.openHost()
		bootID := f.getDisk().view.Load().state.BootID
		f.requireSuccess(f.host.StoreCatchUpRecords(f.Context(), layout.DiskID{}, bootID, generator.drawChanges(500), generator.IntN(2) == 0))
		f.startVoting()
	default:
		// One batch adds and removes the same key several times.
		f.replaceRecords(generator.drawChanges(generator.IntN(3000)))
	}
}

func TestRangeDigestsIncludeChangesDuringTheirBuild(t *testing.T) {
	t.Parallel()
	f, _ := startVotingFixture(t)
	generator, d := &changeGenerator{Rand: rand.New(rand.NewPCG(1, 0))}, f.getDisk()
	f.waitForDigests(d)
	f.replaceRecords(generator.drawChanges(2000))
	built := make(chan *rangedigest.Table, 1)
	var initial *rangedigest.Table
	f.mutate(func(*batch) { initial, d.digests.ranges, d.digests.built = d.digests.ranges, nil, built })
	for range 4 {
		f.replaceRecords(generator.drawChanges(1000))
	}
	_, isAnswered := d.readRangeDigest(new(newFullScan()))
	requireEqual(t, "isAnswered during the build", isAnswered, false)
	built <- initial
	f.replaceRecords(nil)
	for range 50 {
		f.requireExactDigest(d, generator.drawScan())
	}
}

func TestRangeDigestBelongsToItsCursor(t *testing.T) {
	t.Parallel()
	f, _ := startVotingFixture(t)
	generator, d := &changeGenerator{Rand: rand.New(rand.NewPCG(1, 0))}, f.getDisk()
	f.waitForDigests(d)
	request, isFinished := newFullScan(), make(chan struct{})
	request.ComparesDigests = true
	type observation struct {
		sequence uint64
		digest   string
	}
	observed, expected := map[observation]bool{}, map[uint64]string{}
	var observer sync.WaitGroup
	observer.Go(func() {
		for {
			result, _ := d.readRangeDigest(&request)
			observed[observation{result.Cursor.Sequence, result.Digest}] = true
			select {
			case <-isFinished:
				return
			default:
			}
		}
	})
	for range 100 {
		f.replaceRecords(generator.drawChanges(50))
		scanned, err := d.scan(&request, nil)
		f.requireSuccess(err)
		expected[scanned.Cursor.Sequence] = scanned.RangeDigest
	}
	close(isFinished)
	observer.Wait()
	for actual := range observed {
		if digest, isKnown := expected[actual.sequence]; isKnown {
			requireEqual(t, fmt.Sprint("digest at sequence ", actual.sequence), actual.digest, digest)
		}
	}
}

func TestRangeDigestsOfAMigratedDisk(t *testing.T) {
	t.Parallel()
	options, memory := loadVersion1Disk(t)
	f := &hostFixture{TB: t, options: options}
	f.options.FS = memory
	f.openHost()
	defer f.closeHost()
	f.startVoting()
	d, request := f.getDisk(), diskapi.ScanRequest{Start: objectsStart, End: objectsEnd, Limit: 1000}
	f.waitForDigests(d)
	stored, _, err := d.listRecords(objectsStart, objectsEnd, request.Limit, func(record.Key) bool { return true })
	f.requireSuccess(err)
	requireEqual(t, "the disk has objects", len(stored) > 0, true)
	for _, removed := range stored {
		f.requireExactDigest(d, request)
		f.replaceRecords([]diskapi.Change{{Key: removed.Key}})
	}
	f.requireExactDigest(d, request)
}

func TestSplitDiskReportsNoOutOfRangeKeyInADigest(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f, _ := startVotingFixture(t)
	generator, d := &changeGenerator{Rand: rand.New(rand.NewPCG(1, 0))}, f.getDisk()
	f.replaceRecords(generator.drawChanges(3000))
	f.waitForDigests(d)
	request := newFullScan()
	request.ComparesDigests = true
	parent, err := d.scan(&request, nil)
	f.requireSuccess(errors.Join(err, d.Seal(t.Context(), 0), d.StartServing(t.Context(), &layout.Set{ID: 1, Range: layout.HashRange{End: 1 << 31}})))
	_, isAnswered := d.readRangeDigest(&request)
	requireEqual(t, "isAnswered with out-of-range keys", isAnswered, false)
	hidden, err := d.scan(&request, nil)
	f.requireSuccess(errors.Join(err, d.EndHandoff(t.Context(), 1), d.DropOutOfRangeKeys(t.Context(), func(int, int) error { return nil })))
	dropped, err := d.scan(&request, nil)
	f.requireSuccess(err)
	requireEqual(t, "run after the drop", string(dropped.Run), string(hidden.Run))
	requireEqual(t, "the child has a part of the records", 0 < len(dropped.Run) && len(dropped.Run) < len(parent.Run), true)
	for range 50 {
		f.requireExactDigest(d, generator.drawScan())
	}
}

func TestDiskScansWhileItHasNoDigests(t *testing.T) {
	t.Parallel()
	f, _ := startVotingFixture(t)
	d := f.getDisk()
	f.waitForDigests(d)
	f.mutate(func(*batch) {
		d.digests.mutex.Lock()
		defer d.digests.mutex.Unlock()
		d.digests.ranges = nil
	})
	f.write("key", record.KindValue, 1)
	request := newFullScan()
	request.ComparesDigests = true
	names, source := f.scanNames(request)
	requireEqual(t, "names", strings.Join(names, ","), "key")
	request.SendsDigest = []bool{true}
	_, result := f.scanNames(request)
	requireEqual(t, "digest", result.Digest, record.Run(source.Run).ComputeDigest())
}

func TestDeletedSpanEndsBeforeEachKeyThatNeedsAMerge(t *testing.T) {
	t.Parallel()
	f, _ := startVotingFixture(t)
	d := f.getDisk()
	f.waitForDigests(d)
	getKey := func(index int) record.Key { return newObjectKey(fmt.Sprintf("%04d", index)) }
	storeRecord := func(b *batch, key record.Key, kind record.Kind, counter uint64) {
		f.requireSuccess(b.replaceRecord(key, record.Record{Kind: kind, Version: record.Version{Counter: counter, WriteID: record.WriteID{byte(counter)}}}))
	}
	f.mutate(func(b *batch) {
		for index := range 4000 {
			storeRecord(b, getKey(index), record.KindTombstone, 10)
		}
	})
	requireEnd := func(step string, minKey, maxKey record.Key) {
		result, err := d.scan(&diskapi.ScanRequest{Start: getKey(0), End: getKey(4000), Limit: 1 << 20, FindsDeletedSpan: true}, nil)
		f.requireSuccess(err)
		for _, end := range []record.Key{result.Next, result.DeletedEnd} {
			for _, contested := range result.ContestedKeys {
				end = min(end, contested.Key)
			}
			if end < minKey || end > maxKey {
				t.Errorf("%s: the span ends at %v, expected %v to %v", step, end, minKey, maxKey)
			}
		}
	}
	requireEnd("only tombstones", getKey(4000), getKey(4000))
	f.mutate(func(b *batch) { storeRecord(b, getKey(3000), record.KindValue, 20) })
	requireEnd("a live record", getKey(1), getKey(3000))
	f.mutate(func(b *batch) {
		storeRecord(b, record.NewKey(record.SpacePromise, getKey(1).Bucket(), getKey(1).Name()), record.KindTombstone, 100)
	})
	requireEnd("a tombstone that a promise excludes", getKey(1), getKey(1))
	f.mutate(func(*batch) {
		d.digests.mutex.Lock()
		defer d.digests.mutex.Unlock()
		d.digests.ranges = nil
	})
	requireEnd("no digests", getKey(0), getKey(0))
}

// The object of a conditional write replaces a tombstone that its promise excludes, after the disk has read its digests.
func TestDeletedSpanReportsAKeyThatWasContestedInItsDigests(t *testing.T) {
	t.Parallel()
	const keyCount, promisedCounter = 4000, 100
	f, _ := startVotingFixture(t)
	d := f.getDisk()
	f.waitForDigests(d)
	getKey := func(index int) record.Key { return newObjectKey(fmt.Sprintf("%04d", index)) }
	storeRecord := func(b *batch, key record.Key, kind record.Kind, counter uint64) {
		f.requireSuccess(b.replaceRecord(key, record.Record{Kind: kind, Version: record.Version{Counter: counter, WriteID: record.WriteID{byte(counter)}}}))
	}
	contestedKey := getKey(keyCount - 1)
	f.mutate(func(b *batch) {
		for index := range keyCount {
			storeRecord(b, getKey(index), record.KindTombstone, 10)
		}
		storeRecord(b, record.GetPromiseKey(contestedKey), record.KindTombstone, promisedCounter)
	})
	request := &diskapi.ScanRequest{Start: getKey(0), End: getKey(keyCount), Limit: 1 << 20, FindsDeletedSpan: true}
	following := d.readFollowingRanges(request)
	requireEqual(t, "the digests cover the key", following.start <= contestedKey && contestedKey < following.deletedEnd, true)
	f.mutate(func(b *batch) { storeRecord(b, contestedKey, record.KindValue, promisedCounter) })
	result, err := d.prependFirstRange(request, following)
	if f.requireSuccess(err); len(result.ContestedKeys) != 1 || result.ContestedKeys[0].Key != contestedKey {
		t.Errorf("expected the contested key %v, actual %v with DeletedEnd=%v", contestedKey, result.ContestedKeys, result.DeletedEnd)
	}
}
