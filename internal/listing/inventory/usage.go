package inventory

import (
	"bytes"
	"context"
	"fmt"
	"strings"
)

// Usage is the total of the objects under a prefix, at any depth.
type Usage struct {
	Prefix      string `json:"prefix"`
	ObjectCount int64  `json:"objects"`
	ByteCount   int64  `json:"bytes"`
}

// SumUsage reports each directory up to depth levels below the source's prefix,
// after the directories inside it, and last the prefix itself. It holds only
// the directories that contain the current key.
func SumUsage(ctx context.Context, source *Source, depth int, report func(Usage) error) error {
	if depth < 0 {
		return fmt.Errorf("depth %d must not be negative", depth)
	}
	totals := usageStack{open: []Usage{{Prefix: source.Prefix}}, report: report}
	sumPage := func(entries entrySequence) []Usage { return sumByDirectory(entries, len(source.Prefix), depth) }
	err := scan(ctx, source, "", sumPage, func(page convertedRun[[]Usage]) error {
		for _, usage := range page.value {
			if err := totals.add(usage); err != nil {
				return err
			}
		}
		return nil
	})
	for err == nil && len(totals.open) > 0 {
		err = totals.closeInnermost()
	}
	return err
}

// sumByDirectory adds up consecutive entries that have the same directory at most depth levels down.
func sumByDirectory(entries entrySequence, prefixLength, depth int) (sums []Usage) {
	for entry := range entries {
		key, length := entry.Key, prefixLength
		for range depth {
			slashIndex := bytes.IndexByte(key[length:], '/')
			if slashIndex < 0 {
				break
			}
			length += slashIndex + 1
		}
		if len(sums) == 0 || sums[len(sums)-1].Prefix != string(key[:length]) {
			sums = append(sums, Usage{Prefix: string(key[:length])})
		}
		sums[len(sums)-1].ObjectCount++
		sums[len(sums)-1].ByteCount += entry.Size
	}
	return sums
}

// usageStack holds the running totals of nested directories, outermost first.
type usageStack struct {
	open   []Usage
	report func(Usage) error
}

func (s *usageStack) getInnermostPrefix() string {
	return s.open[len(s.open)-1].Prefix
}

func (s *usageStack) add(usage Usage) error {
	for !strings.HasPrefix(usage.Prefix, s.getInnermostPrefix()) {
		if err := s.closeInnermost(); err != nil {
			return err
		}
	}
	for length := len(s.getInnermostPrefix()); length < len(usage.Prefix); {
		length += strings.IndexByte(usage.Prefix[length:], '/') + 1
		s.open = append(s.open, Usage{Prefix: usage.Prefix[:length]})
	}
	for index := range s.open {
		s.open[index].ObjectCount += usage.ObjectCount
		s.open[index].ByteCount += usage.ByteCount
	}
	return nil
}

func (s *usageStack) closeInnermost() error {
	closed := s.open[len(s.open)-1]
	s.open = s.open[:len(s.open)-1]
	return s.report(closed)
}
