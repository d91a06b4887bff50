package simulation

const conditionFile = "replication/quorum/condition.go"

// skipPromise makes a conditional write commit as soon as it has read its source.
var skipPromise = sourceEdit{conditionFile, `	if source.Record.Kind == record.KindAbsent {`, `	if counter != 0 { return true, nil } else if source.Record.Kind == record.KindAbsent {`}

var _ = registerMutations([]mutation{
	{"a conditional write gets no promise", "TestStalledCommitLosesToAnotherConditionalWrite", []sourceEdit{skipPromise}},
	{"disks compare at a conditional commit", "TestFailedConditionalWriteDoesNotReplaceTheWinner", []sourceEdit{skipPromise,
		{"disk/writes.go", "	if b.isWriteMarked(version.WriteID) {",
			"if stored, _ := b.getRecord(request.Key); b.isWriteMarked(version.WriteID) || record.IsConditionalCounter(version.Counter) && record.IsConditionalCounter(stored.Version.Counter) {"},
	}},
	{"a conditional write takes the counter of a rewrite", "TestStalledCommitLosesToAnotherConditionalWrite", []sourceEdit{
		{conditionFile, "succession := &Succession", "counter = record.GetRewriteCounter(source.Record.Version.Counter + 2)\nsuccession := &Succession"},
	}},
	{"a conditional write stays below its source", "TestConditionalWriteExceedsALaterSource", []sourceEdit{
		{conditionFile, "		return false, nil", "return true, nil"}, {conditionFile, "granted > reserved.counter", "false"},
	}},
	{"a condition is checked again after the commit", "TestAppliedWriteIsNeitherRejectedNorRepeated", []sourceEdit{
		{conditionFile, "if !hasLost {", "if !hasLost && w.target.Condition(&current.Record) == nil {"},
	}},
	{"a completion checks its condition again after the commit", "TestAppliedWriteIsNeitherRejectedNorRepeated", []sourceEdit{
		{"store/object/upload_complete.go", " || target.IsConditional() && decider.hasWonSlot", ""},
	}},
	{"an excluded write takes a new counter", "TestAppliedWriteIsNeitherRejectedNorRepeated", []sourceEdit{
		{"replication/quorum/retry.go", "	next.failure = cause", "if next.failure = cause; w.target.Condition == nil && errors.Is(cause, diskapi.ErrCommitTooLate) { next.request.counter = 0 }"},
		{"replication/quorum/abandonment.go", "status.ClientWaitTime < liveness.MinClientTimeout+idleTime", "true"},
	}},
	{"a conditional write recognizes itself by its ETag", "TestOneOfTwoCreatorsOfTheSameContentSucceeds", []sourceEdit{
		{conditionFile, "version.Counter == counter && current.Record.Kind == record.KindTombstone", "current.Record.ETag == w.summary.ETag"},
	}},
	{"an overtaken write precedes a conditional one", "TestOvertakenWriteDoesNotPrecedeAConditionalWrite", []sourceEdit{
		{"replication/quorum/abandonment.go", "record.IsUnconditionalCounter(current.Version.Counter)", "!record.IsRewriteCounter(current.Version.Counter)"},
	}},
	{"a self-copy changes an ETag without a commit", "TestSelfCopyDoesNotChangeACheckedETag", []sourceEdit{
		{"replication/quorum/rewrite.go", "!hasSameETag(w.target.Rewrite.SourceSummary, w.summary)", "false"},
	}},
	{"a conditional self-copy ignores its source", "TestConditionalSelfCopyDoesNotUndoAWrite", []sourceEdit{
		{"store/object/condition.go", "source.Version == version", "true"},
	}},
	{"a reader ignores promises", "TestReaderDoesNotConfirmAWriteThatAConditionalOneExcludes", []sourceEdit{
		{"replication/quorum/read.go", "reply.Promise.Excludes(winner.Version)", "false"},
	}},
	{"catch-up omits promises", "TestPromiseOfAConditionalWriteOutlastsItsDisks", []sourceEdit{
		{"disk/catch_up.go", "err = b.replaceRecord(change.Key, change.Record)", "if change.Key.Space() != record.SpacePromise { err = b.replaceRecord(change.Key, change.Record) }"},
		{"disk/writes.go", "	version := item.Record.Version\n", "version := item.Record.Version\nif item.Key.Space() == record.SpacePromise { return true, nil }\n"},
	}},
	{"a loss is proved across a purge", "TestCreateBeforeAPurgeIsNotRejected", []sourceEdit{
		{conditionFile, "seen.commitCutoff < w.request.counter", "seen.counter == 0"},
	}},
	{"any later self-copy proves a loss", "TestSelfCopyDecidesAStalledConditionalWrite", []sourceEdit{
		{conditionFile, "err == nil && contentCounter == counter", "false"}, {conditionFile, "contentCounter < counter", "contentCounter <= counter"},
	}},
	{"a new conditional counter is not confirmed", "TestAbandonedConditionalWriteDoesNotReplaceALaterWrite", []sourceEdit{
		{conditionFile, "counter, err := w.queueForKeyLock(ctx, lock)", "counter, err := w.queueForKeyLock(ctx, lock)\nif attempt > 1 { counter, err = w.takeCounter(), nil }"},
	}},
	{"a completion ignores its earlier decisions", "TestRepeatedCompletionDoesNotFailOnItsOwnObject", []sourceEdit{
		{"store/object/upload_complete.go", "quorum.IsRejected(err)", "false"},
	}},
	{"a rejected completion ignores the slots that it has passed", "TestRepeatedCompletionRecognizesALateCommitOfItsUpload", []sourceEdit{
		{"store/object/upload_decision.go", "d.slot = 0", ""},
	}},
	{"a rejected completion keeps its marker", "TestCompletionThatLosesItsCommitLeavesItsUploadInProgress", []sourceEdit{
		{"store/object/upload_decision.go", "if d.hasWonSlot {", "if false {"},
	}},
	{"a completion recognizes itself by its summary", "TestCompletionThatLosesToTheSameContentIsRejected", []sourceEdit{
		{"store/object/upload_decision.go", "counter == decided.Version.Counter || record.IsRewriteCounter(counter)", "counter != 0"},
	}},
	{"a rejected write keeps its prepares", "TestRejectedWriteLeavesNoOrphan", []sourceEdit{
		{conditionFile, "w.Discard()", ""},
	}},
	{"a conditional write ignores the time of its source", "TestConditionalWriteIsNewerThanItsSource", []sourceEdit{
		{conditionFile, "w.summary = w.updateSummary()", ""},
	}},
	{"a conditional reservation hides an unconditional one", "TestConditionalWriteWaitsForAnUnconditionalOneBelowAnotherReservation", []sourceEdit{
		{"disk/reservation/table.go", "activity.unconditionalReserved > activity.committed", "activity.unconditionalReserved == activity.reserved"},
	}},
	{"a conditional write does not wait for a second probe", "TestConditionalWriteWaitsForAnUnconditionalOneBelowAnotherReservation", []sourceEdit{
		{conditionFile, ">= unconditionalWaitTimeout", ">= sourceWaitTimeout"},
	}},
	{"conditional writes do not take turns", "TestContendersTakeTurns", []sourceEdit{
		{"replication/quorum/key_lock.go", "err != nil || reply.IsHeld", "err != nil || reply != nil"},
	}},
})
