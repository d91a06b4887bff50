package history

import (
	"maps"
	"net/http"
	"slices"
	"time"
)

// minSuccessRatio is the share of each class of request that must succeed
// during a phase that expects Available.
const minSuccessRatio = 0.99

// Tally counts the outcomes of one class of request.
type Tally struct {
	Succeeded int `json:"succeeded"`
	Failed    int `json:"failed"`
	// Refused counts the failures with status 503.
	Refused    int           `json:"refused"`
	MaxLatency time.Duration `json:"max_latency"`
	FirstError string        `json:"first_error,omitempty"`
}

func (t *Tally) add(request Request) {
	t.MaxLatency = max(t.MaxLatency, request.Return-request.Call)
	if request.Succeeded() {
		t.Succeeded++
		return
	}
	if request.Status == http.StatusServiceUnavailable {
		t.Refused++
	}
	if t.Failed++; t.Failed == 1 {
		t.FirstError = request.Error
	}
}

// Outcomes counts requests by class.
type Outcomes struct {
	Writes Tally `json:"writes"`
	Reads  Tally `json:"reads"`
	Pages  Tally `json:"pages"`
}

// PhaseReport counts the requests that began during a phase, on endpoints that
// were not faulty.
type PhaseReport struct {
	Phase
	Outcomes
}

type requestClass string

const (
	writeClass requestClass = "write"
	readClass  requestClass = "read"
	pageClass  requestClass = "page"
)

func (o *Outcomes) getTally(class requestClass) *Tally {
	switch class {
	case writeClass:
		return &o.Writes
	case readClass:
		return &o.Reads
	default:
		return &o.Pages
	}
}

// iterateRequests yields every request that is not exempt from expectations.
func (c *checker) iterateRequests(yield func(requestClass, Request) bool) {
	for _, operation := range c.history.Operations {
		class := writeClass
		if operation.Kind == Read {
			class = readClass
		}
		if !operation.MayFail && !yield(class, operation.Request) {
			return
		}
	}
	for _, pass := range c.history.Passes {
		hasToken := false
		for _, page := range pass.Pages {
			isExempt := page.CorruptedToken || page.MayFail || hasToken && c.isExpiredByClockSkew(page)
			if !isExempt && !yield(pageClass, page.Request) {
				return
			}
			hasToken = hasToken || page.Succeeded()
		}
	}
}

func (c *checker) checkPhases() {
	for class, request := range c.iterateRequests {
		c.report.Total.getTally(class).add(request)
	}
	for _, phase := range c.history.Phases {
		result := PhaseReport{Phase: phase}
		for class, request := range c.iterateRequests {
			if request.Call < phase.Start || request.Call >= phase.End {
				continue
			}
			if phase.contains(request) && (phase.Expectation == AllRefused || phase.Expectation == ListingsRefused && class == pageClass) {
				c.checkRefusal(phase, class, request)
			}
			if !slices.Contains(phase.FaultyEndpoints, request.Endpoint) && c.isCountedInPhase(phase, request) {
				result.getTally(class).add(request)
			}
		}
		c.report.Phases = append(c.report.Phases, result)
		c.checkOutcomes(result)
	}
}

// isCountedInPhase reports whether request, which began during phase, counts towards its expectation.
func (c *checker) isCountedInPhase(phase Phase, request Request) bool {
	if request.Return <= phase.End {
		return true
	}
	switch phase.Expectation {
	case ListingsRefused, AllRefused:
		return false // The required 503 must arrive during the outage.
	case Available:
		return !c.isExcusedByLaterPhase(phase, request)
	default:
		return true
	}
}

// isExcusedByLaterPhase reports whether request was still running when a phase
// began in which it was allowed to fail.
func (c *checker) isExcusedByLaterPhase(phase Phase, request Request) bool {
	return slices.ContainsFunc(c.history.Phases, func(later Phase) bool {
		return phase.End <= later.Start && later.Start <= request.Return &&
			(later.Expectation != Available || slices.Contains(later.FaultyEndpoints, request.Endpoint))
	})
}

func (c *checker) checkRefusal(phase Phase, class requestClass, request Request) {
	if request.Succeeded() || (request.Status != 0 && request.Status != http.StatusServiceUnavailable) {
		c.report.addViolation(G1, "phase %q: a %s during [%v, %v] on endpoint %d did not fail with 503 (error=%q)",
			phase.Name, class, request.Call, request.Return, request.Endpoint, request.Error)
	}
}

func (c *checker) checkOutcomes(result PhaseReport) {
	switch result.Expectation {
	case Available:
		for _, class := range []requestClass{writeClass, readClass, pageClass} {
			tally := result.getTally(class)
			total := tally.Succeeded + tally.Failed
			if total == 0 || float64(tally.Succeeded) < minSuccessRatio*float64(total) {
				c.report.addViolation(Availability, "phase %q: %d of %d %s requests succeeded (first error: %q)",
					result.Name, tally.Succeeded, total, class, tally.FirstError)
			}
		}
	case ListingsRefused, AllRefused:
		if result.Pages.Refused == 0 {
			c.report.addViolation(Availability, "phase %q: no listing was answered with 503 (first error: %q)",
				result.Name, result.Pages.FirstError)
		}
	case Readable:
		c.checkReadable(result.Phase)
	}
}

func (c *checker) checkReadable(phase Phase) {
	for _, bucket := range slices.Sorted(maps.Keys(c.buckets)) {
		for _, r := range c.buckets[bucket] {
			var reads Tally
			for _, operation := range r.operations {
				if operation.Kind == Read && !operation.MayFail && phase.contains(operation.Request) {
					reads.add(operation.Request)
				}
			}
			if reads.Failed > 0 && reads.Succeeded == 0 {
				c.report.addViolation(G1, "phase %q: %d reads of %s/%s all failed (first error: %q)%s",
					phase.Name, reads.Failed, bucket, r.key, reads.FirstError, r.describeOperations(phase.Start))
			}
		}
	}
}
