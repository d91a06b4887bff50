package proxy

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

const (
	// The proxy uses one core for every coreBytes of memory, because each core keeps pooled buffers of its own.
	coreBytes = 20 << 20
	// The caches shrink, down to minCacheScale, while more than maxLiveShare of the memory survives a collection.
	maxLiveShare  = 0.85
	minCacheScale = 0.125
	// maxScaleIncrease is the growth of the caches from one collection to the next.
	maxScaleIncrease = 0.02
)

// limitRuntime keeps the Go runtime of the process within limitBytes. What connections, TLS and pools take cannot
// be counted in advance, so it is measured after each garbage collection, and the caches give way to it.
func (p *Proxy) limitRuntime(limitBytes int64) {
	debug.SetMemoryLimit(limitBytes)
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), int(limitBytes/coreBytes)))
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"}}
	var scaleCaches func(scale float64)
	scaleCaches = func(scale float64) {
		runtimemetrics.Read(samples)
		liveShare := 0.0
		for _, sample := range samples {
			liveShare += float64(sample.Value.Uint64()) / float64(limitBytes)
		}
		scale = max(minCacheScale, min(1, scale+min(maxLiveShare-liveShare, maxScaleIncrease)))
		p.listings.ScaleCaches(scale)
		runtime.AddCleanup(new(*byte), scaleCaches, scale) // The next collection frees the object.
	}
	scaleCaches(1)
}
