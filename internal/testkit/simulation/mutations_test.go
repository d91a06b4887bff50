package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	runsMutations     = flag.Bool("mutations", false, "build broken variants of the protocol, and check that the tests catch each")
	mutationSeedCount = flag.Int("mutation-seeds", 0, "number of random schedules that TestMutations also runs against each variant")
)

// sourceEdit replaces text that occurs once in a file under internal.
type sourceEdit struct{ file, original, replacement string }

// mutation is a broken variant of the protocol. It exists only in a build overlay, never in the product.
type mutation struct {
	name     string
	caughtBy string
	edits    []sourceEdit
}

func listMutations() []mutation {
	return []mutation{
		{"no write-back", "TestPartialWriteIsWrittenBack", []sourceEdit{
			{"replication/quorum/client.go", "syncedHolders.Count() > 2*c.Layout.Parity()", "true"},
		}},
		{"acknowledgement with k shards", "TestWriteWithAbsentDiskSurvivesParityLosses", []sourceEdit{
			{"store/object/put.go", "inline.inlineDataShards + s.layout.Parity()", "inline.inlineDataShards"},
		}},
		{"stamp taken after the scan", "TestBlockWalkedBeforeAPassDoesNotServeIt", []sourceEdit{
			{"listing/listcache/owner.go", "c.metrics.walks.Inc()", "walked.Stamp = c.readStamp(ctx, span.Bucket, epoch)"},
		}},
		{"merge ignores the purge floor", "TestPurgedKeyDoesNotReturnFromABackup", []sourceEdit{
			{"disk/record/merge.go", "winner.Version.Counter <= absentFloor", "false"},
			{"store/heal/catchup_copy.go", "if !isAuthorityCounted {", "if true {"},
		}},
		{"catch-up has no authority below the floor", "TestRestoredRecordBelowFloor", []sourceEdit{
			{"store/heal/catchup_copy.go", "if !isAuthorityCounted {", "if true {"},
		}},
		{"catch-up accepts restarted sources", "TestCatchUpSpansSeveralRestores", []sourceEdit{
			{"store/heal/catchup.go", "bootID != c.registered.byDisk[index].Head.BootID", "false"},
		}},
		{"catch-up copies no fence", "TestFenceLostByWipe", []sourceEdit{
			{"store/heal/catchup.go", "max(state.Fence, status.Fence)", "0"},
		}},
		{"superseded boots count", "TestAcknowledgementFromSupersededBoot", []sourceEdit{
			{"replication/quorum/boots.go", "t.own[disk] < t.latest[disk]", "false"},
		}},
		{"unreachable shards count as lost", "TestUnreachableShardIsNotGivenUp", []sourceEdit{
			{"store/heal/rebuild.go", "errors.Is(err, object.ErrShardsLost)", "errors.Is(err, object.ErrUnreadable)"},
		}},
		{"a lost heartbeat retires a disk", "TestRejoinedDiskIsNotRetiredAgain", []sourceEdit{
			{"store/heal/coordinator.go", "(c.inFlight &^ suspects).All()", "layout.DiskMask(0).All()"},
		}},
		{"a repeated damage report restarts the rebuild", "TestLostObjectCausesNoMessageStorm", []sourceEdit{
			{"disk/recovery_repair.go", "isMarked = !wasMissing", "isMarked = !wasMissing || true"},
		}},
		{"healing ignores uncommitted prepares", "TestPartialWriteOnAnAbsentDiskKeepsItsShards", []sourceEdit{
			{"store/heal/rebuild.go", "pass.err = k.rebuildPrepares(ctx)", ""},
		}},
		{"a restored disk counts as restarted", "TestRestoredDiskWaitsForTheShardsOfAPartialWrite", []sourceEdit{
			{"disk/recovery_catch_up.go", "v.validateCursor(cursor) != nil", "false"},
		}},
		{"a retry takes a new counter", "TestRetriedCommitStaysBelowLaterWrite", []sourceEdit{
			{"replication/quorum/write.go", "if w.counter == 0 {", "if true {"},
		}},
		{"commit ignores lost prepares", "TestCommitAfterItsPreparesWereLost", []sourceEdit{
			{"disk/writes.go", "currentCount < request.ShardCount", "false"},
		}},
	}
}

func TestMutations(t *testing.T) {
	if !*runsMutations {
		t.Skip("each variant needs a build; pass -mutations")
	}
	for _, variant := range listMutations() {
		t.Run(variant.name, func(t *testing.T) {
			t.Parallel()
			executable := buildVariant(t, variant.edits)
			output := runVariant(t, executable, "-test.run=^"+variant.caughtBy+"$")
			if !strings.Contains(output, "--- FAIL: "+variant.caughtBy) || strings.Contains(output, "panic:") {
				t.Errorf("%s does not catch the variant:\n%s", variant.caughtBy, output)
			}
			t.Log(regexp.MustCompile(`\w+\.go:\d+: .{0,150}`).FindString(output))
			if *mutationSeedCount > 0 {
				output = runVariant(t, executable, "-test.run=^TestSeeds$", fmt.Sprint("-seeds=", *mutationSeedCount))
				t.Logf("%d of %d random schedules fail", strings.Count(output, "--- FAIL: TestSeeds/"), *mutationSeedCount)
			}
		})
	}
}

// buildVariant returns the path of this package's test binary, built with edits.
func buildVariant(t *testing.T, edits []sourceEdit) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for index, edit := range edits {
		path := filepath.Join("..", "..", edit.file)
		source, err := os.ReadFile(path)
		if count := strings.Count(string(source), edit.original); err != nil || count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1: error=%v", path, count, edit.original, err)
		}
		replacements[path] = writeFile(t, directory, fmt.Sprint(index, ".go"), []byte(strings.Replace(string(source), edit.original, edit.replacement, 1)))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	executable := filepath.Join(directory, "variant.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-o", executable, "-overlay", writeFile(t, directory, "overlay.json", overlay))
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the variant: %v\n%s", err, output)
	}
	return executable
}

func writeFile(t *testing.T, directory, name string, content []byte) string {
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// runVariant returns the output of a test binary, whose failure is expected.
func runVariant(t *testing.T, executable string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "TMPDIR="+t.TempDir())
	output, _ := command.CombinedOutput()
	return string(output)
}
