package quorum

import (
	"maps"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
)

// MaxClockLag is how far a gateway's clock may be behind that of a set before its writes take the time of the set.
const MaxClockLag = 15 * time.Minute

// findSetClockMillis returns the upper median of the clocks of the nodes that have replied if the clock of c is more than
// maxLag behind it, and otherwise zero.
func findSetClockMillis[Reply any](c *Client, set layout.SetIndex, maxLag time.Duration, replies *Replies[Reply], getClockMillis func(*Reply) int64) int64 {
	var clockMillis [layout.MaxSetSize]int64
	for index := range replies.Disks.All() {
		clockMillis[index] = getClockMillis(replies.ByDisk[index])
	}
	limitMillis := c.Now().UnixMilli() + maxLag.Milliseconds()
	if slices.Max(clockMillis[:]) <= max(limitMillis, 0) {
		return 0
	}
	byNode := map[layout.NodeIndex]int64{}
	for index := range replies.Disks.All() {
		byNode[c.Layout.GetNode(layout.DiskID{Set: set, Index: index})] = clockMillis[index]
	}
	if medianMillis := slices.Sorted(maps.Values(byNode))[len(byNode)/2]; medianMillis > limitMillis {
		return medianMillis
	}
	return 0
}

// setClock has the results of findSetClockMillis at the first phase of a write.
type setClock struct {
	// millis is that for MaxClockLag. removalMillis is that for any lag, and only a target with IsRemoval has it.
	millis, removalMillis int64
}

func readSetClock[Reply any](c *Client, target *Target, replies *Replies[Reply], getClockMillis func(*Reply) int64) (clock setClock) {
	clock.millis = findSetClockMillis(c, target.Set, MaxClockLag, replies, getClockMillis)
	if target.IsRemoval {
		clock.removalMillis = findSetClockMillis(c, target.Set, 0, replies, getClockMillis)
	}
	return clock
}

// GetRemovalClockMillis returns the time of the set at the first phase of a removal if the gateway's clock is behind it, and otherwise zero.
func (s *Succession) GetRemovalClockMillis() int64 { return s.write.reserved.setClock.removalMillis }

// GetSetClockMillis returns the time of the set at the first phase if the gateway's clock is more than MaxClockLag
// behind it, and otherwise zero.
func (w *Write) GetSetClockMillis() int64 { return w.reserved.setClock.millis }
