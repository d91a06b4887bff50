// Package space divides the free space of a disk's file system between clients, repairs and the index. Clients are
// refused first. A ballast of preallocated files keeps the disk working after another program has filled the file system.
package space

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
)

const (
	// RefreshInterval is the expected time between two calls of Monitor.Refresh.
	RefreshInterval = 400 * time.Millisecond
	// SmallBallastSize is the size of each of SmallBallastCount files for the index's own metadata, of which each open writes four files.
	SmallBallastSize = 64 << 10
	// SmallBallastCount is enough for a few opens.
	SmallBallastCount = 16
	// LargeBallastSize is the size of the files that hold a flush, and the live payloads of one file of the payload log.
	LargeBallastSize  = 1 << 20
	flushBallastCount = 3
	// MinUsableBytes is about the largest shard write. With less, a disk counts as full.
	MinUsableBytes = 1 << 20
)

// ConvertError turns a lack of space into diskapi.ErrFull.
func ConvertError(err error) error {
	if drive.IsOutOfSpace(err) {
		return fmt.Errorf("%w: its file system has no free blocks or inodes", diskapi.ErrFull)
	}
	return err
}

// ComputeReserve returns the free space below which clients' payloads are refused. It is left for repairs, records,
// tombstones and compactions: 2% of the capacity, within 128 MiB to 4 GiB, and at most a quarter.
func ComputeReserve(totalBytes uint64) uint64 {
	return min(max(totalBytes/50, 128<<20), 4<<30, totalBytes/4)
}

// computeInodeReserve is ComputeReserve for inodes.
func computeInodeReserve(totalInodes uint64) uint64 { return min(4096, totalInodes/4) }

// Monitor tracks the free space of a disk's file system.
type Monitor struct {
	fileSystem *drive.FS
	path       string
	usage      atomic.Pointer[drive.Usage]
	// budget is the space above the reserve at the last refresh, less the payloads accepted since. It is negative
	// while only reserved inodes are left.
	budget atomic.Int64
	// repairBacklog is the space that the missing payloads are expected to take.
	repairBacklog              atomic.Int64
	smallBallast, largeBallast ballast
	// compactionBytes is the argument of the last Refresh.
	compactionBytes atomic.Uint64
	// collectorBallastCount is the number of large files that only the payload log may use.
	collectorBallastCount atomic.Int32
	// isDeficitKnown caches HasSuperuserDeficit.
	isDeficitKnown atomic.Bool
	// superuserBytes is the size of the superuser's reserve, or zero if no space has been available since the open.
	superuserBytes atomic.Uint64
	// lastReproposalRefusal is the time at which the payload of a reproposal last did not fit.
	lastReproposalRefusal atomic.Pointer[time.Time]
	// openingBytes was the free space at the open.
	openingBytes uint64
	// The fields below belong to the caller of Refresh.
	repayment           deficitRepayment
	hasBallastDirectory bool
}

// NewMonitor reads the free space at the disk directory path. It has no ballast until the first Refresh.
func NewMonitor(fileSystem *drive.FS, path string) *Monitor {
	directory := fileSystem.PathJoin(path, identity.BallastDirectory)
	m := &Monitor{
		fileSystem: fileSystem, path: path, openingBytes: math.MaxUint64,
		smallBallast: ballast{fileSystem: fileSystem, directory: directory, fileSize: SmallBallastSize},
		largeBallast: ballast{fileSystem: fileSystem, directory: directory, fileSize: LargeBallastSize},
	}
	if usage := m.RefreshUsage(); usage.TotalBytes > 0 {
		m.openingBytes = usage.AvailableBytes
	}
	return m
}

// Reserve accounts for a client's payload, or returns ErrFull.
func (m *Monitor) Reserve(size int) error { return m.reserveAbove(m.repairBacklog.Load(), size) }

// ReserveForRepair is Reserve for a rebuilt payload, which may take three quarters of the reserve. If another program
// had taken that before the open, repairs get half of what it left, and two ballast files. They always leave room
// for a compaction or a flush.
func (m *Monitor) ReserveForRepair(size int) error {
	usage := m.usage.Load()
	if usage.AvailableInodes < computeInodeReserve(usage.TotalInodes)/4 {
		return m.reserveAbove(0, size)
	}
	reserve := ComputeReserve(usage.TotalBytes)
	keptBytes := min(int64(reserve/4), int64(m.openingBytes/2)-2*LargeBallastSize)
	indexBytes := max(min(m.compactionBytes.Load(), reserve), LargeBallastSize)
	return m.reserveAbove(max(keptBytes-int64(reserve), m.getLowestBudget()+int64(indexBytes)), size)
}

// ReserveForReplacement is ReserveForRepair for a payload that replaces a damaged copy. It may take all of the reserve, and the spare ballast.
func (m *Monitor) ReserveForReplacement(size int) error {
	return m.reserveAbove(m.getLowestBudget(), size)
}

// SetRepairBacklog makes clients leave size bytes for the repair of missing payloads.
func (m *Monitor) SetRepairBacklog(size int64) { m.repairBacklog.Store(size) }

// getLowestBudget returns the budget at which only the payload collector's ballast is left.
func (m *Monitor) getLowestBudget() int64 {
	usage := m.usage.Load()
	if usage.HasOnlyReservedBlocks && m.HasSuperuserDeficit() { // The blocks of a ballast file would go to the superuser.
		return -int64(ComputeReserve(usage.TotalBytes))
	}
	return -int64(ComputeReserve(usage.TotalBytes) + m.GetSpareBallastBytes())
}

func (m *Monitor) reserveAbove(minBudget int64, size int) error {
	if m.budget.Add(-int64(size)) >= minBudget {
		return nil
	}
	m.budget.Add(int64(size))
	usage := m.usage.Load()
	if reserve := computeInodeReserve(usage.TotalInodes); usage.AvailableInodes < reserve {
		return fmt.Errorf("%w: its file system has %d free inodes, and %d are reserved", diskapi.ErrFull, usage.AvailableInodes, reserve)
	}
	return fmt.Errorf("%w: its file system has %d free bytes, and %d are reserved", diskapi.ErrFull, usage.AvailableBytes, max(int64(ComputeReserve(usage.TotalBytes))+minBudget, 0))
}

// IsFull reports whether the disk refuses a payload of the largest usual size.
func (m *Monitor) IsFull() bool { return m.budget.Load() < MinUsableBytes }

// HasLostReserve reports whether the last refresh found so little space that a file may be unable to grow.
func (m *Monitor) HasLostReserve() bool {
	usage := m.usage.Load()
	return usage.AvailableBytes < ComputeReserve(usage.TotalBytes)/2
}

// GetUsableBytes returns the space that payloads may still take, which is zero on a full disk.
func (m *Monitor) GetUsableBytes() uint64 {
	if budget := m.budget.Load(); budget >= MinUsableBytes {
		return uint64(budget)
	}
	return 0
}

// GetClientBudget returns the space that clients' payloads may still take, or as a negative number the space that they lack.
func (m *Monitor) GetClientBudget() int64 { return m.budget.Load() - m.repairBacklog.Load() }

// GetRelocationBytes returns how much the payload collector may write before it frees anything. Other disks may share the free space.
func (m *Monitor) GetRelocationBytes() uint64 {
	usage := m.RefreshUsage()
	if usage.TotalBytes == 0 {
		return math.MaxUint64
	}
	ballastCount := min(m.largeBallast.countFiles(), int(m.collectorBallastCount.Load()))
	if m.HasSuperuserDeficit() {
		ballastCount = min(ballastCount, 1)
	}
	return usage.AvailableBytes/4 + uint64(ballastCount)*LargeBallastSize
}

// GetUsage returns the result of the last RefreshUsage, which the caller must not change.
func (m *Monitor) GetUsage() *drive.Usage { return m.usage.Load() }

// RefreshUsage reads the free space. A file system that does not report it counts as unlimited, and has zero usage.
func (m *Monitor) RefreshUsage() drive.Usage {
	usage, err := m.fileSystem.GetUsage(m.path)
	budget := int64(usage.AvailableBytes) - int64(ComputeReserve(usage.TotalBytes))
	if err != nil || usage.TotalBytes == 0 {
		usage, budget = drive.Usage{}, math.MaxInt64
	} else if usage.AvailableInodes < computeInodeReserve(usage.TotalInodes) {
		budget = min(budget, -1)
	}
	if !usage.HasOnlyReservedBlocks {
		m.isDeficitKnown.Store(false)
	}
	if usage.AvailableBytes > 0 && usage.FreeBytes >= usage.AvailableBytes {
		m.superuserBytes.Store(usage.FreeBytes - usage.AvailableBytes)
	}
	m.usage.Store(&usage)
	m.budget.Store(budget)
	return usage
}

// IsExhausted reports whether a new file of size bytes may not fit.
func (m *Monitor) IsExhausted(size int64) bool {
	usage := m.RefreshUsage()
	return usage.TotalBytes > 0 && usage.AvailableBytes < uint64(size) || usage.TotalInodes > 0 && usage.AvailableInodes == 0
}

// Refresh reads the free space, and refills the ballast for a payload log with files of payloadFileSize bytes.
// It includes room for a compaction, which writes its output before it frees its input: any free space can vanish in one step.
func (m *Monitor) Refresh(payloadFileSize, compactionBytes uint64) error {
	m.compactionBytes.Store(compactionBytes)
	usage := m.RefreshUsage()
	if usage.TotalBytes == 0 {
		return nil
	}
	m.repaySuperuserDeficit(usage)
	if err := m.CreateBallastDirectory(); err != nil {
		return err
	}
	// The space that a write has just obtained from the ballast is left to it.
	spareBytes, err := m.smallBallast.refill(SmallBallastCount, int64(usage.AvailableBytes)-LargeBallastSize)
	if err != nil {
		return err
	}
	collectorCount := (payloadFileSize + LargeBallastSize - 1) / LargeBallastSize
	m.collectorBallastCount.Store(int32(collectorCount))
	count := int(collectorCount + min(flushBallastCount, 1+usage.TotalBytes/(16*LargeBallastSize)))
	if spareBytes, err = m.largeBallast.refill(count, spareBytes); err != nil {
		return err
	}
	reserve := ComputeReserve(usage.TotalBytes)
	count += int(2 * compactionBytes / LargeBallastSize)
	if usage.AvailableBytes >= reserve/2 {
		if path, isSurplus := m.largeBallast.takeFile(count + 1); isSurplus {
			return drive.IgnoreNotExist(m.fileSystem.Remove(path))
		}
	}
	_, err = m.largeBallast.refill(count, spareBytes-int64(reserve/2))
	return err
}

// HasJustRoomForCompaction reports whether the free space and the ballast probably suffice for a compaction, but for little else.
func (m *Monitor) HasJustRoomForCompaction() bool {
	neededBytes := m.compactionBytes.Load()
	if neededBytes < LargeBallastSize || m.HasSuperuserDeficit() {
		return false
	}
	roomBytes := m.usage.Load().AvailableBytes + m.GetSpareBallastBytes()
	return neededBytes/2 <= roomBytes && roomBytes < neededBytes+2*LargeBallastSize
}

// GetMarkBudget returns diskapi.OrphanMarksReply.MarkBudgetBytes. Marks stay for a day and no operator can delete them,
// so they leave half of the reserve. Below that they get one batch of smallBatchSize for each clean-up, while deletes still have room.
func (m *Monitor) GetMarkBudget(smallBatchSize int64) int {
	// A mark is written twice to both the journal and the tables, and the last clean-up's flush may be outstanding.
	const amplification, maxBudgetBytes = 8, 4 << 20
	usage := m.RefreshUsage()
	if usage.TotalBytes == 0 {
		return maxBudgetBytes
	}
	if usage.AvailableBytes+m.GetSpareBallastBytes() < m.compactionBytes.Load()+flushBallastCount*LargeBallastSize {
		return 0
	}
	spareBytes := int64(usage.AvailableBytes) - int64(ComputeReserve(usage.TotalBytes)/2)
	return int(min(max(spareBytes/amplification, smallBatchSize), maxBudgetBytes))
}

// GetSpareBallastBytes returns the size of the large files besides those of the payload log.
func (m *Monitor) GetSpareBallastBytes() uint64 {
	return uint64(max(m.largeBallast.countFiles()-int(m.collectorBallastCount.Load()), 0)) * LargeBallastSize
}

// HasSpareBallast reports whether GetSpareBallastBytes is positive.
func (m *Monitor) HasSpareBallast() bool { return m.GetSpareBallastBytes() > 0 }

// MakeRoomForIndex frees a ballast file if a new index and its first repairs may not fit.
func (m *Monitor) MakeRoomForIndex() {
	if !m.IsExhausted(LargeBallastSize/2) || m.HasSuperuserDeficit() {
		return
	}
	if path, isTaken := m.largeBallast.takeFile(0); isTaken {
		_ = m.fileSystem.Remove(path) // The file is adopted again at the next boot.
	}
}

// CreateBallastDirectory creates the directory of the ballast once, and removes the ballast file of format version 1.
func (m *Monitor) CreateBallastDirectory() error {
	if m.hasBallastDirectory {
		return nil
	}
	path := m.smallBallast.directory
	// In format version 1 the ballast was one file of this name.
	if info, err := m.fileSystem.Stat(path); err == nil && !info.IsDir() {
		if err := m.fileSystem.Remove(path); err != nil {
			return err
		}
	}
	sparePath := m.fileSystem.PathJoin(m.path, identity.SpareBallastDirectory)
	if drive.IsUnlistable(m.fileSystem, path) {
		path, m.smallBallast.directory, m.largeBallast.directory = sparePath, sparePath, sparePath
	} else if _, err := m.fileSystem.Stat(sparePath); err == nil && path != sparePath {
		_ = m.fileSystem.RemoveAll(sparePath) // The next boot tries again.
	}
	err := m.fileSystem.MkdirAll(path, drive.DirectoryMode)
	m.hasBallastDirectory = err == nil
	return err
}

// ReserveForReproposal is ReserveForRepair for size of remainingSize bytes, all of which must fit. A file that
// cannot be finished would only take the space of repairs.
func (m *Monitor) ReserveForReproposal(size int, remainingSize int64) error {
	if err := m.ReserveForRepair(int(remainingSize)); err != nil {
		m.NoteRefusedReproposal()
		return err
	}
	m.budget.Add(remainingSize - int64(size))
	return nil
}

// NoteRefusedReproposal records that the payload of a reproposal has not fit.
func (m *Monitor) NoteRefusedReproposal() { m.lastReproposalRefusal.Store(new(time.Now())) }

// BlocksReproposal reports whether reads wait for a purge, which ends the promise of a contested key without any space.
// It stays true for long enough to retire an absent disk and to purge.
func (m *Monitor) BlocksReproposal() bool {
	const duration = 20 * time.Second
	refusedAt := m.lastReproposalRefusal.Load()
	return refusedAt != nil && time.Since(*refusedAt) < duration
}
