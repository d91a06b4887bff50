package proxy

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"shardwalk/internal/system/sendmemory"
)

const (
	// The proxy uses one core for every coreBytes of memory, because each core keeps pooled buffers of its own.
	coreBytes = 14 << 20
	// 1/sendMemoryShare of the memory is outside the runtime, for the part of the decoded blocks that is sent without a copy.
	sendMemoryShare = 12
	// The runtime's limit leaves room for what is allocated in collectionTime, up to 1/maxMarginShare of the memory.
	collectionTime = 60 * time.Millisecond
	maxMarginShare = 5
	// The caches shrink, down to minCacheScale, while more than maxLiveShare of that limit survives a collection.
	maxLiveShare  = 0.8
	minCacheScale = 0.125
	// From one collection to the next, the caches grow and the margin shrinks by at most recoveryStep.
	recoveryStep = 0.02
)

// limitRuntime keeps the Go runtime of the process within memoryBytes. What connections, TLS, pools and garbage take
// cannot be counted in advance, so it is measured after each garbage collection, and subtracted from the caches.
func (p *Proxy) limitRuntime(memoryBytes int64) {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), int(memoryBytes/coreBytes)))
	sendmemory.SetLimit(memoryBytes / sendMemoryShare)
	memoryBytes -= memoryBytes / sendMemoryShare
	var marginBytes, previousAllocatedBytes float64
	var previousTime time.Time
	var adjustLimits func(scale float64)
	adjustLimits = func(scale float64) {
		allocatedBytes := sumRuntimeMetrics("/gc/heap/allocs:bytes")
		bytesPerSecond := (allocatedBytes - previousAllocatedBytes) / time.Since(previousTime).Seconds()
		previousAllocatedBytes, previousTime = allocatedBytes, time.Now()
		marginBytes = min(max(bytesPerSecond*collectionTime.Seconds(), marginBytes*(1-recoveryStep)), float64(memoryBytes/maxMarginShare))
		limitBytes := memoryBytes - int64(marginBytes)
		debug.SetMemoryLimit(limitBytes)

		liveBytes := sumRuntimeMetrics("/gc/heap/live:bytes", "/memory/classes/heap/stacks:bytes", "/memory/classes/metadata/other:bytes")
		scale = max(minCacheScale, min(1, scale+min(maxLiveShare-liveBytes/float64(limitBytes), recoveryStep)))
		p.listings.ScaleCaches(scale)
		runtime.AddCleanup(new(*byte), adjustLimits, scale) // The next collection frees the object.
	}
	adjustLimits(1)
}

func sumRuntimeMetrics(names ...string) (sum float64) {
	for _, name := range names {
		samples := []runtimemetrics.Sample{{Name: name}}
		runtimemetrics.Read(samples)
		sum += float64(samples[0].Value.Uint64())
	}
	return sum
}
