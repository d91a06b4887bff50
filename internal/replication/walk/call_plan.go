package walk

import (
	"slices"

	"shardwalk/internal/cluster/layout"
)

// scanCall asks one node for some of its disks.
type scanCall struct {
	node        layout.NodeIndex
	disks       []layout.DiskID
	sendsDigest []bool
}

// callPlan collects calls, and notes their disks as asked.
type callPlan struct {
	layout *layout.Layout
	calls  []scanCall
}

// addBatched adds disks to one call for each node. Those in digestDisks answer with a digest.
func (p *callPlan) addBatched(scan *setScan, disks, digestDisks layout.DiskMask) {
	scan.asked, scan.batched = scan.asked|disks, scan.batched|disks
	for index := range disks.All() {
		disk := layout.DiskID{Set: scan.set, Index: index}
		node := p.layout.GetNode(disk)
		callIndex := slices.IndexFunc(p.calls, func(call scanCall) bool { return call.node == node })
		if callIndex < 0 {
			callIndex, p.calls = len(p.calls), append(p.calls, scanCall{node: node})
		}
		call := &p.calls[callIndex]
		call.disks, call.sendsDigest = append(call.disks, disk), append(call.sendsDigest, digestDisks.Has(index))
	}
}

// addSingly adds one call for each of disks.
func (p *callPlan) addSingly(scan *setScan, disks layout.DiskMask) {
	scan.asked, scan.batched = scan.asked|disks, scan.batched&^disks
	for index := range disks.All() {
		disk := layout.DiskID{Set: scan.set, Index: index}
		p.calls = append(p.calls, scanCall{node: p.layout.GetNode(disk), disks: []layout.DiskID{disk}})
	}
}
