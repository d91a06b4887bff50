//go:build reproductions

package reproductions

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/knownbug"
)

const (
	scriptTimeout  = 20 * time.Minute
	maxOutputBytes = 1000

	exitCodeBugShown, exitCodeInconclusive = 1, 2
)

// missingReleasePattern matches the crash of a script that lacks the variable for an earlier release's executable.
var missingReleasePattern = regexp.MustCompile(`(?m)^KeyError: '(SHARDWALK_\w+_BIN)'$`)

func TestReproductions(t *testing.T) {
	paths, err := filepath.Glob("*/*-[0-9]*.py")
	if err != nil || os.Geteuid() != 0 {
		t.Fatalf("the scripts need root for their namespaces: error=%v", err)
	}
	for _, path := range paths {
		id, _, _ := strings.Cut(strings.TrimSuffix(filepath.Base(path), ".py"), "_")
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			if violation := runScript(t, path); slices.Contains(openBugIDs, id) {
				knownbug.ReportOutcome(t, id, violation)
			} else if violation != nil {
				t.Errorf("the fixed bug %s shows: %v", id, violation)
			}
		})
	}
}

// runScript returns the end of the script's output as an error if its bug shows. It skips the test after an inconclusive run,
// and fails it if the script crashes, times out or cannot start.
func runScript(t *testing.T, path string) error {
	sourceDirectory, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	// Some scripts run a node as another user, who cannot enter t.TempDir.
	temporaryDirectory, err := os.MkdirTemp("", "") //nolint:usetesting // See above.
	if err != nil {
		t.Fatal(err)
	}
	// The script's mounts end with its namespace.
	defer func() { _ = os.RemoveAll(temporaryDirectory) }()
	scriptDirectory := filepath.Join(sourceDirectory, "test/reproductions")
	const launcher = `chmod 755 "$TMPDIR" && ip link set lo up || exit 3; python3 "$1"`
	command := exec.CommandContext(ctx, "unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net", "--mount", "bash", "-c", launcher, "-", filepath.Join(scriptDirectory, path))
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory, "SHARDWALK_BIN="+devtest.BuildExecutable(t), "SHARDWALK_SOURCE="+sourceDirectory, "AWS_EC2_METADATA_DISABLED=true", "PYTHONPATH="+scriptDirectory+":"+filepath.Join(sourceDirectory, "python/src"), "PYTHONDONTWRITEBYTECODE=1")
	output, err := command.CombinedOutput()
	if err == nil {
		return nil
	}
	if match := missingReleasePattern.FindSubmatch(output); match != nil {
		t.Skipf("set %s to the executable of the release that the script names", match[1])
	}
	summary := output[max(0, len(output)-maxOutputBytes):]
	exitCode := command.ProcessState.ExitCode()
	if exitCode != exitCodeBugShown && exitCode != exitCodeInconclusive || bytes.Contains(output, []byte("Traceback")) || bytes.HasPrefix(output, []byte("unshare:")) {
		t.Fatalf("the script crashed (%v): %s", err, summary)
	}
	if exitCode == exitCodeInconclusive {
		t.Skipf("inconclusive: %s", summary)
	}
	return fmt.Errorf("%s", summary)
}
