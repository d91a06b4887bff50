package verify

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/tools/faults"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/workload"
)

const abandoningClientCount = 4 * workload.WriteKindCount

// abandonWrites keeps writes of every kind in flight on gateway, and calls inject. Each client then times out, and
// writes a newer value through another node. It returns the keys, which must be read after the fault has ended (I10).
func (r *scenarioRun) abandonWrites(gateway int, inject func()) (keys []string) {
	var clients sync.WaitGroup
	var isInjected atomic.Bool
	others := r.GetNodesExcept(gateway)
	for client := range abandoningClientCount {
		key := fmt.Sprintf("abandoned/%d/%d", r.load.GetElapsedTime(), client)
		keys = append(keys, key)
		// Some timeouts are so short that only the close of the connection protects the newer value.
		timeout := []time.Duration{200 * time.Millisecond, time.Second}[client/workload.WriteKindCount%2]
		clients.Go(func() {
			for isLast := false; !isLast && r.ctx.Err() == nil; r.sleep(10 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(workload.ExemptRequests(r.ctx), time.Second)
				write, err := r.load.PrepareWrite(ctx, client, key)
				cancel()
				if isLast = isInjected.Load(); err == nil && write.SendThrough(r.ctx, gateway, timeout) != nil && isInjected.Load() {
					r.abandonedWriteCount.Add(1)
					break
				}
			}
			r.sleep(r.options.Load.CloseDelay)
			ctx, cancel := context.WithTimeout(r.ctx, faultDuration)
			defer cancel()
			_ = r.load.PutThrough(ctx, others[client%len(others)], key, 100) // The history has the outcome.
		})
	}
	r.sleep(300 * time.Millisecond)
	inject()
	isInjected.Store(true)
	clients.Wait()
	return keys
}

func (r *scenarioRun) readKeys(keys []string) {
	for _, key := range keys {
		r.Abort(r.load.ReadKey(r.ctx, key))
	}
}

func runAbandonedWrites(r *scenarioRun) {
	for round := range 6 {
		gateway := r.pickTolerableNodes()[:1]
		// The abandoned write gets the higher timestamp on a gateway whose clock is ahead.
		r.SetClockOffset(gateway, time.Duration(round%2)*5*time.Second)
		r.beginPhase(fmt.Sprint("abandon writes on paused ", gateway), history.Available, gateway...)
		keys := r.abandonWrites(gateway[0], func() { r.Pause(gateway) })
		switch round / 2 {
		case 0:
			r.recoverNodes(gateway, r.Resume)
		case 1:
			r.sleep(4 * maintenanceInterval)
			r.recoverNodes(gateway, r.Resume)
		default:
			r.Kill(gateway)
			r.recoverNodes(gateway, r.Start)
		}
		r.readKeys(keys)
	}
	r.requireAbandonedWrites()
}

func (r *scenarioRun) requireAbandonedWrites() {
	r.addMeasurement("%d writes were abandoned", r.abandonedWriteCount.Load())
	r.require(r.abandonedWriteCount.Load() > 0, "no write was abandoned")
}

func runLatePackets(r *scenarioRun) {
	for range 3 {
		gateway := r.pickTolerableNodes()[:1]
		r.beginPhase(fmt.Sprint("drop the packets of the clients of ", gateway), history.Available, gateway...)
		keys := r.abandonWrites(gateway[0], func() { r.DropClientPackets(gateway, faults.DropEverything) })
		// The next retransmission is at most as far ahead as the loss has lasted. Its close is withheld until it has been handled.
		r.DropClientPackets(gateway, faults.DropCloses)
		r.sleep(faultDuration)
		r.recoverNodes(gateway, func(nodes []int) { r.DropClientPackets(nodes, faults.DropNothing) })
		r.readKeys(keys)
	}
	r.requireAbandonedWrites()
}

func runRepeatedCompletions(r *scenarioRun) {
	const clientCount = 8
	ctx, cancel := context.WithCancel(r.ctx)
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			// The timeout settles where half of the completions are interrupted, and so near their commits.
			for index, timeout := 0, 10*time.Millisecond; ctx.Err() == nil; index++ {
				isInterrupted, err := r.load.RepeatCompletion(workload.ExemptRequests(r.ctx), fmt.Sprintf("repeated/%d/%d", client, index), timeout)
				switch {
				case err != nil:
					r.sleep(10 * time.Millisecond)
				case isInterrupted:
					timeout = timeout * 2 / 3
					r.abandonedWriteCount.Add(1)
				default:
					timeout = timeout * 3 / 2
				}
			}
		})
	}
	runKill(r)
	cancel()
	clients.Wait()
	r.requireAbandonedWrites()
}
