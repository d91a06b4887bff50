package s3api

import (
	"crypto/md5"
	"time"

	"shardwalk/internal/store/object"
)

// limitWrite makes a small upload wait for a slot of h.writes once its body has arrived, so that a slow client holds none.
func (h *Handler) limitWrite(r *request, body *object.Body) {
	if body.Size < 0 || body.Size > object.MaxInlineSize {
		return
	}
	verifyBody := body.Finish
	body.Finish = func(actualMD5 [md5.Size]byte) (object.Checksum, error) {
		checksum, err := verifyBody(actualMD5)
		if err == nil {
			err = r.acquireSlot(h.writes, 1, true)
		}
		return checksum, err
	}
}

// SetWriteLimit bounds the small uploads that are at the disks. The others wait, in fair order between access keys.
// It returns the number of both kinds together.
func (h *Handler) SetWriteLimit(limit int) (writeCount int) {
	h.writes.mutex.Lock()
	defer h.writes.mutex.Unlock()
	heldCount := len(h.writes.slots) - len(h.writes.free)
	writeCount, h.writes.freeBytes = heldCount+h.writes.queueLength, int64(limit-heldCount)
	h.writes.grantSlotsLocked()
	return writeCount
}

// HasListings reports whether the node has served a listing within about activityTimeout.
func (h *Handler) HasListings() bool {
	h.throttle.mutex.Lock()
	defer h.throttle.mutex.Unlock()
	for id, f := range h.throttle.flows {
		if id.isListing && (f.requestCount > 0 || time.Since(f.activeAt) < activityTimeout) {
			return true
		}
	}
	return false
}
