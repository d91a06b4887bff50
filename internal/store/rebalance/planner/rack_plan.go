package planner

import (
	"errors"
	"fmt"
	"slices"

	"shardwalk/internal/cluster/layout"
)

// RackRiskFlag is the command-line flag that sets Input.AcceptsRackRisk.
const RackRiskFlag = "accept-rack-risk"

// errUnknownRack follows a change of the table between the gathering of Input.Racks and the plan.
var errUnknownRack = errors.New("another command has just added nodes: run this one again")

// RackPlan says how many racks may fail under a plan, while all disks are healthy.
type RackPlan struct {
	Before int `json:"tolerance_before"`
	// During is the lowest number at any step.
	During int `json:"tolerance_during"`
	After  int `json:"tolerance_after"`
	// UnsafeShare is the share of the keys whose sets do not survive the loss of some rack afterwards.
	UnsafeShare float64 `json:"unsafe_share,omitempty"`
	// IsPartialRepair is set if the drives have room to repair only a part of the unsafe sets at once.
	IsPartialRepair bool `json:"partial_repair,omitempty"`
	// LimitedRacks cannot take their share of the data, because they hold as many disks of each set as is safe.
	LimitedRacks []string `json:"limited_racks,omitempty"`
}

// findSafestPlan returns the best plan that keeps the rack tolerance and makes it at least 1. Only if there is none,
// and input.AcceptsRackRisk is set, it returns the plan with the highest tolerance. The cluster is nil after some errors.
//
// A plan that copies to an offline drive counts only if every other does too: its move may never end, and the space is unchecked.
func findSafestPlan(input *Input) (*cluster, *Plan, error) {
	findPlan := func(tolerance int, repairsPartly bool) (*cluster, *Plan, error) {
		c, err := newCluster(input, tolerance)
		if err != nil {
			return nil, nil, err
		}
		c.repairsPartly = repairsPartly
		plan, err := findBestPlan(c)
		return c, plan, err
	}
	if input.Racks == nil {
		return findPlan(ignoredRacks, false)
	}
	for node, member := range input.Table.Nodes {
		if len(member.Drives) > 0 && member.State != layout.NodeRemoved && input.Racks.GetRack(layout.NodeIndex(node)) == "" {
			return nil, nil, errUnknownRack
		}
	}
	present := input.Racks.MeasureSets(input.Table.Sets, input.Parity)
	safeTolerance := max(present.Tolerance, 1)
	c, plan, err := findPlan(safeTolerance, false)
	if errors.Is(err, errNoSpace) && present.Tolerance == 0 && input.AllowsPartialRepair {
		c, plan, err = findPlan(safeTolerance, true)
	}
	safeCluster, safePlan, safeErr := c, plan, err
	if err == nil {
		safeErr = plan.offlineTargetErr
	}
	for tolerance := safeTolerance - 1; (err != nil || plan.offlineTargetErr != nil) && tolerance >= ignoredRacks; tolerance-- {
		if riskyCluster, riskyPlan, riskyErr := findPlan(tolerance, false); err != nil || riskyErr == nil && riskyPlan.offlineTargetErr == nil {
			c, plan, err = riskyCluster, riskyPlan, riskyErr
		}
	}
	if err != nil || plan == safePlan || input.AcceptsRackRisk || plan.Racks.During >= safeTolerance {
		return c, plan, err
	}
	return safeCluster, nil, &rackRiskError{safeErr, present, plan.Racks}
}

// rackRiskError refuses a change for which only the racks rule out a plan.
type rackRiskError struct {
	cause   error
	present *layout.RackExposure
	risky   *RackPlan
}

func (e *rackRiskError) Unwrap() error { return e.cause }

func (e *rackRiskError) Error() string {
	switch e.present.Tolerance {
	case 0:
		return fmt.Sprintf("the loss of rack %s, which holds %d disks of set %d, would stop the cluster, and this change cannot repair that: %v", e.present.Rack, e.present.DiskCount, e.present.Set, e.cause)
	case 1:
		return fmt.Sprintf("no plan still survives the loss of a rack: %v", e.cause)
	}
	return fmt.Sprintf("no plan still survives the loss of %d racks, only of %d: %v", e.present.Tolerance, e.risky.During, e.cause)
}

// describeRacks returns nil for a cluster without racks.
func (b *balancer) describeRacks(table *layout.Table, finalSets []layout.Set) *RackPlan {
	if b.Racks == nil {
		return nil
	}
	switched := &layout.Table{Sets: finalSets, Handoffs: table.Moves}
	described := &RackPlan{Before: b.Racks.MeasureTable(table, b.Parity, nil).Tolerance, After: b.Racks.MeasureSets(finalSets, b.Parity).Tolerance}
	described.During = min(described.Before, b.Racks.MeasureTable(switched, b.Parity, nil).Tolerance)
	for index := 0; described.After == 0 && index < len(finalSets); index++ {
		if b.Racks.MeasureSets(finalSets[index:index+1], b.Parity).Tolerance == 0 {
			described.UnsafeShare += finalSets[index].Range.GetShare()
		}
	}
	described.IsPartialRepair, described.LimitedRacks = b.repairsPartly && described.After == 0, b.limitedRacks
	return described
}

// describeRackAlternatives says what would avoid err, which is a rackRiskError.
func describeRackAlternatives(input Input, err error) string {
	switch isRemoval := slices.ContainsFunc(input.Table.Nodes, func(member layout.Member) bool { return member.State == layout.NodeDraining }); {
	case errors.Is(err, errNoSpace) && !input.AllowsPartialRepair && input.Racks.MeasureSets(input.Table.Sets, input.Parity).Tolerance == 0:
		return `repair the layout with "shardwalk cluster balance" first`
	case errors.Is(err, errOfflineTarget):
		return "bring that drive online, or add nodes first"
	case isRemoval:
		return describeAlternatives(input)
	case errors.Is(err, errNoSpace) && input.AllowsPartialRepair:
		return `delete objects, make room with "shardwalk cluster add --` + RackRiskFlag + `"`
	case errors.Is(err, errNoSpace):
		return "delete objects, or add nodes to the smaller racks"
	}
	return "add nodes to the smaller racks or to new ones"
}
