// Package overlay builds variants of the product for tests, through the go command's -overlay flag. A variant exists
// only in its own executable, so the product needs no switch for it.
package overlay

import (
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// Sources holds edited source files by path.
type Sources map[string]string

func (s Sources) readFile(path string) (string, error) {
	if source, isEdited := s[path]; isEdited {
		return source, nil
	}
	source, err := os.ReadFile(path)
	return string(source), err
}

// ReplaceText replaces original, which must occur once in the file at path.
func (s Sources) ReplaceText(path, original, replacement string) error {
	source, err := s.readFile(path)
	if err != nil {
		return err
	}
	if count := strings.Count(source, original); count != 1 {
		return fmt.Errorf("%s has %d occurrences of %q, expected 1", path, count, original)
	}
	s[path] = strings.Replace(source, original, replacement, 1)
	return nil
}

// SetConstant replaces the value of the package-level constant name of the package in directory.
func (s Sources) SetConstant(directory, name, value string) error {
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		source, err := s.readFile(path)
		if err != nil {
			return err
		}
		if strings.HasSuffix(path, "_test.go") || !strings.Contains(source, name) {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		if found := findConstant(file, name); found != nil {
			s[path] = source[:found.Pos()-file.FileStart] + value + source[found.End()-file.FileStart:]
			return nil
		}
	}
	return fmt.Errorf("the package in %s has no constant %s", directory, name)
}

func findConstant(file *ast.File, name string) ast.Expr {
	for _, declaration := range file.Decls {
		group, isGroup := declaration.(*ast.GenDecl)
		if !isGroup || group.Tok != token.CONST {
			continue
		}
		for _, specification := range group.Specs {
			constants := specification.(*ast.ValueSpec)
			for index, value := range constants.Values {
				if constants.Names[index].Name == name {
					return value
				}
			}
		}
	}
	return nil
}

// Build runs the go command, such as "build" or "test -c", on packagePath with the edited sources. It writes them to
// directory, and returns the path of the executable, which is there too. An empty cacheDirectory selects the user's build cache.
func (s Sources) Build(ctx context.Context, directory, cacheDirectory, packagePath string, command ...string) (string, error) {
	replacements := map[string]string{}
	for path, source := range s {
		replacements[path] = filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	document, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "variant")
	if err := os.WriteFile(overlayPath, document, 0o600); err != nil {
		return "", err
	}
	arguments := slices.Concat(command, []string{"-o", executable, "-overlay", overlayPath, packagePath})
	build := exec.CommandContext(ctx, "go", arguments...)
	if cacheDirectory != "" {
		build.Env = append(os.Environ(), "GOCACHE="+cacheDirectory)
	}
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build a variant of %s: %w\n%s", packagePath, err, output)
	}
	return executable, nil
}
