package disk

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/salvage"
)

// This file has the first steps of a salvage: it adopts the files of a quarantined index, and scans them.

// checkInaccessibleEntry returns nil if the open may skip a quarantined file or directory whose lookup has failed with lookupErr.
// Only fsck can remove such an entry, so only the first boot of the new index waits for it. Each later one looks again.
func (s *salvager) checkInaccessibleEntry(lookupErr error) error {
	s.disk.countReadError(lookupErr)
	if wasIndexOpened(s.disk.fileSystem, s.disk.path) {
		return s.disk.verifyOpeningStamp()
	}
	return s.checkSalvageRead(lookupErr)
}

// checkSalvageRead returns nil if a salvage may discard the bytes of a quarantined file that readErr, which may be
// nil, has kept from it. Until the errors have lasted for readErrorTimeout, the open fails and is repeated.
func (s *salvager) checkSalvageRead(readErr error) error {
	if readErr == nil {
		return nil
	}
	state := &s.disk.directory.damage
	if state.unreadableSince.IsZero() {
		state.unreadableSince = time.Now()
	}
	if s.disk.options.DiscardsNeedQuorum && time.Since(state.unreadableSince) < readErrorTimeout {
		return fmt.Errorf("read the discarded index for its payloads: %w", readErr)
	}
	return s.disk.verifyOpeningStamp()
}

// adoptPayloadFiles moves files into the payload log, and schedules their scan. It lists them first, because an
// open deletes unlisted files. A crash in between leaves only the numbers of missing files without a payload.
func (s *salvager) adoptPayloadFiles(files []salvage.QuarantinedFile) error {
	if len(files) == 0 {
		return nil
	}
	var firstNumber uint64
	_, err := s.disk.waitForMutation(s.disk.guard.Context(), 0, func(b *batch) error {
		firstNumber = s.disk.payloads.GetActiveFile().Number + 1
		if err := b.rotatePayloadLogTo(firstNumber+uint64(len(files)), 0); err != nil {
			return err
		}
		for index, file := range files {
			added := payloadlog.File{Number: firstNumber + uint64(index), Size: file.Size}
			s.disk.payloads.AddSealedFile(added)
			b.garbageBytes += added.Size // The collector corrects this estimate.
			b.set(added.EncodeKey(), added.EncodeValue())
		}
		b.setMetadata(salvageStageName, []byte{salvageScanning})
		return nil
	})
	for index := 0; index < len(files) && err == nil; index++ {
		err = s.disk.indexFS.Rename(files[index].Path, s.disk.payloads.GetPath(firstNumber+uint64(index)))
	}
	if err = errors.Join(err, drive.SyncDirectory(s.disk.fileSystem, s.disk.getIndexPath())); err != nil {
		return err
	}
	// Only the first quarantined index was ever complete.
	directory := s.disk.fileSystem.PathJoin(s.disk.path, identity.QuarantineDirectory)
	s.disk.logFailedRemoval(s.disk.fileSystem.RemoveAll(s.disk.fileSystem.PathJoin(directory, identity.QuarantineDirectory)))
	return drive.SyncDirectory(s.disk.fileSystem, directory)
}

// payloadScan lists the payloads of sealed files in the index, for a salvage.
type payloadScan struct {
	salvage *salvager
	// files are not read in full yet, and readErr is the first reason.
	files   []payloadlog.File
	readErr error
	// With less than minAvailableBytes, space is short.
	minAvailableBytes uint64
}

// scanFiles scans s.files once, and sets the next stage of the salvage.
func (s *payloadScan) scanFiles() error {
	files := s.files
	s.files, s.readErr = nil, nil
	for _, file := range files {
		if readErr, err := s.salvage.files.ScanFile(file, s.minAvailableBytes, s.salvage.storeScannedLocations); err != nil {
			return err
		} else if readErr != nil {
			s.files, s.readErr = append(s.files, file), cmp.Or(s.readErr, readErr)
		}
	}
	if s.readErr != nil {
		s.salvage.stage.Store(salvageRetryingReads)
		return nil
	}
	return s.salvage.setStage(salvageAwaitingRecords)
}

func (s *salvager) storeScannedLocations(found []payloadlog.Entry) error {
	return s.disk.containError(s.storeSalvagedLocations(found))
}
