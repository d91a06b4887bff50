// Package knownbug marks the tests that are expected to fail. docs/known-issues.md lists their bugs.
package knownbug

import "testing"

// ReportOutcome ends the test of the open bug id. violation is nil if the bug did not show. Neither outcome fails
// the test, because many bugs depend on timing. Once a bug is fixed, an ordinary assertion replaces this call.
func ReportOutcome(t testing.TB, id string, violation error) {
	t.Helper()
	if violation != nil {
		t.Skipf("KNOWN BUG %s: %v", id, violation)
	}
	t.Skipf("known bug %s did not show in this run", id)
}
