//go:build reproductions

package reproductions

// openBugIDs have scripts that are expected to show their bug.
var openBugIDs = []string{"suspects-12"}
