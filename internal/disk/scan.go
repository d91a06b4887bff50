package disk

import (
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/rangedigest"
	"shardwalk/internal/record"
)

// In a walk or a comparison of all records, each disk widens the request to whole ranges (range_digests.go) where it
// can. One disk reads those, and sends the requested records with the digest of all that it read. The others send the
// digest that they maintain.
// Equal digests mean equal records, wherever either disk cut its ranges, so the run is then the answer of both.

const (
	// Below a limit of minRangeScanLimit, or a sixteenth of a range, a quorum of plain scans costs less than one widened scan.
	minRangeScanLimit = 16
	// maxSpanBytes keeps a large range of long keys out of a reply.
	maxSpanBytes = 4 * maxRunBytes
)

// withRanges calls read with the disk's digests and the view that they belong to, unless they cannot answer request.
func (d *Disk) withRanges(request *diskapi.ScanRequest, read func(*rangedigest.Table, rangedigest.Query, *view)) {
	if request.Start < objectsStart || request.Start >= request.End || request.End > objectsEnd {
		return
	}
	d.digests.mutex.Lock()
	defer d.digests.mutex.Unlock()
	if ranges, current := d.digests.ranges, d.view.Load(); ranges != nil && !current.state.Handoff.HasOutOfRangeKeys {
		level := max(ranges.GetLevel(), rangedigest.Level(request.DigestLevel))
		read(ranges, rangedigest.Query{Start: request.Start, End: request.End, RecordCount: request.Limit, Level: level}, current)
	}
}

// findSpan returns the ranges from the one that contains the request's start up to its end or its limit, and the
// view that their digest belongs to. The view is nil if the request needs a plain scan. It sets result.DigestLevel.
func (d *Disk) findSpan(request *diskapi.ScanRequest, result *diskapi.ScanResult) (span rangedigest.Span, spanView *view) {
	if len(request.Delimiter) > 0 || request.Limit < minRangeScanLimit {
		return span, nil
	}
	d.withRanges(request, func(ranges *rangedigest.Table, query rangedigest.Query, current *view) {
		if result.DigestLevel = int8(ranges.GetLevel()); request.Limit < query.Level.GetMeanRecordCount()/16 {
			return
		}
		if span = ranges.FindSpan(query, maxRunBytes); span.KeyBytes <= maxSpanBytes {
			spanView = current
		}
	})
	return span, spanView
}

// readRangeDigest answers a scan from memory, without blocking, and reports whether it could.
func (d *Disk) readRangeDigest(request *diskapi.ScanRequest) (result diskapi.ScanResult, isAnswered bool) {
	span, current := d.findSpan(request, &result)
	if current == nil || !current.isVoting && !request.AllowsNonVoting || d.containError(nil) != nil {
		return diskapi.ScanResult{}, false
	}
	// The digests have no unsynced change.
	result.State, result.Cursor, result.Next = current.getState(request.Start), current.getCursor(), min(span.End, request.End)
	result.Digest, result.IsFromMemory, result.ContestedKeys = span.Encode(), true, d.getContestedKeys(current, request.Start, result.Next)
	return result, true
}

// scan answers a ScanRequest from the index. The result's Run is appended to buffer[:0].
func (d *Disk) scan(request *diskapi.ScanRequest, buffer []byte) (diskapi.ScanResult, error) {
	if request.FindsDeletedSpan {
		return d.findDeletedSpan(request)
	}
	start := time.Now()
	result := diskapi.ScanResult{Run: buffer[:0], Next: request.End}
	readStart, readEnd, readRun := min(request.Start, request.End), request.End, d.readRun
	if request.ComparesDigests {
		if span, current := d.findSpan(request, &result); current != nil {
			readStart, readEnd, readRun, result.Next = span.Start, span.End, d.readSpan, min(span.End, request.End)
		}
	}
	err := d.readIndex(newRecordBounds(readStart, readEnd), func(index reader) error {
		if !request.AllowsNonVoting && !index.view.isVoting {
			return diskapi.ErrNotVoting
		}
		result.State, result.Cursor = index.view.getState(request.Start), index.cursor
		recordCount := readRun(index, request, &result)
		d.metrics.scannedRecords.Add(float64(recordCount))
		if result.RangeDigest == "" {
			readEnd = result.Next
		}
		d.noteDeletionMarkers(index.Iterator, recordCount, readStart, readEnd)
		result.ContestedKeys = d.getContestedKeys(index.view, request.Start, result.Next)
		for _, change := range index.view.unsyncedChanges {
			if request.Start <= change.Key && change.Key < result.Next {
				result.UnsyncedKeys = append(result.UnsyncedKeys, change.Key)
			}
		}
		return nil
	})
	d.finishRead(start)
	result.Elapsed = time.Since(start)
	return result, err
}

// readRun fills result.Run up to the request's limit, and lowers result.Next if records remain.
func (d *Disk) readRun(index reader, request *diskapi.ScanRequest, result *diskapi.ScanResult) (recordCount int) {
	writer := record.RunWriter{Run: result.Run}
	rollup := record.Rollup{Offset: max(request.DelimiterOffset, 0), Delimiter: request.Delimiter}
	valid := index.First()
	for ; valid && recordCount < max(request.Limit, 1) && len(writer.Run) < maxRunBytes; recordCount++ {
		key, value := index.Key()[1:], index.Value()
		if isHidden(d, index.view, key) {
			valid, recordCount = index.Next(), recordCount-1
			continue
		}
		writer.Add(key, value)
		if prefix := rollup.FindCommonPrefix(key); prefix != nil && record.GetEncodedKind(value).IsLive() {
			valid = index.SeekGE(keyspace.Record.EncodeKey(record.PrefixEnd(record.Key(prefix))))
		} else {
			valid = index.Next()
		}
	}
	if result.Run = writer.Run; valid {
		result.Next = record.Key(index.Key()[1:])
	}
	return recordCount
}

// readSpan fills result.Run with the requested ones of all records in the iterator's bounds. It computes
// result.RangeDigest from the index, so a maintained digest counts only where a real scan confirms it.
func (d *Disk) readSpan(index reader, request *diskapi.ScanRequest, result *diskapi.ScanResult) (recordCount int) {
	var sum rangedigest.Sum
	writer := record.RunWriter{Run: result.Run}
	for valid := index.First(); valid; valid = index.Next() {
		key, value := index.Key()[1:], index.Value()
		if isHidden(d, index.view, key) {
			continue
		}
		sum = sum.Add(d.digests.seed.SumRecord(key, value))
		if (len(writer.Run) > 0 || string(key) >= string(request.Start)) && string(key) < string(request.End) {
			writer.Add(key, value)
		}
	}
	result.Run, result.RangeDigest = writer.Run, sum.Encode()
	return sum.GetRecordCount()
}
