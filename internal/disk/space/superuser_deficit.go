package space

import (
	"time"

	"shardwalk/internal/disk/drive"
)

// MinSteadyCheckCount health checks must find no growth of a deficit before it is repaid. A program that is still
// filling the file system would take the repayment, also one whose write ext4 is retrying.
const MinSteadyCheckCount = int(5 * time.Second / RefreshInterval)

// deficitRepayment is the state of repaySuperuserDeficit.
type deficitRepayment struct {
	// The last steadyCheckCount checks found a deficit that did not grow, and the last one lastFreeBytes.
	steadyCheckCount int
	lastFreeBytes    uint64
	// repaidBytes is the ballast that was freed since the disk last had half of its reserve.
	repaidBytes uint64
}

// HasSuperuserDeficit reports whether the superuser has used blocks that are reserved for it, so that freed ones
// do not become available. A disk that opened on an exhausted file system does not know the size of that reserve,
// and frees one small ballast file to find out.
func (m *Monitor) HasSuperuserDeficit() bool {
	usage := m.RefreshUsage()
	if superuserBytes := m.superuserBytes.Load(); superuserBytes > 0 {
		return usage.HasOnlyReservedBlocks && usage.FreeBytes+SmallBallastSize <= superuserBytes
	}
	if usage.HasOnlyReservedBlocks && !m.isDeficitKnown.Load() {
		if path, isTaken := m.smallBallast.takeFile(SmallBallastCount / 2); isTaken {
			_ = m.fileSystem.Remove(path) // The file is adopted again at the next boot.
		}
		m.isDeficitKnown.Store(m.RefreshUsage().HasOnlyReservedBlocks)
	}
	return m.isDeficitKnown.Load()
}

// repaySuperuserDeficit frees ballast until freed blocks become available again. During a deficit, no table can exceed one
// ballast file and a compaction frees nothing, so deletes soon fail. The superuser can take those blocks again, so all
// repayments together get at most half of the spare ballast.
func (m *Monitor) repaySuperuserDeficit(usage drive.Usage) {
	state, superuserBytes := &m.repayment, m.superuserBytes.Load()
	if !m.HasLostReserve() {
		state.repaidBytes = 0
	}
	hasDeficit := usage.HasOnlyReservedBlocks && usage.FreeBytes+SmallBallastSize <= superuserBytes
	if state.steadyCheckCount++; !hasDeficit || usage.FreeBytes < state.lastFreeBytes {
		state.steadyCheckCount = 0
	}
	if state.lastFreeBytes = usage.FreeBytes; state.steadyCheckCount < MinSteadyCheckCount {
		return
	}
	fileCount := (superuserBytes-usage.FreeBytes)/LargeBallastSize + 1
	if state.repaidBytes+fileCount*LargeBallastSize > (state.repaidBytes+m.GetSpareBallastBytes())/2 {
		return
	}
	for range fileCount {
		if path, isTaken := m.largeBallast.takeFile(int(m.collectorBallastCount.Load())); isTaken {
			_ = m.fileSystem.Remove(path) // The file is adopted again at the next boot.
			state.repaidBytes += LargeBallastSize
		}
	}
	state.steadyCheckCount = 0
}
