package object

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/replication/quorum"
)

func TestWriteReportsAnObjectThatAppearedDuringItsBody(t *testing.T) {
	for _, isVersioned := range []bool{false, true} {
		for _, size := range []int{100, 2 * MaxInlineSize} {
			for _, isCreated := range []bool{false, true} {
				runDefaultFixture(t, func(f *fixture) {
					if isVersioned {
						f.check(f.store.options.Buckets.EnableVersioning(f.Context(), testBucket, func(context.Context) (time.Time, error) { return time.Now(), nil }))
					}
					var mayReplace atomic.Bool
					_, err := f.store.Put(quorum.WithReplacementFlag(f.Context(), &mayReplace), testBucket, "key", nil, newHookedBody(newData(size), func() (err error) {
						if isCreated {
							_, err = f.store.Put(f.Context(), testBucket, "key", nil, newBody(newData(1)))
						}
						return err
					}))
					if f.check(err); mayReplace.Load() != isCreated {
						t.Errorf("isVersioned=%t, size=%d, isCreated=%t: mayReplace=%t", isVersioned, size, isCreated, mayReplace.Load())
					}
				})
			}
		}
	}
}

func TestCompletionReportsTheObjectThatItReplaces(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		for _, isExpected := range []bool{false, true} {
			var mayReplace atomic.Bool
			uploadID := f.createUpload("key")
			_, err := f.store.CompleteUpload(quorum.WithReplacementFlag(f.Context(), &mayReplace), testBucket, "key", uploadID, f.putParts("key", uploadID, newData(1)))
			if f.check(err); mayReplace.Load() != isExpected {
				t.Errorf("expected mayReplace=%t", isExpected)
			}
		}
	})
}
