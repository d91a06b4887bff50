package mirror

import (
	"strings"
	"testing"
)

func TestPatternCoversTheDirectoriesThatItMatches(t *testing.T) {
	names := strings.Fields("a.tmp a.tmp/b logs logs.txt logs/ logs/a logs/a/b logs2/a x/logs x/logs/a x/y")
	for pattern, expected := range map[string]string{
		"logs":      "logs logs/ logs/a logs/a/b x/logs x/logs/a",
		"logs/":     "logs/ logs/a logs/a/b x/logs/a",
		"logs/*":    "logs/ logs/a logs/a/b",
		"logs/**":   "logs/ logs/a logs/a/b",
		"logs/a":    "logs/a logs/a/b",
		"logs/a/":   "logs/a/b",
		"*/logs":    "x/logs x/logs/a",
		"**/logs/*": "logs/ logs/a logs/a/b x/logs/a",
		"*.tmp":     "a.tmp a.tmp/b",
		"{logs2,y}": "logs2/a x/y",

		"{logs/,logs2/}": "logs/ logs/a logs/a/b logs2/a x/logs/a",
		"{logs/a/**,y}":  "logs/a/b x/y",
		"logs{/a/,2}":    "logs/a/b logs2/a",
		"x/**/":          "x/logs/a",
	} {
		including, includeErr := newNameFilter([]string{pattern}, nil)
		excluding, excludeErr := newNameFilter(nil, []string{pattern})
		if includeErr != nil || excludeErr != nil {
			t.Fatal(includeErr, excludeErr)
		}
		var included, excluded []string
		for _, name := range names {
			if including.selectsName([]byte(name)) {
				included = append(included, name)
			}
			if !excluding.selectsName([]byte(name)) {
				excluded = append(excluded, name)
			}
		}
		if strings.Join(included, " ") != expected || strings.Join(excluded, " ") != expected {
			t.Errorf("pattern %q: expected %q, actual included %q and excluded %q", pattern, expected, included, excluded)
		}
	}
}

func TestExcludedDirectoryIsNeitherCopiedNorDeleted(t *testing.T) {
	for _, pattern := range []string{"logs", "logs/", "logs/*", "logs/**"} {
		runInDirections(t, allDirections, func(f *fixture) {
			f.source.write(contents{"a": "1", "logs/new/b": "1"})
			f.destination.write(contents{"logs/a/b": "1", "logs/c": "1", "logs/empty/": "", "logs2/a": "1"})
			f.options.Deletes, f.options.Exclude = true, []string{pattern}
			f.sync()
			f.destination.expect(contents{"a": "1", "logs/a/b": "1", "logs/c": "1", "logs/empty/": ""})
		})
	}
}

func TestPatternsThatSelectNothingAreReported(t *testing.T) {
	runInDirections(t, []string{up, down}, func(f *fixture) {
		f.source.write(contents{"a.bam": "1"})
		f.options.Include, f.options.Exclude = []string{"*.bam"}, []string{"*"}
		f.expectFailure("--include alone")
		f.options.Include, f.options.Exclude = nil, []string{"s3://source/logs"}
		f.expectFailure("must not start with")
		f.options.Include, f.options.Exclude = []string{"*.BAM"}, nil
		f.sync()
		f.expectEvents(Warned, "")
	})
}
