package admin

import (
	"strings"
	"testing"
)

func TestNoticeNamesTheCausesOfBlankSetsAndLostObjects(t *testing.T) {
	const blankNotice, lossNotice, healingNotice = `set 2 has more blank disks than its parity. Directly after a restore from a backup, do not run`, `"shardwalk recover --set 2" lists`, "until its disks are healed"
	blank := DiskStatus{IsBlank: true}
	for name, test := range map[string]struct {
		set      SetStatus
		expected string
	}{
		"blank beyond parity": {SetStatus{Disks: []DiskStatus{blank, blank, {}, {}}}, blankNotice},
		"blank within parity": {SetStatus{Disks: []DiskStatus{blank, {}, {}, {}}}, healingNotice},
		"handoff":             {SetStatus{Disks: []DiskStatus{blank, blank, {}, {}}, SourceNodes: []string{"store1"}}, healingNotice},
		"lost objects":        {SetStatus{Disks: []DiskStatus{{UnrecoverableObjects: 1}, {}, {}, {}}, VotingCount: 4}, lossNotice},
		"absent disk":         {SetStatus{Disks: []DiskStatus{{UnrecoverableObjects: 1}, {}, {}, {}}, VotingCount: 3}, healingNotice},
		"read errors":         {SetStatus{Disks: []DiskStatus{{UnrecoverableObjects: 1, UndecidedObjects: 1}, {}, {}, {}}, VotingCount: 4}, healingNotice},
	} {
		test.set.Index = 2
		status := &Status{Parity: 1, Sets: []SetStatus{{Index: 1, Disks: []DiskStatus{{State: DiskHealing}}}, test.set}, Nodes: make([]NodeStatus, 4)}
		if notice := status.composeNotice(); !strings.Contains(notice, test.expected) {
			t.Errorf("%s: expected a notice with %q, actual %q", name, test.expected, notice)
		}
	}
}
