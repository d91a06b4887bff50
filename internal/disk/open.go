package disk

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/record"
)

// openDisk starts a boot of disk id in directory, whose identity the caller has established. A missing index
// is created blank. An error that wraps errCorrupt asks the caller to discard the index.
func (h *Host) openDisk(directory *directory, id layout.DiskID) (*Disk, error) {
	fileSystem := h.options.FS
	d := &Disk{
		id: id, host: h, path: directory.path, options: &h.options, metrics: h.metrics, directory: directory,
		logger: h.options.Logger.With("disk", directory.path), sampler: record.Sampler{Layout: h.options.Layout},
		guard: newGuardedFS(fileSystem), queue: mutationQueue{wakeUp: make(chan struct{}, 1)},
		space: spaceMonitor{fileSystem: fileSystem, path: directory.path},
	}
	d.shards = shardStore{disk: d, fileSystem: fileSystem, root: fileSystem.PathJoin(d.path, shardDirectory), candidates: map[record.WriteID]*candidate{}}
	d.guard.admitCompaction = d.space.admitCompaction
	if err := d.space.refresh(); err != nil && !isOutOfSpace(err) {
		return nil, err
	}
	if err := d.openIndex(); err != nil {
		return nil, err
	}
	b, err := d.loadBatch()
	if err == nil {
		d.users.Go(func() { d.runCommitter(b) })
		d.users.Go(d.runMaintenance)
		_, err = d.mutate(h.ctx, (*batch).startBoot)
	}
	if err != nil {
		d.guard.fail(classifyIndexError(err))
		d.close()
		return nil, d.guard.getFailure()
	}
	return d, nil
}

func (d *Disk) openIndex() (err error) {
	path := d.options.FS.PathJoin(d.path, indexDirectory)
	if _, err = d.options.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		err = createIndex(d.options.FS, d.path, protocolState{ClusterID: d.options.ClusterID, Disk: d.id})
	}
	if err != nil {
		return err
	}
	options := newPebbleOptions(d.guard, d.logger)
	options.Cache, options.ErrorIfNotExists = d.host.cache, true
	options.MemTableSize = staggerMemTableSize(d.host.memTableSize, d.id.Index, d.options.Layout.SetSize())
	if d.database, err = pebble.Open(path, options); err != nil {
		// Pebble marks only some damage as corruption. The guard has seen every I/O error, so any other error is in the data.
		d.guard.fail(fmt.Errorf("%w: %v", errCorrupt, err))
		return d.guard.getFailure()
	}
	if d.lockInfo, err = d.statLockFile(); err != nil {
		d.guard.fail(err)
		d.close()
		return err
	}
	verify := d.verifyDirectory
	d.guard.verifyDirectory.Store(&verify)
	return nil
}

// loadBatch publishes the first view, and returns the committer's state.
func (d *Disk) loadBatch() (*batch, error) {
	loaded := &view{state: new(protocolState), bucketFences: map[record.BucketID]uint64{}}
	d.view.Store(loaded) // No other goroutine has the disk yet.
	b := &batch{
		disk: d, writes: d.database.NewBatch(), overlay: map[string][]byte{}, records: map[record.Key]record.Record{},
		prepares: map[record.WriteID]preparedWrite{}, orphanMarks: map[record.WriteID]orphanMark{},
	}
	if err := d.readIndex(newLookupOptions(), func(index reader) error { return d.loadState(index, loaded.state) }); err != nil {
		return nil, err
	}
	bootTime := time.Now()
	return b, errors.Join(
		d.readIndex(keyspaceLog.getBounds(), func(index reader) error { return loadLogEnd(index.Iterator, loaded) }),
		d.scanKeyspace(keyspacePrepare, nil, func(id, value []byte) bool {
			b.prepares[record.WriteID(id)] = preparedWrite{key: record.Key(value[1:]), preparedAt: bootTime, lacksSegments: value[0] != 0}
			return true
		}),
		d.scanKeyspace(keyspaceOrphanMark, nil, func(id, value []byte) bool {
			b.orphanMarks[record.WriteID(id)] = orphanMark(value[0])
			return true
		}),
		d.scanKeyspace(keyspaceSegments, nil, func(_, _ []byte) bool {
			b.hasSegments = true
			return false
		}),
		d.scanKeyspace(keyspaceRecord, []byte{byte(record.SpaceFence)}, func(name, value []byte) bool {
			if key := record.Key(name); isFenceKey(key) && record.GetEncodedKind(value).IsLive() {
				loaded.bucketFences[key.Bucket()] = key.FenceGeneration() // Generations ascend.
			}
			return bytes.HasPrefix(name, []byte{byte(record.SpaceFence)})
		}),
	)
}

func (d *Disk) loadState(index reader, state *protocolState) error {
	value, err := lookUp(index.Iterator, stateKey())
	if err != nil {
		return err
	}
	if err := json.Unmarshal(value, state); err != nil {
		return fmt.Errorf("%w: protocol state: %v", errCorrupt, err)
	}
	if state.ClusterID != d.options.ClusterID || state.Disk != d.id {
		return fmt.Errorf("%w: it belongs to %s of cluster %x, and the identity file to %s", errCorrupt, state.Disk, state.ClusterID, d.id)
	}
	setSize := d.options.Layout.SetSize()
	if state.KnownBoots == nil {
		state.KnownBoots = make([]uint32, setSize)
	}
	if len(state.KnownBoots) != setSize {
		return fmt.Errorf("%w: %s was used with set size %d, and the cluster file has %d", ErrRefused, d.path, len(state.KnownBoots), setSize)
	}
	return nil
}

// startBoot ends the previous boot at the last log entry that survived, and draws a new boot id.
func (b *batch) startBoot() error {
	b.migrateIndex()
	state := b.editState()
	if state.BootID != 0 {
		state.PastBoots = append(state.PastBoots, pastBoot{state.BootID, b.sequence})
		state.PastBoots = state.PastBoots[max(0, len(state.PastBoots)-maxPastBoots):]
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	state.BootID = binary.BigEndian.Uint64(random[:]) | 1
	return nil
}
