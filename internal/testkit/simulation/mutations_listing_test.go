package simulation

var _ = registerMutations([]mutation{
	{"block epoch taken after the scan", "TestBlockWalkedBeforeAPassDoesNotServeIt", []sourceEdit{
		{"listing/listcache/owner.go", "o.metrics.walks.Inc()", "walked.BlockEpoch = o.readBlockEpoch(ctx, state)"},
	}},
})
