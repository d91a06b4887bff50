package cli

import (
	"errors"
	"math/big"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"shardwalk/internal/inventory"
)

func registerFilterFlags(flags *pflag.FlagSet, filter *inventory.Filter) {
	flags.Func("modified-since", "only objects modified at or after this `time`: 2027-01-31 (UTC), an RFC 3339 time, or an age such as 24h", func(text string) (err error) {
		filter.ModifiedSince, err = parseTimeBound(text)
		return err
	})
	flags.Func("modified-before", "only objects modified before this `time`", func(text string) (err error) {
		// The filter takes the zero time for no bound.
		if filter.ModifiedBefore, err = parseTimeBound(text); err == nil && filter.ModifiedBefore.IsZero() {
			return errors.New("the time must be later than 0001-01-01T00:00:00Z")
		}
		return err
	})
	flags.Func("min-size", "only objects of at least this `size`, such as 4096 or 10MiB", func(text string) (err error) {
		filter.MinSize, err = parseSizeBound(text)
		return err
	})
	flags.Func("max-size", "only objects of at most this `size`", func(text string) error {
		size, err := parseSizeBound(text)
		filter.MaxSize = &size
		return err
	})
	registerPatternFlags(flags, filter)
}

func registerPatternFlags(flags *pflag.FlagSet, filter *inventory.Filter) {
	appendTo := func(patterns *[]string) func(string) error {
		return func(text string) error {
			parsed, err := inventory.ParseKeyPattern(text)
			*patterns = append(*patterns, parsed...)
			return err
		}
	}
	flags.Func("include", "only keys that match this `pattern`, such as '*.bam' or 'p001/**/*.vcf'; may be repeated", appendTo(&filter.Include))
	flags.Func("exclude", "no keys that match this `pattern`; may be repeated", appendTo(&filter.Exclude))
}

// parseTimeBound rounds down to a second, as listings do with the times that it is compared to.
func parseTimeBound(text string) (time.Time, error) {
	bound, err := parseTime(text)
	return bound.Truncate(time.Second), err
}

// parseTime accepts a date, a time with its zone, or an age.
func parseTime(text string) (time.Time, error) {
	text = strings.TrimSpace(text)
	if age, err := time.ParseDuration(strings.ToLower(text)); err == nil && age >= 0 {
		if strings.TrimLeft(text, "0123456789.") == "M" {
			return time.Time{}, errors.New("the unit M could be minutes or months; write m for minutes, or give a date")
		}
		return time.Now().Add(-age).UTC(), nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339, "2006-01-02 15:04:05Z07:00"} {
		if bound, err := time.Parse(layout, strings.ToUpper(text)); err == nil {
			return bound.UTC(), nil
		}
	}
	return time.Time{}, errors.New("expected a date such as 2027-01-31, a time with its zone such as 2027-01-31T18:00:00Z, or an age such as 24h")
}

// parseSizeBound multiplies exactly. In floating point, 4.1MB would be 4,099,999 bytes.
func parseSizeBound(text string) (int64, error) {
	text = strings.TrimSpace(text)
	number := strings.TrimRightFunc(text, unicode.IsLetter)
	_, syntaxErr := humanize.ParseBytes(text)
	unit, unitErr := humanize.ParseBytes("1" + text[len(number):])
	if size, isNumber := new(big.Rat).SetString(strings.ReplaceAll(strings.TrimSpace(number), ",", "")); isNumber && syntaxErr == nil && unitErr == nil {
		size.Mul(size, new(big.Rat).SetUint64(unit))
		if byteCount := new(big.Int).Quo(size.Num(), size.Denom()); byteCount.IsInt64() {
			return byteCount.Int64(), nil
		}
	}
	return 0, errors.New("expected a size such as 4096, 10MB or 10MiB")
}
