package history

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// This file checks the conditional writes of a key (I25). The sweep treats them as plain writes, each with a read of
// its source. That misses a write between the two, so keys with conditions also get a search for a legal order.
//
// The search has only steps that have certainly happened, because each optional one would double it. A failed delete
// instead lets the steps during its lifetime find the key absent, and a failed put that nobody saw explains any 412.

// searchTimeout bounds the search for one key.
const searchTimeout = time.Minute

// getImpliedRead returns the value that the key had at some instant of a conditional write, if its answer shows that.
func (o *Operation) getImpliedRead() (value Value, isKnown bool) {
	switch {
	case o.Source == nil || !o.Succeeded():
		return Value{}, false
	case o.Rejection == 0 && o.Kind == Put:
		return *o.Source, true
	}
	return Value{}, o.Rejection == 0 || o.Rejection == http.StatusNotFound
}

// transition is one step of the search.
type transition struct {
	interval
	// apply returns the value after the step, and whether the step is legal on current.
	apply       func(current Value) (next Value, isLegal bool)
	description string
}

// conditionSearch collects the transitions of one key.
type conditionSearch struct {
	transitions []transition
	// failedDeletes and unseenPuts have the lifetimes of the writes that may have taken effect.
	failedDeletes, unseenPuts []interval
	isUnseen                  map[Value]bool
}

func overlapsAny(window interval, others []interval) bool {
	return slices.ContainsFunc(others, func(other interval) bool { return other.start <= window.end && window.start <= other.end })
}

func newConditionSearch(r *register, observations *observationSet) *conditionSearch {
	search := &conditionSearch{isUnseen: map[Value]bool{}}
	var applied []write
	for _, current := range r.writes[1:] {
		current.end = max(current.start, min(current.end, observations.getFirstEnd(current.value)))
		switch lifetime := (interval{current.start, current.supersededAt}); {
		case current.operation.Succeeded():
			current.end = min(current.end, current.operation.Return)
			applied = append(applied, current)
		case current.value.IsAbsent():
			search.failedDeletes = append(search.failedDeletes, lifetime)
		case current.end == never:
			search.unseenPuts, search.isUnseen[current.value] = append(search.unseenPuts, lifetime), true
		default:
			applied = append(applied, current)
		}
	}
	for _, current := range applied {
		search.addWrite(current)
	}
	for seen := range observations.iterate {
		search.addComparison(seen.interval, seen.value, seen.value, "a read of "+seen.value.String())
	}
	for _, operation := range r.operations {
		if operation.Rejection == http.StatusPreconditionFailed {
			search.addMismatch(operation)
		}
	}
	return search
}

// addComparison adds a step that replaces source with next.
func (s *conditionSearch) addComparison(window interval, source, next Value, description string) {
	mayFollowDelete := source.IsAbsent() && overlapsAny(window, s.failedDeletes)
	s.transitions = append(s.transitions, transition{window, func(current Value) (Value, bool) { return next, current == source || mayFollowDelete }, description})
}

func (s *conditionSearch) addWrite(applied write) {
	source, description := applied.operation.Source, describeOperation(applied.operation)
	switch {
	case source == nil || s.isUnseen[*source]:
		s.transitions = append(s.transitions, transition{applied.interval, func(Value) (Value, bool) { return applied.value, true }, description})
	case applied.value.IsAbsent():
		// A conditional delete of an absent key succeeds.
		mayFollowDelete := overlapsAny(applied.interval, s.failedDeletes)
		s.transitions = append(s.transitions, transition{applied.interval, func(current Value) (Value, bool) {
			return Value{}, current == *source || current.IsAbsent() || mayFollowDelete
		}, description})
	default:
		s.addComparison(applied.interval, *source, applied.value, description)
	}
}

// addMismatch adds a write that got 412, which needs an object other than its source.
func (s *conditionSearch) addMismatch(rejected *Operation) {
	if window := (interval{rejected.Call, rejected.Return}); !overlapsAny(window, s.unseenPuts) {
		s.transitions = append(s.transitions, transition{window, func(current Value) (Value, bool) {
			return current, !current.IsAbsent() && current != *rejected.Source
		}, describeOperation(rejected)})
	}
}

// findIllegalTransition returns the first step that the longest legal order lacks, if the result is porcupine.Illegal.
func (s *conditionSearch) findIllegalTransition() (transition, porcupine.CheckResult) {
	slices.SortFunc(s.transitions, func(a, b transition) int { return cmp.Compare(a.end, b.end) })
	operations := make([]porcupine.Operation, len(s.transitions))
	for index, next := range s.transitions {
		operations[index] = porcupine.Operation{Input: index, Call: int64(next.start), Return: int64(next.end)}
	}
	model := porcupine.Model{
		Init: func() any { return Value{} },
		Step: func(state, input, _ any) (bool, any) {
			next, isLegal := s.transitions[input.(int)].apply(state.(Value))
			return isLegal, next
		},
	}
	result, info := porcupine.CheckOperationsVerbose(model, operations, searchTimeout)
	if result != porcupine.Illegal {
		return transition{}, result
	}
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	index := 0
	for slices.Sort(longest); index < len(longest) && longest[index] == index; {
		index++
	}
	return s.transitions[index], result
}

// checkConditions checks a key that has passed the sweep with observations.
func (c *checker) checkConditions(bucket string, r *register, observations *observationSet) {
	hasCondition := false
	for _, operation := range r.operations {
		if operation.Source != nil {
			hasCondition = true
			c.report.ConditionalWrites.add(operation)
		}
	}
	if !hasCondition {
		return
	}
	switch illegal, result := newConditionSearch(r, observations).findIllegalTransition(); result {
	case porcupine.Illegal:
		c.report.addViolation(G1, "conditional writes of %s/%s are not linearizable: no order explains the step during [%v, %v]: %s\n  the last requests:%s",
			bucket, r.key, illegal.start, illegal.end, illegal.description, r.describeOperations(illegal.end))
	case porcupine.Unknown:
		c.report.ConditionalWrites.UndecidedKeyCount++
	case porcupine.Ok:
	}
}

// ConditionalTally counts the outcomes of conditional writes.
type ConditionalTally struct {
	Applied int `json:"applied"`
	// Mismatched counts 404 and 412, Conflicted 409, and Failed the unknown outcomes.
	Mismatched int `json:"mismatched"`
	Conflicted int `json:"conflicted"`
	Failed     int `json:"failed"`
	// UndecidedKeyCount counts the keys whose search has timed out. They have passed the other checks.
	UndecidedKeyCount int `json:"undecided_key_count"`
}

func (t *ConditionalTally) add(operation *Operation) {
	switch {
	case !operation.Succeeded():
		t.Failed++
	case operation.Rejection == 0:
		t.Applied++
	case operation.Rejection == http.StatusConflict:
		t.Conflicted++
	default:
		t.Mismatched++
	}
}
