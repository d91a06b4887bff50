package s3api

import (
	"slices"
	"time"
)

// Load is what a node tells its peers, so that they throttle an access key that overloads it from there.
type Load struct {
	// ActiveKeyIDs has up to two of the active access keys, which suffice to find one that differs from any other.
	ActiveKeyIDs []string
	IsOverloaded bool
}

// GetLoad returns the node's own load.
func (h *Handler) GetLoad() Load {
	h.throttle.mutex.Lock()
	defer h.throttle.mutex.Unlock()
	h.throttle.adjustLimitsLocked(time.Now())
	return h.throttle.load
}

// HasBusyKey reports whether some access key has enough requests in progress to be throttled.
func (h *Handler) HasBusyKey() bool {
	h.throttle.mutex.Lock()
	defer h.throttle.mutex.Unlock()
	for _, f := range h.throttle.flows {
		if f.peakCount > freeConcurrency {
			return true
		}
	}
	return false
}

// AddPeerLoad takes the load of another node into account. It reports whether that node serves another access key.
func (h *Handler) AddPeerLoad(peer Load) (hasOtherKey bool) {
	t := h.throttle
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(peer.ActiveKeyIDs) == 0 || len(peer.ActiveKeyIDs) == 1 && slices.Equal(peer.ActiveKeyIDs, t.load.ActiveKeyIDs) {
		return false
	}
	t.peerActiveAt, t.isPeerOverloaded = time.Now(), peer.IsOverloaded
	return true
}
