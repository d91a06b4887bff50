package main

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
)

const internalPrefix = "shardwalk/internal/"

// readPackageRows maps each name in the architecture's table of packages to the index of its row.
func readPackageRows(t *testing.T) map[string]int {
	manual, err := os.ReadFile("../../docs/design/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(manual), "\n## Packages\n")
	rows := map[string]int{}
	for index, firstCell := range regexp.MustCompile("(?m)^\\| `[^|]+").FindAllString(section, -1) {
		for _, name := range regexp.MustCompile("[a-z0-9/]+").FindAllString(firstCell, -1) {
			rows[internalPrefix+name] = index
		}
	}
	return rows
}

func TestImportsPointDownTheArchitectureTable(t *testing.T) {
	rows := readPackageRows(t)
	findRow := func(packagePath string) int {
		for ancestor := packagePath; ancestor != "."; ancestor = path.Dir(ancestor) {
			if index, found := rows[ancestor]; found {
				return index
			}
		}
		t.Fatalf("docs/design/architecture.md has no row for %s", packagePath)
		return 0
	}
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, internalPrefix+"...").Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go list printed %d bytes: %v", len(output), err)
	}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		importerRow := findRow(paths[0])
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, internalPrefix) && findRow(imported) < importerRow {
				t.Errorf("%s imports %s, which is above it in docs/design/architecture.md", paths[0], imported)
			}
		}
	}
}
