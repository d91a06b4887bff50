package coalesce

import (
	"context"
	"sync"
)

// KeyedGate is a Gate for each key. It keeps a key only while a caller waits for it. The zero value is ready.
type KeyedGate[Key comparable, Result any] struct {
	mutex sync.Mutex // guards gates and their caller counts
	gates map[Key]*countedGate[Result]
}

type countedGate[Result any] struct {
	Gate[Result]
	callerCount int
}

// Do is Gate.Do among the callers with an equal key.
func (k *KeyedGate[Key, Result]) Do(ctx context.Context, key Key, run func() (Result, error)) (Result, error) {
	k.mutex.Lock()
	gate := k.gates[key]
	if gate == nil {
		if k.gates == nil {
			k.gates = map[Key]*countedGate[Result]{}
		}
		gate = new(countedGate[Result])
		k.gates[key] = gate
	}
	gate.callerCount++
	k.mutex.Unlock()
	defer func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if gate.callerCount--; gate.callerCount == 0 {
			delete(k.gates, key)
		}
	}()
	return gate.Do(ctx, run)
}
