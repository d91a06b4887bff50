package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
)

// VerifyIndex checks every block of the index's tables on the device, and describes the first damage. throttle is
// called with the size of each table. It then drops the payloads and shard files from the page cache, so that the
// scrub's reads of them reach the device too.
func (h *Host) VerifyIndex(ctx context.Context, id layout.DiskID, throttle func(context.Context, int) error) (damage string, err error) {
	d, err := h.GetDisk(id)
	if err != nil {
		return "", err
	}
	// After a checkpoint nothing depends on the journal so far, which therefore needs no verification.
	if _, err = d.waitForMutation(ctx, 0, (*batch).requestCheckpoint); err == nil {
		err = d.acquire()
	}
	if err != nil {
		return "", err
	}
	levels, err := d.database.SSTables()
	d.release()
	if err != nil {
		return "", err
	}
	for _, table := range slices.Concat(levels...) {
		if err := throttle(ctx, int(table.Size)); err != nil {
			return "", err
		}
		path := d.fileSystem.PathJoin(d.getIndexPath(), table.BackingSSTNum.String()+tableSuffix)
		damage, err := d.verifyTable(ctx, path)
		if failure := findFailedRead(errors.Join(damage, err)); failure != nil {
			d.countReadError(failure)
		}
		if damage != nil {
			return fmt.Sprintf("%s: %v", path, damage), nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // A compaction may have removed the table.
			return "", err
		}
	}
	return "", d.evictPayloads(ctx)
}

func (d *Disk) verifyTable(ctx context.Context, path string) (damage, err error) {
	file, err := d.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	drive.EvictCachedPages(file)
	return d.guard.verifyTable(ctx, file, (*sstable.Reader).ValidateBlockChecksums)
}

// evictPayloads ignores files that it cannot open. The scrub's reads find those.
func (d *Disk) evictPayloads(ctx context.Context) error {
	evictFile := func(path string) {
		if ctx.Err() != nil {
			return
		}
		if file, err := d.fileSystem.Open(path); err == nil {
			drive.EvictCachedPages(file)
			_ = file.Close() // The file is read-only.
		}
	}
	for _, file := range d.payloads.listFiles() {
		evictFile(d.payloads.getPath(file.number))
	}
	return errors.Join(d.shards.visitDirectories(func(directory string, names []string) error {
		for _, name := range names {
			evictFile(d.fileSystem.PathJoin(directory, name))
		}
		return nil
	}), ctx.Err())
}
