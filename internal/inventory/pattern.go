package inventory

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
)

// compiledPatterns maps each pattern to its *regexp.Regexp.
var compiledPatterns sync.Map

// matchesAnyPattern compares a pattern that has a slash with the whole key, and any other with the key's last segment.
func (f *Filter) matchesAnyPattern(patterns []string, key string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		subject := key
		if !strings.Contains(pattern, "/") {
			subject = key[strings.LastIndexByte(key, '/')+1:]
		}
		if f.hasVersion1Patterns { // The manifest lacks the keys that this matcher left out.
			return doublestar.MatchUnvalidated(pattern, subject)
		}
		expression, err := compilePattern(pattern)
		return err == nil && expression.MatchString(subject)
	})
}

func compilePattern(pattern string) (*regexp.Regexp, error) {
	if expression, found := compiledPatterns.Load(pattern); found {
		return expression.(*regexp.Regexp), nil
	}
	if pattern == "" || !utf8.ValidString(pattern) || !doublestar.ValidatePattern(pattern) {
		return nil, fmt.Errorf(`pattern %q is empty, is not UTF-8, or has an unfinished [, { or \`, pattern)
	}
	expression, err := regexp.Compile(`(?s)\A` + translatePattern(pattern, true) + `\z`)
	if err != nil {
		return nil, fmt.Errorf("pattern %q is invalid: %w", pattern, err)
	}
	compiledPatterns.Store(pattern, expression)
	return expression, nil
}

// translatePattern converts a valid pattern to a regular expression in which only "**" and "/" match a slash.
func translatePattern(pattern string, isSegmentStart bool) string {
	var expression strings.Builder
	for pattern != "" {
		var term string
		rest, startsSegment := pattern[1:], false
		switch first := pattern[0]; {
		case strings.HasPrefix(pattern, "**"):
			if term, rest = ".*", strings.TrimLeft(pattern, "*"); isSegmentStart && strings.HasPrefix(rest, "/") {
				term, rest, startsSegment = "(?:.*/)?", rest[1:], true
			}
		case first == '*':
			term = "[^/]*"
		case first == '?':
			term = "[^/]"
		case first == '[':
			term, rest = translateClass(rest)
		case first == '{':
			var alternatives []string
			alternatives, rest = cutAlternatives(rest)
			// The slash after the braces belongs to an alternative's final "**".
			rest, startsSegment = strings.CutPrefix(rest, "/")
			for index, alternative := range alternatives {
				if startsSegment {
					alternative += "/"
				}
				alternatives[index] = translatePattern(alternative, isSegmentStart)
			}
			term = "(?:" + strings.Join(alternatives, "|") + ")"
		default:
			var character rune
			character, rest = cutLiteral(pattern)
			term, startsSegment = regexp.QuoteMeta(string(character)), character == '/'
		}
		expression.WriteString(term)
		pattern, isSegmentStart = rest, startsSegment
	}
	return expression.String()
}

// cutAlternatives splits the group whose "{" precedes pattern.
func cutAlternatives(pattern string) (alternatives []string, rest string) {
	rest = pattern
	for depth := 1; depth > 0 && rest != ""; {
		first := rest[0]
		if depth == 1 && (first == ',' || first == '}') {
			alternatives, pattern = append(alternatives, strings.TrimSuffix(pattern, rest)), rest[1:]
		}
		switch _, rest = cutLiteral(rest); first {
		case '[':
			_, rest = translateClass(rest)
		case '{':
			depth++
		case '}':
			depth--
		}
	}
	return alternatives, rest
}

// translateClass converts the character class whose "[" precedes pattern.
func translateClass(pattern string) (class, rest string) {
	var ranges strings.Builder
	if pattern[0] == '!' || pattern[0] == '^' {
		ranges.WriteString("^/")
		pattern = pattern[1:]
	}
	for pattern != "" && pattern[0] != ']' {
		low, rest := cutLiteral(pattern)
		high := low
		if len(rest) > 1 && rest[0] == '-' && rest[1] != ']' {
			high, rest = cutLiteral(rest[1:])
		}
		if low < '/' {
			fmt.Fprintf(&ranges, `\x{%x}-\x{%x}`, low, min(high, '/'-1))
		}
		if high > '/' {
			fmt.Fprintf(&ranges, `\x{%x}-\x{%x}`, max(low, '/'+1), high)
		}
		pattern = rest
	}
	if ranges.Len() == 0 { // The class has only a slash, so it matches nothing.
		ranges.WriteString(`^\s\S`)
	}
	return "[" + ranges.String() + "]", strings.TrimPrefix(pattern, "]")
}

// cutLiteral returns the first character of pattern, without its escape.
func cutLiteral(pattern string) (character rune, rest string) {
	pattern = strings.TrimPrefix(pattern, `\`)
	character, size := utf8.DecodeRuneInString(pattern)
	return character, pattern[size:]
}
