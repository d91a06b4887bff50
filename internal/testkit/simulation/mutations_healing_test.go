package simulation

var _ = registerMutations([]mutation{
	{"merge ignores the purge floor", "TestPurgedKeyDoesNotReturnFromABackup", []sourceEdit{
		{"record/merge.go", "winner.Version.Counter <= absentFloor", "false"},
		{"store/heal/catchup_copy.go", "if !isAuthorityCounted {", "if true {"},
	}},
	{"catch-up has no authority below the floor", "TestRestoredRecordBelowFloor", []sourceEdit{
		{"store/heal/catchup_copy.go", "if !isAuthorityCounted {", "if true {"},
	}},
	{"catch-up accepts restarted sources", "TestCatchUpSpansSeveralRestores", []sourceEdit{
		{"store/heal/catchup.go", "bootID != c.registered.byDisk[index].Head.BootID", "false"},
	}},
	{"catch-up copies no commit cutoff", "TestCutoffLostByWipe", []sourceEdit{
		{"store/heal/catchup.go", "max(state.CommitCutoff, status.CommitCutoff)", "0"},
	}},
	{"unreachable shards count as lost", "TestUnreachableShardIsNotGivenUp", []sourceEdit{
		{"store/heal/rebuild.go", "errors.Is(err, object.ErrShardsLost)", "errors.Is(err, object.ErrUnreadable)"},
	}},
	{"a lost heartbeat retires a disk", "TestRejoinedDiskIsNotRetiredAgain", []sourceEdit{
		{"store/heal/absence.go", "if err == nil {", "if false {"},
		{"store/heal/absence.go", "t.absentFor[index] = 0", ""},
	}},
	{"a repeated damage report restarts the rebuild", "TestLostObjectCausesNoMessageStorm", []sourceEdit{
		{"disk/repair.go", "isMarked = !wasMissing", "isMarked = !wasMissing || true"},
		{"store/heal/rebuild.go", "isMissing || err != nil", "isMissing && err != nil"},
		{"store/heal/damage_reports.go", "err == nil && !isMissing", "err == nil || !isMissing"},
		{"store/heal/rebuild.go", "rate.Every(heartbeatInterval)", "rate.Inf"},
	}},
	{"healing ignores uncommitted prepares", "TestPartialWriteOnAnAbsentDiskKeepsItsShards", []sourceEdit{
		{"store/heal/rebuild.go", "pass.err = d.rebuildPrepares(ctx)", ""},
	}},
	{"a restored disk counts as restarted", "TestRestoredDiskWaitsForTheShardsOfAPartialWrite", []sourceEdit{
		{"disk/catch_up.go", "v.validateCursor(cursor) != nil", "false"},
		{"disk/catch_up.go", "stamp != own.DirectoryStamp", "false"},
	}},
})
