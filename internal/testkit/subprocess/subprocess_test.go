package subprocess

import (
	"os"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/testkit/slowtest"
)

const childVariable = "SHARDWALK_TEST_HANGS"

type testWithDeadline struct {
	*testing.T
	deadline time.Time
}

func (t testWithDeadline) Deadline() (time.Time, bool) { return t.deadline, true }

func TestHungChildPrintsItsGoroutinesBeforeTheDeadline(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		time.Sleep(5 * time.Minute)
		return
	}
	slowtest.SkipIfShort(t)
	command := NewCommand(testWithDeadline{t, time.Now().Add(30 * time.Second)}, os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "SIGQUIT") || !strings.Contains(string(output), "goroutine ") {
		t.Errorf("expected an error and the goroutines, actual error=%v, output=%q", err, output)
	}
}
