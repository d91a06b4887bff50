package mirror

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"shardwalk/internal/mirror/storage"
)

// numberSetBits is a prime, so that round sizes do not collide.
const numberSetBits = 4_194_301

// numberSet is a set in constant memory, which may also contain numbers that were not added. It is safe for concurrent use.
type numberSet [numberSetBits/64 + 1]atomic.Uint64

func (s *numberSet) locate(number uint64) (word *atomic.Uint64, mask uint64) {
	index := number % numberSetBits
	return &s[index/64], 1 << (index % 64)
}

func (s *numberSet) add(number uint64) {
	word, mask := s.locate(number)
	word.Or(mask)
}

func (s *numberSet) contains(number uint64) bool {
	word, mask := s.locate(number)
	return word.Load()&mask != 0
}

// vanishedObjects describes the source's objects that vanished before they were copied, perhaps to another name.
// Sizes alone would prevent every delete from a busy bucket of small objects, in which objects of every size vanish.
type vanishedObjects struct {
	// sizesWithoutDigest is the subset of sizes for the objects that are not in digests.
	sizes, sizesWithoutDigest, digests numberSet
}

func shortenDigest(digest storage.Digest) uint64 { return binary.LittleEndian.Uint64(digest[:]) }

func (r *run) noteVanished(object storage.Object) {
	r.vanished.sizes.add(uint64(object.Size))
	if etag, isValid := storage.ParseETag(object.ETag); isValid && etag.PartCount == 0 && r.source.HasOnlyMD5ETags() {
		r.vanished.digests.add(shortenDigest(etag.Digest))
	} else {
		r.vanished.sizesWithoutDigest.add(uint64(object.Size))
	}
}

// mayBeVanished reports whether extra, an object of the destination, may have the content of a vanished object.
func (r *run) mayBeVanished(ctx context.Context, extra storage.Object) bool {
	if !r.vanished.sizes.contains(uint64(extra.Size)) {
		return false
	} else if r.vanished.sizesWithoutDigest.contains(uint64(extra.Size)) {
		return true
	}
	digest := r.copier.FindDestinationDigest(ctx, extra)
	return digest == nil || r.vanished.digests.contains(shortenDigest(*digest))
}
