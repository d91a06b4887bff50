package indexfs

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
)

const (
	// MinMemTableSize is the memtable size of NewPebbleOptions.
	MinMemTableSize = 2 << 20
)

// NewPebbleOptions returns the options of an index. journal/decisions/disks/disk-engine.md and write-journal.md have the measurements behind them.
func NewPebbleOptions(guard *Guard, logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS:                 guard,
		Logger:             pebbleLogger{guard, logger},
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		// The journal replaces it (disk/checkpoint.go).
		DisableWAL:   true,
		MemTableSize: MinMemTableSize,
		// The committer bounds the memtables itself, because on a full disk it must refuse writes instead of blocking.
		MemTableStopWritesThreshold: 1 << 10,
		L0CompactionThreshold:       8,
		// A write stall would block the committer, and with it Close, for as long as compactions fail.
		L0StopWritesThreshold: 1 << 20,
		// Every compaction of level 0 rewrites the whole base level, because keys and deleted payloads are
		// scattered. It must therefore be about as small as a few flushes (journal/decisions/disks/compaction.md).
		LBaseMaxBytes:       16 << 20,
		MaxManifestFileSize: 1 << 20,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				if errors.Is(info.Details, fs.ErrNotExist) { // Pebble opens its tables lazily, and the drive may be unmounted.
					guard.fail(info.Details)
					return
				}
				guard.fail(fmt.Errorf("%w: %s: %v", keyspace.ErrCorrupt, info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				if !errors.Is(err, diskapi.ErrFull) {
					guard.fail(ClassifyError(err))
				}
			},
		},
	}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize: 8 << 10,
		// On a dense disk the index blocks exceed the cache too, so a lookup reads one (journal/decisions/disks/density.md).
		IndexBlockSize: 8 << 10,
		FilterPolicy:   bloom.FilterPolicy(10),
		// The tables hold no shards, and the ends of keys, counters, times and sizes compress by a third.
		Compression: func() *sstable.CompressionProfile { return sstable.SnappyCompression },
	}
	// Row blocks seek and scan faster than columnar ones for long keys with shared prefixes. Their writer
	// pools channels, which testing/synctest forbids, so simulated file systems get columnar blocks.
	options.Experimental.EnableColumnarBlocks = func() bool { return vfs.Root(guard) != vfs.Default }
	options.Experimental.FileCacheShards = 1
	// These compactions rewrote all records several times for each purge. The disk's maintenance bounds the
	// deletion markers instead (journal/decisions/disks/compaction.md).
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	// Despite its name, this is the default scheduler without its 100 ms ticker. The ticker only notices a
	// rise in the allowed concurrency, so that must stay constant.
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	options.Experimental.CompactionScheduler = repickingScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
	// Tables end at keyspace boundaries, so that compacting records does not rewrite the payloads' locations.
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		for _, boundary := range [...]keyspace.Prefix{keyspace.Payload, keyspace.Record, keyspace.Record + 1} {
			if len(start) == 0 || keyspace.Prefix(start[0]) < boundary {
				return pebble.SpanPolicy{}, []byte{byte(boundary)}, nil
			}
		}
		return pebble.SpanPolicy{}, nil, nil
	}
	return options
}

// Flush returns once all that was applied to database is in its tables, or guard has failed.
func Flush(database *pebble.DB, guard *Guard) error {
	flushed, err := database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-guard.ctx.Done():
	}
	return guard.GetFailure()
}

// ClassifyError marks an error that Pebble attributes to corruption. A missing file is none: the drive
// may be unmounted, and otherwise the next open reports it.
func ClassifyError(err error) error {
	if pebble.IsCorruptionError(err) && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %v", keyspace.ErrCorrupt, err)
	}
	return err
}

// pebbleLogger takes the disk offline where Pebble would end the process.
type pebbleLogger struct {
	guard  *Guard
	logger *slog.Logger
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	if l.guard.GetFailure() == nil {
		l.logger.Warn("index error", "error", fmt.Sprintf(format, arguments...))
	}
}

// Fatalf returns, which is safe only because the failed guard discards all further writes.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.guard.fail(fmt.Errorf("fatal index error: "+format, arguments...))
}

// ReadFlushedValue calls decode with the value of key in the tables of an index. It changes nothing.
func ReadFlushedValue(fileSystem vfs.FS, indexPath string, key []byte, decode func([]byte) error) (err error) {
	guard := NewGuard(fileSystem)
	defer func() {
		if err != nil { // The guard has seen every I/O error, so any other error is in the data.
			guard.fail(fmt.Errorf("%w: %v", keyspace.ErrCorrupt, err))
			err = guard.GetFailure()
		}
	}()
	options := NewPebbleOptions(guard, slog.New(slog.DiscardHandler))
	options.ReadOnly = true
	database, err := pebble.Open(indexPath, options)
	if err != nil {
		return err
	}
	defer database.Close()
	value, closer, err := database.Get(key)
	if err != nil {
		return err
	}
	return errors.Join(decode(value), closer.Close())
}
