package node

import (
	"runtime"
	"runtime/debug"
	"slices"

	"shardwalk/internal/config"
	"shardwalk/internal/s3api"
	"shardwalk/internal/system/sendmemory"
)

// Resident memory that the Go runtime does not count.
const (
	programBytes = 32 * config.MiB
	// memTableBytes is what one disk's memtables usually occupy.
	memTableBytes = 8 * config.MiB
)

// gcPercent trades memory below the limit for a tenth of a busy node's CPU (journal/listing-wave.md).
const gcPercent = 300

// configureRuntime applies the runtime settings, so that the memory limit holds for the whole process.
func configureRuntime(settings *config.Settings, diskCount int) {
	if settings.Runtime.MaxProcs > 0 {
		runtime.GOMAXPROCS(settings.Runtime.MaxProcs)
	}
	renderingBytes := s3api.GetRenderingBytes(int64(settings.Runtime.MemoryLimitBytes))
	sendmemory.SetLimit(renderingBytes)
	if limit := settings.Runtime.MemoryLimitBytes; limit > 0 {
		uncountedBytes := programBytes + config.ByteSize(renderingBytes)
		// With cgo, Pebble allocates its block cache and memtables outside the Go heap.
		if info, found := debug.ReadBuildInfo(); found && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) {
			uncountedBytes += settings.Storage.DiskCacheBytes + config.ByteSize(diskCount)*memTableBytes
		}
		debug.SetGCPercent(gcPercent)
		debug.SetMemoryLimit(int64(max(limit-uncountedBytes, limit/2)))
	}
}
