package heal

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

const comparedRecordCount = 12 * pageSize

func newNumberedKey(number int) record.Key { return newKey(fmt.Sprintf("%06d", number)) }

// fillWithoutHealing ends the healing services, and then stores the same comparedRecordCount records on every disk.
// The disks keep voting, and their sync cursors do not advance.
func (c *testCluster) fillWithoutHealing() {
	c.t.Helper()
	for _, stop := range c.stops {
		stop()
	}
	keys := make([]record.Key, comparedRecordCount)
	for number := range keys {
		keys[number] = newNumberedKey(number)
	}
	c.storeOnDisks(c.Layout.AllDisks(), keys)
}

// storeOnDisks stores one new record under each of keys on each of disks.
func (c *testCluster) storeOnDisks(disks layout.DiskMask, keys []record.Key) {
	c.t.Helper()
	stored, boots := newRecord(record.KindValue, "value"), c.inspectDisk(0).State.KnownBoots
	for part := range slices.Chunk(keys, pageSize) {
		var items []diskapi.WriteBackItem
		for _, key := range part {
			items = append(items, diskapi.WriteBackItem{Key: key, Record: stored, HolderBoots: boots})
		}
		for index := range disks.All() {
			node := layout.NodeIndex(index)
			reply, err := diskapi.WriteBack.Call(c.t.Context(), c.Client, node, &diskapi.WriteBackRequest{Disk: getDiskID(node), Items: items})
			if c.check(err); slices.Contains(reply.IsAccepted, false) {
				c.t.Fatalf("disk %d has refused a record", index)
			}
		}
	}
}

// restartAllNodes returns once every disk votes.
func (c *testCluster) restartAllNodes() {
	c.t.Helper()
	for _, node := range c.Nodes {
		c.stopNode(node.Index)
	}
	for _, node := range c.Nodes {
		c.StartNode(node.Index)
	}
	for _, node := range c.Nodes {
		c.waitUntilVoting(node.Index)
	}
}

// countScannedRecords returns the records that scans have read from a node's disk since its start.
func (c *testCluster) countScannedRecords(index layout.NodeIndex) int {
	c.t.Helper()
	families, err := c.Nodes[index].Metrics.Gather()
	c.check(err)
	for _, family := range families {
		if family.GetName() == "shardwalk_disk_scanned_records_total" {
			return int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	c.t.Fatal("the node has no metric of scanned records")
	return 0
}

func TestRestartWithTrimmedCursorsScansEachDiskOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := testOptions{}
	options.SetSize, options.Parity, options.ChangeLogBytes = 8, 2, 256<<10
	runCluster(t, options, func(c *testCluster) {
		c.fillWithoutHealing()
		c.restartAllNodes()
		c.waitUntilReady()
		// Every catch-up reads its first page from all disks. A disk widens each later page by two digest ranges.
		maxCount := comparedRecordCount*5/4 + options.SetSize*pageSize
		for _, node := range c.Nodes {
			c.expectCatchUpMethod(node.Index, "scan")
			if count := c.countScannedRecords(node.Index); count > maxCount {
				c.t.Errorf("disk %d: scans read %d records, expected at most %d for recordCount=%d", node.Index, count, maxCount, comparedRecordCount)
			}
		}
		c.expectEqualDisks(comparedRecordCount)
	})
}

func TestFullSyncScansOnlyOneOfEqualDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.fillWithoutHealing()
		client := setClient{layout: c.Layout, transport: c.Client}
		statuses, err := client.inspectDisks(c.t.Context(), c.Layout.AllDisks(), len(c.Nodes), nil)
		c.check(err)
		history := &syncHistory{localIndex: 1, isLogBroken: true}
		initialCount := c.countScannedRecords(2)
		_, err = openTail(c.t.Context(), newMembership(client, statuses), c.services[1].metrics, history)
		c.check(err)
		if count := c.countScannedRecords(2) - initialCount; count != pageSize {
			c.t.Errorf("scans read %d records of disk 2, expected only its first page of %d", count, pageSize)
		}
	})
}

// storeDifferences gives each disk a new key, an overwrite and a tombstone that no other disk has. It returns the count of new keys.
func (c *testCluster) storeDifferences() int {
	c.t.Helper()
	for _, node := range c.Nodes {
		number := (2*int(node.Index) + 3) * pageSize
		c.check(c.commitOnDisk(node.Index, newNumberedKey(number)+"-new", newRecord(record.KindValue, "new")))
		c.check(c.commitOnDisk(node.Index, newNumberedKey(number+pageSize), newRecord(record.KindValue, "overwritten")))
		c.check(c.commitOnDisk(node.Index, newNumberedKey(comparedRecordCount-1-int(node.Index)), newRecord(record.KindTombstone, "")))
	}
	c.check(c.commitOnDisk(0, record.NewKey(record.SpacePart, 1, "after the objects"), newRecord(record.KindValue, "new")))
	return len(c.Nodes) + 1
}

func TestRestartWithTrimmedCursorsCopiesRecordsOfSingleDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := testOptions{}
	options.ChangeLogBytes = 4096
	runCluster(t, options, func(c *testCluster) {
		c.fillWithoutHealing()
		newKeyCount := c.storeDifferences()
		// No coordinator may repair what a catch-up has missed.
		c.filterRequests(rpctest.Drop, []rpc.MethodID{diskapi.WriteBack.ID})
		c.restartAllNodes()
		c.expectEqualDisks(comparedRecordCount + newKeyCount)
	})
}

// listAnswers returns the version that each disk has for each key, or zero, as reader reports them.
func (c *testCluster) listAnswers(reader *pageReader) map[record.Key][4]record.Version {
	c.t.Helper()
	reader.client, reader.disks = setClient{layout: c.Layout, transport: c.Client}, c.Layout.AllDisks()
	reader.check = func(layout.DiskIndex, *diskapi.State, uint64) error { return nil }
	listed := map[record.Key][4]record.Version{}
	c.check(reader.scanFrom(c.t.Context(), "", func(scanned *page) error {
		return scanned.forEachKey(func(key []byte, answers []record.Answer) {
			var versions [4]record.Version
			for index := range scanned.disks.All() {
				if held := findRecord(answers, index); held != nil {
					versions[index] = held.Version
				}
			}
			listed[record.Key(key)] = versions
		})
	}))
	return listed
}

func TestPagesByDigestsEqualScannedPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.fillWithoutHealing()
		c.storeDifferences()
		// One disk has more than a page of adjacent keys that the others lack.
		keys := make([]record.Key, pageSize*3/2)
		for number := range keys {
			keys[number] = newNumberedKey(2*pageSize) + record.Key(fmt.Sprint("-", number))
		}
		c.storeOnDisks(newMask(1), keys)
		expected := c.listAnswers(&pageReader{required: 4})
		for index := range c.Layout.AllDisks().All() {
			if actual := c.listAnswers(&pageReader{required: 4, reference: newMask(index)}); !maps.Equal(actual, expected) {
				c.t.Errorf("reference=%d: the answers for %d keys differ from those of a scan of every disk, with %d keys", index, len(actual), len(expected))
			}
		}
	})
}
