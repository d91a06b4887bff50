package simulation

// The variants break the rules of moves (I15).
var _ = registerMutations([]mutation{
	{"copy omits tombstones", "TestChildrenInheritTheStateOfTheirParent", []sourceEdit{
		{"store/rebalance/copy_pass.go", "if !isEqual {", "if !isEqual && change.Record.Kind.IsLive() {"},
	}},
	{"copy omits prepares", "TestChildrenInheritTheStateOfTheirParent", []sourceEdit{
		{"store/rebalance/copy_pass.go", "RetainPrepares(ctx, state.Prepares)", "RetainPrepares(ctx, nil)"},
	}},
	{"copy omits orphan marks", "TestChildrenInheritTheStateOfTheirParent", []sourceEdit{
		{"store/rebalance/copy_pass.go", "copyOrphanMarks(ctx, state.OrphanMarkDigest)", "copyOrphanMarks(ctx, 0)"},
	}},
	{"copy omits the floor", "TestChildrenInheritTheStateOfTheirParent", []sourceEdit{
		{"disk/child_copy.go", "*own = inherited", "*own = inherited; own.Floor, own.CommitCutoff = 0, 0"},
	}},
	{"copy omits the highest counter", "TestChildrenInheritTheStateOfTheirParent", []sourceEdit{
		{"disk/child_copy.go", "*own = inherited", "*own = inherited; own.ReservationCeiling, parent.Highest = 0, 0"},
	}},
	{"copy omits bucket fences", "TestChildrenInheritTheStateOfTheirParent", []sourceEdit{
		{"record/placement.go", "return isEverywhere || hashes.Contains(hash)", "return isEverywhere && hashes.Start == 0 || hashes.Contains(hash)"},
	}},
	{"walker uses its own table", "TestStaleGatewayListsAndWritesAcrossASwitch", []sourceEdit{
		{"replication/walk/objects.go", "for _, set := range request.Sets {", "request.Sets = w.layout.GetPlacement().FindGroup(w.self).Sets\nfor _, set := range request.Sets {"},
	}},
	{"child shows the keys of its sibling", "TestKeysOfASiblingStayHidden", []sourceEdit{
		{"disk/handoff.go", "return current.state.Handoff.HasOutOfRangeKeys &&", "return false &&"},
	}},
	{"child takes over without keeping the state of its parent", "TestLastWritesOfTheParentReachItsChildren", []sourceEdit{
		{"disk/handoff.go", "isNarrowed && previous.Handoff.IsSealed", "false"},
	}},
	{"copy relies on a pass from before the seal", "TestLastWritesOfTheParentReachItsChildren", []sourceEdit{
		{"store/rebalance/copier.go", "for isCurrent := false; ; {", "for isCurrent := true; ; {"},
		{"store/rebalance/copier.go", "} else if !state.IsUsable {", "} else if !state.IsUsable || state.IsSealed {"},
	}},
	{"retry after a switch takes a new version", "TestRetryAfterASwitchKeepsItsVersion", []sourceEdit{
		{"replication/quorum/moves.go", "next := w.Restart()", "next := w.client.BeginWrite(w.target)"},
	}},
	{"partial copy is complete", "TestUnfinishedCopyIsNotComplete", []sourceEdit{
		{"disk/handoff.go", "state.SyncCursors = slices.Clone(state.SyncCursors)", "state.SyncCursors, state.WasComplete = slices.Clone(state.SyncCursors), true"},
		{"store/rebalance/copier.go", "return p.checkBlankStart()", "return nil"},
	}},
	{"copy gives up a blank source at once", "TestHandoffResumesWhenBlankSourcesReturn", []sourceEdit{
		{"store/rebalance/copier.go", "return p.checkBlankStart()", "return nil"},
	}},
	{"handoff ends on a quorum", "TestHandoffWaitsForAnAbsentSource", []sourceEdit{
		{"store/rebalance/handoff_review.go", "for index := range child.Disks {", "for index := range child.Disks[:3] {"},
	}},
	{"copy finishes while the parent has a quorum", "TestCopyWaitsUntilTheParentHasLostItsQuorum", []sourceEdit{
		{"store/rebalance/copier.go", "if !p.isSwitchSpread {", "if p.isSwitchSpread {"},
	}},
	{"seal is volatile", "TestSealOutlastsARestart", []sourceEdit{
		{"disk/handoff.go", `json:"IsSealed"`, `json:"-"`},
		{"disk/subdirectories.go", "b.setMetadata(tableMetadataName, encoded)", "b.setMetadata(tableMetadataName, nil)"},
	}},
})
