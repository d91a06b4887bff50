package disk

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// In a walk, each disk widens the request to whole ranges (range_digests.go) where it can. One disk reads those, and
// sends the requested records with the digest of all that it read. The others send the digest that they maintain.
// Equal digests mean equal records, wherever either disk cut its ranges, so the run is then the answer of both.

// minRangeScanLimit is the limit below which a quorum of plain scans reads fewer records than one widened scan.
const minRangeScanLimit = meanRangeRecords / 4

// rangeSpan is a sequence of whole ranges.
type rangeSpan struct {
	start, end record.Key
	recordSum
}

func (s recordSum) encode() string {
	return string(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(binary.AppendUvarint(make([]byte, 0, 32), uint64(s.count)), s.high), s.low))
}

// findSpan returns the ranges from the one that contains the request's start up to its end or its limit, and the
// view that their digest belongs to. The view is nil if the request needs a plain scan.
func (d *Disk) findSpan(request *diskapi.ScanRequest) (rangeSpan, *view) {
	if len(request.Delimiter) > 0 || request.Limit < minRangeScanLimit || request.AllowsNonVoting ||
		request.Start < objectsStart || request.Start >= request.End || request.End > objectsEnd {
		return rangeSpan{}, nil
	}
	d.digests.mutex.Lock()
	defer d.digests.mutex.Unlock()
	ranges, current := d.digests.ranges, d.view.Load()
	if ranges == nil || current.state.Handoff.HasForeignKeys {
		return rangeSpan{}, nil
	}
	ranges.applyDeferred() // None of them starts a range.
	first := ranges.findRange(request.Start)
	span, runBytes := rangeSpan{start: first.start, end: objectsEnd}, 0
	ranges.AscendGreaterOrEqual(first, func(next *digestRange) bool {
		if next.start >= request.End || span.count >= first.count+request.Limit || runBytes >= maxRunBytes {
			span.end = next.start
			return false
		}
		span.recordSum, runBytes = span.add(next.recordSum), runBytes+next.count*len(next.start)
		return true
	})
	return span, current
}

// readRangeDigest answers a scan from memory, without blocking, and reports whether it could.
func (d *Disk) readRangeDigest(request *diskapi.ScanRequest) (diskapi.ScanResult, bool) {
	span, current := d.findSpan(request)
	if current == nil || !current.isVoting || d.containError(nil) != nil {
		return diskapi.ScanResult{}, false
	}
	// The digests have no unsynced change.
	return diskapi.ScanResult{
		State: current.getState(request.Start), Cursor: current.getCursor(), Next: min(span.end, request.End), Digest: span.encode(), IsFromMemory: true,
		ContestedKeys: d.getContestedKeys(current, request.Start, min(span.end, request.End)),
	}, true
}

// scan answers a ScanRequest from the index. The result's Run is appended to buffer[:0].
func (d *Disk) scan(request *diskapi.ScanRequest, buffer []byte) (diskapi.ScanResult, error) {
	start := time.Now()
	result := diskapi.ScanResult{Run: buffer[:0], Next: request.End}
	bounds, readRun := newRecordBounds(min(request.Start, request.End), request.End), d.readRun
	if request.ComparesDigests {
		if span, current := d.findSpan(request); current != nil {
			bounds, readRun, result.Next = newRecordBounds(span.start, span.end), d.readSpan, min(span.end, request.End)
		}
	}
	err := d.readIndex(bounds, func(index reader) error {
		if !request.AllowsNonVoting && !index.view.isVoting {
			return diskapi.ErrNotVoting
		}
		result.State, result.Cursor = index.view.getState(request.Start), index.cursor
		d.metrics.scannedRecords.Add(float64(readRun(index, request, &result)))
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
			valid = index.SeekGE(keyspaceRecord.encodeKey(record.PrefixEnd(record.Key(prefix))))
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
	var sum recordSum
	writer := record.RunWriter{Run: result.Run}
	for valid := index.First(); valid; valid = index.Next() {
		key, value := index.Key()[1:], index.Value()
		if isHidden(d, index.view, key) {
			continue
		}
		sum = sum.add(sumRecord(xxh3.HashSeed(key, d.digests.seed), value))
		if (len(writer.Run) > 0 || string(key) >= string(request.Start)) && string(key) < string(request.End) {
			writer.Add(key, value)
		}
	}
	result.Run, result.RangeDigest = writer.Run, sum.encode()
	return sum.count
}
