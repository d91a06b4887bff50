// Package slowtest marks the tests that "go test -short" skips: those with real processes or mounts, and those that take over a second.
package slowtest

import "testing"

// SkipIfShort skips the test under -short.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test is slow; run it without -short")
	}
}
