package simulation

var _ = registerMutations([]mutation{
	{"no write-back", "TestPartialWriteIsWrittenBack", []sourceEdit{
		{"replication/quorum/client.go", "syncedHolders.Count() > 2*c.Layout.Parity()", "true"},
	}},
	{"acknowledgement with k shards", "TestWriteWithAbsentDiskSurvivesParityLosses", []sourceEdit{
		{"store/object/put.go", "inline.inlineDataShards + s.layout.Parity()", "inline.inlineDataShards"},
	}},
	{"superseded boots count", "TestAcknowledgementFromSupersededBoot", []sourceEdit{
		{"replication/quorum/boots.go", "t.own[disk] < t.latest[disk]", "false"},
	}},
	{"a retry takes a new counter", "TestRetriedCommitStaysBelowLaterWrite", []sourceEdit{
		{"replication/quorum/write.go", "if w.counter == 0 {", "if true {"},
	}},
	{"commit ignores lost prepares", "TestCommitAfterItsPreparesWereLost", []sourceEdit{
		{"disk/writes.go", "currentCount < request.ShardCount", "false"},
	}},
})
