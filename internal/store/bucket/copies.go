package bucket

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
)

// A bucket's objects are in all sets, so its record must outlive its home set. Each decision is therefore copied to
// two other sets. A decision never changes, so any one copy proves it, and a recovery takes the highest slot that it finds.

// copyTimeout bounds how long a creation or deletion waits for the copies. RepairCopies writes those that fail.
const copyTimeout = 2 * time.Second

// listCopySets returns the sets that hold the copies for home. Each shares the fewest nodes with home, and then with the other.
func (s *Store) listCopySets(home layout.SetIndex) (selected []layout.SetIndex) {
	sets := s.client.Layout.GetPlacement().Sets
	position := slices.IndexFunc(sets, func(set layout.Set) bool { return set.ID == home })
	nodeCosts := map[layout.NodeIndex]int{}
	addCost := func(set layout.SetIndex, cost int) {
		for index := range s.client.Layout.AllDisks().All() {
			nodeCosts[s.client.Layout.GetNode(layout.DiskID{Set: set, Index: index})] += cost
		}
	}
	addCost(home, layout.MaxSetSize*layout.MaxSetSize)
	distance := max(len(sets)/3, 1)
	// The offsets at which the searches start spread the copies evenly.
	for _, offset := range []int{distance, 2*len(sets) - distance} {
		best, bestCost := home, math.MaxInt
		for step := 0; step < len(sets) && bestCost > 0; step++ {
			candidate, cost := &sets[(position+offset+step)%len(sets)], 0
			for _, location := range candidate.Disks {
				cost += nodeCosts[location.Node]
			}
			if cost < bestCost && candidate.ID != home && !slices.Contains(selected, candidate.ID) {
				best, bestCost = candidate.ID, cost
			}
		}
		if best != home {
			selected = append(selected, best)
			addCost(best, 1)
		}
	}
	return selected
}

func newCopyKey(decisionKey record.Key) record.Key {
	return record.NewKey(record.SpaceBucketCopy, 0, decisionKey.Name())
}

func (s *Store) writeCopy(ctx context.Context, set layout.SetIndex, decided slot) error {
	key := newCopyKey(newDecisionKey(decided.bucket.Name, decided.number))
	_, err := s.client.WriteRecord(ctx, quorum.Target{Set: set, Key: key}, record.KindValue, decided.encode())
	return err
}

func (s *Store) copyDecision(ctx context.Context, decided slot) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	var writes sync.WaitGroup
	for _, set := range s.listCopySets(s.locateName(decided.bucket.Name)) {
		writes.Go(func() { _ = s.writeCopy(ctx, set, decided) })
	}
	writes.Wait()
}

// RepairCopies writes the missing copies of the newest decisions in home.
func (s *Store) RepairCopies(ctx context.Context, home layout.SetIndex) error {
	copySets := s.listCopySets(home)
	if len(copySets) == 0 {
		return nil
	}
	originals, err := s.readCatalog(ctx, home, record.SpaceBucket)
	if err != nil || len(originals.newest) == 0 {
		return err
	}
	for _, set := range copySets {
		copies, setErr := s.readCatalog(ctx, set, record.SpaceBucketCopy)
		for name, decided := range originals.newest {
			if setErr == nil && !bytes.Equal(copies.newest[name].encode(), decided.encode()) {
				setErr = s.writeCopy(ctx, set, decided)
			}
		}
		err = errors.Join(err, setErr)
	}
	return err
}

// readCatalog reads the newest slot of each name, so the result's Names lack the earlier buckets of a name.
func (s *Store) readCatalog(ctx context.Context, set layout.SetIndex, space record.Space) (*Catalog, error) {
	start, catalog := record.NewKey(space, 0, decisionTag), NewCatalog()
	result, err := s.walker.ScanSetDelimited(ctx, set, start, record.PrefixEnd(start), newestSlotRollup, math.MaxInt)
	for _, entry := range result.Entries {
		catalog.AddRecord(entry.Key, entry.Record)
	}
	return catalog, err
}

// Names maps bucket ids to names, those of deleted buckets included.
type Names map[record.BucketID]string

// Catalog collects decisions and their copies, from any disks and in any order.
type Catalog struct {
	Names  Names
	newest map[string]slot
}

// NewCatalog returns an empty catalog.
func NewCatalog() *Catalog { return &Catalog{Names: Names{}, newest: map[string]slot{}} }

// AddRecord adds the decision that a record holds, if it holds one.
func (c *Catalog) AddRecord(key record.Key, stored record.Record) {
	if key.Space() != record.SpaceBucket && key.Space() != record.SpaceBucketCopy || !strings.HasPrefix(key.Name(), decisionTag) {
		return
	}
	if decided, err := decodeDecision(walk.Entry{Key: key, Record: stored}); err == nil {
		name := decided.bucket.Name
		if c.Names[decided.bucket.ID] = name; decided.number > c.newest[name].number {
			c.newest[name] = decided
		}
	}
}

// Decision is the record of the newest state of a bucket name.
type Decision struct {
	Name  string
	Key   record.Key
	Value []byte
}

// ListMissing returns the decisions that belong in the set home and are newer than those in held.
func (c *Catalog) ListMissing(cluster *layout.Layout, home layout.SetIndex, held *Catalog) (missing []Decision) {
	for name, decided := range c.newest {
		if cluster.LocateSet(0, name) == home && decided.number > held.newest[name].number {
			missing = append(missing, Decision{name, newDecisionKey(name, decided.number), decided.encode()})
		}
	}
	slices.SortFunc(missing, func(a, b Decision) int { return strings.Compare(a.Name, b.Name) })
	return missing
}
