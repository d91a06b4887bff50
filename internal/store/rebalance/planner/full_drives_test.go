package planner

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"testing"

	"shardwalk/internal/testkit/slowtest"
)

var addedNodesPattern = regexp.MustCompile(`add at least (\d+) nodes`)

// growthCase adds equal nodes to a cluster whose drives have 1 TiB.
type growthCase struct {
	nodeCount, driveCount, setSize int
	usedFraction                   float64
	addedCount, addedDriveCount    int
	addedCapacity                  uint64
}

func (g growthCase) planGrowth(t *testing.T, addedCount int, usedFraction float64) (*Plan, error) {
	return newTestCluster(t, g.nodeCount, g.driveCount, g.setSize, usedFraction).addNodes(addedCount, g.addedDriveCount, g.addedCapacity)
}

// checkGrowth compares the answer to g with the plans for fewer nodes, for the advised nodes, and for drives with space.
func (g growthCase) checkGrowth(t *testing.T) {
	plan, err := g.planGrowth(t, g.addedCount, g.usedFraction)
	var advice string
	if err != nil {
		advice = err.Error()
		for count := max(g.addedCount-g.setSize+1, 1); count < g.addedCount; count++ {
			if smaller, smallerErr := g.planGrowth(t, count, g.usedFraction); smallerErr == nil && smaller.MovedSetCount > 0 {
				t.Errorf("%+v: addedCount=%d is accepted, so expected a plan, actual error: %v", g, count, err)
			}
		}
	} else {
		advice = plan.Alternative
	}
	unconstrained, unconstrainedErr := g.planGrowth(t, g.addedCount, 0.01)
	if unconstrainedErr != nil || unconstrained.SpaceShortage != "" {
		t.Fatalf("%+v: expected a plan once objects are deleted, actual plan %+v, error %v", g, unconstrained, unconstrainedErr)
	}
	if err == nil && plan.Imbalance > unconstrained.Imbalance+0.05 && (plan.SpaceShortage == "" || advice == "") {
		t.Errorf("%+v: imbalance=%.2f instead of %.2f, expected a shortage and an alternative, actual %q and %q", g, plan.Imbalance, unconstrained.Imbalance, plan.SpaceShortage, advice)
	}
	match := addedNodesPattern.FindStringSubmatch(advice)
	if match == nil {
		return
	}
	advisedCount, _ := strconv.Atoi(match[1])
	if advised, err := g.planGrowth(t, advisedCount, g.usedFraction); advisedCount <= g.addedCount || err != nil || advised.MovedSetCount == 0 || advised.SpaceShortage != "" {
		t.Errorf("%+v: expected more nodes and no shortage from the advice %q, actual error %v", g, advice, err)
	}
	for count := advisedCount + 1; count <= advisedCount+g.setSize; count++ {
		if larger, err := g.planGrowth(t, count, g.usedFraction); err != nil || larger.MovedSetCount == 0 {
			t.Errorf("%+v: expected moves with addedCount=%d after the advice %q, actual error %v", g, count, advice, err)
		}
	}
}

func TestGrowthOfAFullClusterIsAcceptedOrAdvised(t *testing.T) {
	for _, g := range []growthCase{
		{6, 2, 4, 0.97, 5, 2, terabyte}, {12, 1, 4, 0.97, 5, 1, terabyte}, {8, 1, 4, 0.97, 5, 1, terabyte / 2},
		{4, 2, 4, 0.97, 1, 2, 4 * terabyte}, {16, 4, 16, 0.96, 1, 4, 4 * terabyte},
	} {
		t.Run(fmt.Sprint(g), g.checkGrowth)
	}
}

func TestAdviceForRandomFullClustersIsAccepted(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := growthCase{setSize: 4 << random.IntN(2), driveCount: 1 + random.IntN(3), usedFraction: 0.8 + 0.19*random.Float64()}
		for g.nodeCount = g.setSize + random.IntN(2*g.setSize); g.nodeCount*g.driveCount%g.setSize != 0; {
			g.nodeCount++
		}
		g.addedCount, g.addedDriveCount, g.addedCapacity = 1+random.IntN(2*g.setSize+2), 1+random.IntN(3), terabyte/2<<random.IntN(4)
		t.Run(fmt.Sprint(seed), g.checkGrowth)
	}
}
