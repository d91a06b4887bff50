package disk

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shardwalk/internal/cluster/layout"
)

// Status describes one disk directory.
type Status struct {
	Path string
	// ID is the disk that the directory holds or last held.
	ID layout.DiskID
	// Err says why the disk is offline, and is nil while it is online. It wraps identity.ErrRefused if the directory
	// is not a disk of this node.
	Err error
	// Slowdown is the injected factor, or 1.
	Slowdown float64
	// ReadErrors counts the failed reads in all boots since the Host opened.
	ReadErrors uint64

	// The fields below are zero while the disk is offline.
	IsVoting, WasComplete bool
	// IsFull is set while the disk refuses payloads.
	IsFull bool
	// FileSystem identifies the file system among those of this machine. Other disks may share it.
	FileSystem string
	// TotalBytes is the size of the file system. AvailableBytes is what payloads may still take of it, without the reserve.
	TotalBytes, AvailableBytes uint64
	LiveRecords, Tombstones    uint64
	// MissingPayloads counts the records whose payload or shard files are yet to be rebuilt.
	MissingPayloads uint64
	// ReadLatency and SyncLatency are means over roughly the last 16 index reads and batches, slowdown included.
	ReadLatency, SyncLatency time.Duration
}

// GetStatus returns the status of each directory, in the order of HostOptions.Paths.
func (h *Host) GetStatus() []Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	statuses := make([]Status, len(h.directories))
	for index, described := range h.directories {
		status := &statuses[index]
		*status = Status{Path: described.path, ID: described.id, Err: described.failure, Slowdown: max(1, described.getSlowdown())}
		status.ReadErrors = described.readErrorCount.Load()
		d := described.disk
		if d == nil {
			continue
		}
		if status.Err = d.guard.GetFailure(); status.Err != nil {
			continue
		}
		current, usage := d.view.Load(), d.space.GetUsage()
		status.IsVoting, status.WasComplete, status.IsFull = current.isVoting, current.state.WasComplete, d.space.IsFull()
		status.ReadLatency, status.SyncLatency = d.readLatency.get(), d.syncLatency.get()
		status.TotalBytes, status.AvailableBytes = usage.TotalBytes, min(d.space.GetUsableBytes(), usage.AvailableBytes)
		status.FileSystem = d.lockInfo.DeviceID().String()
		status.LiveRecords, status.Tombstones, status.MissingPayloads = current.liveRecords, current.tombstones, current.missingPayloadCount
	}
	return statuses
}

type metrics struct {
	scannedRecords, purgedTombstones, batches, mutations, relocatedBytes, failures, readErrors prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Namespace: "shardwalk", Subsystem: "disk", Name: name, Help: help})
	}
	return &metrics{
		scannedRecords:   newCounter("scanned_records_total", "Records that scans read from this node's disks."),
		purgedTombstones: newCounter("purged_tombstones_total", "Tombstones that purges dropped from this node's disks."),
		batches:          newCounter("synced_batches_total", "Batches that this node's disks synced."),
		mutations:        newCounter("batched_writes_total", "Prepares, commits and other writes in those batches."),
		relocatedBytes:   newCounter("relocated_bytes_total", "Bytes of small objects' shards that were copied to free the space around them."),
		failures:         newCounter("failures_total", "Times that a disk went offline or failed to open for a new reason."),
		readErrors:       newCounter("read_errors_total", "Failed reads of files on this node's disks."),
	}
}
