package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/tools/history"
)

// reportLifetime is how long a report of quorum is valid (I3).
const reportLifetime = 2 * time.Second

// runWorkload starts a cluster with an empty bucket in a bubble, calls script, and checks what the clients
// have recorded. If the test has failed, it writes the trace to a temporary file.
func runWorkload(t *testing.T, s *scenario, script func(*workload)) (report *history.Report) {
	var w *workload
	var recorded atomic.Pointer[trace]
	defer startWatchdog(t.Name(), s, &recorded)()
	defer func() {
		if t.Failed() {
			t.Log(saveTrace(s, recorded.Load()))
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		recorded.Store(newTrace())
		w = newWorkload(newCluster(t, s, recorded.Load()))
		w.cluster.waitUntilReady(w.cluster.machines...)
		gateway := w.cluster.machines[0].process.Load()
		for _, name := range []string{mainBucket, copyBucket} {
			w.cluster.requireNoError(gateway.s3.CreateBucket(t.Context(), name))
		}
		if s.isVersioned {
			w.enableVersioning()
		}
		if w.cluster.addProxies(); s.proxyCount > 0 {
			w.busyGateway = w.cluster.proxies[0]
		}
		script(w)
	})
	if w == nil {
		t.FailNow()
	}
	report, err := history.Check(w.recorder.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range report.Violations {
		t.Errorf("%s: %s", violation.Guarantee, violation.Detail)
	}
	if count := report.ConditionalWrites.UndecidedKeyCount; count > 0 {
		t.Errorf("the search for an order of the conditional writes has timed out for %d keys", count)
	}
	if err := w.lifecycle.check(); err != nil {
		t.Error(err)
	}
	return report
}

// runSchedule runs one random schedule, and returns counts of what it covered.
func runSchedule(t *testing.T, s scenario) (counts map[string]int) {
	report := runWorkload(t, &s, func(w *workload) {
		faults := newInjector(w.cluster)
		counts = faults.counts
		loader := w.newStrictClient(w.cluster.machines...)
		runConcurrently(w.keys[:len(w.keys)*3/4], loader, func(c *client, key string) { c.putObject(key) })
		w.runFaultPhase(faults)
		w.checkRecovery(faults)
		w.checkTolerance(faults)
		faults.checkDamageReports()
		counts["pages-from-proxies"] = int(w.cluster.proxiedPageCount.Load())
		counts["deferred-backlogs"] = w.cluster.trace.countLines("method=deferred")
		counts["messages"] = w.cluster.network.CountMessages()
	})
	counts[s.getCodeName()]++
	if s.isShort {
		counts["short"]++
	}
	counts["profile-"+s.profile.name]++
	counts["requests"], counts["listed-entries"] = report.OperationCount, report.ListedEntryCount
	counts["failed-requests"] = report.Total.Writes.Failed + report.Total.Reads.Failed
	addConditionalCounts(counts, report)
	addVersionCounts(counts, report)
	for source, pageCount := range report.PagesBySource {
		counts["pages-from-"+source] = pageCount
	}
	return counts
}

// runConcurrently calls send for each key, on a copy of template with its own random source.
func runConcurrently(keys []string, template *client, send func(*client, string)) {
	var group sync.WaitGroup
	for _, key := range keys {
		sender := *template
		sender.random = rand.New(rand.NewPCG(template.random.Uint64(), 0))
		group.Go(func() { send(&sender, key) })
	}
	group.Wait()
}

func (w *workload) runFaultPhase(faults *injector) {
	c := w.cluster
	ctx, stopClients := context.WithCancel(context.Background())
	defer stopClients()
	var clients sync.WaitGroup
	endpoints := c.listEndpoints()
	for id := range uint64(c.scenario.clientCount) {
		clients.Go(func() { w.newClient(id, endpoints...).sendRequests(ctx) })
	}
	faults.injectFaults()
	stopClients()
	// The last writes get no time to heal before as many disks as possible are lost.
	if c.random.IntN(2) == 0 {
		for _, index := range c.random.Perm(c.scenario.nodeCount) {
			faults.wipeNode(c.machines[index])
		}
	}
	faults.endFaults()
	clients.Wait()
	faults.tasks.Wait()
	faults.counts["accepted-commands"] = int(faults.acceptedCommandCount.Load())
	w.recorder.AddPhase(history.Phase{Name: "faults", End: c.trace.takeInstant(), SkewedClocks: faults.hasSkewedClocks})
}

// checkRecovery requires the cluster to heal, purge, clean up and scrub without help.
func (w *workload) checkRecovery(faults *injector) {
	c := w.cluster
	time.Sleep(damageDetectionTime)
	c.waitUntilReady(c.machines...)
	// Only short intervals are waited for, because simulated idle time still costs heartbeats.
	settings := c.scenario.settings.Maintenance
	if settings.ScrubInterval < time.Minute {
		for m := range faults.isCorrupt {
			c.waitForScrub(m)
		}
		clear(faults.isCorrupt)
	}
	if settings.OrphanInterval < time.Minute {
		c.waitUntil("all orphaned prepares are dropped", func() bool { return !c.hasOrphans() })
	}
	if len(w.idleUploads.uploads) > 0 {
		for index := 0; index < c.scenario.nodeCount; index += c.scenario.setSize {
			c.expireUploads(c.machines[index])
		}
	}
	c.waitUntil("all tombstones are purged", func() bool { return c.countTombstones() == 0 })
	c.waitUntilReady(c.machines...)
}

// checkTolerance requires every request to succeed with P disks of a set away, and none with more.
func (w *workload) checkTolerance(faults *injector) {
	c := w.cluster
	// A corrupt node may still fail at any time, so it is among the absent ones. The others are from the first group.
	candidates := slices.Clone(c.machines[:min(c.scenario.nodeCount, c.scenario.setSize)])
	c.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	absent := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !faults.isCorrupt[m] })
	for _, m := range candidates {
		if len(absent) < c.scenario.getNodeTolerance() && !faults.isCorrupt[m] {
			absent = append(absent, m)
		}
	}
	for _, m := range absent {
		if c.random.IntN(2) == 0 {
			c.crash(m)
		} else {
			c.pause(m)
		}
	}
	survivor := w.newStrictClient(slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(absent, m) })...)
	runConcurrently(w.keys, survivor, func(c *client, key string) { c.getObject(key) })
	survivor.sendLifecycleAction(getKey)
	survivor.checkVersions()
	for _, idle := range w.idleUploads.uploads {
		if !w.hasLifetimePassed(idle.skippedBefore) {
			survivor.completeUpload(idle)
			survivor.getObject(idle.Key)
		} else if w.hasLifetimePassed(idle.skippedAfter) {
			survivor.requireUploadEnded(idle)
		}
	}
	runConcurrently(w.keys[:4], survivor, func(c *client, key string) { c.copyFrom(key, mainBucket, key) })
	survivor.putObject(w.keys[0])
	survivor.deleteObject(w.keys[1])
	survivor.listObjects(newListing(10))

	gateway := c.machines[len(c.machines)-1]
	if len(c.proxies) > 0 {
		// A proxy has the clock of a node's report for as long as that is valid.
		time.Sleep(reportLifetime)
		gateway = c.proxies[0]
	}
	// The pass must still have a token after two pages, even if the clients have deleted every other key.
	runConcurrently(w.keys[2:4], survivor, func(c *client, key string) { c.putObject(key) })
	request := newListing(1)
	pass := newPass(&request)
	for range 2 {
		survivor.listPage(gateway, &request, &pass)
	}
	for _, m := range candidates[:c.scenario.getNodeTolerance()+1] {
		c.crash(m)
	}
	time.Sleep(reportLifetime)
	if _, isListed := w.newClient(0, gateway).listPage(gateway, &request, &pass); isListed {
		c.test.Error("G1: a page was served with more than P disks of a set down")
	}
	w.recorder.AddPass(pass)
}
