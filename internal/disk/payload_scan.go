package disk

import (
	"cmp"
	"slices"

	"shardwalk/internal/disk/badsector"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/payloadlog"
)

const (
	scanWindowSize = 7 * payloadlog.MaxFrameSize
	// Object content can imitate an unframed header every five bytes. A window lists maxEqualCandidates for each
	// fingerprint. While space is short, it lists none that another follows within minCandidateDistance.
	maxEqualCandidates, minCandidateDistance = 4, 1 << 10
)

// payloadScan lists the payloads of sealed files in the index, for a salvage.
type payloadScan struct {
	disk *Disk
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
		if readErr, err := s.scanFile(file); err != nil {
			return err
		} else if readErr != nil {
			s.files, s.readErr = append(s.files, file), cmp.Or(s.readErr, readErr)
		}
	}
	if s.readErr != nil {
		s.disk.salvageStage.Store(salvageRetryingReads)
		return nil
	}
	return s.disk.setSalvageStage(salvageAwaitingRecords)
}

func (s *payloadScan) scanFile(file payloadlog.File) (readErr, err error) {
	d := s.disk
	// The end of the file may be only in the page cache. The reads below count any error.
	if opened, err := d.fileSystem.Open(d.payloads.GetPath(file.Number)); err == nil {
		_ = opened.Sync()
		drive.EvictCachedPages(opened)
		_ = opened.Close()
	}
	for offset := uint64(0); offset < file.Size && err == nil; {
		content := make([]byte, min(scanWindowSize+payloadlog.MaxFrameSize, file.Size-offset))
		readErr = cmp.Or(readErr, d.readIntactSectors(d.payloads.GetReaders(), file.Number, content, offset))
		found, scannedSize := d.findPayloads(content, min(scanWindowSize, uint64(len(content))), file.Number, offset)
		if last := len(found) - 1; last > 0 && d.space.RefreshUsage().AvailableBytes < s.minAvailableBytes {
			lastFound := found[last] // Its distance is unknown.
			found = append(slices.DeleteFunc(found[:last], func(candidate payloadlog.Entry) bool {
				return candidate.Location.PrefixSize == 0 && candidate.Location.GetSize() < minCandidateDistance
			}), lastFound)
		}
		err, offset = d.containError(d.storeSalvagedLocations(found)), offset+scannedSize
	}
	return readErr, err
}

// readIntactSectors fills content from one of files, except where a sector is unreadable. Checksums reject the bytes
// that stay unread. The error is nil unless such bytes may exist.
func (d *Disk) readIntactSectors(files *drive.FileCache, fileNumber uint64, content []byte, offset uint64) (unreadErr error) {
	// A slow failure ends the boot, and the next one scans the file again. Files without a number are read before a boot.
	runRead := func(size int, read func() error) error {
		if fileNumber == 0 {
			return read()
		}
		return d.directory.badSectors.RunRead(badsector.Read{FileNumber: fileNumber, Start: int64(offset), End: int64(offset) + int64(size)}, read)
	}
	err := runRead(len(content), func() error { return files.ReadAt(fileNumber, content, int64(offset)) })
	if err == nil {
		return nil
	}
	d.countReadError(err)
	files.Evict(fileNumber)
	file, err := files.Acquire(fileNumber)
	if err != nil {
		return cmp.Or(drive.IgnoreNotExist(err), d.verifyOpeningStamp()) // The files of an unmounted drive are not lost.
	}
	defer file.Release()
	for len(content) > 0 && d.guard.Context().Err() == nil {
		size := min(len(content), int(drive.SectorSize-offset%drive.SectorSize))
		unreadErr = cmp.Or(runRead(size, func() error {
			if readSize, err := file.ReadAt(content[:size], int64(offset)); readSize < size && !drive.IsAbsence(err) {
				return err
			}
			return nil
		}), unreadErr)
		content, offset = content[size:], offset+uint64(size)
	}
	return unreadErr
}

// findPayloads returns the frames and the unframed candidates that start in content[:windowSize], which is at
// fileOffset, and the position at which the search continues.
func (d *Disk) findPayloads(content []byte, windowSize, fileNumber, fileOffset uint64) (found []payloadlog.Entry, position uint64) {
	candidateCounts := map[[candidatePrefixSize]byte]int{}
	for position < windowSize {
		start := payloadlog.Location{FileNumber: fileNumber, Offset: fileOffset + position}
		next, isFound := d.payloads.ParseFrame(content[position:])
		if isFound {
			next.Location.FileNumber, next.Location.Offset = start.FileNumber, start.Offset
			position += next.Location.GetSize()
		} else {
			if next, isFound = d.parseUnframedHeader(content[position:], start); isFound {
				prefix := [candidatePrefixSize]byte(next.ID[:])
				candidateCounts[prefix]++
				isFound = candidateCounts[prefix] <= maxEqualCandidates
			}
			position++
		}
		if !isFound {
			continue
		}
		if len(found) > 0 && found[len(found)-1].Location.PrefixSize == 0 {
			previous := &found[len(found)-1].Location
			previous.ShardSize = start.Offset - min(previous.Offset+previous.HeaderSize, start.Offset)
		}
		found = append(found, next)
	}
	return found, position
}
