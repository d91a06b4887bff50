package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/listing/changefeed"
)

// drawMinority returns m and often more nodes, usually no more than the cluster tolerates.
func (i *injector) drawMinority(m *machine) []layout.NodeIndex {
	nodes := []layout.NodeIndex{m.index}
	for range i.random.IntN(i.scenario.getNodeTolerance() + pick(i.random, 0, 0, 0, 1)) {
		nodes = append(nodes, pick(i.random, i.machines...).index)
	}
	return nodes
}

func (i *injector) blockWhere(isBlocked func(from, to layout.NodeIndex) bool) {
	var links [][2]layout.NodeIndex
	for _, from := range i.machines {
		for _, to := range i.machines {
			if from != to && isBlocked(from.index, to.index) {
				links = append(links, [2]layout.NodeIndex{from.index, to.index})
				i.network.Block(from.index, to.index)
			}
		}
	}
	i.trace.addEvent("block links %v", links)
	i.scheduleRepair(func() {
		i.trace.addEvent("unblock links %v", links)
		for _, link := range links {
			i.network.Unblock(link[0], link[1])
		}
	})
}

func (i *injector) partitionNodes(m *machine) {
	side := i.drawMinority(m)
	i.blockWhere(func(from, to layout.NodeIndex) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func (i *injector) blockLinks(m *machine) {
	side, isOutbound, percent := i.drawMinority(m), i.random.IntN(2) == 0, pick(i.random, 50, 100)
	i.blockWhere(func(from, to layout.NodeIndex) bool {
		if !isOutbound {
			from = to
		}
		return slices.Contains(side, from) && i.random.IntN(100) < percent
	})
}

// disturbCommits leaves writes on some disks only, or delays their commits beyond purges and clean-ups.
func (i *injector) disturbCommits(m *machine) {
	i.disturbMessages(m, diskapi.Commit.ID, false, pick(i.random, rpctest.Drop, rpctest.Hold))
	if i.random.IntN(2) == 0 {
		// Repairs would otherwise end the disagreement within about a second.
		i.disturbMessages(m, diskapi.WriteBack.ID, false, rpctest.Hold)
	}
}

// delayScans stalls walks after the disks have been read.
func (i *injector) delayScans(m *machine) { i.disturbMessages(m, diskapi.Scan.ID, true, rpctest.Hold) }

// delayBarriers holds answers that prove freshness, so that they arrive out of order and after newer writes.
func (i *injector) delayBarriers(m *machine) {
	i.disturbMessages(m, pick(i.random, changefeed.ChangesMethod.ID, diskapi.Changes.ID), true, rpctest.Hold)
}

// drawUsedMethod returns one of the methods that the run has called so far, rare ones as often as frequent ones.
func (i *injector) drawUsedMethod() rpc.MethodID { return pick(i.random, i.trace.listUsedMethods()...) }

// disturbMethod delays the requests or the replies of one method.
func (i *injector) disturbMethod(m *machine) {
	method := pick(i.random,
		diskapi.Reserve.ID, diskapi.Prepare.ID, diskapi.Commit.ID, diskapi.Read.ID, diskapi.WriteBack.ID, diskapi.Scan.ID, diskapi.ReadPayload.ID,
		diskapi.Changes.ID, diskapi.Register.ID, diskapi.Inspect.ID, diskapi.Lookup.ID, diskapi.Advance.ID, diskapi.WriteSegment.ID)
	i.disturbMessages(m, pick(i.random, method, method, i.drawUsedMethod()), i.random.IntN(2) == 0, rpctest.Hold)
}

// disturbMessages applies action to a share of all messages of one kind, or to those of a subset of the links, which m defines.
func (i *injector) disturbMessages(m *machine, method rpc.MethodID, isReply bool, action rpctest.Action) {
	scope, percent := pick(i.random, "random", "random", "from", "to", "not-to"), pick(i.random, 30, 60, 90)
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0)) // The network's mutex guards it.
	isInScope := map[string]func(rpctest.Envelope) bool{
		"random": func(rpctest.Envelope) bool { return random.IntN(100) < percent },
		"from":   func(envelope rpctest.Envelope) bool { return envelope.From == m.index },
		"to":     func(envelope rpctest.Envelope) bool { return envelope.To == m.index },
		"not-to": func(envelope rpctest.Envelope) bool { return envelope.To != m.index },
	}[scope]
	filterIndex := len(i.filters)
	i.filters = append(i.filters, func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.Method == method && envelope.IsReply == isReply && isInScope(envelope) {
			return action
		}
		return rpctest.Deliver
	})
	i.trace.addEvent("disturb method=%d isReply=%t action=%d scope=%s node=%d percent=%d", method, isReply, action, scope, m.index, percent)
	i.applyFilters()
	i.scheduleRepair(func() {
		i.trace.addEvent("stop disturbing method=%d", method)
		i.filters[filterIndex] = nil
		i.applyFilters()
	})
}

func (i *injector) applyFilters() {
	i.setFilter(combineFilters(slices.Clone(i.filters)))
}

// combineFilters returns a filter that takes the first action other than Deliver. It skips nil filters.
func combineFilters(filters []rpctest.Filter) rpctest.Filter {
	return func(envelope rpctest.Envelope) (action rpctest.Action) {
		for _, filter := range filters {
			if filter != nil {
				action = cmp.Or(action, filter(envelope))
			}
		}
		return action
	}
}
