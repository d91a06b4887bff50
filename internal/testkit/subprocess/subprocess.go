// Package subprocess creates the child processes of tests. A child that hangs prints its goroutines and fails its test
// before the timeout of "go test", which would show only a parent that waits.
package subprocess

import (
	"context"
	"errors"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

const (
	// waitDelay bounds the wait for a signalled child, and for pipes that its descendants keep open after its exit.
	waitDelay = time.Minute
	// deadlineMargin leaves the test time to print the child's output.
	deadlineMargin = 2 * waitDelay
)

// NewCommand returns a command that is killed when t ends, and gets SIGQUIT at deadlineMargin before the deadline of t.
func NewCommand(t testing.TB, program string, arguments ...string) *exec.Cmd {
	ctx := t.Context()
	if test, isTest := t.(interface{ Deadline() (time.Time, bool) }); isTest {
		if deadline, hasDeadline := test.Deadline(); hasDeadline {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(deadlineMargin, time.Until(deadline)/2)))
			t.Cleanup(cancel)
		}
	}
	command := exec.CommandContext(ctx, program, arguments...)
	command.WaitDelay = waitDelay
	command.Cancel = func() error {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return command.Process.Signal(syscall.SIGQUIT)
		}
		return command.Process.Kill()
	}
	return command
}
