package verify

func getVersionScenarios() []Scenario {
	return []Scenario{
		{Name: "versions", Description: "writes, reads and removals of versions, also through a proxy, with a kill, a pause and a wiped disk", run: withVersions(runVersionFaults), proxyCount: 1},
		{Name: "versions-random", Description: "the same requests under the faults of random", run: withVersions(runRandomFaults)},
		{Name: "versions-moves", Description: "the same requests during grow-and-shrink", run: withVersions(runGrowAndShrink), hasSpareNodes: true, settings: getMoveScenarios()[0].settings},
	}
}

// withVersions adds a versioned bucket to the load of run, and requires that it can be emptied and deleted afterwards.
func withVersions(run func(*scenarioRun)) func(*scenarioRun) {
	return func(r *scenarioRun) {
		finish, err := r.load.StartVersions(r.ctx)
		if r.Abort(err); err == nil {
			r.expectHealthy()
			run(r)
			r.Abort(finish())
		}
	}
}

func runVersionFaults(r *scenarioRun) {
	r.injectTolerableFault("kill", r.pickTolerableNodes(), r.Kill, r.Start)
	r.injectTolerableFault("pause", r.pickTolerableNodes(), r.Pause, r.Resume)
	r.replaceDisks(r.pickTolerableNodes(), true)
}
