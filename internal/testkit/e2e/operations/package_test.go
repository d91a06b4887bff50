//go:build packaging

package operations

import (
	"debug/elf"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"shardwalk/internal/version"
)

// TestPackageRunsWave builds the committed tree from a clone, unpacks the package elsewhere and runs its binary.
func TestPackageRunsWave(t *testing.T) {
	root, err := filepath.Abs("../../../..")
	requireNoError(t, err)
	directory := t.TempDir()
	runProgram := func(name string, arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir = directory
		return requireOutput(t, command)
	}
	runProgram("git", "clone", "--quiet", "--depth=1", "file://"+root, "clone")
	artifacts := strings.Split(strings.TrimSpace(runProgram("clone/packaging/build.sh", "dist")), "\n")
	requireNoError(t, os.RemoveAll(filepath.Join(directory, "clone")))
	packagePath := artifacts[len(artifacts)-1]
	assertContains(t, runProgram("dpkg-deb", "--field", packagePath), "Version: "+version.Release)
	assertContains(t, runProgram("dpkg-deb", "--contents", packagePath),
		"lib/systemd/system/shardwalk.service", "bash-completion/completions/shardwalk", "vendor-completions/_shardwalk", "doc/shardwalk/alerts.yml")
	runProgram("dpkg-deb", "--extract", packagePath, "installed")
	assertLinksResolve(t, filepath.Join(directory, "installed/usr/share/doc/shardwalk"))

	executable := filepath.Join(directory, "installed/usr/bin/shardwalk")
	binary, err := elf.Open(executable)
	requireNoError(t, err)
	defer binary.Close()
	if binary.Section(".interp") != nil {
		t.Error("the binary is linked dynamically")
	}
	assertContains(t, runProgram(executable, "--version"), version.Release+"+")
	assertContains(t, runProgram(executable, "__complete", "sta"), "status")
	runProgram(executable, "bench", "demo", "--objects", "3000", "--duration", "1s")
}

// assertLinksResolve checks that each relative link in the Markdown files under root names an existing file.
func assertLinksResolve(t *testing.T, root string) {
	t.Helper()
	linkPattern, linkCount := regexp.MustCompile(`\]\(([\w./-]+)[#)]`), 0
	requireNoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		content, err := os.ReadFile(path)
		for _, match := range linkPattern.FindAllStringSubmatch(string(content), -1) {
			linkCount++
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), match[1])); err != nil {
				t.Errorf("%s links to %s, which the package lacks", path[len(root)+1:], match[1])
			}
		}
		return err
	}))
	if linkCount == 0 {
		t.Error("the package has no document with a link")
	}
}
