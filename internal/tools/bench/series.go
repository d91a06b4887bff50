package bench

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const seriesInterval = 250 * time.Millisecond

// SeriesPoint holds the requests that ended in one seriesInterval. Its fields are those of a Result.
type SeriesPoint struct {
	Latency      Histogram      `json:"latency,omitzero"`
	WriteLatency Histogram      `json:"write_latency,omitzero"`
	ErrorCount   int            `json:"errors,omitzero"`
	Import       ImportOutcomes `json:"import,omitzero"`
}

func (p *SeriesPoint) merge(other *SeriesPoint) {
	p.Latency.Merge(&other.Latency)
	p.WriteLatency.Merge(&other.WriteLatency)
	p.ErrorCount += other.ErrorCount
	p.Import.merge(&other.Import)
}

func sumPoints(points []SeriesPoint) (total SeriesPoint) {
	for index := range points {
		total.merge(&points[index])
	}
	return total
}

// getPoint returns the series point at index, and extends the series to it.
func (r *Result) getPoint(index int) *SeriesPoint {
	for len(r.Series) <= index {
		r.Series = append(r.Series, SeriesPoint{})
	}
	return &r.Series[index]
}

// getCurrentPoint returns the series point for the present time.
func (r *Result) getCurrentPoint() *SeriesPoint {
	return r.getPoint(int(time.Since(r.Start) / seriesInterval))
}

// countIntervals rounds duration to a number of series points.
func countIntervals(duration time.Duration) int {
	return int(duration.Round(seriesInterval) / seriesInterval)
}

// mergeSeries adds the points of other that cover the same times, and takes the earlier start.
func (r *Result) mergeSeries(other *Result) {
	if other.Start.Before(r.Start) {
		r.Series = append(make([]SeriesPoint, countIntervals(r.Start.Sub(other.Start))), r.Series...)
		r.Start = other.Start
	}
	for index := range other.Series {
		r.getPoint(countIntervals(other.Start.Sub(r.Start)) + index).merge(&other.Series[index])
	}
}

// getRateBeforeEnd returns a count for each second, over the series points from Start to End.
func (r *Result) getRateBeforeEnd(getCount func(*SeriesPoint) int) float64 {
	pointCount, total := max(countIntervals(r.End.Sub(r.Start)), 1), 0
	for index := range min(pointCount, len(r.Series)) {
		total += getCount(&r.Series[index])
	}
	return float64(total) / (float64(pointCount) * seriesInterval.Seconds())
}

// Window is a time range after the start of a run.
type Window struct{ From, To time.Duration }

// ParseWindow parses a range such as 5s-10s.
func ParseWindow(text string) (Window, error) {
	fromText, toText, _ := strings.Cut(text, "-")
	from, fromErr := time.ParseDuration(fromText)
	to, toErr := time.ParseDuration(toText)
	if fromErr != nil || toErr != nil || from >= to || from%seriesInterval != 0 || to%seriesInterval != 0 {
		return Window{}, fmt.Errorf("window %q must be an ascending range of multiples of %s, such as 5s-10s", text, seriesInterval)
	}
	return Window{from, to}, nil
}

// selectWindow returns the result of the requests that ended within window.
func (r *Result) selectWindow(name string, window Window) *Result {
	points := r.Series[min(countIntervals(window.From), len(r.Series)):min(countIntervals(window.To), len(r.Series))]
	total := sumPoints(points)
	return &Result{
		Name: name, Start: r.Start.Add(window.From), End: r.Start.Add(window.To), Series: points, isWindow: true,
		Latency: total.Latency, WriteLatency: total.WriteLatency, ErrorCount: total.ErrorCount, Import: total.Import,
	}
}

// skipWarmUp returns the result without the requests that ended within warmUp of the start. It keeps every violation.
func (r *Result) skipWarmUp(warmUp time.Duration) *Result {
	rest := r.selectWindow(r.Name, Window{warmUp, time.Duration(len(r.Series)) * seriesInterval})
	rest.End, rest.Concurrency, rest.Violations, rest.ViolationExamples, rest.isWindow = r.End, r.Concurrency, r.Violations, r.ViolationExamples, false
	return rest
}

// AddWindows adds a result for each run and window.
func (r *Report) AddWindows(windows []Window) {
	for _, result := range r.listRuns() {
		for _, window := range windows {
			r.Results = append(r.Results, result.selectWindow(fmt.Sprintf("%s %s-%s", result.Name, window.From, window.To), window))
		}
	}
}

// listRuns returns the results that are not windows of another.
func (r *Report) listRuns() []*Result {
	return slices.DeleteFunc(slices.Clone(r.Results), func(result *Result) bool { return result.isWindow })
}

// formatSeries returns a header and, for every run, a row for each interval.
func (r *Report) formatSeries(interval time.Duration) [][]string {
	rows := [][]string{{"run", "seconds", "requests", "p50_ms", "p99_ms", "max_ms", "writes", "write_p99_ms", "errors", "offered", "refused", "failed", "unsent", "answer_p99_ms"}}
	for _, result := range r.listRuns() {
		var elapsed time.Duration
		for points := range slices.Chunk(result.Series, countIntervals(interval)) {
			elapsed += interval
			point, row := sumPoints(points), []string{result.Name}
			for _, value := range []any{
				elapsed.Seconds(), point.Latency.Count, point.Latency.getMilliseconds(0.5), point.Latency.getMilliseconds(0.99), toMilliseconds(point.Latency.Max),
				point.WriteLatency.Count, point.WriteLatency.getMilliseconds(0.99), point.ErrorCount,
				point.Import.OfferedCount, point.Import.RefusedCount, point.Import.FailedCount, point.Import.UnsentCount, point.Import.AnswerLatency.getMilliseconds(0.99),
			} {
				row = append(row, fmt.Sprint(value))
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// WriteSeries writes the latency over time of every run as CSV.
func (r *Report) WriteSeries(output io.Writer) error {
	return csv.NewWriter(output).WriteAll(r.formatSeries(seriesInterval))
}

// WritePerSecondTable writes the columns of WriteSeries for each second.
func (r *Report) WritePerSecondTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table)
	for _, row := range r.formatSeries(time.Second) {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	return table.Flush()
}
