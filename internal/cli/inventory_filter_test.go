package cli

import "testing"

func TestBoundsIncludeTheObjectsAtTheirLimit(t *testing.T) {
	for text, expected := range map[string]int64{"4.1MB": 4_100_000, " 1,024 KiB ": 1 << 20, "010": 10, "1.5": 1, "6 b": 6} {
		if actual, err := parseSizeBound(text); actual != expected {
			t.Errorf("size %q: expected %d, actual %d (%v)", text, expected, actual, err)
		}
	}
	f := newDiffFixture(t)
	_, expected, _ := runCommand("ls s3://data")
	f.expectOutput("ls s3://data --modified-since 2027-01-08T02:22:56.5Z", expected)
	f.expectOutput("ls s3://data --modified-before 2027-01-08T02:22:56.5Z", "")
	f.expectFailure("ls s3://data --modified-before 6M", "minutes or months")
	f.expectFailure("ls s3://data --modified-before 0001-01-01", "must be later than")
	f.expectOutput("ls s3://data --modified-since 0001-01-01", expected)
	f.expectFailure("ls s3://data --max-size 9EiB", "expected a size")
}
