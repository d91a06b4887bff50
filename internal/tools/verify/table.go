package verify

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"shardwalk/internal/tools/history"
)

// GetVerdict returns PASS, FAIL or SKIP.
func (r *Result) GetVerdict() string {
	switch {
	case !r.Passed():
		return "FAIL"
	case r.SkipReason != "":
		return "SKIP"
	default:
		return "PASS"
	}
}

// WriteTable writes the availability of each phase, the violations and the verdict.
func (r *Result) WriteTable(output io.Writer) error {
	report := r.Report
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "START\tPHASE\tEXPECTED\tWRITES OK/FAILED\tREADS OK/FAILED\tPAGES OK/FAILED\tSLOWEST")
	writeRow := func(start, name string, expectation history.Expectation, o history.Outcomes) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d/%d\t%d/%d\t%d/%d\t%v\n", start, name, expectation,
			o.Writes.Succeeded, o.Writes.Failed, o.Reads.Succeeded, o.Reads.Failed, o.Pages.Succeeded, o.Pages.Failed,
			max(o.Writes.MaxLatency, o.Reads.MaxLatency, o.Pages.MaxLatency).Round(time.Millisecond))
	}
	for _, phase := range report.Phases {
		writeRow(fmt.Sprintf("%.1fs", phase.Start.Seconds()), phase.Name, phase.Expectation, phase.Outcomes)
	}
	writeRow("", "total, faulty endpoints included", "", report.Total)
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(output, "Checked %d operations on %d keys, %d complete passes, %d listed entries and %d corrupted tokens. Pages by source: %v.\n",
		report.OperationCount, report.KeyCount, report.CompletePassCount, report.ListedEntryCount, report.CorruptedTokenCount, report.PagesBySource)
	if conditional := report.ConditionalWrites; conditional != (history.ConditionalTally{}) {
		fmt.Fprintf(output, "Conditional writes: %d applied, %d with 404 or 412, %d with 409, %d failed; keys whose search timed out: %d.\n",
			conditional.Applied, conditional.Mismatched, conditional.Conflicted, conditional.Failed, conditional.UndecidedKeyCount)
	}
	for _, measurement := range r.Measurements {
		fmt.Fprintln(output, "Measured:", measurement)
	}
	for _, violation := range report.Violations {
		fmt.Fprintf(output, "Violation of %s: %s\n", violation.Guarantee, violation.Detail)
	}
	if r.Error != "" {
		fmt.Fprintln(output, "Error:", r.Error)
	}
	if r.SkipReason != "" {
		fmt.Fprintln(output, "Skipped:", r.SkipReason)
	}
	counts := report.ViolationCounts
	_, err := fmt.Fprintf(output, "%s %s (seed %d); violations: G1 %d, G2 %d, G3 %d, G4 %d, G5 %d, I26 %d, availability %d\n\n", r.GetVerdict(), r.Name, r.Seed,
		counts[history.G1], counts[history.G2], counts[history.G3], counts[history.G4], counts[history.G5], counts[history.I26], counts[history.Availability])
	return err
}
