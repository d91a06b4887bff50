package simulation

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"shardwalk/internal/testkit/overlay"
	"shardwalk/internal/testkit/subprocess"
)

const internalDirectory = "../.."

var (
	runsMutations     = flag.Bool("mutations", false, "build broken variants of the protocol, and check that the tests catch each")
	mutationRunCount  = flag.Int("mutation-runs", 1, "number of runs of each test in TestMutations, all of which must catch its variant")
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

// maxConcurrentBuilds bounds the memory of the linkers, up to 1 GiB each, and the disk space of the executables.
var maxConcurrentBuilds = max(runtime.GOMAXPROCS(0)*3/4, 2)

var mutations []mutation

// registerMutations adds variants to TestMutations. Any test file can call it from the initializer of a blank variable.
func registerMutations(variants []mutation) (totalCount int) { //nolint:unparam // An initializer needs a result.
	mutations = append(mutations, variants...)
	return len(mutations)
}

// TestMutationSourcesExist needs no build, so that a change that outdates a variant fails at once.
func TestMutationSourcesExist(t *testing.T) {
	t.Parallel()
	for _, variant := range mutations {
		t.Run(variant.name, func(t *testing.T) { applyEdits(t, variant.edits) })
	}
}

func TestMutations(t *testing.T) {
	t.Parallel()
	if !*runsMutations {
		t.Skip("each variant needs a build; pass -mutations")
	}
	// Each variant would add up to 125 MB to the user's build cache, so it gets a temporary one.
	baseCache := t.TempDir()
	buildVariant(t, nil, baseCache)
	buildSlots := make(chan struct{}, maxConcurrentBuilds)
	for _, variant := range mutations {
		t.Run(variant.name, func(t *testing.T) {
			t.Parallel()
			buildSlots <- struct{}{}
			// Cleanups run in reverse order, so the executable is deleted before its slot is released.
			t.Cleanup(func() { <-buildSlots })
			cacheDirectory := t.TempDir()
			if err := overlay.LinkCache(cacheDirectory, baseCache); err != nil {
				t.Fatal(err)
			}
			executable := buildVariant(t, applyEdits(t, variant.edits), cacheDirectory)
			output := runVariant(t, executable, "-test.run=^"+variant.caughtBy+"$", fmt.Sprint("-test.count=", *mutationRunCount))
			if caughtCount := strings.Count(output, "--- FAIL: "+variant.caughtBy+" ("); caughtCount != *mutationRunCount || strings.Contains(output, "panic:") {
				t.Errorf("%s catches the variant in %d of %d runs:\n%s", variant.caughtBy, caughtCount, *mutationRunCount, output)
			}
			t.Log(regexp.MustCompile(`\w+\.go:\d+: .{0,150}`).FindString(output))
			if *mutationSeedCount > 0 {
				output = runVariant(t, executable, "-test.run=^TestSeeds$", fmt.Sprint("-seeds=", *mutationSeedCount))
				t.Logf("%d of %d random schedules fail", strings.Count(output, "--- FAIL: TestSeeds/"), *mutationSeedCount)
			}
		})
	}
}

func applyEdits(t *testing.T, edits []sourceEdit) overlay.Sources {
	sources := overlay.Sources{}
	for _, edit := range edits {
		if err := sources.ReplaceText(filepath.Join(internalDirectory, edit.file), edit.original, edit.replacement); err != nil {
			t.Fatal(err)
		}
	}
	return sources
}

// buildVariant returns the path of this package's test binary, built from sources.
func buildVariant(t *testing.T, sources overlay.Sources, cacheDirectory string) string {
	executable, err := sources.Build(t.Context(), t.TempDir(), cacheDirectory, ".", "test", "-c", "-vet=off", "-ldflags=-s -w", "-gcflags=shardwalk/...=-N -l -dwarf=false")
	if err != nil {
		t.Fatal(err)
	}
	return executable
}

// runVariant returns the output of a test binary, whose failure is expected.
func runVariant(t *testing.T, executable string, arguments ...string) string {
	command := subprocess.NewCommand(t, executable, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "TMPDIR="+t.TempDir())
	output, _ := command.CombinedOutput()
	return string(output)
}
