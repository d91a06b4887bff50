package inventory

import (
	"slices"
	"strings"
	"testing"
)

func TestPatternThatAppearsToMeanSomethingElseIsRefused(t *testing.T) {
	for pattern, expectedMessage := range map[string]string{
		"p{001..010}/*": "without a comma", "{guid}": "without a comma", "{a, b}": "has a space", "logs\r": "white space", "\ufefflogs": "byte order mark",
		"!keep": "negate", "[[:digit:]]": "named character class", `logs\a`: "backslash", "{a,/b}": "must not start", "{a,./b}": "must not start",
		"~/data": "must not start", "logs//": "segment", "logs/.": "segment", "a/../b": "segment", "raw**.bam": "no slash",
		strings.Repeat("{a,b}", 20): "combinations",
	} {
		if _, err := ParsePattern(pattern); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("pattern %q: expected an error with %q, actual %v", pattern, expectedMessage, err)
		}
	}
	for _, pattern := range []string{`\{guid\}`, `\!a`, "a[ ]", "a b", `a\\b`, `\/a`, "a//b", `a/\../b`, "**.bam", "*.bam{,.bai}", "[{]a[}]", "[a:]"} {
		if _, err := ParseKeyPattern(pattern); err != nil {
			t.Error(err)
		}
	}
}

func TestEachAlternativeOfAKeyPatternHasItsOwnAnchor(t *testing.T) {
	for pattern, expected := range map[string][]string{
		"{raw/**,*.tmp}": {"raw/**", "*.tmp"}, "{a,b}/**": {"{a,b}/**"}, "*.{a,b}": {"*.{a,b}"}, "**/": {"**/"},
		"lane1/": nil, "{a/,b/}": nil, "tmp**": nil,
	} {
		if actual, err := ParseKeyPattern(pattern); !slices.Equal(actual, expected) || (err == nil) != (expected != nil) {
			t.Errorf("pattern %q: expected %q, actual %q and error %v", pattern, expected, actual, err)
		}
	}
}

func TestPatternThatIsRelativeToThePrefixIsRefused(t *testing.T) {
	for _, testCase := range []struct {
		filter  Filter
		isValid bool
	}{
		{Filter{Exclude: []string{"s000/**"}}, false}, {Filter{Include: []string{"{s0,s1}/**"}}, false}, {Filter{Include: []string{"wo/a"}}, false},
		{Filter{Include: []string{"other/**", "work/a"}}, true}, {Filter{Exclude: []string{"*.bam", "**/tmp/**", "w*/a", "{x,work}/a"}}, true},
	} {
		if err := testCase.filter.CheckPrefix("work/"); (err == nil) != testCase.isValid {
			t.Errorf("filter %+v: expected isValid=%t, actual error %v", testCase.filter, testCase.isValid, err)
		}
	}
}
