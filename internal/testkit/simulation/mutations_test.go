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

// maxConcurrentBuilds bounds the memory of the linkers and the disk space of the executables.
const maxConcurrentBuilds = 3

var mutations []mutation

// registerMutations adds variants to TestMutations. Any test file can call it from the initializer of a blank variable.
func registerMutations(variants []mutation) struct{} {
	mutations = append(mutations, variants...)
	return struct{}{}
}

// TestMutationSourcesExist needs no build, so that a change that outdates a variant fails at once.
func TestMutationSourcesExist(t *testing.T) {
	for _, variant := range mutations {
		t.Run(variant.name, func(t *testing.T) { applyEdits(t, variant.edits) })
	}
}

func TestMutations(t *testing.T) {
	if !*runsMutations {
		t.Skip("each variant needs a build; pass -mutations")
	}
	buildSlots := make(chan struct{}, maxConcurrentBuilds)
	for _, variant := range mutations {
		t.Run(variant.name, func(t *testing.T) {
			t.Parallel()
			buildSlots <- struct{}{}
			// Cleanups run in reverse order, so the executable is deleted before its slot is released.
			t.Cleanup(func() { <-buildSlots })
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

// applyEdits returns the edited source by path. Several edits may concern one file.
func applyEdits(t *testing.T, edits []sourceEdit) map[string]string {
	sources := map[string]string{}
	for _, edit := range edits {
		path := filepath.Join("..", "..", edit.file)
		if _, isLoaded := sources[path]; !isLoaded {
			source, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			sources[path] = string(source)
		}
		if count := strings.Count(sources[path], edit.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1", path, count, edit.original)
		}
		sources[path] = strings.Replace(sources[path], edit.original, edit.replacement, 1)
	}
	return sources
}

// buildVariant returns the path of this package's test binary, built with edits.
func buildVariant(t *testing.T, edits []sourceEdit) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, source := range applyEdits(t, edits) {
		replacements[path] = writeFile(t, directory, fmt.Sprint(len(replacements), ".go"), []byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	executable := filepath.Join(directory, "variant.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-o", executable,
		"-overlay", writeFile(t, directory, "overlay.json", overlay))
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
