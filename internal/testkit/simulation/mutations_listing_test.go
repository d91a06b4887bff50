package simulation

var _ = registerMutations([]mutation{
	{"stamp taken after the scan", "TestBlockWalkedBeforeAPassDoesNotServeIt", []sourceEdit{
		{"listing/listcache/owner.go", "o.metrics.walks.Inc()", "walked.Stamp = o.readStamp(ctx, state)"},
	}},
})
