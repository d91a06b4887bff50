package s3api

import (
	"errors"
	"hash/maphash"

	"shardwalk/internal/listing/blockapi"
)

const (
	// slotBytes is the memory that an ordinary slot covers: a full page of typical keys. A request that needs more
	// declares it to Handler.documents or Handler.responses, each of which has 1/memoryShare of the node's limit.
	slotBytes   = 384 << 10
	memoryShare = 8
	// A response takes responseFactor times its size, with what it is built from.
	responseFactor = 3
	// The expected size of a class starts at initialResponseSize, which bounds a burst that precedes any response.
	// Each smaller response lowers it by 1/sizeDecayDivisor.
	initialResponseSize = 512 << 10
	sizeDecayDivisor    = 16
	maxResponseClasses  = 1024
)

var errResponseNotAdmitted = errors.New("the response is larger than expected, and its memory is not available")

// responseClass identifies the listings whose responses are expected to have similar sizes.
type responseClass struct{ bucket, operation, blockOperation, maxKeys, delimiter string }

var responseClassSeed = maphash.MakeSeed()

// limitResponse wraps a read that builds its whole response in memory. The size is known only afterwards, so the
// request first waits for the memory that its class has recently needed. If it needs more, and that is not free,
// it discards its response and starts again. A request that waits therefore holds no response.
func (h *Handler) limitResponse(serve func(*request) error) func(*request) error {
	return func(r *request) error {
		class := maphash.Comparable(responseClassSeed, responseClass{
			r.bucket, r.operation.name, r.query.Get(blockapi.OperationParameter), r.query.Get("max-keys"), r.query.Get("delimiter"),
		})
		expectedSize, isKnown := h.responseSizes.Peek(class)
		if !isKnown {
			expectedSize = initialResponseSize
		}
		admitResponse := func(size int) error {
			admittedSize := expectedSize
			if expectedSize = max(size, expectedSize-expectedSize/sizeDecayDivisor); expectedSize <= slotBytes {
				expectedSize = 0
			}
			if expectedSize != admittedSize {
				h.responseSizes.Add(class, expectedSize)
			}
			// The margin of a half bounds the number of repetitions.
			if size > max(slotBytes, admittedSize*3/2) && r.acquireSlot(h.responses, responseFactor*int64(size-admittedSize), false) != nil {
				return errResponseNotAdmitted
			}
			return nil
		}
		for {
			if expectedSize > 0 {
				r.releaseSlotsExcept(h.documents)
				if err := r.acquireSlot(h.responses, responseFactor*int64(expectedSize), true); err != nil {
					return err
				}
			}
			r.admitResponse = admitResponse
			err := serve(r)
			if r.admitResponse = nil; !errors.Is(err, errResponseNotAdmitted) {
				return err
			}
		}
	}
}

// countResponse must precede the status line. Only its first call has an effect.
func (r *request) countResponse(bodySize int) error {
	admitResponse := r.admitResponse
	if r.admitResponse = nil; admitResponse == nil {
		return nil
	}
	return admitResponse(bodySize)
}
