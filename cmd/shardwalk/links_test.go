package main

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```$")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readProse returns a Markdown file without its code blocks.
func readProse(path string) (string, error) {
	content, err := os.ReadFile(path)
	return codeBlockPattern.ReplaceAllString(string(content), ""), err
}

// checkLink fails if link is relative and names no existing file, or no heading of that file.
func checkLink(documentPath, link string) error {
	target, err := url.Parse(link)
	if err != nil || target.IsAbs() {
		return err
	}
	targetPath := documentPath
	if target.Path != "" {
		targetPath = filepath.Join(filepath.Dir(documentPath), target.Path)
	}
	if _, err := os.Stat(targetPath); err != nil || target.Fragment == "" {
		return err
	}
	prose, err := readProse(targetPath)
	if err != nil {
		return err
	}
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		if words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""); strings.ReplaceAll(words, " ", "-") == target.Fragment {
			return nil
		}
	}
	return fmt.Errorf("%s has no heading with the anchor %q", targetPath, target.Fragment)
}

// findDocuments returns the Markdown files that match one of the patterns, which are relative to the repository's root.
func findDocuments(t *testing.T, patterns ...string) (documentPaths []string) {
	for _, pattern := range patterns {
		matches, err := filepath.Glob(filepath.Join("../..", pattern))
		if err != nil || len(matches) == 0 {
			t.Fatalf("no file matches %s: %v", pattern, err)
		}
		documentPaths = append(documentPaths, matches...)
	}
	return documentPaths
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, documentPath := range findDocuments(t, "*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md", "journal/*/*/*.md") {
		prose, err := readProse(documentPath)
		if err != nil {
			t.Fatal(err)
		}
		for _, link := range linkPattern.FindAllStringSubmatch(prose, -1) {
			if err := checkLink(documentPath, link[1]); err != nil {
				t.Errorf("%s links to %s: %v", documentPath, link[1], err)
			}
		}
	}
}

func TestJournalEntriesAreIndexed(t *testing.T) {
	for _, entryPath := range findDocuments(t, "journal/*.md", "journal/*/*.md", "journal/*/*/*.md") {
		directory, name := filepath.Split(entryPath)
		index, err := os.ReadFile(filepath.Join(directory, "README.md"))
		if name != "README.md" && !strings.Contains(string(index), "]("+name+")") {
			t.Errorf("%sREADME.md has no link to %s (read error: %v)", directory, name, err)
		}
	}
}
