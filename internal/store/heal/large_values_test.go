package heal

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/record"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/testkit/slowtest"
)

// largeValueCount values exceed maxTestMessageBytes, which stands for rpc.MaxMessageBytes.
const largeValueCount, maxTestMessageBytes = 150, 8 << 20

// writeLargeValues writes records of the size of a bucket's largest one, and makes the network drop oversized messages.
func (c *testCluster) writeLargeValues() keySet {
	c.Network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
		if len(message.Payload) > maxTestMessageBytes {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
	keys := keySet{}
	for index := range largeValueCount {
		c.writeValue(fmt.Sprint(index), strings.Repeat("v", bucket.MaxSettingSize))
		keys[newKey(fmt.Sprint(index))] = struct{}{}
	}
	return keys
}

func TestDiskCatchesUpWithLargeValues(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isFromJournal := range []bool{false, true} {
		runCluster(t, testOptions{}, func(c *testCluster) {
			c.writeValue("old", "1")
			time.Sleep(5 * time.Second)
			c.stopNode(2)
			c.writeLargeValues()
			if isFromJournal {
				for _, index := range slices.Sorted(maps.Keys(c.services)) {
					c.stopNode(index)
					c.StartNode(index)
				}
			}
			c.StartNode(2)
			c.waitUntilReady()
			c.expectEqualDisks(1 + largeValueCount)
		})
	}
}

// The disks end their replies at different keys, because one of them has other values.
func TestLookupOfLargeValuesVisitsEachKeyOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		keys := c.writeLargeValues()
		for index := range 10 {
			c.check(c.commitOnDisk(1, newKey(fmt.Sprint(index)), newRecord(record.KindValue, "small")))
		}
		client := setClient{layout: c.Layout, transport: c.Client}
		statuses, err := client.inspectDisks(c.t.Context(), c.Layout.AllDisks(), c.Layout.AllDisks().Count(), nil)
		c.check(err)
		var visited []record.Key
		c.check(client.newPinnedReader(statuses, c.Layout.AllDisks()).lookUpKeys(c.t.Context(), keys, func(found *page) error {
			return found.forEachKey(func(key []byte, answers []record.Answer) {
				if !slices.ContainsFunc(answers, func(answer record.Answer) bool { return answer.Record == nil }) {
					visited = append(visited, record.Key(key))
				}
			})
		}))
		if !slices.Equal(visited, slices.Sorted(maps.Keys(keys))) {
			c.t.Errorf("expected each of the %d keys once, with a record from every disk, actual %d keys", len(keys), len(visited))
		}
	})
}
