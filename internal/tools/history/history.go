// Package history records what S3 clients sent and received, and checks the
// record against the guarantees G1 to G5 of docs/user/guarantees.md.
//
// The package performs no I/O and reads no clock. A reported violation holds
// for every order in which concurrent requests could have taken effect, and
// for every outcome of the writes that failed.
//
// All times are durations since the start of the run, on one monotonic clock.
// Every bucket must be empty when the history starts.
package history

import (
	"fmt"
	"time"
)

// History is the complete record of one run.
type History struct {
	Operations []Operation `json:"operations"`
	Passes     []Pass      `json:"passes"`
	// Entries holds each distinct listing entry once. Pages refer to it by
	// index, because a run lists the same entries thousands of times.
	Entries []Entry `json:"entries"`
	Phases  []Phase `json:"phases"`
	// Versions are the requests for one versioned bucket.
	Versions []VersionOperation `json:"versions,omitempty"`
}

// Value identifies the content of an object. The zero Value means that the
// key is absent. Two Puts of one key must write different Values.
type Value struct {
	ETag string `json:"etag,omitempty"`
	Size int64  `json:"size,omitempty"`
}

// IsAbsent reports whether v is the zero Value.
func (v Value) IsAbsent() bool { return v == Value{} }

func (v Value) String() string {
	if v.IsAbsent() {
		return "absent"
	}
	return fmt.Sprintf("etag=%s size=%d", v.ETag, v.Size)
}

// Request holds the timing and the outcome of one request.
type Request struct {
	Call     time.Duration `json:"call"`
	Return   time.Duration `json:"return"`
	Endpoint int           `json:"endpoint"`
	// Error is empty if the request succeeded. A 404 for a read is a success.
	Error string `json:"error,omitempty"`
	// Status is the HTTP status of an error response, or 0 if there was none.
	Status int `json:"status,omitempty"`
	// MayFail exempts the request from the expectation of its phase, for
	// example because it races with the deletion of its bucket.
	MayFail bool `json:"may_fail,omitempty"`
}

// Succeeded reports whether the request was acknowledged.
func (r Request) Succeeded() bool { return r.Error == "" }

// Kind is the effect of an Operation on its key.
type Kind string

// The kinds of Operation.
const (
	Put    Kind = "put"
	Delete Kind = "delete"
	Read   Kind = "read"
)

// Operation is one request for one key. A failed Put or Delete is
// indeterminate: it may take effect at any time after its call, or never. But it
// cannot replace a write that was called more than CloseDelay after its return (I10).
type Operation struct {
	Request
	Kind Kind `json:"kind"`
	// Method names the S3 request, for reports only.
	Method string `json:"method,omitempty"`
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// Value is what a Put wrote or a Read returned.
	Value Value `json:"value,omitzero"`
	// Unsent marks a failed write that certainly had no effect, for example
	// because the connection was refused.
	Unsent bool `json:"unsent,omitempty"`
	// CloseDelay bounds the time that the store needs to learn that the client has abandoned a write.
	CloseDelay time.Duration `json:"close_delay,omitempty"`
	// IsRewrite marks a Read that also wrote its Value again, as a copy onto itself does. I10 protects it like a Put.
	IsRewrite bool `json:"is_rewrite,omitempty"`
	// Source is set for a conditional write. It is the value that the write must replace, and absent for If-None-Match: *.
	Source *Value `json:"source,omitempty"`
	// Rejection is 404, 409 or 412 for a conditional write that must never take effect (I25). Its request has succeeded.
	Rejection int `json:"rejection,omitempty"`
	// Corruption describes how a successful response differed from the bytes
	// that were written.
	Corruption string `json:"corruption,omitempty"`
}

// Entry is a key or a common prefix in a listing.
type Entry struct {
	Name     string `json:"name"`
	Value    Value  `json:"value,omitzero"`
	IsPrefix bool   `json:"is_prefix,omitempty"`
}

// Pass is a listing request without a token, followed by the requests that
// continued it with tokens. Each request with a V1 marker or start-after is a
// Pass of its own, since it must be fresh by itself.
type Pass struct {
	Bucket     string `json:"bucket"`
	Prefix     string `json:"prefix,omitempty"`
	Delimiter  string `json:"delimiter,omitempty"`
	StartAfter string `json:"start_after,omitempty"`
	// Method names the S3 request, for reports only.
	Method string `json:"method,omitempty"`
	// Pages holds every request in order, failed ones included.
	Pages []Page `json:"pages"`
	// Complete is true if the last page was not truncated.
	Complete bool `json:"complete,omitempty"`
	// NextMarker is the V1 marker of a truncated pass, if the server sent one.
	NextMarker string `json:"next_marker,omitempty"`
}

// Page is one request of a Pass.
type Page struct {
	Request
	// EntryIndexes index History.Entries, in the order of the response, with
	// keys and common prefixes merged.
	EntryIndexes []uint32 `json:"entries,omitempty"`
	// Source says which mechanism served the page, for reports only.
	Source string `json:"source,omitempty"`
	// CorruptedToken marks a request that sent an altered token on purpose.
	// Its entries are ignored, and it does not advance the pass.
	CorruptedToken bool `json:"corrupted_token,omitempty"`
}

// Expectation says what the store must do during a Phase.
type Expectation string

// The values of Expectation. The zero value requires safety only.
const (
	// Available requires writes, reads and listings to succeed.
	Available Expectation = "available"
	// ListingsRefused requires every listing to fail with 503.
	ListingsRefused Expectation = "listings-refused"
	// AllRefused requires every listing, read and write to fail with 503.
	AllRefused Expectation = "all-refused"
	// Readable requires a successful read of every key that is requested.
	Readable Expectation = "readable"
)

// Phase is an interval during which the injected faults did not change.
type Phase struct {
	Name        string        `json:"name"`
	Start       time.Duration `json:"start"`
	End         time.Duration `json:"end"`
	Expectation Expectation   `json:"expectation,omitempty"`
	// FaultyEndpoints are exempt from the expectation Available.
	FaultyEndpoints []int `json:"faulty_endpoints,omitempty"`
	// SkewedClocks suspends the token lifetime check, which assumes clocks
	// within 30 s of each other.
	SkewedClocks bool `json:"skewed_clocks,omitempty"`
}

func (p Phase) contains(request Request) bool {
	return p.Start <= request.Call && request.Return <= p.End
}
