package history

import (
	"strings"
	"testing"
	"time"
)

func TestVersionHistories(t *testing.T) {
	first, second, marker := Version{NullVersion, Value{"a", 1}}, Version{"02v", Value{"b", 1}}, Version{ID: "03m"}
	newOperation := func(kind VersionKind, version Version, seen ...Version) VersionOperation {
		return VersionOperation{Kind: kind, Key: "key", Version: version, Seen: seen}
	}
	fail := func(operation VersionOperation) VersionOperation {
		operation.Error = "503"
		return operation
	}
	readCurrent := func(seen ...Version) VersionOperation { return newOperation(ReadCurrent, Version{}, seen...) }
	list := func(seen ...Version) VersionOperation { return newOperation(ListVersions, Version{}, seen...) }
	addMarker, removeSecond, third := newOperation(AddMarker, marker), newOperation(RemoveVersion, second), Version{"04v", Value{"c", 1}}
	addWithoutID := newOperation(AddObject, Version{Value: third.Value})
	for name, test := range map[string]struct {
		// operations run one after another, once first and second are stored.
		operations []VersionOperation
		expected   string
	}{
		"a stack":                        {[]VersionOperation{addMarker, readCurrent(), list(marker, second, first), newOperation(RemoveVersion, marker), removeSecond, readCurrent(first)}, ""},
		"a failed removal":               {[]VersionOperation{fail(removeSecond), readCurrent(first), readCurrent(second), list(first)}, ""},
		"a failed delete":                {[]VersionOperation{fail(newOperation(AddMarker, Version{})), readCurrent(), list(marker, second, first)}, ""},
		"a missing version":              {[]VersionOperation{list(second)}, "lacks version null"},
		"an unreadable version":          {[]VersionOperation{newOperation(ReadVersion, first)}, "lacks version null"},
		"a version that returns":         {[]VersionOperation{removeSecond, list(second, first)}, "whose removal was acknowledged"},
		"no promotion":                   {[]VersionOperation{removeSecond, readCurrent()}, "no marker can hide"},
		"a stale object":                 {[]VersionOperation{readCurrent(first)}, "is newer"},
		"an ignored marker":              {[]VersionOperation{addMarker, readCurrent(second)}, "is newer"},
		"a reused id":                    {[]VersionOperation{removeSecond, newOperation(AddObject, second)}, "does not exceed"},
		"a wrong order":                  {[]VersionOperation{list(first, second)}, "after"},
		"a rejected write":               {[]VersionOperation{{Kind: AddObject, Key: "key", Version: Version{Value: third.Value}, IsRejected: true}, readCurrent(third)}, "more versions"},
		"a write without its id":         {[]VersionOperation{addWithoutID, list(third, second, first)}, ""},
		"an unread write without its id": {[]VersionOperation{addWithoutID, removeSecond}, ""},
		"a lost write without its id":    {[]VersionOperation{addWithoutID, list(second, first)}, "lacks the version of"},
		"a late write without its id":    {[]VersionOperation{addWithoutID, readCurrent(second), list(third, second, first)}, "is newer"},
		"other content for an id":        {[]VersionOperation{readCurrent(Version{second.ID, third.Value})}, "elsewhere"},
	} {
		operations := append([]VersionOperation{newOperation(AddObject, first), newOperation(AddObject, second)}, test.operations...)
		for index := range operations {
			operations[index].Call, operations[index].Return = time.Duration(2*index), time.Duration(2*index+1)
		}
		report, err := Check(&History{Versions: operations})
		if err != nil || report.Passed() != (test.expected == "") || !report.Passed() && !strings.Contains(report.Violations[0].Detail, test.expected) {
			t.Errorf("%s: expected violation %q, actual %v, error=%v", name, test.expected, report.Violations, err)
		}
	}
}
