// Package keyfilter is a Bloom filter of bounded size. It never misses a key that was added. With fewer bits for
// each key its false positives rise gradually: under 1% at 20 bits, 7% at 6 and 40% at 2.
package keyfilter

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// bitsPerKey leaves room for growth.
	bitsPerKey = 20
	// A filter is sized for at least minKeyCount.
	minKeyCount = 1 << 16
	// maxProbeCount indexes of a bit, each of 6 bits, fit in the half of a hash that does not select the word.
	maxProbeCount = 5
)

// Filter keeps the bits of one key in one word, so a test costs one cache miss. It is safe for concurrent use.
type Filter struct {
	words      []atomic.Uint64
	probeCount uint64
	// keyCount is the expected number of keys when the filter was created, plus the later ones.
	keyCount atomic.Uint64
}

func computeWordCount(keyCount uint64, maxBytes int64) uint64 {
	return min(max(keyCount, minKeyCount)*bitsPerKey/64, uint64(maxBytes)/8)
}

// New returns a filter for keyCount calls of AddExisting. It takes at most maxBytes, which is at least 8.
func New(keyCount uint64, maxBytes int64) *Filter {
	wordCount := computeWordCount(keyCount, maxBytes)
	// The fewest false positives need about half as many probes as a key has bits.
	filter := &Filter{words: make([]atomic.Uint64, wordCount), probeCount: min(max(36*wordCount/max(keyCount, 1), 1), maxProbeCount)}
	filter.keyCount.Store(keyCount)
	return filter
}

func (f *Filter) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	for index := range f.probeCount {
		mask |= 1 << (hash >> (6 * index) & 63)
	}
	return &f.words[(hash>>32)*uint64(len(f.words))>>32], mask
}

// AddExisting adds one of the keys that were counted for New.
func (f *Filter) AddExisting(key []byte) {
	word, mask := f.locateBits(xxh3.Hash(key))
	word.Or(mask)
}

// Add adds a key that may be new.
func (f *Filter) Add(key string) {
	if word, mask := f.locateBits(xxh3.HashString(key)); word.Or(mask)&mask != mask {
		f.keyCount.Add(1)
	}
}

// IsAbsent reports whether key has certainly not been added.
func (f *Filter) IsAbsent(key string) bool {
	word, mask := f.locateBits(xxh3.HashString(key))
	return word.Load()&mask != mask
}

// IsWorthRebuilding reports whether a new filter of keyCount keys would have a quarter more bits for each. One that
// has reached maxBytes gains only from the keys that no longer exist.
func (f *Filter) IsWorthRebuilding(keyCount uint64, maxBytes int64) bool {
	return float64(computeWordCount(keyCount, maxBytes))*float64(f.keyCount.Load()) > 1.25*float64(len(f.words))*float64(keyCount)
}
