package salvage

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

// ScanFile passes the payloads of a sealed file to store, a window at a time. With less than minAvailableBytes, space is short.
// readErr is set if some bytes were unreadable, and err is that of store.
func (r *Reader) ScanFile(file payloadlog.File, minAvailableBytes uint64, store func([]payloadlog.Entry) error) (readErr, err error) {
	// The end of the file may be only in the page cache. The reads below count any error.
	if opened, err := r.FS.Open(r.Log.GetPath(file.Number)); err == nil {
		_ = opened.Sync()
		drive.EvictCachedPages(opened)
		_ = opened.Close()
	}
	for offset := uint64(0); offset < file.Size && err == nil; {
		content := make([]byte, min(scanWindowSize+payloadlog.MaxFrameSize, file.Size-offset))
		readErr = cmp.Or(readErr, r.ReadIntactSectors(r.Log.GetReaders(), file.Number, content, offset))
		found, scannedSize := r.findPayloads(content, min(scanWindowSize, uint64(len(content))), file.Number, offset)
		if last := len(found) - 1; last > 0 && r.Space.RefreshUsage().AvailableBytes < minAvailableBytes {
			lastFound := found[last] // Its distance is unknown.
			found = append(slices.DeleteFunc(found[:last], func(candidate payloadlog.Entry) bool {
				return candidate.Location.PrefixSize == 0 && candidate.Location.GetSize() < minCandidateDistance
			}), lastFound)
		}
		err, offset = store(found), offset+scannedSize
	}
	return readErr, err
}

// ReadIntactSectors fills content from one of files, except where a sector is unreadable. Checksums reject the bytes
// that stay unread. The error is nil unless such bytes may exist.
func (r *Reader) ReadIntactSectors(files *drive.FileCache, fileNumber uint64, content []byte, offset uint64) (unreadErr error) {
	// A slow failure ends the boot, and the next one scans the file again. Files without a number are read before a boot.
	runRead := func(size int, read func() error) error {
		if fileNumber == 0 {
			return read()
		}
		return r.BadSectors.RunRead(badsector.Read{FileNumber: fileNumber, Start: int64(offset), End: int64(offset) + int64(size)}, read)
	}
	err := runRead(len(content), func() error { return files.ReadAt(fileNumber, content, int64(offset)) })
	if err == nil {
		return nil
	}
	r.CountReadError(err)
	files.Evict(fileNumber)
	file, err := files.Acquire(fileNumber)
	if err != nil {
		return cmp.Or(drive.IgnoreNotExist(err), r.VerifyOpeningStamp()) // The files of an unmounted drive are not lost.
	}
	defer file.Release()
	for len(content) > 0 && r.Guard.Context().Err() == nil {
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
func (r *Reader) findPayloads(content []byte, windowSize, fileNumber, fileOffset uint64) (found []payloadlog.Entry, position uint64) {
	candidateCounts := map[[candidatePrefixSize]byte]int{}
	for position < windowSize {
		start := payloadlog.Location{FileNumber: fileNumber, Offset: fileOffset + position}
		next, isFound := r.Log.ParseFrame(content[position:])
		if isFound {
			next.Location.FileNumber, next.Location.Offset = start.FileNumber, start.Offset
			position += next.Location.GetSize()
		} else {
			if next, isFound = r.parseUnframedHeader(content[position:], start); isFound {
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
