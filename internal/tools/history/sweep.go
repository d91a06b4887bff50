package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// This file decides in one pass over time whether the steps of a key have a linearization.
//
// Each put has its own value, so no other write lies between it and its reads, and only their first return and their
// last call matter (the zones of Gibbons and Korach). If the last call comes first, the put and its reads fit in one
// instant. Otherwise the key holds the value throughout the zone between the two. Deletes share one value, so a read of
// an absent key can choose among them, and takes the one whose interval ends first.

type stepKind int

const (
	// putStep is a put and its reads, which take one instant of the interval.
	putStep stepKind = iota
	deleteStep
	absentReadStep
	// zoneStep is a put and its reads, which exclude every other step from the inside of the interval.
	zoneStep
)

type step struct {
	interval
	kind stepKind
}

// eventKind orders the events of one instant. Intervals are closed, so calls precede returns.
type eventKind int

const (
	callEvent eventKind = iota
	returnEvent
	zoneEvent
)

type event struct {
	time      time.Duration
	kind      eventKind
	stepIndex int
}

// hasLinearization reports whether steps have a legal order, starting from an absent key. It modifies steps.
func hasLinearization(steps []step) bool {
	if !excludeZones(steps) {
		return false
	}
	state := sweep{steps: steps, isApplied: make([]bool, len(steps)), isAbsent: true}
	for _, next := range listEvents(steps) {
		if !state.applyEvent(next) {
			return false
		}
	}
	return true
}

// excludeZones moves both ends of every other step out of the zones. It reports whether the zones are disjoint and
// every step has an instant left.
func excludeZones(steps []step) bool {
	var zones []interval
	for _, current := range steps {
		if current.kind == zoneStep {
			zones = append(zones, current.interval)
		}
	}
	slices.SortFunc(zones, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	for index := 1; index < len(zones); index++ {
		if zones[index].start < zones[index-1].end {
			return false
		}
	}
	// widenToZone returns the zone that has instant inside, or else the instant itself.
	widenToZone := func(instant time.Duration) interval {
		index := sort.Search(len(zones), func(index int) bool { return zones[index].end > instant })
		if index < len(zones) && zones[index].start < instant {
			return zones[index]
		}
		return interval{instant, instant}
	}
	for index := range steps {
		current := &steps[index]
		current.start, current.end = widenToZone(current.start).end, widenToZone(current.end).start
		if current.start > current.end {
			return false
		}
	}
	return true
}

func listEvents(steps []step) (events []event) {
	for index, current := range steps {
		if current.kind == zoneStep {
			events = append(events, event{current.start, zoneEvent, index})
		} else {
			events = append(events, event{current.start, callEvent, index}, event{current.end, returnEvent, index})
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.kind, b.kind)) })
	return events
}

// sweep builds a linearization. It applies a step as soon as that changes nothing for the others, and otherwise as
// late as possible, which keeps every choice open.
type sweep struct {
	steps []step
	// pending holds, by kind, the indexes of the steps that were called and are not applied.
	pending   [zoneStep][]int
	isApplied []bool
	isAbsent  bool
}

// applyEvent reports whether the steps that have returned by next have a legal order.
func (s *sweep) applyEvent(next event) bool {
	switch kind := s.steps[next.stepIndex].kind; {
	case next.kind == callEvent:
		s.pending[kind] = append(s.pending[kind], next.stepIndex)
	case s.isApplied[next.stepIndex]:
	case kind == putStep || kind == zoneStep:
		s.isAbsent = false
	case kind == deleteStep:
		s.applyDelete(next.stepIndex)
	case len(s.pending[deleteStep]) == 0:
		return false
	default:
		s.applyDelete(slices.MinFunc(s.pending[deleteStep], func(a, b int) int { return cmp.Compare(s.steps[a].end, s.steps[b].end) }))
	}
	if s.isAbsent {
		s.applyPending(absentReadStep)
	} else {
		s.applyPending(putStep)
	}
	return true
}

// applyDelete orders the pending puts before the delete, so that none of them can end the absence later.
func (s *sweep) applyDelete(stepIndex int) {
	s.applyPending(putStep)
	s.pending[deleteStep] = slices.DeleteFunc(s.pending[deleteStep], func(other int) bool { return other == stepIndex })
	s.isApplied[stepIndex], s.isAbsent = true, true
}

func (s *sweep) applyPending(kind stepKind) {
	for _, index := range s.pending[kind] {
		s.isApplied[index] = true
	}
	s.pending[kind] = s.pending[kind][:0]
}
