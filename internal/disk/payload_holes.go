package disk

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/record"
)

// FreeLoggedPayloads frees the sectors of sealed payload files that hold only the payloads of writeIDs, unless the start
// bootID has ended. Unlike the collector it needs no space. The disk must not vote, so that no file is being
// reused, and the caller must know that the writes can no longer win (I4).
func (h *Host) FreeLoggedPayloads(id layout.DiskID, bootID uint64, writeIDs []record.WriteID) error {
	d, err := h.GetDisk(id)
	if err == nil {
		err = d.view.Load().checkBootID(bootID)
	}
	if err != nil {
		return err
	}
	locationsByFile := map[uint64][]payloadlog.Location{}
	err = d.readIndex(keyspace.NewLookupOptions(), func(index reader) error {
		for _, writeID := range writeIDs {
			value, err := keyspace.LookUp(index.Iterator, keyspace.Payload.EncodeWriteID(writeID))
			if err != nil {
				return err
			}
			if location, err := payloadlog.DecodeLocation(value); payloadlog.IsLocation(value) && err == nil && d.payloads.GetSealedSize(location.FileNumber) > 0 {
				locationsByFile[location.FileNumber] = append(locationsByFile[location.FileNumber], location)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for number, locations := range locationsByFile {
		err = errors.Join(err, d.punchPayloadHoles(d.payloads.GetPath(number), locations))
	}
	return err
}

// punchPayloadHoles never touches a sector that has other bytes, which a torn write could destroy.
func (d *Disk) punchPayloadHoles(path string, locations []payloadlog.Location) error {
	if _, err := d.fileSystem.Stat(path); err != nil { // The open would create a missing file.
		return err
	}
	file, err := d.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	slices.SortFunc(locations, func(a, b payloadlog.Location) int { return cmp.Compare(a.Offset, b.Offset) })
	for err = d.verifyDirectory(); len(locations) > 0 && err == nil; {
		start, end := locations[0].Offset, locations[0].Offset
		for ; len(locations) > 0 && locations[0].Offset == end; locations = locations[1:] {
			end += locations[0].GetSize()
		}
		if start, end = (start+drive.SectorSize-1)&^(drive.SectorSize-1), end&^(drive.SectorSize-1); start < end {
			err = d.directory.fileSystem.PunchHole(file, int64(start), int64(end-start))
		}
	}
	return err
}
