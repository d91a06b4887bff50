package mirror

import "sync/atomic"

// sizeSetBits is a prime, so that round sizes do not collide.
const sizeSetBits = 4_194_301

// sizeSet is a set of sizes in constant memory, which may also contain sizes that were not added. It is safe for concurrent use.
type sizeSet [sizeSetBits/64 + 1]atomic.Uint64

func (s *sizeSet) locate(size int64) (word *atomic.Uint64, mask uint64) {
	index := uint64(size) % sizeSetBits
	return &s[index/64], 1 << (index % 64)
}

func (s *sizeSet) add(size int64) {
	word, mask := s.locate(size)
	word.Or(mask)
}

func (s *sizeSet) contains(size int64) bool {
	word, mask := s.locate(size)
	return word.Load()&mask != 0
}
