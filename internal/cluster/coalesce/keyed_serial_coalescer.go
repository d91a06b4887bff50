package coalesce

import (
	"context"
	"sync"
)

// KeyedSerialCoalescer is a SerialCoalescer for each key. It keeps a key only while a caller waits for it. The zero value is ready.
type KeyedSerialCoalescer[Key comparable, Result any] struct {
	mutex      sync.Mutex // guards coalescers and their caller counts
	coalescers map[Key]*countedCoalescer[Result]
}

type countedCoalescer[Result any] struct {
	SerialCoalescer[Result]
	callerCount int
}

// Do is SerialCoalescer.Do among the callers with an equal key.
func (k *KeyedSerialCoalescer[Key, Result]) Do(ctx context.Context, key Key, run func() (Result, error)) (Result, error) {
	k.mutex.Lock()
	coalescer := k.coalescers[key]
	if coalescer == nil {
		if k.coalescers == nil {
			k.coalescers = map[Key]*countedCoalescer[Result]{}
		}
		coalescer = new(countedCoalescer[Result])
		k.coalescers[key] = coalescer
	}
	coalescer.callerCount++
	k.mutex.Unlock()
	defer func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if coalescer.callerCount--; coalescer.callerCount == 0 {
			delete(k.coalescers, key)
		}
	}()
	return coalescer.Do(ctx, run)
}
