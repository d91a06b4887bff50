package placement

import (
	"cmp"
	"context"
	"crypto/sha256"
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
	stepPause   restoreStep = "pause"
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
	// SetsDigest is the result of computeSetsDigest.
	SetsDigest []byte `json:",omitempty"`
}

// computeSetsDigest is equal for two tables of a lineage if no move, restore or branch lies between them.
func computeSetsDigest(table *layout.Table) []byte {
	digest := sha256.Sum256(fmt.Append(nil, table.Branches, table.RestoreID, table.NextSet, table.Sets, table.Moves, table.Handoffs))
	return digest[:]
}

type restoreMessage = rpc.JSONMessage[restoreRequest]

// restoreMethod passes the LineageTransport. Its timeout covers the sync of a whole backup.
var restoreMethod = rpc.Method[restoreMessage, rpc.JSONMessage[nodeSurvey]]{ID: 134, Timeout: time.Hour}

func (r *Restorer) serveRestore(ctx context.Context, message *restoreMessage) (*rpc.JSONMessage[nodeSurvey], error) {
	reply, request := new(rpc.JSONMessage[nodeSurvey]), &message.Value
	var err error
	switch request.Step {
	case stepSurvey:
		err = r.surveyNode(&reply.Value, request.NeedsTable)
	case stepDecide:
		reply.Value.Table, err = r.decideRestoreTable(ctx, request)
	case stepPrepare:
		err = r.prepareRestore(ctx, request)
	case stepJoin:
		err = r.visitBoots(request.BootIDs, func(d *disk.Disk, bootID uint64) error { return d.JoinRestore(ctx, request.Recoveries[bootID]) })
	case stepAdopt:
		err = r.visitBoots(request.BootIDs, func(d *disk.Disk, bootID uint64) error { return d.AdoptCopy(ctx, request.Recoveries[bootID]) })
	case stepPause:
		err = r.tables.pauseLifecycle(ctx)
	default:
		err = fmt.Errorf("%w: unknown step %q of a restore", rpc.ErrBadRequest, request.Step)
	}
	return reply, err
}

func (r *Restorer) surveyNode(survey *nodeSurvey, needsTable bool) error {
	if r.tables.options.Disks.DriveCount() > 0 && r.tables.isSuperseded() { // Its disks are closed.
		return r.tables.options.LineageTransport.checkCurrent()
	}
	table, encoded := r.tables.getEncodedTable()
	survey.Lineage, survey.RestoreID, survey.HasData = table.Lineage, table.RestoreID, r.tables.hasData()
	survey.UnixMicros = r.tables.options.Client.Now().UnixMicro()
	if needsTable {
		survey.Table = encoded
	}
	for _, d := range r.tables.options.Disks.ListOpenDirectories() {
		survey.BootIDs = append(survey.BootIDs, d.GetCopyStatus().Head.BootID)
	}
	copiedTables := map[int]*copiedTable{}
	for drive, root := range listRoots(r.tables.options.Disks) {
		encoded, err := root.LoadCopiedTable()
		if err != nil {
			return err
		}
		// A drive of release 0.1.0 has no table.
		if copied, err := decodeTable(r.tables.layout, encoded); err == nil {
			branch := copied.GetBranch()
			copiedTables[drive] = &copiedTable{copied.Version, copied.GetClusterRestart(), copied.RestoreID != 0 && copied.RestoreID == branch.ID && copied.GetClusterRestart().Version < branch.FirstVersion, computeSetsDigest(copied)}
			survey.CopiedTable = selectNewer(survey.CopiedTable, copiedTables[drive])
		}
	}
	placement := r.tables.layout.GetPlacement()
	for _, id := range placement.GetDisks(r.tables.options.Node) {
		surveyed := &diskSurvey{ID: id, CopiedTable: copiedTables[placement.GetDriveIndex(id)]}
		if d, err := r.tables.options.Disks.GetDisk(id); err != nil {
			surveyed.Error = cmp.Or(r.tables.options.Disks.DescribeDisk(id).Err, err).Error()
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
func (r *Restorer) decideRestoreTable(ctx context.Context, request *restoreRequest) ([]byte, error) {
	setRestoreID := func(next *layout.Table, id uint64) {
		next.IsLifecyclePaused = true
		if next.RestoreID = id; !request.KeepsAccessKeys {
			next.KeyEpoch = id
		}
	}
	for deadline := time.Now().Add(quorumTimeout); !request.IsBranch; {
		err := r.tables.UpdateTable(ctx, func(next *layout.Table) error {
			next.Version-- // A cluster restart takes the slot of the next version.
			next.AddClusterRestart(drawID())
			setRestoreID(next, next.GetClusterRestart().ID)
			return nil
		})
		if _, encoded := r.tables.getEncodedTable(); err == nil || time.Now().After(deadline) || !timing.Sleep(ctx, surveyInterval) {
			return encoded, err
		}
	}
	base, err := decodeTable(r.tables.layout, request.Table)
	if err != nil {
		return nil, err
	}
	next, generation := base.NewSuccessor(), max(base.GetBranch().Generation+1, uint64(max(request.UnixMillis, 0)))
	next.Branches = append(slices.Clip(next.Branches), layout.Branch{Generation: generation, ID: drawID(), FirstVersion: next.Version, NodeCount: r.tables.peers.countKnownNodes()})
	setRestoreID(next, next.GetBranch().ID)
	return encodeTable(next)
}

// visitBoots fails unless all of bootIDs are still open.
func (r *Restorer) visitBoots(bootIDs []uint64, visit func(d *disk.Disk, bootID uint64) error) error {
	visitCount := 0
	for _, d := range r.tables.options.Disks.ListOpenDirectories() {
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

func (r *Restorer) prepareRestore(ctx context.Context, request *restoreRequest) error {
	table, err := decodeTable(r.tables.layout, request.Table)
	if err != nil {
		return err
	}
	hasData := r.tables.hasData()
	if hasData {
		err = r.visitBoots(request.BootIDs, func(d *disk.Disk, _ uint64) error {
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
		err = r.tables.options.Disks.RemoveSyncMarks()
	}
	switch own, _ := r.tables.getEncodedTable(); {
	case err != nil:
		return err
	case !r.tables.isSuperseded() && (own.Equals(table.Lineage) || own.Precedes(table.Lineage)):
		err = r.adoptRestoreTable(ctx, table, request.Table)
		// A node that has run throughout would pass its cluster restart on, and a later backup needs one after the branch.
		if request.IsBranch && r.tables.restart.isRecorded.Load() && slices.Contains(r.tables.layout.GetPlacement().ListTableNodes(), r.tables.options.Node) {
			r.tables.restart.needsRestartRecord.Store(true)
			r.tables.restart.noteChangedDrive()
		}
		return err
	case !r.tables.isSuperseded() && table.Precedes(own.Lineage) && table.RestoreID == own.RestoreID:
		return nil
	case hasData:
		return errTableChanged
	}
	return r.replaceTable(ctx, request.Table)
}

// adoptRestoreTable is adoptTable, and fails unless every online drive has synced table or a later one.
func (r *Restorer) adoptRestoreTable(ctx context.Context, table *layout.Table, encoded []byte) error {
	if err := r.tables.adoptTable(ctx, table, encoded, true); err != nil || !r.tables.hasData() {
		return err
	}
	for _, root := range listRoots(r.tables.options.Disks) {
		if err := r.tables.SyncDriveTable(ctx, root); err != nil {
			return fmt.Errorf("save the placement table: %w", err)
		}
	}
	return nil
}

// replaceTable takes a node without data from another lineage, such as the original's, to that of encoded.
// Everything in its memory may stem from the other, so it must restart.
func (r *Restorer) replaceTable(ctx context.Context, encoded []byte) (err error) {
	if r.tables.options.Disks.DriveCount() == 0 {
		err = r.tables.files.writeTable(r.tables.files.getPath(""), encoded)
	}
	for _, d := range r.tables.options.Disks.ListOpenDirectories() {
		err = errors.Join(err, d.ReplaceHistory(ctx, encoded))
	}
	if err = errors.Join(err, r.tables.options.Disks.RemoveSyncMarks()); err != nil {
		return fmt.Errorf("replace the placement table: %w", err)
	}
	r.tables.logger.Warn("restarting under the placement table of a restore")
	select {
	case r.restartRequests <- struct{}{}:
	default:
	}
	return nil
}

// RestartRequests receives a value when the node must load its saved tables again, in a new Service.
func (r *Restorer) RestartRequests() <-chan struct{} { return r.restartRequests }
