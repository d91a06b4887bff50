package journal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrAmbiguous means that two segments fit one position of a journal.
var ErrAmbiguous = errors.New("two journal segments fit the same position")

// Anchor is a position of a journal, with the caller's sequence number there. Segment is zero if its header is not known.
type Anchor struct {
	Position Position
	Sequence uint64
	Segment  Segment
}

// ListForeignFiles returns the names of the segments in directory that do not belong to the journal of anchor, and changes
// nothing. A segment belongs to it if links lead from one to the other, and each BaseSequence is getSequence of the entry before it.
func ListForeignFiles(directory Directory, anchor Anchor, getSequence func(Entry) uint64) (names []string, _ error) {
	list, err := directory.listSegments()
	if err = cmp.Or(err, list.readErr); err != nil {
		return nil, err
	}
	// scanToEnd also returns the sequence number at the end of the segment.
	scanToEnd := func(from Anchor) (scanResult, uint64, error) {
		scanned, err := directory.scanSegment(from.Segment, from.Position)
		if count := len(scanned.entries); count > 0 {
			from.Sequence = getSequence(scanned.entries[count-1])
		}
		return scanned, from.Sequence, cmp.Or(err, scanned.readErr)
	}
	if !anchor.Segment.HasFrames {
		if anchor.Segment, err = list.findSegment(anchor.Position.SegmentNumber, func(Segment) bool { return true }); err != nil {
			return nil, err
		}
	}
	ownSegments := []Segment{anchor.Segment}
	for current := anchor; ; {
		scanned, sequence, err := scanToEnd(current)
		if err == nil && !scanned.isLinked && len(scanned.damagedBlocks) > 0 {
			err = fmt.Errorf("%w: the end of segment %d is damaged", ErrLost, current.Segment.Number)
		}
		if err != nil {
			return nil, err
		} else if !scanned.isLinked {
			break
		}
		next, err := list.findSegment(current.Segment.Number+1, func(candidate Segment) bool { return candidate.BaseSequence == sequence })
		if err != nil {
			return nil, err
		}
		current, ownSegments = getStartAnchor(next), append(ownSegments, next)
	}
	// The earlier segments are only the change log, which may begin anywhere.
	for first := anchor.Segment; ; ownSegments = append(ownSegments, first) {
		first, err = list.findSegment(first.Number-1, func(candidate Segment) bool {
			scanned, sequence, _ := scanToEnd(getStartAnchor(candidate))
			return scanned.isLinked && sequence == first.BaseSequence
		})
		if err != nil {
			break
		}
	}
	for _, segment := range list.intactSegments {
		if !slices.ContainsFunc(ownSegments, func(own Segment) bool { return own.FileIndex == segment.FileIndex }) {
			names = append(names, fmt.Sprintf(fileNameFormat, segment.FileIndex))
		}
	}
	return names, nil
}

func getStartAnchor(segment Segment) Anchor {
	return Anchor{GetStartPosition(segment.Number), segment.BaseSequence, segment}
}

// findSegment returns the only segment with the given number for which isMatch is true.
func (l segmentList) findSegment(number uint64, isMatch func(Segment) bool) (Segment, error) {
	matches := slices.DeleteFunc(slices.Clone(l.intactSegments), func(segment Segment) bool { return segment.Number != number || !isMatch(segment) })
	switch len(matches) {
	case 0:
		return Segment{}, fmt.Errorf("%w: the file of segment %d is missing or has a damaged header", ErrLost, number)
	case 1:
		return matches[0], nil
	}
	return Segment{}, fmt.Errorf("%w: segment %d", ErrAmbiguous, number)
}
