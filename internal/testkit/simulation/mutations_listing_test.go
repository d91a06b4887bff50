package simulation

var _ = registerMutations([]mutation{
	{"stamp taken after the scan", "TestBlockWalkedBeforeAPassDoesNotServeIt", []sourceEdit{
		{"listing/listcache/owner.go", "c.metrics.walks.Inc()", "walked.Stamp = c.readStamp(ctx, state)"},
	}},
})
