package simulation

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strings"

	"shardwalk/internal/store/erasure"
	"shardwalk/internal/store/object"
	"shardwalk/internal/tools/history"
)

// isScaledBuild is true in the build whose size limits are a few kilobytes (scale_test.go). Large objects are
// frequent there, and rare in the ordinary build, where each costs as much as a whole schedule.
const isScaledBuild = object.MinPartSize < 1<<20

// drawLarge reports whether the next object is large: one in scaledOdds or one in ordinaryOdds, by the build.
func (c *client) drawLarge(scaledOdds, ordinaryOdds int) bool {
	if isScaledBuild {
		return c.cluster.scenario.hasLargeObjects && c.random.IntN(scaledOdds) == 0
	}
	return c.cluster.scenario.hasLargeObjects && c.random.IntN(ordinaryOdds) == 0
}

// newContent returns bytes that no other write has. They are stored inline, in one stripe or in several.
func (c *client) newContent() []byte {
	switch {
	case c.drawLarge(5, 1000):
		return c.newStripedContent()
	case c.drawLarge(8, 100):
		return c.newContentOfSize(object.MaxInlineSize + 1 + c.random.IntN(400))
	default:
		return c.newContentOfSize(8 + c.random.IntN(pick(c.random, 50, 50, 400)))
	}
}

func (c *client) newStripedContent() []byte {
	return c.newContentOfSize(erasure.StripeBufferSize + c.random.IntN(4*erasure.StripeBufferSize))
}

func (w *workload) newContentOfSize(size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], w.contentCount.Add(1))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return content
}

// describeContent returns the value of an object with content, written at once or as one part.
func describeContent(content []byte, isMultipart bool) history.Value {
	if isMultipart {
		return describeParts(content)
	}
	digest := md5.Sum(content)
	return history.Value{ETag: hex.EncodeToString(digest[:]), Size: int64(len(content))}
}

// describeParts returns the value of a multipart object, without the part count in its ETag.
func describeParts(parts ...[]byte) (value history.Value) {
	digests := md5.New()
	for _, part := range parts {
		digest := md5.Sum(part)
		digests.Write(digest[:])
		value.Size += int64(len(part))
	}
	value.ETag = hex.EncodeToString(digests.Sum(nil))
	return value
}

// registerContent records that content is about to be written as value.
func (w *workload) registerContent(content []byte, value history.Value) {
	w.valuesByDigest.Store(describeContent(content, false).ETag, value)
	if w.cluster.scenario.hasRangedReads {
		w.contentsByETag.Store(value.ETag, content)
	}
}

// registerSinglePartCopy records that the content whose MD5 is hexDigest is about to become the only part of an object.
func (w *workload) registerSinglePartCopy(hexDigest string) {
	if written, isKnown := w.valuesByDigest.Load(hexDigest); isKnown {
		digest, _ := hex.DecodeString(hexDigest) // Every key of the map is hexadecimal.
		w.valuesByDigest.Store(describeContent(digest, false).ETag, written)
	}
}

// resolveValue returns the value of the write whose content has etag. A copy of a multipart object has the digest of
// its content as its ETag, and counts as the same value, so that a copy onto itself changes nothing.
func (w *workload) resolveValue(etag string, size int64) history.Value {
	digest, _, _ := strings.Cut(etag, "-")
	if written, isKnown := w.valuesByDigest.Load(digest); isKnown {
		digest = written.(history.Value).ETag
	}
	return history.Value{ETag: digest, Size: size}
}
