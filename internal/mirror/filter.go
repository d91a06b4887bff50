package mirror

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"shardwalk/internal/inventory"
)

// patternSet matches a name if a pattern matches it or a directory above it. Its matching is safe for concurrent use.
type patternSet struct {
	// The Include of names matches the name itself, and that of trees every name under a matching directory.
	names, trees inventory.Filter
	// lastDirectory caches a result of matchesTree, because consecutive names share their directory.
	lastDirectory atomic.Pointer[treeMatch]
}

type treeMatch struct {
	name    string
	isMatch bool
}

func (s *patternSet) addPatterns(patterns []string) error {
	for _, pattern := range patterns {
		alternatives, err := inventory.ParsePattern(pattern)
		if err != nil {
			return err
		}
		for _, alternative := range alternatives {
			tree, isDirectoryOnly := strings.CutSuffix(alternative, "/")
			if !isDirectoryOnly {
				s.names.Include = append(s.names.Include, alternative)
			} else if strings.HasSuffix("/"+tree, "/**") { // It needs at least one directory.
				tree = strings.TrimSuffix(tree, "*")
			}
			if !strings.Contains(tree, "/") {
				tree = "**/" + tree
			}
			s.trees.Include = append(s.trees.Include, tree+"/**")
		}
	}
	return s.trees.Validate()
}

func (s *patternSet) isEmpty() bool { return len(s.trees.Include) == 0 }

// matchesTree reports whether the set matches everything in the directory name, which is empty or ends in a slash.
func (s *patternSet) matchesTree(name []byte) bool {
	if s.isEmpty() {
		return false
	}
	last := s.lastDirectory.Load()
	if last == nil || last.name != string(name) {
		last = &treeMatch{string(name), s.trees.SelectsKey(name)}
		s.lastDirectory.Store(last)
	}
	return last.isMatch
}

func (s *patternSet) matchesName(name []byte) bool {
	return !s.isEmpty() && s.matchesTree(name[:bytes.LastIndexByte(name, '/')+1]) || len(s.names.Include) > 0 && s.names.SelectsKey(name)
}

// nameFilter applies --include, --exclude and --keys-from.
type nameFilter struct {
	included, excluded patternSet
	keys               keyList
}

func newNameFilter(include, exclude []string) (*nameFilter, error) {
	// In rsync and the AWS CLI, an --include can override this exclusion. Here the run would succeed without a copy.
	if index := slices.IndexFunc(exclude, func(pattern string) bool { return pattern == "*" || pattern == "**" || pattern == "**/*" }); index >= 0 {
		return nil, fmt.Errorf("--exclude %q excludes every name, whatever --include says; --include alone selects only the names that it matches", exclude[index])
	}
	filter := new(nameFilter)
	if err := filter.included.addPatterns(include); err != nil {
		return nil, err
	}
	return filter, filter.excluded.addPatterns(exclude)
}

func (f *nameFilter) selectsName(name []byte) bool {
	return (f.included.isEmpty() || f.included.matchesName(name)) && !f.excluded.matchesName(name) && f.keys.selectsName(name)
}

func (f *nameFilter) excludesTree(name []byte) bool { return f.excluded.matchesTree(name) }

// maySelectUnder reports whether a name in the directory name can be selected.
func (f *nameFilter) maySelectUnder(name []byte) bool {
	mayMatch := func(pattern string) bool { return inventory.MayMatchUnder(pattern, string(name)) }
	return !f.excludesTree(name) && (f.included.isEmpty() || slices.ContainsFunc(f.included.trees.Include, mayMatch)) && f.keys.hasNameUnder(string(name))
}

// excludeTree excludes the directory name, which is no pattern, and everything under it. It precedes all matching.
func (f *nameFilter) excludeTree(name string) {
	pattern := strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`).Replace(name) + "**"
	f.excluded.trees.Include = append(f.excluded.trees.Include, pattern)
}
