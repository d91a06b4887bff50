package listing_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/testkit/slowtest"
)

// keyLifetime records the one PUT and the one DELETE of a key. A zero time has not come.
type keyLifetime struct{ putCall, putReturn, deleteCall, deleteReturn time.Time }

// allowsState reports whether the key can have been present, or absent, at instant.
func (l keyLifetime) allowsState(isPresent bool, instant time.Time) bool {
	isReached := func(event time.Time) bool { return !event.IsZero() && !event.After(instant) }
	isPassed := func(event time.Time) bool { return !event.IsZero() && event.Before(instant) }
	if isPresent {
		return isReached(l.putCall) && !isPassed(l.deleteReturn)
	}
	return !isPassed(l.putReturn) || isReached(l.deleteCall)
}

// renameObject gives one object new names all over the bucket without a pause, and returns their lifetimes.
// It stops at a failed write, which may take effect at any later time.
func (f *proxyFixture) renameObject(objectIndex int, isStopped *atomic.Bool) map[string]keyLifetime {
	ctx, client, random := f.cluster.t.Context(), f.cluster.nodes[0].client, rand.New(rand.NewPCG(1, uint64(objectIndex)))
	lifetimes, previousKey := map[string]keyLifetime{}, ""
	for generation := 0; !isStopped.Load(); generation++ {
		key, created := fmt.Sprintf("d%d/moved-%d-%d", random.IntN(7), objectIndex, generation), keyLifetime{putCall: time.Now()}
		_, err := client.PutObject(ctx, testBucket, key, []byte("content"))
		if err == nil {
			created.putReturn = time.Now()
		}
		if lifetimes[key] = created; err == nil && previousKey != "" {
			previous := lifetimes[previousKey]
			previous.deleteCall = time.Now()
			if err = client.DeleteObject(ctx, testBucket, previousKey); err == nil {
				previous.deleteReturn = time.Now()
			}
			lifetimes[previousKey] = previous
		}
		if previousKey = key; err != nil {
			f.cluster.t.Logf("object %d stops: %v", objectIndex, err)
			break
		}
	}
	return lifetimes
}

type recordedPass struct {
	start, end  time.Time
	etags       map[string]string
	isUndecided map[string]bool
}

// checkHistory requires an instant of the pass at which every key was as listed, except for undecided ones that are present.
func (p *recordedPass) checkHistory(lifetimes map[string]keyLifetime) error {
	instants := []time.Time{p.start, p.end}
	for key, lifetime := range lifetimes {
		if _, isPresent := p.etags[key]; isPresent && !lifetime.deleteReturn.IsZero() && lifetime.deleteReturn.Before(p.start) {
			return fmt.Errorf("key %s was deleted before the pass", key)
		}
		instants = append(instants, lifetime.putCall, lifetime.deleteCall)
	}
	instants = slices.DeleteFunc(instants, func(instant time.Time) bool { return instant.Before(p.start) || instant.After(p.end) })
	for key, lifetime := range lifetimes {
		if _, isPresent := p.etags[key]; !isPresent || !p.isUndecided[key] {
			instants = slices.DeleteFunc(instants, func(instant time.Time) bool { return !lifetime.allowsState(isPresent, instant) })
		}
	}
	if len(instants) == 0 {
		return fmt.Errorf("no instant has the keys %q", slices.DeleteFunc(slices.Sorted(maps.Keys(p.etags)), func(key string) bool { return !strings.Contains(key, "moved") }))
	}
	return nil
}

// delayFeedCalls delivers the queries for the feeds of the second group only once in each interval.
func (c *testCluster) delayFeedCalls(interval time.Duration, isStopped *atomic.Bool) {
	holdQueries := func(message rpctest.Envelope) rpctest.Action {
		if message.Method == changefeed.ChangesMethod.ID && !message.IsReply && message.To >= nodeCount/2 {
			return rpctest.Hold
		}
		return rpctest.Deliver
	}
	for !isStopped.Load() {
		c.network.SetFilter(holdQueries)
		time.Sleep(interval)
		c.network.SetFilter(nil)
		c.network.ReleaseHeld()
		time.Sleep(time.Millisecond)
	}
}

// The messages to the second group's feed are slow, so the groups are polled several renames apart.
func TestExactPassesMatchOneInstantOfTheHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	const objectCount, listerCount = 3, 3
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		f.cluster.network.SetConditions(rpctest.Conditions{MinDelay: 2 * time.Millisecond, MaxDelay: 6 * time.Millisecond})
		var tasks sync.WaitGroup
		var isStopped atomic.Bool
		var histories [objectCount]map[string]keyLifetime
		var passes [listerCount][]recordedPass
		tasks.Go(func() { f.cluster.delayFeedCalls(120*time.Millisecond, &isStopped) })
		for index := range objectCount {
			tasks.Go(func() { histories[index] = f.renameObject(index, &isStopped) })
		}
		for index := range listerCount {
			tasks.Go(func() {
				for !isStopped.Load() {
					pass, source := recordedPass{start: time.Now()}, f.newSourceThrough(f.frontend, f.frontend.endpoints[:nodeCount/2])
					var err error
					if pass.etags, pass.isUndecided, err = readFinalState(t, source); err != nil {
						t.Error(err)
					} else if pass.end = time.Now(); source.GetPassEnd().IsExact {
						passes[index] = append(passes[index], pass)
					}
				}
			})
		}
		for _, rank := range []int{0, 1} {
			time.Sleep(3 * time.Second)
			f.restartFeedNodes(rank)
		}
		isStopped.Store(true)
		tasks.Wait()
		lifetimes, exactPasses := map[string]keyLifetime{}, slices.Concat(passes[:]...)
		for _, history := range histories {
			maps.Copy(lifetimes, history)
		}
		for _, pass := range exactPasses {
			if err := pass.checkHistory(lifetimes); err != nil {
				t.Errorf("the pass from %s to %s: %v", pass.start.Format(time.StampMilli), pass.end.Format(time.StampMilli), err)
			}
		}
		if t.Logf("%d exact passes, %d renames", len(exactPasses), len(lifetimes)); len(exactPasses) < 20 || len(lifetimes) < 200 {
			t.Error("the history is too short")
		}
	})
}
