package node

import (
	"errors"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/KimMachineGun/automemlimit/memlimit"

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

// gcPercent trades memory below the limit for a tenth of a busy node's CPU (journal/decisions/listing/listing-wave.md).
const gcPercent = 300

// GetMachineMemory returns the bytes of the machine's memory or of the process's cgroup limit, whichever is less, or zero if either is unknown.
func GetMachineMemory() uint64 {
	machineBytes, _ := memlimit.FromSystem() // It is zero after an error.
	cgroupBytes, err := memlimit.FromCgroup()
	if errors.Is(err, memlimit.ErrNoLimit) || errors.Is(err, memlimit.ErrNoCgroup) || errors.Is(err, memlimit.ErrCgroupsNotSupported) {
		return machineBytes
	}
	return min(machineBytes, cgroupBytes)
}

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
