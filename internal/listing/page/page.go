// Package page cuts listing pages out of blocks, for gateways and proxies alike. It performs no I/O: a Source
// supplies the blocks, and a Sink receives the entries. If each block is exact for its range, then following
// the pages lists every name once, in ascending order.
package page

import (
	"context"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/record"
)

// MaxSize is the most entries that a page has.
const MaxSize = 1000

// Request asks for one page.
type Request struct {
	token.Listing
	// After is an exclusive lower bound. Token, if not nil, overrides it.
	After string
	Token *string
	// MaxEntries counts keys and common prefixes. It is capped at MaxSize.
	MaxEntries int
	// ReturnsToken is false for the APIs that continue from the page's last entry.
	ReturnsToken bool
	// ForcesWalk excludes cached blocks.
	ForcesWalk bool
	// AccessKeyID, which may be empty, selects the share of walk slots that the page uses.
	AccessKeyID string
	// WalkLimit, unless it is zero, asks for at most that many concurrent walks, because listings overload the nodes.
	WalkLimit int
	// ReportProgress, which may be nil, is called between the blocks of a page that is still empty.
	ReportProgress func()
}

// GetSize returns the number of entries of a full page.
func (r *Request) GetSize() int { return min(r.MaxEntries, MaxSize) }

// GetRollup returns the rule that groups the listing's keys under common prefixes.
func (r *Request) GetRollup() record.Rollup {
	return record.Rollup{Offset: len(r.Prefix), Delimiter: []byte(r.Delimiter)}
}

// GetEnd returns the position at which the listing is complete.
func (r *Request) GetEnd() string { return GetPrefixEnd(r.Prefix) }

// GetPrefixEnd returns the end of the range of the object names that start with prefix.
func GetPrefixEnd(prefix string) string { return min(record.PrefixEnd(prefix), block.EndOfBucket) }

// GetPositionAfter returns the smallest name that the listing may return after the exclusive bound after.
func (r *Request) GetPositionAfter(after string) string {
	if after < r.Prefix || after == "" {
		return r.Prefix
	}
	// A common prefix that is not greater than the bound is omitted, with all keys under it.
	if commonPrefix := r.GetRollup().FindCommonPrefix([]byte(after)); commonPrefix != nil {
		return max(record.PrefixEnd(string(commonPrefix)), record.Successor(after))
	}
	return record.Successor(after)
}

// Demand describes the part of a page that is still missing.
type Demand struct {
	// Start is the smallest name that is not covered yet. It is less than End, where the listing ends.
	Start, End string
	// EntryCount is the number of missing entries, plus one that tells whether the page is truncated.
	EntryCount int
	// BlockCount is the number of blocks that the page has consumed.
	BlockCount int
}

// Source supplies the blocks of one page.
type Source interface {
	// ReadBlock returns a block that contains demand.Start. It may start earlier, and end before or after demand.End.
	ReadBlock(ctx context.Context, demand Demand) (*block.Block, error)
}

// Sink receives the entries of a page in ascending order.
type Sink interface {
	// AddObjects adds count entries of source, at least one, from the entry at firstIndex on.
	AddObjects(source *block.Block, firstIndex, count int)
	// AddCommonPrefix must not retain prefix.
	AddCommonPrefix(prefix []byte)
	// Reset discards the entries so far.
	Reset()
}

// Result describes the entries that a Sink received.
type Result struct {
	EntryCount  int
	IsTruncated bool
	// LastEntry is the last key or common prefix. It is set on a truncated page, unless that has no entries,
	// which only happens if the request returns a token.
	LastEntry string
	// NextPosition is the smallest name that the page has not covered.
	NextPosition string
}
