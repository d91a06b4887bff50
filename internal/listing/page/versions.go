package page

import (
	"context"
	"fmt"
	"strings"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/record"
)

// VersionsRequest asks for one page of versions and delete markers. It has no token.
type VersionsRequest struct {
	Request
	// The page starts with the versions of the key After that are older than AfterVersion, which need not exist.
	// None is older than the zero value.
	AfterVersion record.VersionID
}

// GetPositions returns the smallest key that the page may return, and the name from which it reads the entries.
func (r *VersionsRequest) GetPositions() (key, entryName string) {
	if r.AfterVersion.IsNull() || !strings.HasPrefix(r.After, r.Prefix) || r.GetRollup().FindCommonPrefix([]byte(r.After)) != nil {
		key = r.GetPositionAfter(r.After)
		return key, record.EscapeName(key)
	}
	return r.After, record.NewEntryName(r.After, r.AfterVersion)
}

// GetEntryRequest returns the request that describes the page to the source of its entries.
func (r *VersionsRequest) GetEntryRequest() *Request {
	request := r.Request
	if request.Prefix = record.EscapeName(r.Prefix); record.MayMatchEntrySyntax(r.Delimiter) {
		request.Delimiter = "" // The assembly finds the common prefixes by itself.
	}
	return &request
}

// VersionSink receives the entries of a page by ascending key, and newest first within a key.
type VersionSink interface {
	// AddVersion must retain neither key nor summary.
	AddVersion(key []byte, summary *record.Summary, id record.VersionID, isLatest bool)
	// AddCommonPrefix must not retain prefix.
	AddCommonPrefix(prefix []byte)
	// Reset discards the entries so far.
	Reset()
}

// VersionSources supply the blocks of one page of versions. Each block must reflect the writes before its ReadBlock.
type VersionSources struct {
	// Entries is nil for an unversioned bucket.
	Heads, Entries Source
	// EnabledMillis is the bucket's enabling time.
	EnabledMillis int64
}

// VersionsResult describes the entries that a VersionSink received. NextPosition is not set.
type VersionsResult struct {
	Result
	// LastVersion is the version of LastEntry, or zero for a common prefix.
	LastVersion record.VersionID
}

// AssembleVersions writes the page of request to sink. The entries are valid only if it succeeds.
//
// It reads a block of heads, and only then the entries of the same keys. A version gets its entry before its head is
// replaced, and keeps it when it becomes the head again, so no version that exists throughout is missed (G2). Neither
// source is read far beyond the other, so a page of a bucket whose heads are all tombstones passes only its own.
func AssembleVersions(ctx context.Context, request *VersionsRequest, sources VersionSources, sink VersionSink) (VersionsResult, error) {
	a := versionAssembly{request: request, sources: sources, sink: sink, rollup: request.GetRollup(), startTime: time.Now()}
	a.position, a.entryPosition = request.GetPositions()
	for end := request.GetEnd(); a.position < end && a.mayReadBlock(); {
		heads, err := a.readBlock(ctx, sources.Heads, a.position, end)
		if err != nil {
			return VersionsResult{}, err
		}
		limit := min(heads.End, end)
		a.heads, a.hasHead = heads, a.head.Seek(heads, a.position)
		if sources.Entries != nil {
			if err := a.mergeEntries(ctx, record.EscapeName(limit)); err != nil {
				return VersionsResult{}, err
			}
		}
		a.addHeadsBefore(limit)
		a.position = max(a.position, limit)
	}
	return a.result, nil
}

// versionAssembly merges the heads and the entries of one page.
type versionAssembly struct {
	request *VersionsRequest
	sources VersionSources
	sink    VersionSink
	rollup  record.Rollup
	// result.IsTruncated ends the assembly.
	result     VersionsResult
	startTime  time.Time
	blockCount int

	// The keys below position are covered, and so are the entries below entryPosition.
	position, entryPosition string
	// head is the next one of heads to be added, if hasHead is set.
	heads   *block.Block
	head    block.Iterator
	hasHead bool
	// seenKey is the last key of which a head or an entry was read, and seenID the id of the last of those that was not hidden.
	seenKey string
	seenID  record.VersionID
}

// mayReadBlock ends a slow page early, as Assemble does.
func (a *versionAssembly) mayReadBlock() bool {
	if a.result.EntryCount > 0 && a.blockCount > 2*minShortPageBlocks && time.Since(a.startTime) > shortPageTime {
		a.result.IsTruncated = true
	}
	return !a.result.IsTruncated
}

func (a *versionAssembly) readBlock(ctx context.Context, source Source, start, end string) (*block.Block, error) {
	if a.blockCount > 0 && a.result.EntryCount == 0 && a.request.ReportProgress != nil {
		a.request.ReportProgress()
	}
	a.blockCount++
	// One further entry tells whether the page is truncated, and one may be that of AfterVersion.
	return source.ReadBlock(ctx, Demand{Start: start, End: end, EntryCount: a.request.GetSize() - a.result.EntryCount + 2, BlockCount: a.blockCount - 1})
}

// mergeEntries adds the entries below end, each after the heads up to its key.
func (a *versionAssembly) mergeEntries(ctx context.Context, end string) error {
	var entry block.Iterator
	for a.entryPosition = max(a.entryPosition, record.EscapeName(a.position)); a.entryPosition < end && a.mayReadBlock(); {
		entries, err := a.readBlock(ctx, a.sources.Entries, a.entryPosition, end)
		if err != nil {
			return err
		}
		for hasEntry := entry.Seek(entries, a.entryPosition); hasEntry && string(entry.Name) < end && !a.result.IsTruncated; {
			key, id, isEntry := record.ParseEntryName(string(entry.Name))
			if !isEntry {
				return fmt.Errorf("%w: the name %q is not that of a version's entry", record.ErrMalformed, entry.Name)
			}
			if a.addHeadsBefore(record.Successor(key)); key >= a.position {
				if err := a.addEntry(ctx, key, id, &entry); err != nil {
					return err
				}
			}
			if key < a.position { // It is under a common prefix that the page has.
				a.entryPosition = record.EscapeName(a.position)
				hasEntry = entry.Seek(entries, a.entryPosition)
			} else {
				hasEntry = entry.Next()
			}
		}
		a.entryPosition = max(a.entryPosition, min(entries.End, end))
	}
	return nil
}

func (a *versionAssembly) addHeadsBefore(limit string) {
	for a.hasHead && string(a.head.Name) < limit && !a.result.IsTruncated {
		key, summary := string(a.head.Name), a.head.GetSummary()
		var id record.VersionID
		if a.sources.Entries != nil {
			id = record.GetVersionID(&summary, a.sources.EnabledMillis)
		}
		a.hasHead = a.head.Next()
		a.addVersion(key, &summary, id, true)
	}
}

// addEntry hides an entry that is not older than its key's live head: it is that of the head, or of a write that has
// not replaced the head.
func (a *versionAssembly) addEntry(ctx context.Context, key string, id record.VersionID, entry *block.Iterator) error {
	if key == a.seenKey && id.Compare(a.seenID) >= 0 {
		return nil
	}
	// An object is current only as a head. An interrupted removal can leave a key with neither that nor a marker on top.
	isLatest := key != a.seenKey && id.IsMarker
	if isLatest && key == a.request.After && id != a.request.AfterVersion {
		hasNewer, err := a.hasNewerEntry(ctx, key, id)
		if err != nil {
			return err
		}
		isLatest = !hasNewer
	}
	summary := entry.GetSummary()
	a.addVersion(key, &summary, id, isLatest)
	return nil
}

// hasNewerEntry serves a page that continues after a version that has been removed.
func (a *versionAssembly) hasNewerEntry(ctx context.Context, key string, id record.VersionID) (bool, error) {
	var entry block.Iterator
	for start, end := record.EscapeName(key), record.NewEntryName(key, id); start < end; {
		entries, err := a.readBlock(ctx, a.sources.Entries, start, end)
		if err != nil {
			return false, err
		}
		if entry.Seek(entries, start) {
			return string(entry.Name) < end, nil
		}
		start = entries.End
	}
	return false, nil
}

// addVersion adds a version or its key's common prefix, unless the version precedes the page.
func (a *versionAssembly) addVersion(key string, summary *record.Summary, id record.VersionID, isLatest bool) {
	if a.seenKey, a.seenID = key, id; key == a.request.After && id.Compare(a.request.AfterVersion) >= 0 {
		return
	}
	if a.result.EntryCount == a.request.GetSize() {
		a.result.IsTruncated = true
		return
	}
	a.result.EntryCount++
	name := []byte(key)
	commonPrefix := a.rollup.FindCommonPrefix(name)
	if commonPrefix == nil {
		a.sink.AddVersion(name, summary, id, isLatest)
		a.result.LastEntry, a.result.LastVersion = key, id
		return
	}
	a.sink.AddCommonPrefix(commonPrefix)
	a.result.LastEntry, a.result.LastVersion = string(commonPrefix), record.VersionID{}
	a.position = record.PrefixEnd(a.result.LastEntry)
	a.hasHead = a.head.Seek(a.heads, a.position)
}
