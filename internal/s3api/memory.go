package s3api

import (
	"cmp"
	"errors"
	"hash/maphash"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/s3api/admission"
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
	maxResponseClasses  = 8192

	defaultMemoryLimitBytes = 1536 << 20
	// The XML that passes share gets 1/renderingShare of the node's limit, up to maxRenderingBytes.
	renderingShare, maxRenderingBytes = 12, 128 << 20
)

// GetRenderingBytes returns the memory for shared XML under Options.MemoryLimitBytes. A node sets it as the limit of sendmemory.
func GetRenderingBytes(memoryLimitBytes int64) int64 {
	return min(cmp.Or(memoryLimitBytes, defaultMemoryLimitBytes)/renderingShare, maxRenderingBytes)
}

var errResponseNotAdmitted = errors.New("the response is larger than expected, and its memory is not available")

// responseClass identifies the listings whose responses are expected to have similar sizes.
type responseClass struct{ accessKeyID, bucket, operation, blockOperation, maxKeys, delimiter string }

var responseClassSeed = maphash.MakeSeed()

// limitResponse wraps a read that builds its whole response in memory. The size is not known in advance, so the
// request first waits for the memory that its class has recently needed. If it needs more, and that is not free,
// it discards its response and starts again. A request that waits therefore holds no response.
//
// An expected size of up to initialResponseSize may be only that guess, so a key that holds none does not wait for it behind other keys.
func (h *Handler) limitResponse(serve func(*request) error) func(*request) error {
	return func(r *request) error {
		budget := &responseBudget{handler: h, request: r, class: maphash.Comparable(responseClassSeed, responseClass{
			r.identity.AccessKeyID, r.bucket, r.operation.name, r.query.Get(blockapi.OperationParameter), r.query.Get("max-keys"), r.query.Get("delimiter"),
		})}
		var isKnown bool
		if budget.expectedSize, isKnown = h.responseSizes.Peek(budget.class); !isKnown {
			budget.expectedSize = initialResponseSize
		}
		skipsWait := budget.expectedSize != 0 && budget.expectedSize <= initialResponseSize &&
			h.responses.IsBlockedByOthers(admission.Flow{AccessKeyID: r.identity.AccessKeyID}, responseFactor*initialResponseSize)
		for ; ; skipsWait = false {
			if !skipsWait {
				if err := budget.waitForMemory(); err != nil {
					return err
				}
			}
			r.responseBudget = budget
			err := serve(r)
			if r.responseBudget = nil; !errors.Is(err, errResponseNotAdmitted) {
				return err
			}
		}
	}
}

// responseBudget is the share of Handler.responses that one request holds.
type responseBudget struct {
	handler *Handler
	request *request
	// class is the hash of a responseClass.
	class                      uint64
	expectedSize, admittedSize int
	// isExceeded is set once admitSize has refused the current attempt, whose response may then be incomplete.
	isExceeded bool
}

// waitForMemory starts an attempt. No request waits for memory while it holds an ordinary slot. It takes that slot
// again afterwards, so that the limit of its pool applies to large responses too.
func (b *responseBudget) waitForMemory() error {
	if b.admittedSize, b.isExceeded = b.expectedSize, false; b.expectedSize == 0 {
		return nil
	}
	h, r := b.handler, b.request
	var ordinaryPool *admission.Pool
	for _, held := range r.slots {
		if held.GetPool() != h.documents && held.GetPool() != h.responses {
			ordinaryPool = held.GetPool()
		}
	}
	r.releaseSlotsExcept(h.documents)
	if err := r.acquireSlot(h.responses, responseFactor*int64(b.expectedSize), true); err != nil || ordinaryPool == nil {
		return err
	}
	// At the end of the queue, the request would keep its memory idle for a whole second wait.
	r.isReadmitted = true
	defer func() { r.isReadmitted = false }()
	return r.acquireSlot(ordinaryPool, 0, true)
}

// admitSize reports whether the response may have size bytes. It does not wait.
func (b *responseBudget) admitSize(size int) bool {
	// The margin of a half bounds the number of repetitions.
	if !b.isExceeded && size > max(slotBytes, b.admittedSize*3/2) {
		b.isExceeded = b.request.acquireSlot(b.handler.responses, responseFactor*int64(size-b.admittedSize), false) != nil
		b.admittedSize = size
	}
	return !b.isExceeded
}

// countResponse must precede the status line. Only its first call has an effect.
func (r *request) countResponse(bodySize int) error {
	budget := r.responseBudget
	if r.responseBudget = nil; budget == nil {
		return nil
	}
	previousSize := budget.expectedSize
	if budget.expectedSize = max(bodySize, previousSize-previousSize/sizeDecayDivisor); budget.expectedSize <= slotBytes {
		budget.expectedSize = 0
	}
	if budget.expectedSize != previousSize {
		budget.handler.responseSizes.Add(budget.class, budget.expectedSize)
	}
	if !budget.admitSize(bodySize) {
		return errResponseNotAdmitted
	}
	return nil
}
