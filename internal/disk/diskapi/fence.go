package diskapi

import "fmt"

// FenceError is ErrBucketFenced with its numbers. They do not survive a call to another node.
type FenceError struct{ Generation, Fence uint64 }

func (e *FenceError) Error() string {
	return fmt.Sprintf("%v: generation=%d, fence=%d", ErrBucketFenced, e.Generation, e.Fence)
}

func (e *FenceError) Unwrap() error { return ErrBucketFenced }

// CheckFence returns a *FenceError if fence covers the generation of a bucket. Generation zero is never covered.
func CheckFence(generation, fence uint64) error {
	if generation != 0 && generation <= fence {
		return &FenceError{generation, fence}
	}
	return nil
}
