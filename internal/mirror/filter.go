package mirror

import (
	"fmt"
	"slices"
	"strings"

	"shardwalk/internal/listing/inventory"
)

// nameFilter applies --include and --exclude.
type nameFilter struct {
	inventory.Filter
	// trees has the exclusions that cover everything under each directory that they match.
	trees inventory.Filter
}

func newNameFilter(include, exclude []string) (*nameFilter, error) {
	filter := &nameFilter{Filter: inventory.Filter{Include: slices.Clone(include), Exclude: slices.Clone(exclude)}}
	for _, patterns := range [][]string{filter.Include, filter.Exclude} {
		for index, pattern := range patterns {
			// An exclusion that silently matches nothing would let its keys be deleted.
			if strings.HasPrefix(pattern, "/") || strings.HasPrefix(pattern, "./") {
				return nil, fmt.Errorf(`pattern %q must not start with "/" or "./", because it is matched against names relative to SOURCE and DESTINATION`, pattern)
			}
			if strings.HasSuffix(pattern, "/") {
				patterns[index] += "**"
			}
		}
	}
	for _, pattern := range filter.Exclude {
		if strings.HasSuffix(pattern, "/**") {
			filter.trees.Exclude = append(filter.trees.Exclude, pattern)
		}
	}
	return filter, filter.Validate()
}

func (f *nameFilter) excludesTree(name []byte) bool { return !f.trees.SelectsKey(name) }

// excludeTree excludes the directory name, which is no pattern, and everything under it.
func (f *nameFilter) excludeTree(name string) {
	pattern := strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`).Replace(name) + "**"
	f.Exclude, f.trees.Exclude = append(f.Exclude, pattern), append(f.trees.Exclude, pattern)
}
