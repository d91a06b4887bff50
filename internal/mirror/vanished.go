package mirror

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/mirror/storage"
)

const numberSetBits = 1 << 22

// numberSet is a set in constant memory, which may also contain numbers that were not added. It is safe for concurrent use.
type numberSet [numberSetBits / 64]atomic.Uint64

// probeCount bits stand for each number, so that a few thousand numbers cause almost no false match.
const probeCount = 3

func (s *numberSet) locate(number uint64, probeIndex int) (word *atomic.Uint64, mask uint64) {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], number)
	index := xxh3.HashSeed(encoded[:], uint64(probeIndex)) % numberSetBits
	return &s[index/64], 1 << (index % 64)
}

func (s *numberSet) add(number uint64) {
	for probeIndex := range probeCount {
		word, mask := s.locate(number, probeIndex)
		word.Or(mask)
	}
}

func (s *numberSet) contains(number uint64) bool {
	for probeIndex := range probeCount {
		if word, mask := s.locate(number, probeIndex); word.Load()&mask == 0 {
			return false
		}
	}
	return true
}

// contentSet describes objects of the source, which the destination may have under a former name.
// Sizes alone would prevent every delete from a busy bucket of small objects, in which objects of every size vanish.
type contentSet struct {
	// sizesWithoutDigest is the subset of sizes for the objects that are not in digests, and sizesWithUnprovenDigest
	// that for the ETags that only look like an MD5, and for other weak evidence.
	sizes, sizesWithoutDigest, sizesWithUnprovenDigest, digests numberSet
}

// contentMatch is the evidence that an object of the destination has the content of one in a contentSet.
type contentMatch int

const (
	matchNone contentMatch = iota
	// matchUnproven is an equal size, with digests that differ but may be none.
	matchUnproven
	// matchSize is an equal size, without both digests.
	matchSize
	matchDigest
)

func shortenDigest(digest storage.Digest) uint64 { return binary.LittleEndian.Uint64(digest[:]) }

// parseDigest returns nil unless etag has the form of an MD5.
func parseDigest(etag string) *storage.Digest {
	if parsed, isValid := storage.ParseETag(etag); isValid && parsed.PartCount == 0 {
		return &parsed.Digest
	}
	return nil
}

func (s *contentSet) add(object storage.Object, source storage.Side) {
	size, digest := uint64(object.Size), parseDigest(object.ETag)
	if digest == nil {
		s.sizesWithoutDigest.add(size)
	} else if s.digests.add(shortenDigest(*digest)); !source.HasOnlyMD5ETags() && !source.IsDirectory() {
		s.sizesWithUnprovenDigest.add(size)
	}
	s.sizes.add(size)
}

// matchContent calls findDigest, which returns nil for an unknown one, only if the size does not decide.
func (s *contentSet) matchContent(size int64, findDigest func() *storage.Digest) contentMatch {
	if !s.sizes.contains(uint64(size)) {
		return matchNone
	} else if s.sizesWithoutDigest.contains(uint64(size)) {
		return matchSize
	}
	switch digest := findDigest(); {
	case digest == nil:
		return matchSize
	case s.digests.contains(shortenDigest(*digest)):
		return matchDigest
	case s.sizesWithUnprovenDigest.contains(uint64(size)):
		return matchUnproven
	}
	return matchNone
}

// noteUncopied takes a version that is not copied. isGone means that its name has no later one. A busy directory rewrites
// small files of every size all the time, so those cause another listing, but fail no replacement.
func (r *run) noteUncopied(object storage.Object, isGone bool) {
	if uncopied := &r.replacements.uncopied; r.source.IsDirectory() && !isGone && object.Size < startBytes {
		uncopied.sizesWithUnprovenDigest.add(uint64(object.Size))
		uncopied.sizes.add(uint64(object.Size))
	} else {
		uncopied.add(object, r.source)
	}
}

// mayBeVanished reports whether extra, an object of the destination, may have the content of an object
// that vanished before it was copied, perhaps to another name.
func (r *run) mayBeVanished(ctx context.Context, extra storage.Object) bool {
	return r.vanished.matchContent(extra.Size, func() *storage.Digest { return r.copier.FindDestinationDigest(ctx, extra) }) != matchNone
}
