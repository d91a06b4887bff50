package history

import (
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"
)

// registerState is the state of the sequential model of one key.
type registerState struct {
	value Value
	// pendingDeletes counts failed deletes that have not taken effect. As
	// operations that never return, n of them would make the search visit 2^n
	// subsets; they are interchangeable, so a counter is equivalent.
	pendingDeletes int
}

type stepKind int

const (
	writeStep stepKind = iota
	readStep
	failedDeleteStep
)

type registerStep struct {
	kind  stepKind
	value Value
}

func applyStep(current, input, _ any) (bool, any) {
	state, step := current.(registerState), input.(registerStep)
	switch {
	case step.kind == writeStep:
		state.value = step.value
	case step.kind == failedDeleteStep:
		state.pendingDeletes++
	case step.value == state.value:
	case step.value.IsAbsent() && state.pendingDeletes > 0:
		state = registerState{pendingDeletes: state.pendingDeletes - 1}
	default:
		return false, state
	}
	return true, state
}

// buildSteps returns the writes of r and the observations that ended by limit.
func buildSteps(r *register, observations *observationSet, limit time.Duration) []porcupine.Operation {
	var steps []porcupine.Operation
	addStep := func(kind stepKind, value Value, window interval) {
		if window.start <= limit && (kind != readStep || window.end <= limit) {
			steps = append(steps, porcupine.Operation{
				Input: registerStep{kind, value}, Call: int64(window.start), Return: int64(window.end),
			})
		}
	}
	for _, current := range r.writes[1:] {
		end := max(current.start, min(current.end, observations.getFirstEnd(current.value)))
		switch {
		case end != never:
			addStep(writeStep, current.value, interval{current.start, end})
		case current.value.IsAbsent():
			addStep(failedDeleteStep, Value{}, interval{current.start, current.start})
		default: // A failed put that nobody observed can be ordered after everything else.
		}
	}
	for value, extremes := range observations.present {
		addStep(readStep, value, extremes.firstToEnd)
		if extremes.lastToStart.start > extremes.firstToEnd.start {
			addStep(readStep, value, extremes.lastToStart)
		}
	}
	for _, window := range observations.absent {
		addStep(readStep, Value{}, window)
	}
	return steps
}

// narrowSteps returns steps with the same verdict and far fewer orders to try. No write lies between a put and
// the reads of its value, so only their first return and their last call matter. If those overlap, the put and
// its reads fit in one instant. Otherwise the key holds the value from the one to the other.
func narrowSteps(steps []porcupine.Operation) (narrowed []porcupine.Operation) {
	stepsByValue := map[Value][]porcupine.Operation{}
	for _, step := range steps {
		if value := step.Input.(registerStep).value; value.IsAbsent() {
			narrowed = append(narrowed, step)
		} else {
			stepsByValue[value] = append(stepsByValue[value], step)
		}
	}
	for value, group := range stepsByValue {
		put := group[0] // buildSteps lists the writes first.
		firstReturn, lastCall := put.Return, put.Call
		for _, read := range group[1:] {
			firstReturn, lastCall = min(firstReturn, read.Return), max(lastCall, read.Call)
		}
		switch {
		case put.Input.(registerStep).kind != writeStep || firstReturn < put.Call:
			narrowed = append(narrowed, group...) // The value was read before it was written.
		case lastCall <= firstReturn:
			narrowed = append(narrowed, porcupine.Operation{Input: put.Input, Call: lastCall, Return: firstReturn})
		default:
			narrowed = append(narrowed, porcupine.Operation{Input: put.Input, Call: firstReturn, Return: firstReturn},
				porcupine.Operation{Input: registerStep{readStep, value}, Call: lastCall, Return: lastCall})
		}
	}
	return narrowed
}

func searchLinearization(steps []porcupine.Operation, timeout time.Duration) porcupine.CheckResult {
	model := porcupine.Model{Init: func() any { return registerState{} }, Step: applyStep}
	return porcupine.CheckOperationsTimeout(model, narrowSteps(steps), timeout)
}

// checkRegister checks that the writes, reads and listings of one key are
// linearizable. A failure is G1 if the reads alone cause it, otherwise G4.
func (c *checker) checkRegister(bucket string, r *register, timeout time.Duration) {
	observations := mergeObservations(&r.reads, &r.listings)
	result := searchLinearization(buildSteps(r, observations, never), timeout)
	if result == porcupine.Unknown {
		c.report.UndecidedKeys = append(c.report.UndecidedKeys, bucket+"/"+r.key)
	}
	if result != porcupine.Illegal {
		return
	}
	guarantee, subject := G4, "listings"
	if reads := mergeObservations(&r.reads); searchLinearization(buildSteps(r, reads, never), timeout) == porcupine.Illegal {
		guarantee, subject, observations = G1, "reads", reads
	}
	if c.report.ViolationCounts[guarantee] >= maxViolationDetails {
		c.report.ViolationCounts[guarantee]++
		return
	}
	first := findFirstIllegalRead(r, observations, timeout)
	c.report.addViolation(guarantee, "%s of %s/%s are not linearizable: no order explains %v during [%v, %v]%s",
		subject, bucket, r.key, first.Input.(registerStep).value, time.Duration(first.Call),
		time.Duration(first.Return), r.describeOperations(time.Duration(first.Return)))
}

// findFirstIllegalRead returns the read that ends the shortest illegal prefix
// of an illegal history.
func findFirstIllegalRead(r *register, observations *observationSet, timeout time.Duration) porcupine.Operation {
	reads := slices.DeleteFunc(buildSteps(r, observations, never), func(step porcupine.Operation) bool {
		return step.Input.(registerStep).kind != readStep
	})
	sort.Slice(reads, func(i, j int) bool { return reads[i].Return < reads[j].Return })
	return reads[sort.Search(len(reads)-1, func(index int) bool {
		steps := buildSteps(r, observations, time.Duration(reads[index].Return))
		return searchLinearization(steps, timeout) == porcupine.Illegal
	})]
}
