package inventory

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestFilterBounds(t *testing.T) {
	entry := &Entry{Key: []byte("p1/run/a.bam"), Size: 10, ModifiedMillis: 5000}
	for expected, filters := range map[bool][]Filter{
		true: {
			{}, {MinSize: 10, MaxSize: new(int64(10))}, {ModifiedSince: time.Unix(5, 0), ModifiedBefore: time.UnixMilli(5001)},
			{Include: []string{"*.vcf", "*.{bam,bai}"}}, {Include: []string{"p1/**"}, Exclude: []string{"p1/*.bam"}},
		},
		false: {
			{MinSize: 11}, {MaxSize: new(int64(0))}, {ModifiedSince: time.UnixMilli(5001)}, {ModifiedBefore: time.Unix(5, 0)},
			{Include: []string{"run/*"}}, {Include: []string{"*.bam"}, Exclude: []string{"**/run/*"}},
		},
	} {
		for _, filter := range filters {
			if err := filter.Validate(); err != nil || filter.selectsEntry(entry) != expected {
				t.Errorf("filter %+v: expected selection %t (%v)", filter, expected, err)
			}
		}
	}
	for _, filter := range []Filter{{Include: []string{"[a"}}, {MinSize: 2, MaxSize: new(int64(1))}, {ModifiedSince: time.Unix(5, 0), ModifiedBefore: time.Unix(5, 0)}} {
		if filter.Validate() == nil {
			t.Errorf("the invalid filter %+v was accepted", filter)
		}
	}
}

func TestFilteredManifestResumesOnlyWithItsFilter(t *testing.T) {
	fixture, path := newFixture(t), filepath.Join(t.TempDir(), "manifest")
	fixture.source.Filter.Include = []string{"d?/e1/*"}
	fixture.keys = slices.DeleteFunc(fixture.keys, func(key string) bool { return !strings.Contains(key, "/e1/") })
	fixture.requireExactManifest(t, Parquet)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	fixture.source.Concurrency, fixture.source.OnProgress = 1, func(progress Progress) {
		if progress.ObjectCount > 3000 {
			cancel()
		}
	}
	if _, err := WriteFile(ctx, fixture.source, Text, path, false); err == nil {
		t.Fatal("the cancelled run succeeded")
	}
	unfiltered := *fixture.source
	unfiltered.Filter = Filter{}
	if _, err := WriteFile(t.Context(), &unfiltered, Text, path, true); err == nil || !strings.Contains(err.Error(), "with the filter") {
		t.Fatalf("expected a refusal to resume without the filter, actual %v", err)
	}
	if position, err := WriteFile(t.Context(), fixture.source, Text, path, true); err != nil || position.ObjectCount != len(fixture.keys) {
		t.Fatalf("expected %d objects, actual %d (%v)", len(fixture.keys), position.ObjectCount, err)
	}
}
