package disk

import "shardwalk/internal/disk/drive"

// hasSuperuserDeficit reports whether the superuser has used blocks that are reserved for it, so that freed ones
// do not become available. A disk that opened on an exhausted file system does not know the size of that reserve,
// and frees one small ballast file to find out.
func (m *spaceMonitor) hasSuperuserDeficit() bool {
	usage := m.refreshUsage()
	if superuserBytes := m.superuserBytes.Load(); superuserBytes > 0 {
		return usage.HasOnlyReservedBlocks && usage.FreeBytes+smallBallastSize <= superuserBytes
	}
	if usage.HasOnlyReservedBlocks && !m.isDeficitKnown.Load() {
		if path, isTaken := m.smallBallast.takeFile(smallBallastCount / 2); isTaken {
			_ = m.fileSystem.Remove(path) // The file is adopted again at the next boot.
		}
		m.isDeficitKnown.Store(m.refreshUsage().HasOnlyReservedBlocks)
	}
	return m.isDeficitKnown.Load()
}

// repaySuperuserDeficit frees ballast until freed blocks become available again. During a deficit, no table can exceed one
// ballast file and a compaction frees nothing, so deletes soon fail. The superuser can take those blocks again, so all
// repayments together get at most half of the spare ballast.
func (m *spaceMonitor) repaySuperuserDeficit(usage drive.Usage) {
	superuserBytes := m.superuserBytes.Load()
	if usage.FreeBytes+smallBallastSize > superuserBytes {
		return
	}
	fileCount := (superuserBytes-usage.FreeBytes)/largeBallastSize + 1
	if m.repaidBytes+fileCount*largeBallastSize > (m.repaidBytes+m.getSpareBallastBytes())/2 {
		return
	}
	for range fileCount {
		if path, isTaken := m.largeBallast.takeFile(int(m.collectorBallastCount.Load())); isTaken {
			_ = m.fileSystem.Remove(path) // The file is adopted again at the next boot.
			m.repaidBytes += largeBallastSize
		}
	}
}
