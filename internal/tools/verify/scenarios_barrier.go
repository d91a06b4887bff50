package verify

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/tools/history"
)

const barriersMetric, directBarriersMetric = "shardwalk_list_barriers_total", "shardwalk_proxy_direct_barriers_total"

// startPolls runs clients that list through endpoints right after each of their writes, until stop is called.
func (r *scenarioRun) startPolls(endpoints []int) (stop func()) {
	const clientCount = 16
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	interval := clientCount * time.Second / time.Duration(r.options.Load.OperationsPerSecond)
	for client := range clientCount {
		random := rand.New(rand.NewPCG(r.options.Load.Seed, uint64(1000+client)))
		clients.Go(func() {
			for ; !isStopped.Load() && r.ctx.Err() == nil; r.sleep(interval) {
				r.load.WriteAndPoll(r.ctx, random, endpoints[client%len(endpoints)])
			}
		})
	}
	return func() {
		isStopped.Store(true)
		clients.Wait()
	}
}

// measureDirectBarriers requires none, because the proxies of a wide cluster send none.
func (r *scenarioRun) measureDirectBarriers(proxies []int) {
	r.addMeasurement("proxies %v sent %.0f barriers to the feed servers themselves", proxies, r.proxies.SumMetric(proxies, directBarriersMetric))
}

// runSharedBarrier keeps one gateway busy with listings without a token, while the nodes that answer its barriers fail.
func runSharedBarrier(r *scenarioRun) {
	gateway := r.allNodes[len(r.allNodes)-1:]
	defer r.startPolls(gateway)()
	r.beginPhase("list after each write", history.Available)
	r.sleep(faultDuration)
	r.injectTolerableFault("kill", r.pickTolerableNodes(gateway...), r.Kill, r.Start)
	r.injectTolerableFault("pause", r.pickTolerableNodes(gateway...), r.Pause, r.Resume)
	r.injectTolerableFault("isolate", r.pickTolerableNodes(gateway...), r.isolateNodes, r.endPartitions)
	barrierCount := r.SumMetric(gateway, barriersMetric)
	r.addMeasurement("the gateway made %.0f barriers", barrierCount)
	r.require(barrierCount > 0, "no listing used a barrier: %s is 0", barriersMetric)
}
