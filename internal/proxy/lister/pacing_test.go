package lister

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyPassThatLeadsEnoughNeighborsIsDelayed(t *testing.T) {
	const coreCount, leaderCount = 4, 1_000_000
	now := time.Now()
	newProgress := func(id uint32, listedCount int) progress {
		return progress{id: id, passPosition: passPosition{position: fmt.Sprintf("%08d", listedCount)}, end: "end", listedCount: listedCount, time: now}
	}
	for _, test := range []struct {
		name string
		// change applies to the only neighbor that is behind.
		change        func(last *progress)
		blockSeconds  float64
		expectedDelay time.Duration
	}{
		{"lead", func(*progress) {}, 0.016, 2 * time.Millisecond},
		{"slow pass", func(*progress) {}, 1, maxPacingDelay},
		{"small lead", func(last *progress) { last.listedCount = leaderCount - maxUnpacedGap }, 0.016, 0},
		{"distant pass", func(last *progress) { last.listedCount = leaderCount - maxNeighborGap - 1 }, 0.016, 0},
		{"stopped pass", func(last *progress) { last.time = now.Add(-neighborTimeout) }, 0.016, 0},
		{"later start", func(last *progress) { last.position = "1" }, 0.016, 0},
		{"other view", func(last *progress) { last.key.prefix = "other" }, 0.016, 0},
		{"other prefix", func(last *progress) { last.end = "other" }, 0.016, 0},
	} {
		table, last := newPassTable(), newProgress(1, leaderCount-maxUnpacedGap-1)
		test.change(&last)
		table.record(last)
		for index := range uint32(minPassesPerCore * coreCount) {
			table.record(newProgress(2+index, leaderCount))
		}
		setRate := func(rate float64) {
			for _, state := range table.passes {
				state.blockEntries, state.blockSeconds = rate, 1
			}
		}
		setRate(minRatePerCore)
		leader := &passState{progress: newProgress(2, leaderCount), blockSeconds: test.blockSeconds}
		if actual := table.getPacingDelay(leader, coreCount); actual != test.expectedDelay {
			t.Errorf("%s: expected the delay %v, actual %v", test.name, test.expectedDelay, actual)
		}
		if actual := table.getPacingDelay(leader, coreCount+1); actual != 0 {
			t.Errorf("%s: the delay is %v although a core would be idle", test.name, actual)
		}
		if actual := table.getPacingDelay(&passState{progress: last, blockSeconds: 1}, coreCount); actual != 0 {
			t.Errorf("%s: the delay of the last pass is %v", test.name, actual)
		}
		setRate(minRatePerCore / (minPassesPerCore + 1))
		if actual := table.getPacingDelay(leader, coreCount); actual != 0 {
			t.Errorf("%s: the delay is %v although the passes pause", test.name, actual)
		}
	}
}
