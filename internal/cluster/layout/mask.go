package layout

import (
	"iter"
	"math/bits"
)

// DiskMask is a subset of the disks of one set.
type DiskMask uint32

// AllDisks returns the mask of every disk in a set.
func (l *Layout) AllDisks() DiskMask { return DiskMask(uint64(1)<<l.shape.SetSize - 1) }

// With returns the mask with index added.
func (m DiskMask) With(index DiskIndex) DiskMask { return m | 1<<index }

// Without returns the mask with index removed.
func (m DiskMask) Without(index DiskIndex) DiskMask { return m &^ (1 << index) }

// Has reports whether the mask contains index.
func (m DiskMask) Has(index DiskIndex) bool { return m&(1<<index) != 0 }

// Count returns the number of disks in the mask.
func (m DiskMask) Count() int { return bits.OnesCount32(uint32(m)) }

// All yields the disks in ascending order.
func (m DiskMask) All() iter.Seq[DiskIndex] {
	return func(yield func(DiskIndex) bool) {
		for remaining := uint32(m); remaining != 0; remaining &= remaining - 1 {
			if !yield(DiskIndex(bits.TrailingZeros32(remaining))) {
				return
			}
		}
	}
}
