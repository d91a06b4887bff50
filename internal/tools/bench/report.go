package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// reportVersion changes when the JSON form of a Report does.
const reportVersion = 2

// maxErrorExamples bounds the endpoints whose first error a table shows.
const maxErrorExamples = 5

// Report is the output of one command: its runs, and figures that compare them.
type Report struct {
	Version int `json:"version"`
	// ClientIndexes and ClientCount say which client machines the report covers.
	ClientIndexes []int     `json:"client_indexes"`
	ClientCount   int       `json:"client_count"`
	Results       []*Result `json:"results"`
	Figures       []Figure  `json:"figures,omitempty"`
}

// Figure is a named value, usually a ratio between two runs.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// NewReport returns the report of one client machine.
func NewReport(share ClientShare, results ...*Result) *Report {
	return &Report{Version: reportVersion, ClientIndexes: []int{share.Index}, ClientCount: share.getCount(), Results: results}
}

func (r *Report) addFigure(name string, value float64) {
	r.Figures = append(r.Figures, Figure{name, value})
}

// addRatio adds subject's value of a measure divided by reference's, if both have one.
func (r *Report) addRatio(subject, reference *Result, measures ...measure) {
	for _, compared := range measures {
		subjectValue, hasSubject := compared.getValue(subject)
		referenceValue, hasReference := compared.getValue(reference)
		if hasSubject && hasReference && referenceValue != 0 {
			r.addFigure(fmt.Sprintf("%s: %s / %s", compared.label, subject.Name, reference.Name), subjectValue/referenceValue)
		}
	}
}

// CompareWaves adds the ratios of subject's main figures to reference's.
func (r *Report) CompareWaves(subject, reference *Result) {
	r.addRatio(subject, reference, slowestPassMeasure, rateMeasure, p99Measure, writeP99Measure)
}

// Validate returns why the report's figures do not count, or nil.
func (r *Report) Validate() error {
	var reasons []error
	for _, result := range r.Results {
		reasons = append(reasons, result.Validate())
	}
	return errors.Join(reasons...)
}

// MergeReports combines the JSON reports that all client machines of one run wrote.
func MergeReports(documents [][]byte) (*Report, error) {
	var merged *Report
	for index, document := range documents {
		report := new(Report)
		if err := json.Unmarshal(document, report); err != nil {
			return nil, fmt.Errorf("parse report %d: %w", index+1, err)
		}
		if report.Version != reportVersion || len(report.Results) != 1 || report.Results[0] == nil {
			return nil, fmt.Errorf("report %d has version %d and %d results, expected version %d and 1 result", index+1, report.Version, len(report.Results), reportVersion)
		}
		if slices.Contains(report.Results[0].Endpoints, nil) {
			return nil, fmt.Errorf("report %d has a null endpoint", index+1)
		}
		if merged == nil {
			merged = report
		} else if err := merged.Results[0].merge(report.Results[0]); err != nil {
			return nil, err
		} else {
			merged.ClientIndexes = append(merged.ClientIndexes, report.ClientIndexes...)
		}
	}
	if merged == nil {
		return nil, errors.New("no report to merge")
	}
	slices.Sort(merged.ClientIndexes)
	if indexes := merged.ClientIndexes; len(indexes) != merged.ClientCount || len(slices.Compact(slices.Clone(indexes))) != len(indexes) {
		return nil, fmt.Errorf("the reports come from clients %v, expected one from each of %d clients", indexes, merged.ClientCount)
	}
	return merged, nil
}

// WriteJSON writes the report. Each result also has a "summary" with the values of the table.
func (r *Report) WriteJSON(output io.Writer) error {
	type summarizedResult struct {
		Summary map[string]float64 `json:"summary"`
		IsValid bool               `json:"valid"`
		*Result
	}
	document := struct {
		*Report
		Results []summarizedResult `json:"results"`
	}{Report: r}
	for _, result := range r.Results {
		summary := map[string]float64{}
		for _, row := range tableMeasures {
			if value, ok := row.getValue(result); ok {
				summary[row.key] = value
			}
		}
		document.Results = append(document.Results, summarizedResult{summary, result.Validate() == nil, result})
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(document)
}

// WriteTable writes the report with one column for each result.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	for _, result := range r.Results {
		fmt.Fprintf(table, "\t%s", result.Name)
	}
	fmt.Fprintln(table)
	for _, row := range tableMeasures {
		cells, hasValue := []string{row.label}, false
		for _, result := range r.Results {
			cell := "-"
			if value, ok := row.getValue(result); ok {
				cell, hasValue = formatNumber(value), true
			}
			cells = append(cells, cell)
		}
		if hasValue {
			fmt.Fprintln(table, strings.Join(cells, "\t"))
		}
	}
	if len(r.Figures) > 0 {
		fmt.Fprintln(table)
	}
	for _, figure := range r.Figures {
		fmt.Fprintf(table, "%s\t%s\n", figure.Name, formatNumber(figure.Value))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, result := range r.Results {
		result.writeRemarks(output)
	}
	return nil
}

func (r *Result) writeRemarks(output io.Writer) {
	if r.Note != "" {
		fmt.Fprintf(output, "%s: %s\n", r.Name, r.Note)
	}
	failed := slices.DeleteFunc(slices.Clone(r.Endpoints), func(endpoint *EndpointResult) bool { return endpoint.ErrorCount == 0 })
	for _, endpoint := range failed[:min(len(failed), maxErrorExamples)] {
		fmt.Fprintf(output, "%s: %d errors at %s, first: %s\n", r.Name, endpoint.ErrorCount, endpoint.Endpoint, endpoint.FirstError)
	}
	if len(failed) > maxErrorExamples {
		fmt.Fprintf(output, "%s: errors at %d more endpoints\n", r.Name, len(failed)-maxErrorExamples)
	}
	for _, cause := range slices.Sorted(maps.Keys(r.WriteFailures)) {
		fmt.Fprintf(output, "%s: %d writes were not acknowledged: %s\n", r.Name, r.WriteFailures[cause], cause)
	}
	for _, violation := range r.ViolationExamples {
		fmt.Fprintf(output, "%s: VIOLATION %v\n", r.Name, violation)
	}
}

// formatNumber keeps at least three significant digits.
func formatNumber(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
