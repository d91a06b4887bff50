package config

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"shardwalk/internal/cluster/layout"
)

// maxExpansionCount bounds the strings that one pattern may produce, and the nodes of a cluster file.
const maxExpansionCount = min(10_000, layout.MaxNodeCount)

var rangePattern = regexp.MustCompile(`^\{\s*(\d{1,9})\s*\.{2,3}\s*(\d{1,9})\s*\}`)

// ExpandRanges replaces each {first..last} in pattern with the numbers from first to last inclusive:
// "store{01..48}" gives store01 to store48. A leading zero in first fixes the width. With several
// ranges, the last one varies fastest.
func ExpandRanges(pattern string) ([]string, error) {
	results, remainder := []string{""}, pattern
	for {
		start := strings.IndexAny(remainder, "{}")
		if start < 0 {
			for index := range results {
				results[index] += remainder
			}
			return results, nil
		}
		match := rangePattern.FindStringSubmatch(remainder[start:])
		if match == nil {
			return nil, fmt.Errorf("%q has a malformed range: write it as {first..last}, such as {01..48}", pattern)
		}
		first, _ := strconv.Atoi(match[1]) // rangePattern admits only digits that fit an int.
		last, _ := strconv.Atoi(match[2])
		if last < first {
			return nil, fmt.Errorf("%q has a descending range: write {%s..%s}", pattern, match[2], match[1])
		}
		if len(results)*(last-first+1) > maxExpansionCount {
			return nil, fmt.Errorf("%q expands to more than %d values", pattern, maxExpansionCount)
		}
		width := 0
		if match[1][0] == '0' {
			width = len(match[1])
		}
		var expanded []string
		for _, prefix := range results {
			for number := first; number <= last; number++ {
				expanded = append(expanded, fmt.Sprintf("%s%s%0*d", prefix, remainder[:start], width, number))
			}
		}
		results, remainder = expanded, remainder[start+len(match[0]):]
	}
}

// ExpandAllRanges concatenates the expansions of patterns.
func ExpandAllRanges(patterns []string) ([]string, error) {
	var results []string
	for _, pattern := range patterns {
		expanded, err := ExpandRanges(pattern)
		if err != nil {
			return nil, err
		}
		if results = append(results, expanded...); len(results) > maxExpansionCount {
			return nil, fmt.Errorf("the list with %q expands to more than %d values", pattern, maxExpansionCount)
		}
	}
	return results, nil
}
