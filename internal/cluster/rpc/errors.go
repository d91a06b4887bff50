package rpc

import (
	"errors"
	"fmt"

	"shardwalk/internal/cluster/layout"
)

// Code classifies an error across the wire. Codes 1 to 19 belong to this package, 20 to 49 to diskapi,
// 50 to 59 to quorum, and 60 to 79 to the listing packages.
type Code uint16

// Error is an error that keeps its class across the wire: errors.Is compares codes.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an *Error with the same code.
func (e *Error) Is(target error) bool {
	other, isRPCError := target.(*Error)
	return isRPCError && other.Code == e.Code
}

// Errors of the transport. After ErrUnreachable or ErrTimeout the call may or may not have been executed.
var (
	ErrInternal    = &Error{1, "internal error"}
	ErrUnreachable = &Error{2, "node is unreachable"}
	ErrTimeout     = &Error{3, "call timed out"}
	ErrOverloaded  = &Error{4, "node is overloaded"}
	ErrBadRequest  = &Error{5, "malformed call"}
)

// ToWireError returns the form in which err reaches the caller: its full text, with the code of the
// *Error that it wraps or else that of ErrInternal.
func ToWireError(err error) *Error {
	if coded, found := errors.AsType[*Error](err); found {
		return &Error{coded.Code, err.Error()}
	}
	return &Error{ErrInternal.Code, err.Error()}
}

func newBadRequestError(method MethodID, cause any) error {
	return fmt.Errorf("%w: method=%d: %v", ErrBadRequest, method, cause)
}

func newUnreachableError(node layout.NodeIndex, cause error) error {
	return fmt.Errorf("%w: node=%d: %v", ErrUnreachable, node, cause)
}
