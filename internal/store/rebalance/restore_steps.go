package rebalance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk"
	"shardwalk/internal/system/timing"
)

// This file has each node's part of a restore.

type restoreStep string

const (
	stepSurvey  restoreStep = "survey"
	stepDecide  restoreStep = "decide"
	stepPrepare restoreStep = "prepare"
	stepJoin    restoreStep = "join"
	stepAdopt   restoreStep = "adopt"
)

type restoreRequest struct {
	Step restoreStep
	// NeedsTable asks for nodeSurvey.Table.
	NeedsTable bool `json:",omitempty"`
	// Table is the predecessor for stepDecide, and the table to adopt for stepPrepare. IsNewTable says that stepDecide has returned it.
	Table      []byte `json:",omitempty"`
	IsNewTable bool   `json:",omitempty"`
	// IsBranch is restorePlan.needsBranch.
	IsBranch        bool `json:",omitempty"`
	KeepsAccessKeys bool `json:",omitempty"`
	// UnixMillis is restorePlan.medianTime, for stepDecide.
	UnixMillis int64 `json:",omitempty"`
	// BootIDs select the directories. One that has been opened again since the survey may hold other files.
	BootIDs []uint64 `json:",omitempty"`
	// Recoveries is the node's part of restorePlan.recoveries.
	Recoveries map[uint64]uint64 `json:",omitempty"`
}

// nodeSurvey is the reply to stepSurvey. That to stepDecide has only Table.
type nodeSurvey struct {
	layout.Lineage
	RestoreID uint64 `json:",omitempty"`
	Table     []byte `json:",omitempty"`
	// UnixMicros is the node's wall clock.
	UnixMicros int64
	// HasData is set if an online directory is complete or a copy.
	HasData bool
	// CopiedTable is the newest of its drives.
	CopiedTable *copiedTable
	// BootIDs are those of all its open directories, and Disks are those that serve a set.
	BootIDs []uint64
	Disks   []*diskSurvey
}

// diskSurvey has either CopyStatus or Error.
type diskSurvey struct {
	ID layout.DiskID
	*disk.CopyStatus
	Error string `json:",omitempty"`
	// CopiedTable is that of its drive.
	CopiedTable *copiedTable
}

// copiedTable describes the table that a drive had when it was copied.
type copiedTable struct {
	Version        uint64
	ClusterRestart layout.ClusterRestart `json:"ColdStart"`
	// IsRestoring is set if stepPrepare has replaced it, so that an interrupted restore has accepted the copy.
	IsRestoring bool
}

type restoreMessage = rpc.JSONMessage[restoreRequest]

// restoreMethod passes the LineageTransport. Its timeout covers the sync of a whole backup.
var restoreMethod = rpc.Method[restoreMessage, rpc.JSONMessage[nodeSurvey]]{ID: 134, Timeout: time.Hour}

func (s *Service) serveRestore(ctx context.Context, message *restoreMessage) (*rpc.JSONMessage[nodeSurvey], error) {
	reply, request := new(rpc.JSONMessage[nodeSurvey]), &message.Value
	var err error
	switch request.Step {
	case stepSurvey:
		err = s.surveyNode(&reply.Value, request.NeedsTable)
	case stepDecide:
		reply.Value.Table, err = s.decideRestoreTable(ctx, request)
	case stepPrepare:
		err = s.prepareRestore(ctx, request)
	case stepJoin:
		err = s.visitBoots(request.BootIDs, func(d *disk.Disk, bootID uint64) error { return d.JoinRestore(ctx, request.Recoveries[bootID]) })
	case stepAdopt:
		err = s.visitBoots(request.BootIDs, func(d *disk.Disk, bootID uint64) error { return d.AdoptCopy(ctx, request.Recoveries[bootID]) })
	default:
		err = fmt.Errorf("%w: unknown step %q of a restore", rpc.ErrBadRequest, request.Step)
	}
	return reply, err
}

// hasData is false on a newly formatted node, whose disks are complete and empty.
func (s *Service) hasData() bool {
	for _, d := range s.options.Disks.ListOpenDirectories() {
		if d.IsCopy() || d.GetState().WasComplete {
			return len(s.layout.GetPlacement().Branches) > 0
		}
	}
	return false
}

func (s *Service) surveyNode(survey *nodeSurvey, needsTable bool) error {
	if s.options.Disks.DriveCount() > 0 && s.isSuperseded() { // Its disks are closed.
		return s.options.LineageTransport.checkCurrent()
	}
	table, encoded := s.getEncodedTable()
	survey.Lineage, survey.RestoreID, survey.HasData = table.Lineage, table.RestoreID, s.hasData()
	survey.UnixMicros = s.options.Client.Now().UnixMicro()
	if needsTable {
		survey.Table = encoded
	}
	for _, d := range s.options.Disks.ListOpenDirectories() {
		survey.BootIDs = append(survey.BootIDs, d.GetCopyStatus().Head.BootID)
	}
	copiedTables := map[int]*copiedTable{}
	for drive, root := range s.listRoots() {
		encoded, err := root.LoadCopiedTable()
		if err != nil {
			return err
		}
		// A drive of release 0.1.0 has no table.
		if copied, err := s.decodeTable(encoded); err == nil {
			branch := copied.GetBranch()
			copiedTables[drive] = &copiedTable{copied.Version, copied.GetClusterRestart(), copied.RestoreID != 0 && copied.RestoreID == branch.ID && copied.GetClusterRestart().Version < branch.FirstVersion}
			survey.CopiedTable = selectNewer(survey.CopiedTable, copiedTables[drive])
		}
	}
	placement := s.layout.GetPlacement()
	for _, id := range placement.GetDisks(s.options.Node) {
		surveyed := &diskSurvey{ID: id, CopiedTable: copiedTables[getDriveIndex(placement, id)]}
		if d, err := s.options.Disks.GetDisk(id); err != nil {
			surveyed.Error = cmp.Or(s.options.Disks.DescribeDisk(id).Err, err).Error()
		} else if survey.HasData || !d.GetState().WasComplete {
			surveyed.CopyStatus = d.GetCopyStatus()
		} else {
			surveyed.Error = "it is newly formatted"
		}
		survey.Disks = append(survey.Disks, surveyed)
	}
	return nil
}

// decideRestoreTable returns the table of the restored cluster. Without a quorum to decide it, it begins a branch, which no node has adopted yet.
func (s *Service) decideRestoreTable(ctx context.Context, request *restoreRequest) ([]byte, error) {
	setRestoreID := func(next *layout.Table, id uint64) {
		next.IsLifecyclePaused = true
		if next.RestoreID = id; !request.KeepsAccessKeys {
			next.KeyEpoch = id
		}
	}
	for deadline := time.Now().Add(quorumTimeout); !request.IsBranch; {
		err := s.updateTable(ctx, func(next *layout.Table) error {
			next.Version-- // A cluster restart takes the slot of the next version.
			next.AddClusterRestart(drawID())
			setRestoreID(next, next.GetClusterRestart().ID)
			return nil
		})
		if _, encoded := s.getEncodedTable(); err == nil || time.Now().After(deadline) || !timing.Sleep(ctx, surveyInterval) {
			return encoded, err
		}
	}
	base, err := s.decodeTable(request.Table)
	if err != nil {
		return nil, err
	}
	next, generation := base.NewSuccessor(), max(base.GetBranch().Generation+1, uint64(max(request.UnixMillis, 0)))
	next.Branches = append(slices.Clip(next.Branches), layout.Branch{Generation: generation, ID: drawID(), FirstVersion: next.Version, NodeCount: s.countKnownNodes()})
	setRestoreID(next, next.GetBranch().ID)
	return encodeTable(next)
}

// visitBoots fails unless all of bootIDs are still open.
func (s *Service) visitBoots(bootIDs []uint64, visit func(d *disk.Disk, bootID uint64) error) error {
	visitCount := 0
	for _, d := range s.options.Disks.ListOpenDirectories() {
		if bootID := d.GetCopyStatus().Head.BootID; slices.Contains(bootIDs, bootID) {
			if err := visit(d, bootID); err != nil {
				return err
			}
			visitCount++
		}
	}
	if visitCount < len(bootIDs) {
		return errors.New("a disk has restarted since the survey")
	}
	return nil
}

func (s *Service) prepareRestore(ctx context.Context, request *restoreRequest) error {
	table, err := s.decodeTable(request.Table)
	if err != nil {
		return err
	}
	hasData := s.hasData()
	if hasData {
		err = s.visitBoots(request.BootIDs, func(d *disk.Disk, _ uint64) error {
			var copied []byte
			if request.IsBranch {
				copied = request.Table
			}
			if err := d.SyncFiles(ctx); err != nil || !request.IsNewTable {
				return err
			}
			return d.PrepareAdoption(ctx, copied)
		})
	}
	if err == nil && request.IsNewTable {
		err = s.options.Disks.RemoveSyncMarks()
	}
	switch own, _ := s.getEncodedTable(); {
	case err != nil:
		return err
	case !s.isSuperseded() && (own.Equals(table.Lineage) || own.Precedes(table.Lineage)):
		err = s.adoptRestoreTable(ctx, table, request.Table)
		// A node that has run throughout would pass its cluster restart on, and a later backup needs one after the branch.
		if request.IsBranch && s.isClusterRestartRecorded.Load() && slices.Contains(listTableNodes(s.layout.GetPlacement()), s.options.Node) {
			s.needsClusterRestart.Store(true)
			s.noteChangedDrive()
		}
		return err
	case !s.isSuperseded() && table.Precedes(own.Lineage) && table.RestoreID == own.RestoreID:
		return nil
	case hasData:
		return errTableChanged
	}
	return s.replaceTable(ctx, request.Table)
}

// adoptRestoreTable is adoptTable, and fails unless every online drive has synced table or a later one.
func (s *Service) adoptRestoreTable(ctx context.Context, table *layout.Table, encoded []byte) error {
	if err := s.adoptTable(ctx, table, encoded, true); err != nil || !s.hasData() {
		return err
	}
	for _, root := range s.listRoots() {
		if err := s.syncDriveTable(ctx, root); err != nil {
			return fmt.Errorf("save the placement table: %w", err)
		}
	}
	return nil
}

// replaceTable takes a node without data from another lineage, such as the original's, to that of encoded.
// Everything in its memory may stem from the other, so it must restart.
func (s *Service) replaceTable(ctx context.Context, encoded []byte) (err error) {
	if s.options.Disks.DriveCount() == 0 {
		err = s.writeTableFile(s.getTablePath(""), encoded)
	}
	for _, d := range s.options.Disks.ListOpenDirectories() {
		err = errors.Join(err, d.ReplaceHistory(ctx, encoded))
	}
	if err = errors.Join(err, s.options.Disks.RemoveSyncMarks()); err != nil {
		return fmt.Errorf("replace the placement table: %w", err)
	}
	s.logger.Warn("restarting under the placement table of a restore")
	select {
	case s.restartRequests <- struct{}{}:
	default:
	}
	return nil
}

// RestartRequests receives a value when the node must load its saved tables again, in a new Service.
func (s *Service) RestartRequests() <-chan struct{} { return s.restartRequests }
