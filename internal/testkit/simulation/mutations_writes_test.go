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
		{"replication/quorum/write.go", "case isFirstCommit:", "default:"},
	}},
	{"a close is ignored", "TestWriteOfAPausedGatewayStaysBelowLaterWrite", []sourceEdit{
		{"cluster/liveness/liveness.go", "return observer.Observe()", "return Status{ClientWaitTime: observer.Observe().ClientWaitTime}"},
	}},
	{"a proxied write takes no ticket", "TestWriteAbandonedAtAProxyStaysBelowLaterWrite", []sourceEdit{
		{"replication/quorum/abandonment.go", "status, err = liveness.QueryClient(ctx, idleTime)", "status = liveness.Status{}"},
	}},
	{"a proxied write ignores a new bucket", "TestProxiedPutStaysOutOfABucketThatWasCreatedAgain", []sourceEdit{
		{"replication/quorum/abandonment.go", "return liveness.RunDeferredCheck(ctx)", "return nil"},
	}},
	{"client wait time is ignored", "TestWriteOfAPausedGatewayStaysBelowLaterWrite", []sourceEdit{
		{"replication/quorum/abandonment.go", "status.ClientWaitTime < liveness.MinClientTimeout+idleTime", "true"},
	}},
	{"a restart loses reservations", "TestFailedWriteWithAFastClockStaysBelowLaterWrite", []sourceEdit{
		{"disk/reservations.go", "if b.isNearCeiling(counter) {", "if false {"},
	}},
	{"catch-up copies no reservations", "TestReservationSurvivesTheReplacementOfEveryDisk", []sourceEdit{
		{"store/heal/catchup.go", "status.ReservationCeiling", "0"},
	}},
	{"a self-copy takes a new counter", "TestSelfCopyDoesNotUndoAConcurrentWrite", []sourceEdit{
		{"replication/quorum/rewrite.go", "\t\treturn counter, nil", "return w.takeCounter(), nil"},
	}},
	{"a self-copy skips purged writes", "TestSelfCopyDoesNotUndoAConcurrentWrite", []sourceEdit{
		{"replication/quorum/rewrite.go", "return 0, ErrSourceChanged", "return promise.Counter, nil"},
	}},
	{"access keys ignore a close", "TestAbandonedRotationKeepsTheLaterSecret", []sourceEdit{
		{"replication/quorum/abandonment.go", " || space == record.SpaceAccessKey", ""},
	}},
	{"a reader renews no lease", "TestStalledReadOutlastsAnOverwrite", []sourceEdit{
		{"store/object/get.go", "reader.startLeaseRenewal()", ""},
	}},
	{"commit ignores lost prepares", "TestCommitAfterItsPreparesWereLost", []sourceEdit{
		{"disk/writes.go", "currentCount < request.ShardCount", "false"},
	}},
})
