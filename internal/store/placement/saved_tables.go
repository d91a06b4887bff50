package placement

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/system/timing"
)

// This file keeps the node's table on its drives.

const (
	// saveTimeout is how long an adoption waits for the first of the node's drives.
	saveTimeout       = 5 * time.Second
	hostCheckInterval = time.Second
)

var (
	// ErrOtherDirectory keeps a directory with a table of another lineage offline.
	ErrOtherDirectory = fmt.Errorf("%w: it belongs to another incarnation or placement history of the cluster; if its set has a quorum without it, move its content elsewhere, and it is healed", identity.ErrRefused)
	errFormerMachine  = fmt.Errorf("%w: the node has moved to another machine since this drive was in use; restart the node", identity.ErrRefused)
	errLateFormat     = errors.New("it was formatted for a new cluster, but joins one that exists")
)

// saveTable writes the table to every drive, and returns once one has synced it. SyncDriveTable repeats the writes that fail.
func (s *Service) saveTable(table *layout.Table, encoded []byte) (err error) {
	driveCount := s.options.Disks.DriveCount()
	if s.isSuperseded() {
		return s.files.writeTable(s.files.getSuccessorPath(), encoded)
	} else if driveCount == 0 {
		return s.files.writeTable(s.files.getPath(""), encoded)
	}
	ctx, cancel := context.WithTimeout(context.Background(), saveTimeout)
	defer cancel()
	results := make(chan error, driveCount)
	for drive := range driveCount {
		root, err := s.options.Disks.GetRootDisk(drive)
		if err == nil && awaitsIncarnation(s.layout.GetPlacement().Table) {
			_, err = s.checkDirectory(root, table) // No drive may vote under table before this check.
		}
		go func() {
			if err == nil {
				err = s.storeTable(ctx, root, table, encoded)
			}
			results <- err
		}()
	}
	for range driveCount {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

// loadTable returns nil if the directory has no table that decodes.
func (s *Service) loadTable(d *disk.Disk) (*layout.Table, []byte, error) {
	encoded, err := d.LoadTable()
	if err == nil && len(encoded) == 0 && d.WasFormatted() {
		encoded, err = encodeTable(s.layout.GetInitialPlacement().Table) // It decodes with the default incarnation.
	}
	if err != nil || len(encoded) == 0 {
		return nil, nil, err
	}
	table, err := decodeTable(s.layout, encoded)
	if err != nil {
		s.logger.Warn("ignoring a saved placement table", "error", err)
		return nil, nil, nil
	}
	return table, encoded, nil
}

// checkDirectory returns the directory's table, and fails unless the directory may serve under table.
func (s *Service) checkDirectory(d *disk.Disk, table *layout.Table) (*layout.Table, error) {
	saved, encoded, err := s.loadTable(d)
	switch {
	case saved == nil:
	case saved.ConflictsWith(table.Lineage):
		err = ErrOtherDirectory
		s.recordRefusedTable(saved)
	// A subdirectory keeps the table under which it was first opened, so only the drive's shows a missed change of host.
	case d.IsRoot() && s.self.precedesHostChange(saved, table):
		err = errFormerMachine
	case s.self.isLateFormat(saved, table):
		err = errLateFormat
		d.ReopenBlank(err)
	// The drive may have been offline when the node started. Once it counts as online, a recovery relies on the node's table.
	case awaitsIncarnation(saved) || d.IsRoot() && table.Precedes(saved.Lineage) && !awaitsIncarnation(s.layout.GetPlacement().Table):
		s.publishTable(saved, encoded)
	}
	return saved, err
}

// reopenAfterReturn repeats the open check of a drive that has failed it with errFormerMachine, once the table has this machine's host again.
func (s *Service) reopenAfterReturn(refused *disk.Disk) {
	for timing.Sleep(refused.Context(), hostCheckInterval) {
		if table, _ := s.getEncodedTable(); !s.self.hasOtherHost(table) {
			refused.Reopen(errFormerMachine)
		}
	}
}

// checkOpenedDirectory also gives a new directory the node's table, so that it is recognized under any other lineage.
func (s *Service) checkOpenedDirectory(d *disk.Disk) error {
	table, encoded := s.getEncodedTable()
	saved, err := s.checkDirectory(d, table)
	switch {
	case errors.Is(err, errFormerMachine):
		go s.reopenAfterReturn(d)
	case err != nil || len(table.Branches) == 0:
	case saved == nil:
		_ = d.StoreTable(d.Context(), encoded) // A full drive must open all the same.
		if d.IsRoot() {
			s.restart.noteChangedDrive()
		}
	// A backup lacks the cluster restart that followed it.
	case d.IsRoot() && saved.Precedes(table.Lineage) && saved.GetLineageID() != table.GetLineageID():
		// A drive that was merely absent since the start needs no new one. One that cannot store the table must not cause one at each open.
		if d.IsReopened() && s.restart.isRecorded.Load() && slices.Contains(s.layout.GetPlacement().ListTableNodes(), s.options.Node) && d.StoreTable(d.Context(), encoded) == nil {
			s.restart.needsRestartRecord.Store(true)
		}
		s.restart.noteChangedDrive()
	}
	return err
}

// storeTable replaces an earlier table of a drive. It takes a drive of another lineage offline.
func (s *Service) storeTable(ctx context.Context, root *disk.Disk, table *layout.Table, encoded []byte) error {
	saved, err := s.checkDirectory(root, table)
	if err != nil {
		root.Reopen(err)
	} else if len(table.Branches) > 0 && (saved == nil || saved.Precedes(table.Lineage)) {
		err = root.StoreTable(ctx, encoded)
	}
	return err
}

// SyncDriveTable gives the later of the drive's table and the node's to both.
func (s *Service) SyncDriveTable(ctx context.Context, root *disk.Disk) error {
	stored, err := root.LoadTable()
	if _, encoded := s.getEncodedTable(); err != nil || stored != nil && bytes.Equal(stored, encoded) {
		return err
	}
	saved, encoded, err := s.loadTable(root)
	if saved != nil {
		err = s.adoptTable(ctx, saved, encoded, true)
	}
	if err != nil {
		return err
	}
	table, encoded := s.getEncodedTable()
	return s.storeTable(ctx, root, table, encoded)
}

// loadSavedTables adopts the newest table on the drives that are online, or in the state directory of a node without drives.
func (s *Service) loadSavedTables() {
	var saved []loadedTable
	var roots []*disk.Disk
	for drive := range s.options.Disks.DriveCount() {
		if root, err := s.options.Disks.GetRootDisk(drive); err == nil {
			roots = append(roots, root)
			// After an error the drive reopens, and SyncDriveTable reads it again.
			if table, encoded, _ := s.loadTable(root); table != nil {
				saved = append(saved, loadedTable{table, encoded})
			}
		}
	}
	newest, newestEncoded := s.files.selectNewest(saved)
	if s.options.Disks.DriveCount() == 0 {
		newest, newestEncoded = s.files.readTable(s.files.getPath(""))
	}
	if newest != nil {
		s.publishTable(newest, newestEncoded)
		if successor, encoded := s.files.readTable(s.files.getSuccessorPath()); successor != nil && newest.ConflictsWith(successor.Lineage) {
			s.abandonLineage(successor, encoded)
			return
		}
	}
	s.options.Disks.SetOpenCheck(s.checkOpenedDirectory)
	for _, root := range roots {
		if _, err := s.checkDirectory(root, s.layout.GetPlacement().Table); err != nil {
			root.Reopen(err)
		}
	}
}

// recordRefusedTable keeps a later start from selecting table. Only a node whose own table is confirmed can tell which is wrong.
func (s *Service) recordRefusedTable(table *layout.Table) {
	if s.restart.isRecorded.Load() && !s.files.wasRefused(loadedTable{Table: table}) {
		_ = s.files.writeTable(s.files.getRefusalPath(table), nil) // The next attempt to open the directory repeats it.
	}
}
