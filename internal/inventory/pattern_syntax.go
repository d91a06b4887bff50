package inventory

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// This file checks the patterns that users give. One that silently matches other keys than it appears to would let a
// command delete, restore or omit the wrong ones. The patterns of a scope record keep their meaning, and are not checked here.

// maxAlternativeCount bounds the expansion of one pattern's braces.
const maxAlternativeCount = 10_000

// ParsePattern refuses a pattern that appears to mean something else than it does. It returns patterns that together
// mean the same, and in which no slash is within braces, so that the rules for slashes apply to each alternative.
func ParsePattern(pattern string) ([]string, error) {
	if _, err := compilePattern(pattern); err != nil {
		return nil, err
	}
	alternatives, err := expandAlternatives(pattern)
	for index := 0; index < len(alternatives) && err == nil; index++ {
		err = checkAlternative(alternatives[index])
	}
	if err != nil {
		return nil, fmt.Errorf("pattern %q %w", pattern, err)
	} else if !strings.Contains(pattern, "/") { // One expression is faster.
		return []string{pattern}, nil
	}
	return slices.DeleteFunc(alternatives, func(alternative string) bool { return alternative == "" }), nil
}

// expandAlternatives returns the patterns without braces that a valid pattern stands for.
func expandAlternatives(pattern string) ([]string, error) {
	for rest := pattern; rest != ""; {
		switch rest[0] {
		case '[':
			class := rest
			if _, rest = translateClass(rest[1:]); strings.Contains(strings.TrimSuffix(class, rest), "[:") {
				return nil, errors.New("has a named character class, which is not supported; write a range such as [0-9]")
			}
		case '{':
			alternatives, suffix := cutAlternatives(rest[1:])
			return expandGroup(strings.TrimSuffix(pattern, rest), alternatives, suffix)
		default:
			character, after := cutLiteral(rest)
			if rest[0] == '\\' && (unicode.IsLetter(character) || unicode.IsDigit(character)) {
				return nil, fmt.Errorf(`has \%c, but a backslash only escapes punctuation; write / between directories, and \\ for a backslash`, character)
			}
			rest = after
		}
	}
	return []string{pattern}, nil
}

func expandGroup(prefix string, alternatives []string, suffix string) (expanded []string, _ error) {
	if len(alternatives) < 2 {
		return nil, errors.New(`has braces without a comma; they hold alternatives such as {a,b} and no range, and \{ and \} match braces`)
	}
	for _, alternative := range alternatives {
		if hasOuterSpace(alternative) {
			return nil, errors.New(`has a space beside a brace or its comma; remove it, or write [ ] to match one`)
		}
		patterns, err := expandAlternatives(prefix + alternative + suffix)
		if expanded = append(expanded, patterns...); err != nil {
			return nil, err
		} else if len(expanded) > maxAlternativeCount {
			return nil, fmt.Errorf("has more than %d combinations of alternatives", maxAlternativeCount)
		}
	}
	return expanded, nil
}

func hasOuterSpace(text string) bool { return strings.TrimSpace(text) != text }

// checkAlternative takes a pattern without braces.
func checkAlternative(pattern string) error {
	for _, prefix := range []string{"/", "./", "../", "~/", "s3://"} {
		if strings.HasPrefix(pattern, prefix) {
			return fmt.Errorf("must not start with %q, because it is matched against keys or relative names; put a backslash before the punctuation if those start so", prefix)
		}
	}
	switch name := strings.TrimSuffix(pattern, "/"); {
	case strings.HasPrefix(pattern, "!"):
		return errors.New(`must not start with "!", which does not negate it; write \! to match that character`)
	case hasOuterSpace(pattern) || strings.HasPrefix(pattern, "\ufeff"):
		return errors.New("starts or ends with white space or a byte order mark; remove it, or write [ ] to match a space")
	case strings.HasSuffix(name, "/") && strings.Trim(name, "/") != "", strings.HasSuffix(name, "/."), strings.Contains(name, "/./"), strings.Contains(name, "/../"):
		return errors.New(`has an empty, "." or ".." segment, which is not resolved; put a backslash before a dot, or ** after the last slash, if keys have it`)
	case !strings.Contains(name, "/") && strings.Contains(strings.Trim(name, "*"), "**"):
		return errors.New("has ** but no slash, so it would match only within one segment; write * for that, or start it with **/")
	}
	return nil
}

// MayMatchUnder reports whether a pattern of ParsePattern can match a key that starts with prefix.
func MayMatchUnder(pattern, prefix string) bool {
	if !strings.Contains(pattern, "/") {
		return true
	}
	literal := pattern
	if index := strings.IndexAny(pattern, `*?[{\`); index >= 0 {
		literal = pattern[:index]
	}
	return strings.HasPrefix(literal, prefix) || literal != pattern && strings.HasPrefix(prefix, literal)
}

// ParseKeyPattern is ParsePattern for a Filter, whose patterns match keys and no directories. It keeps the spelling of
// a pattern that needs no expansion, because a scope record has it.
func ParseKeyPattern(pattern string) ([]string, error) {
	alternatives, err := ParsePattern(pattern)
	if err != nil {
		return nil, err
	}
	needsExpansion := false
	for _, alternative := range alternatives {
		if strings.HasSuffix(alternative, "/") && alternative != "**/" {
			return nil, fmt.Errorf("pattern %q would match only a key that ends in a slash; write %q for the keys in that directory, after **/ for any depth", pattern, alternative+"**")
		} else if !strings.Contains(alternative, "/") && strings.Contains(strings.TrimLeft(alternative, "*"), "**") {
			return nil, fmt.Errorf("pattern %q has ** but no slash, so it would match only the last segment; write * for that, or start it with **/", pattern)
		}
		needsExpansion = needsExpansion || strings.Contains(alternative, "/") != strings.Contains(pattern, "/")
	}
	if needsExpansion {
		return alternatives, nil
	}
	return []string{pattern}, nil
}

// CheckPrefix refuses patterns that appear to be relative to prefix, because they can match no key under it.
func (f *Filter) CheckPrefix(prefix string) error {
	mayMatch := func(pattern string) bool {
		alternatives, _ := expandAlternatives(pattern)
		return slices.ContainsFunc(alternatives, func(alternative string) bool { return MayMatchUnder(alternative, prefix) })
	}
	candidates := f.Exclude
	if !slices.ContainsFunc(f.Include, mayMatch) {
		candidates = slices.Concat(f.Include, f.Exclude)
	}
	for _, pattern := range candidates {
		if !mayMatch(pattern) {
			return fmt.Errorf("pattern %q matches no key under the prefix %q, because a pattern with a slash is matched against the whole key", pattern, prefix)
		}
	}
	return nil
}
