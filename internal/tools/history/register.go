package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// never is later than every recorded time.
const never = time.Duration(math.MaxInt64)

// interval is a closed range of time.
type interval struct{ start, end time.Duration }

// write is a Put or Delete. Its interval ends when it has certainly taken
// effect, which is never for a failed write that no Read returned.
type write struct {
	interval
	value Value
	// operation is nil for the initial state.
	operation *Operation
	// orderedAt is a time after which every write that starts is a later one.
	orderedAt time.Duration
	// supersededAt is when a later write has certainly replaced this one.
	supersededAt time.Duration
	// visibleUntil is supersededAt, or the end of a later rewrite of another value if that is earlier.
	visibleUntil time.Duration
}

// observation states that a key held value at some instant of the interval.
type observation struct {
	interval
	value Value
}

// register is the history of one key.
type register struct {
	key        string
	operations []*Operation
	// writes is sorted by start. The first is the initial, absent state.
	writes   []write
	reads    observationSet
	listings observationSet
}

// buildRegisters groups operations by bucket and key.
func buildRegisters(operations []Operation) (map[string][]*register, error) {
	type objectName struct{ bucket, key string }
	byName := map[objectName]*register{}
	buckets := map[string][]*register{}
	for index := range operations {
		operation := &operations[index]
		name := objectName{operation.Bucket, operation.Key}
		if byName[name] == nil {
			byName[name] = &register{key: operation.Key}
			buckets[name.bucket] = append(buckets[name.bucket], byName[name])
		}
		byName[name].operations = append(byName[name].operations, operation)
	}
	for bucket, registers := range buckets {
		slices.SortFunc(registers, func(a, b *register) int { return strings.Compare(a.key, b.key) })
		for _, register := range registers {
			if err := register.indexOperations(); err != nil {
				return nil, fmt.Errorf("key %s/%s: %w", bucket, register.key, err)
			}
		}
	}
	return buckets, nil
}

func (r *register) indexOperations() error {
	slices.SortStableFunc(r.operations, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	for _, operation := range r.operations {
		if operation.Kind == Read && operation.Succeeded() {
			r.reads.add(observation{interval{operation.Call, operation.Return}, operation.Value})
		} else if value, isKnown := operation.getImpliedRead(); isKnown {
			r.reads.add(observation{interval{operation.Call, operation.Return}, value})
		}
	}
	r.writes = []write{{interval: interval{-1, -1}, orderedAt: -1}}
	written := map[Value]bool{}
	for _, operation := range r.operations {
		if operation.Kind == Read || operation.Unsent || operation.Rejection != 0 {
			continue
		}
		next := write{interval: interval{operation.Call, never}, operation: operation}
		// A conditional delete of an absent key writes nothing, so it supersedes no failed write.
		if operation.Succeeded() && (operation.Kind == Put || operation.Source == nil) {
			next.end = operation.Return
		}
		switch operation.Kind {
		case Put:
			if operation.Value.IsAbsent() || written[operation.Value] {
				return fmt.Errorf("the put at %v has an empty or repeated value (%v)", operation.Call, operation.Value)
			}
			written[operation.Value] = true
			next.value = operation.Value
			next.end = max(next.start, min(next.end, r.reads.getFirstEnd(next.value)))
		case Delete:
		default:
			return fmt.Errorf("the operation at %v has the unknown kind %q", operation.Call, operation.Kind)
		}
		next.orderedAt = min(next.end, operation.Return+operation.CloseDelay)
		r.writes = append(r.writes, next)
	}
	r.computeSupersededTimes()
	return nil
}

func (r *register) computeSupersededTimes() {
	// earliestEnds[i] is the earliest end among writes[i:].
	earliestEnds := make([]time.Duration, len(r.writes)+1)
	earliestEnds[len(r.writes)] = never
	for index, current := range slices.Backward(r.writes) {
		earliestEnds[index] = min(current.end, earliestEnds[index+1])
	}
	for index := range r.writes {
		r.writes[index].supersededAt = earliestEnds[r.countWritesStartedBy(r.writes[index].orderedAt)]
		r.writes[index].visibleUntil = r.writes[index].supersededAt
	}
	for _, operation := range r.operations {
		if !operation.IsRewrite || !operation.Succeeded() || operation.Value.IsAbsent() {
			continue
		}
		for index := range r.writes {
			if earlier := &r.writes[index]; earlier.orderedAt < operation.Call && earlier.value != operation.Value {
				earlier.visibleUntil = min(earlier.visibleUntil, operation.Return)
			}
		}
	}
}

func (r *register) countWritesStartedBy(limit time.Duration) int {
	count, _ := slices.BinarySearchFunc(r.writes, limit, func(candidate write, limit time.Duration) int {
		if candidate.start <= limit {
			return -1
		}
		return 1
	})
	return count
}

// canHold reports whether the key can have held a matching value at some
// instant of window.
func (r *register) canHold(window interval, matches func(Value) bool) bool {
	for _, candidate := range slices.Backward(r.writes[:r.countWritesStartedBy(window.end)]) {
		if candidate.visibleUntil >= window.start && matches(candidate.value) {
			return true
		}
	}
	return false
}

// describeOperations formats the last operations that began by limit.
func (r *register) describeOperations(limit time.Duration) string {
	const maxLineCount = 12
	var lines []string
	for _, operation := range slices.Backward(r.operations) {
		if operation.Call > limit || (operation.Kind == Read && !operation.Succeeded()) || operation.Unsent {
			continue
		}
		lines = append(lines, describeOperation(operation))
		if len(lines) == maxLineCount {
			break
		}
	}
	slices.Reverse(lines)
	return strings.Join(lines, "")
}

// describeFailedWrite formats the last write that could explain illegal, if it failed and was superseded.
func (r *register) describeFailedWrite(illegal observation) string {
	if r.canHold(illegal.interval, func(value Value) bool { return value == illegal.value }) {
		return ""
	}
	for _, operation := range slices.Backward(r.operations) {
		isIndeterminate := operation.Kind != Read && !operation.Succeeded() && !operation.Unsent
		if isIndeterminate && operation.Call <= illegal.end && operation.Value == illegal.value {
			return "\n  this failed write may have replaced a later one (I10):" + describeOperation(operation)
		}
	}
	return ""
}

func describeOperation(operation *Operation) string {
	var condition string
	if operation.Source != nil {
		condition = fmt.Sprintf(" if %v, rejection=%d", *operation.Source, operation.Rejection)
	}
	return fmt.Sprintf("\n    [%v, %v] endpoint %d %s %s: %v%s %s", operation.Call,
		operation.Return, operation.Endpoint, operation.Kind, operation.Method, operation.Value, condition, operation.Error)
}

// observationSet keeps the observations of one key that constrain the order of
// its writes. A present value is written once, so all its observations are
// implied by two: the one that ends first and the one that starts last.
type observationSet struct {
	present map[Value]*extremeIntervals
	absent  []interval
}

type extremeIntervals struct{ firstToEnd, lastToStart interval }

func (s *observationSet) add(next observation) {
	if next.value.IsAbsent() {
		s.absent = append(s.absent, next.interval)
		return
	}
	extremes := s.present[next.value]
	if extremes == nil {
		if s.present == nil {
			s.present = map[Value]*extremeIntervals{}
		}
		s.present[next.value] = &extremeIntervals{next.interval, next.interval}
		return
	}
	if next.end < extremes.firstToEnd.end {
		extremes.firstToEnd = next.interval
	}
	if next.start > extremes.lastToStart.start {
		extremes.lastToStart = next.interval
	}
}

func (s *observationSet) iterate(yield func(observation) bool) {
	for _, window := range s.absent {
		if !yield(observation{interval: window}) {
			return
		}
	}
	for value, extremes := range s.present {
		if !yield(observation{extremes.firstToEnd, value}) || !yield(observation{extremes.lastToStart, value}) {
			return
		}
	}
}

// getFirstEnd returns the earliest time by which value had been observed.
func (s *observationSet) getFirstEnd(value Value) time.Duration {
	if extremes := s.present[value]; extremes != nil {
		return extremes.firstToEnd.end
	}
	return never
}

// mergeObservations returns observations that imply all those of sets.
func mergeObservations(sets ...*observationSet) *observationSet {
	merged := &observationSet{}
	for _, set := range sets {
		for next := range set.iterate {
			merged.add(next)
		}
	}
	// An absent interval that contains another is implied by it.
	slices.SortFunc(merged.absent, func(a, b interval) int {
		return cmp.Or(cmp.Compare(a.end, b.end), cmp.Compare(b.start, a.start))
	})
	minimal := merged.absent[:0]
	for _, candidate := range merged.absent {
		if len(minimal) == 0 || candidate.start > minimal[len(minimal)-1].start {
			minimal = append(minimal, candidate)
		}
	}
	merged.absent = minimal
	return merged
}
