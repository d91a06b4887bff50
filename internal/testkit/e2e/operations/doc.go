// Package operations tests the operator's commands end to end, with the built binary and real node processes.
// The build tag "browser" adds the status page in Chromium, and "packaging" adds the Debian package.
package operations
