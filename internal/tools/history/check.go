package history

import (
	"fmt"
	"maps"
	"slices"
)

// Guarantee names the promise that a Violation breaks.
type Guarantee string

// The guarantees of docs/user/guarantees.md.
const (
	// G1: each key is a durable, linearizable register, and a set beyond
	// parity answers with errors.
	G1 Guarantee = "G1"
	// G2: a pass returns every key that exists throughout it.
	G2 Guarantee = "G2"
	// G3: a pass is strictly ascending, and within the requested range.
	G3 Guarantee = "G3"
	// G4: a pass reflects every write that was acknowledged before it began.
	G4 Guarantee = "G4"
	// G5: a token works for 15 minutes, and a bad token is refused.
	G5 Guarantee = "G5"
	// Availability: requests succeed during phases that expect it.
	Availability Guarantee = "availability"
)

// maxViolationDetails limits the violations of one guarantee that a Report describes.
const maxViolationDetails = 20

// Violation is one breach of a guarantee.
type Violation struct {
	Guarantee Guarantee `json:"guarantee"`
	Detail    string    `json:"detail"`
}

// Report is the result of Check.
type Report struct {
	// Violations describes the first violations of each guarantee.
	Violations      []Violation       `json:"violations"`
	ViolationCounts map[Guarantee]int `json:"violation_counts"`

	KeyCount              int              `json:"key_count"`
	OperationCount        int              `json:"operation_count"`
	VersionOperationCount int              `json:"version_operation_count,omitempty"`
	CompletePassCount     int              `json:"complete_pass_count"`
	ListedEntryCount      int              `json:"listed_entry_count"`
	CorruptedTokenCount   int              `json:"corrupted_token_count"`
	PagesBySource         map[string]int   `json:"pages_by_source"`
	ConditionalWrites     ConditionalTally `json:"conditional_writes"`
	Total                 Outcomes         `json:"total"`
	Phases                []PhaseReport    `json:"phases"`
}

// Passed reports whether no check found a violation.
func (r *Report) Passed() bool { return len(r.Violations) == 0 }

func (r *Report) addViolation(guarantee Guarantee, format string, arguments ...any) {
	r.ViolationCounts[guarantee]++
	if r.ViolationCounts[guarantee] <= maxViolationDetails {
		r.Violations = append(r.Violations, Violation{guarantee, fmt.Sprintf(format, arguments...)})
	}
}

// checker holds the state of one call to Check.
type checker struct {
	history *History
	report  *Report
	// buckets holds the registers of each bucket, sorted by key.
	buckets map[string][]*register
}

// Check tests history against G1 to G5 and the expectations of its phases.
// It returns an error only if history is malformed.
func Check(history *History) (*Report, error) {
	if err := validateEntryIndexes(history); err != nil {
		return nil, err
	}
	buckets, err := buildRegisters(history.Operations)
	if err != nil {
		return nil, err
	}
	c := checker{history: history, buckets: buckets, report: &Report{
		ViolationCounts:       map[Guarantee]int{},
		PagesBySource:         map[string]int{},
		OperationCount:        len(history.Operations),
		VersionOperationCount: len(history.Versions),
	}}
	for _, operation := range history.Operations {
		if operation.Corruption != "" {
			c.report.addViolation(G1, "%s of %s/%s at %v on endpoint %d: %s", operation.Method,
				operation.Bucket, operation.Key, operation.Call, operation.Endpoint, operation.Corruption)
		}
	}
	for passIndex := range history.Passes {
		c.checkTokens(passIndex)
		c.checkPass(passIndex)
	}
	for _, bucket := range slices.Sorted(maps.Keys(buckets)) {
		c.report.KeyCount += len(buckets[bucket])
		for _, register := range buckets[bucket] {
			c.checkRegister(bucket, register)
		}
	}
	c.checkVersions()
	c.checkPhases()
	return c.report, nil
}

func validateEntryIndexes(history *History) error {
	for passIndex, pass := range history.Passes {
		for _, page := range pass.Pages {
			if len(page.EntryIndexes) > 0 && int(slices.Max(page.EntryIndexes)) >= len(history.Entries) {
				return fmt.Errorf("pass %d refers to entry %d, but the history has %d entries",
					passIndex, slices.Max(page.EntryIndexes), len(history.Entries))
			}
		}
	}
	return nil
}
