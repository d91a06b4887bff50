package inventory

import (
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/blockclient"
)

// Usage is the total of the objects under a prefix, at any depth.
type Usage = block.Usage

// SumUsage reports each directory up to depth levels below the source's prefix,
// after the directories inside it, and last the prefix itself. It holds only
// the directories that contain the current key.
func SumUsage(ctx context.Context, source *Source, depth int, report func(Usage) error) error {
	if depth < 0 {
		return fmt.Errorf("depth %d must not be negative", depth)
	}
	totals := usageStack{open: []Usage{{Prefix: source.Prefix}}, report: report}
	summedEnd := ""
	sumPage := newRunConverter(new(Filter), func(entries entrySequence) (sums []Usage) {
		for entry := range entries {
			if string(entry.Key) >= summedEnd {
				sums = block.AddUsage(sums, entry.Key, entry.Size, len(source.Prefix), depth)
			}
		}
		return sums
	})
	err := source.readPass(ctx, func(pass *blockclient.Pass) error {
		defer func() { summedEnd = pass.GetSummedEnd() }()
		return pass.Sum(ctx, depth, func(sums []Usage) error {
			source.reportProgress(Progress{ObjectCount: int(totals.open[0].ObjectCount)})
			return totals.addAll(sums)
		})
	}, func() error {
		return scanPages(ctx, source, getPrecedingKey(summedEnd), sumPage, func(page convertedRun[[]Usage]) error { return totals.addAll(page.value) })
	})
	if err != nil {
		return err
	}
	return totals.closeAll()
}

// getPrecedingKey returns the longest proper prefix of bound that is valid UTF-8.
func getPrecedingKey(bound string) string {
	key := bound[:max(len(bound)-1, 0)]
	for !utf8.ValidString(key) {
		key = key[:len(key)-1]
	}
	return key
}

// usageStack holds the running totals of nested directories, outermost first.
type usageStack struct {
	open   []Usage
	report func(Usage) error
}

func (s *usageStack) getInnermostPrefix() string {
	return s.open[len(s.open)-1].Prefix
}

func (s *usageStack) addAll(sums []Usage) error {
	for _, usage := range sums {
		if err := s.add(usage); err != nil {
			return err
		}
	}
	return nil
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

func (s *usageStack) closeAll() (err error) {
	for err == nil && len(s.open) > 0 {
		err = s.closeInnermost()
	}
	return err
}

func (s *usageStack) closeInnermost() error {
	closed := s.open[len(s.open)-1]
	s.open = s.open[:len(s.open)-1]
	return s.report(closed)
}
