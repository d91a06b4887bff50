package rpc

import (
	"fmt"
	"sync/atomic"

	"shardwalk/internal/cluster/layout"
)

// memoryLimits bound one kind of memory, for each connection and for the endpoint.
type memoryLimits struct {
	// connectionBytes is the usage above which a connection is granted nothing more.
	connectionBytes int64
	totalBytes      int64
	// reservedBytes is granted to every connection regardless of totalBytes, so that small calls keep working.
	reservedBytes int64
}

var defaultMemoryLimits = memoryLimits{connectionBytes: MaxMessageBytes, totalBytes: 256 << 20, reservedBytes: 64 << 10}

// memoryBudget is shared by all connections of an endpoint.
type memoryBudget struct {
	memoryLimits
	usedBytes atomic.Int64
}

// memoryAccount is one connection's share of a memoryBudget.
type memoryAccount struct {
	budget    *memoryBudget
	usedBytes atomic.Int64
}

// tryCharge reports whether size bytes were granted. A connection that holds more than remains free
// is refused, so a few stalled peers cannot take the whole budget from the healthy ones.
func (a *memoryAccount) tryCharge(size int) bool {
	used, total := a.charge(size)
	previouslyUsed, previouslyFree := used-int64(size), a.budget.totalBytes-total+int64(size)
	if used <= a.budget.reservedBytes ||
		total <= a.budget.totalBytes && previouslyUsed <= min(a.budget.connectionBytes, previouslyFree) {
		return true
	}
	a.refund(size)
	return false
}

// charge grants size bytes unconditionally and returns the new usage of the account and of the budget.
func (a *memoryAccount) charge(size int) (used, total int64) {
	return a.usedBytes.Add(int64(size)), a.budget.usedBytes.Add(int64(size))
}

func (a *memoryAccount) refund(size int) { a.charge(-size) }

func (a *memoryAccount) describeRefusal(class *Error, node layout.NodeIndex, resource string) error {
	return fmt.Errorf("%w: node=%d: %s is full: connectionBytes=%d totalBytes=%d", class, node, resource, a.usedBytes.Load(), a.budget.usedBytes.Load())
}
