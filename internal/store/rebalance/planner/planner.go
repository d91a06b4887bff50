// Package planner chooses the moves that fill every drive in proportion to its capacity, and empty the drives
// of draining nodes. It performs no I/O. More sets cost more seeks and syncs, so it splits
// sets only as far as the balance needs.
package planner

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"shardwalk/internal/cluster/layout"
)

// tolerances are the fractions by which a drive may exceed its share, in the order of preference. The planner
// takes a later one if a node would otherwise get too many disks. The last finds a use for a single small node.
var tolerances = []float64{0.05, 0.1, 0.2, 0.4, 0.8, 1.6, 0.01}

// A node gets at most maxDisksPerDrive disks for each drive, or minDiskLimit in all. Each disk has its own memtables and log.
const maxDisksPerDrive, minDiskLimit = 6, 24

// excessPercents are the amounts by which a node may exceed that limit, in the order of preference. Sets never merge,
// so the planner takes a later one if the disks of the draining nodes fit nowhere else, or no other plan survives the loss of a rack.
var excessPercents = []int{0, 10, 20, 35, 50, 75, 100, 200, 400, 1000, 10_000}

func getDiskLimit(member layout.Member) int {
	return max(minDiskLimit, maxDisksPerDrive*len(member.Drives))
}

// DriveUsage is a node's measurement of one drive.
type DriveUsage struct {
	// Error is set if the drive is offline. The other fields are then zero.
	Error string
	// FileSystem is equal for drives that share one, or empty if unknown. TotalBytes and AvailableBytes describe it.
	FileSystem                 string
	TotalBytes, AvailableBytes uint64
	// IndexBytes and ShardBytes are the size of disks on the drive that together hold Share of the keys.
	IndexBytes, ShardBytes int64
	Share                  float64
	// The Parent fields are the same for disks that still hold keys of their parent. Their share is less exact, so
	// they count only if no other disk can be measured.
	ParentIndexBytes, ParentShardBytes int64
	ParentShare                        float64
	// CopyBytes is the size of the unfinished copies on the drive, which a new plan deletes.
	CopyBytes int64
}

// Input describes the cluster after a change of its nodes.
type Input struct {
	// Table has the new states of the nodes. Its Moves are replaced.
	Table  *layout.Table
	Parity int
	// Usages has the drives of the nodes that answered.
	Usages  map[layout.NodeIndex][]DriveUsage
	GetName func(layout.NodeIndex) string
	// Racks is nil, or has the rack of every node of Table that has drives and is not removed.
	Racks layout.Racks
	// AcceptsRackRisk allows a plan that is less safe than the present sets, or leaves them unsafe, if there is no other.
	AcceptsRackRisk bool
	// AllowsPartialRepair allows a plan that repairs only as much of the unsafe sets as the drives have room for.
	AllowsPartialRepair bool
}

// Plan is a table with moves, and their expected effect. Sizes are estimates, and include parity.
type Plan struct {
	Table *layout.Table `json:"-"`
	// IsUpperBound is set if only disks with out-of-range keys were measured. The data may then be much smaller than the sizes.
	IsUpperBound bool `json:"sizes_are_upper_bounds"`
	// MovedBytes go to another drive, and MinimumBytes is the least that any balanced placement would move.
	MovedBytes   int64 `json:"moved_bytes"`
	MinimumBytes int64 `json:"minimum_bytes"`
	// RewrittenBytes are copied within a drive, because their set is split.
	RewrittenBytes int64 `json:"rewritten_bytes"`
	MovedSetCount  int   `json:"moved_sets"`
	// SetCounts and NodeTolerances are the values before and after. A node tolerance is the number of nodes that may fail.
	SetCounts      [2]int `json:"set_counts"`
	NodeTolerances [2]int `json:"node_tolerances"`
	// Racks is absent in a cluster without racks.
	Racks *RackPlan `json:"racks,omitempty"`
	// Imbalance is the use of the fullest drive afterwards, by share of its capacity, relative to the mean.
	Imbalance float64     `json:"imbalance"`
	Drives    []DrivePlan `json:"drives"`
	// LostNodes are being removed and did not answer. UnreachableNodes are the others that did not.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
	LostNodes        []string `json:"lost_nodes,omitempty"`
	// UnusedNodeCount counts the nodes that get no data, because they are too small a part of the cluster or because of SpaceShortage.
	UnusedNodeCount int `json:"unused_nodes"`
	// SpaceShortage is set if a plan that uses more nodes or is more even does not fit, and names the file system.
	SpaceShortage string `json:"space_shortage,omitempty"`
	// Alternative says what would avoid the SpaceShortage of a growth, if it were done instead of this plan.
	Alternative string `json:"alternative,omitempty"`
	// ExcessDiskCount is the most disks that a node holds beyond its limit afterwards.
	ExcessDiskCount int `json:"excess_disks,omitempty"`

	// cost sums the shares of the copies. One within a drive counts as localCopyCost.
	cost float64
	// groupCount is the number of groups once the racks are repaired, and zero if they need no repair.
	groupCount int
	// offlineTargetErr wraps errOfflineTarget if the moves would wait for a drive that is to receive data.
	offlineTargetErr error
}

// DrivePlan is the use of one drive before and after the moves. Drives that share a file system divide its capacity.
type DrivePlan struct {
	Node          string `json:"node"`
	Drive         int    `json:"drive"`
	CapacityBytes int64  `json:"capacity_bytes"`
	BytesBefore   int64  `json:"bytes_before"`
	BytesAfter    int64  `json:"bytes_after"`
}

// FormatSize formats the size of some data in a plan.
func FormatSize(byteCount int64, isUpperBound bool) string {
	if isUpperBound {
		return "at most " + humanize.IBytes(uint64(byteCount))
	}
	return humanize.IBytes(uint64(byteCount))
}

// NewPlan returns the best plan. An error says why none is safe, and what would be.
func NewPlan(input Input) (*Plan, error) {
	cluster, plan, err := findSafestPlan(&input)
	_, isRackRisk := errors.AsType[*rackRiskError](err)
	switch isGrowth := cluster != nil && !cluster.hasDrainingDrive(); {
	case errors.Is(err, errUnknownRack):
		return nil, err
	case isRackRisk:
		return nil, fmt.Errorf("%w; %s, or pass --%s", err, describeRackAlternatives(input, err), RackRiskFlag)
	case err != nil && isGrowth:
		return nil, fmt.Errorf("%w; %s", err, describeGrowthAlternatives(cluster, nil, err))
	case err != nil:
		return nil, fmt.Errorf("%w; %s", err, describeAlternatives(input))
	case plan.SpaceShortage != "" && isGrowth:
		plan.Alternative = describeGrowthAlternatives(cluster, plan, nil)
	}
	return plan, nil
}

func findBestPlan(cluster *cluster) (best *Plan, err error) {
	for _, excessPercent := range excessPercents {
		var isLimitReached bool
		if best, isLimitReached, err = findPlanWithinLimit(cluster, excessPercent); err == nil || !isLimitReached || !cluster.hasDrainingDrive() && cluster.rackTolerance < 1 {
			break
		}
	}
	if cluster.hasDrainingDrive() {
		return best, err
	}
	if errors.Is(err, errNoSpace) {
		if partial := findPlanWithFewerNodes(cluster, nil, err.Error()); partial != nil {
			return partial, nil
		}
	} else if err == nil && best.SpaceShortage != "" {
		return findPlanWithFewerNodes(cluster, best, best.SpaceShortage), nil
	}
	return best, err
}

func (c *cluster) hasDrainingDrive() bool {
	return slices.ContainsFunc(c.drives, func(d drive) bool { return d.isDraining })
}

// findPlanWithinLimit also reports whether the limit on a node's disks has ruled out a candidate.
func findPlanWithinLimit(cluster *cluster, excessPercent int) (best *Plan, isLimitReached bool, firstErr error) {
	// oversized has the candidates that lack only space, in the order of preference.
	type candidate struct {
		plan *Plan
		err  error
	}
	var oversized []candidate
	for _, tolerance := range tolerances {
		for plan, err := range cluster.iterateCandidates(tolerance, excessPercent) {
			isLimitReached = isLimitReached || errors.Is(err, errTooManyDisks)
			if err != nil && (firstErr == nil || errors.Is(firstErr, errTooManyDisks)) {
				firstErr = err
			}
			if errors.Is(err, errNoSpace) {
				oversized = append(oversized, candidate{plan, err})
			}
			if err == nil && (best == nil || comparePlans(plan, best, tolerance) < 0) {
				best = plan
			}
		}
		if best != nil && best.UnusedNodeCount == 0 {
			break
		}
	}
	if best == nil {
		return nil, isLimitReached, firstErr
	}
	for _, rejected := range oversized {
		usesMoreNodes := rejected.plan.UnusedNodeCount < best.UnusedNodeCount
		// A high tolerance admits the present placement. That is no answer to a change, unless it removes nodes without data.
		if usesMoreNodes && best.MovedSetCount == 0 && !slices.ContainsFunc(cluster.Table.Nodes, func(member layout.Member) bool { return member.State == layout.NodeDraining }) {
			return nil, isLimitReached, rejected.err
		}
		if usesMoreNodes || rejected.plan.isMoreEvenThan(best) {
			best.SpaceShortage = cmp.Or(best.SpaceShortage, rejected.err.Error())
		}
	}
	return best, isLimitReached, nil
}

// iterateCandidates yields the result of each way to run the balancer.
func (c *cluster) iterateCandidates(tolerance float64, excessPercent int) iter.Seq2[*Plan, error] {
	return func(yield func(*Plan, error) bool) {
		strategies := c.listRepairStrategies()
		for _, strategy := range strategies {
			for _, spreadsWholeDisks := range []bool{false, true} {
				b := newBalancer(c, tolerance, excessPercent)
				plan, err := b.run(strategy, spreadsWholeDisks)
				if plan != nil && len(strategies) > 1 {
					_, plan.groupCount = b.labelGroups()
				}
				if !yield(plan, err) {
					return
				}
			}
		}
	}
}

// isMoreEvenThan ignores a difference within the preferred tolerance.
func (p *Plan) isMoreEvenThan(other *Plan) bool { return p.Imbalance+tolerances[0] < other.Imbalance }

// comparePlans prefers the plan that uses more nodes, then one within tolerance, then the better repair, then the one that copies less.
func comparePlans(a, b *Plan, tolerance float64) int {
	getExcess := func(plan *Plan) float64 {
		return math.Round(100 * max(plan.Imbalance-1-max(tolerance, tolerances[0]), 0))
	}
	return cmp.Or(cmp.Compare(a.UnusedNodeCount, b.UnusedNodeCount), cmp.Compare(getExcess(a), getExcess(b)), compareRepairs(a, b), cmp.Compare(a.cost*1.01, b.cost))
}

// describeAlternatives finds the largest number of the draining nodes that could be removed.
func describeAlternatives(input Input) string {
	var draining []layout.NodeIndex
	for node, member := range input.Table.Nodes {
		if member.State == layout.NodeDraining {
			draining = append(draining, layout.NodeIndex(node))
		}
	}
	table := *input.Table
	table.Nodes, input.Table = slices.Clone(table.Nodes), &table
	for count := len(draining) - 1; count > 0; count-- {
		table.Nodes[draining[count]].State = layout.NodeActive
		if _, _, err := findSafestPlan(&input); err == nil {
			var names []string
			for _, node := range draining[:count] {
				names = append(names, input.GetName(node))
			}
			return fmt.Sprintf("remove only %d nodes, such as %s, or add nodes first", count, strings.Join(names, ","))
		}
	}
	return "add nodes first"
}
