package inventory

import (
	"strings"
	"testing"
)

func TestOnlyDoubleStarSpansSegments(t *testing.T) {
	for _, testCase := range []struct{ pattern, matchingKeys, otherKeys string }{
		{"p/**.vcf", "p/a.vcf p/r/a.vcf p/r/l/a.vcf p/\n/.vcf", "p.vcf q/p/a.vcf p/a.vcf\n p/axvcf"},
		{"runs/2027**", "runs/2027 runs/2027-01/a/b", "runs/2026/a"},
		{"tmp/**", "tmp/ tmp/a tmp/a/b", "tmp tmpa"},
		{"p/**/*.vcf", "p/a.vcf p/r/l/a.vcf p//a.vcf", "pa.vcf"},
		{"**/run/*", "run/a x/y/run/a", "xrun/a run/a/b"},
		{"a/{**,q}/b", "a/b a/q/b a/x/y/b", "ab"},
		{`{x,{[,}],\,}}/b`, "x/b ,/b }/b", "y/b"},
		{"a**/b", "a/b ax/y/b", "ab"},
		{"p/{**/a,b,}", "p/a p/x/a p/b p/", "p/x/b"},
		{"x/a[!0-9]b", "x/a-b x/aéb", "x/a/b x/a1b"},
		{"x/a[+-9]b", "x/a.b x/a0b", "x/a/b"},
		{"x/a[/]b", "", "x/a/b"},
		{"x/[a-]?", "x/ab x/-é", "x/bb x/a/"},
		{`x/\*[\]],(`, "x/*],(", "x/a],("},
		{"**.bam", "a.bam x/a.bam", "a.bam/x"},
	} {
		filter := Filter{Include: []string{testCase.pattern}}
		if err := filter.Validate(); err != nil {
			t.Error(err)
		}
		for expected, keys := range map[bool]string{true: testCase.matchingKeys, false: testCase.otherKeys} {
			for key := range strings.FieldsFuncSeq(keys, func(character rune) bool { return character == ' ' }) {
				if filter.SelectsKey([]byte(key)) != expected {
					t.Errorf("pattern %q and key %q: expected selection %t", testCase.pattern, key, expected)
				}
			}
		}
	}
}

func FuzzPatternTranslationDoesNotPanic(f *testing.F) {
	for _, pattern := range []string{"[^]", `[a\`, "{a,{b,c}}", "[z-a]", "a}", "[]a]", "{[,}]}"} {
		f.Add(pattern)
	}
	f.Fuzz(func(t *testing.T, pattern string) {
		if expression, err := compilePattern(pattern); (expression == nil) == (err == nil) {
			t.Errorf("pattern %q: expected an expression or an error, actual %v and %v", pattern, expression, err)
		}
	})
}
