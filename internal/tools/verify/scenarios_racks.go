package verify

import (
	"fmt"
	"slices"

	"shardwalk/internal/admin"
	"shardwalk/internal/tools/faults"
	"shardwalk/internal/tools/history"
)

func getRackScenarios() []Scenario {
	return []Scenario{{
		Name: "rack-loss", Description: "cut off a whole rack in mid-pass, then kill its nodes and wipe their disks and caches", run: runRackLoss, rackCount: 4,
	}}
}

func runRackLoss(r *scenarioRun) {
	racks := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(r.Info.ListRacks()))), func(rack string) bool { return rack == "" })
	status, err := (&admin.Client{S3: r.Clients[0]}).GetStatus(r.ctx)
	if err != nil {
		r.Abort(err)
		return
	}
	// The scenario trusts the status, so a wrong claim shows as failed requests.
	if status.Racks == nil || status.Racks.LayoutTolerance == nil || *status.Racks.LayoutTolerance == 0 || len(racks) == 0 {
		r.Abort(fmt.Errorf("%w: the scenario needs a cluster with racks, of which one may fail", faults.ErrUnsupported))
		return
	}
	index := int(r.options.Load.Seed % uint64(len(racks)))
	lostRack, otherRack := racks[index], racks[(index+1)%len(racks)]
	nodes := r.listRackNodes(lostRack)

	// The nodes of the rack still reach each other and the clients, as behind a failed uplink between racks.
	r.interruptPass(func() { r.injectTolerableFault("cut off "+lostRack, nodes, r.isolateNodes, r.endPartitions) })
	r.interruptPass(func() {
		r.holdFault("cut off "+lostRack, nodes, r.isolateNodes)
		r.beginPhase(fmt.Sprint("destroy ", lostRack, " ", nodes), history.Available, nodes...)
		r.Kill(nodes)
		r.WipeDisks(nodes)
		r.DeleteCacheDirectories(nodes)
		r.sleep(faultDuration)
	})
	r.readEveryKey(nodes...)
	r.DropTraffic(r.GetNodesExcept(nodes...), nil)
	r.addMeasurement("the %d emptied nodes of %s were healed within %v", len(nodes), lostRack, r.recoverNodes(nodes, r.Start))
	r.readDuringFault("kill "+otherRack, r.listRackNodes(otherRack), r.Kill, r.Start)
}

func (r *scenarioRun) listRackNodes(rack string) []int {
	racks := r.Info.ListRacks()
	return slices.DeleteFunc(r.GetNodesExcept(), func(node int) bool { return racks[node] != rack })
}
