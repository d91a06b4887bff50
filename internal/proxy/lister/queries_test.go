package lister

import (
	"slices"
	"testing"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/revalidation"
)

func TestGenerationsOfOneBlockShareAQuery(t *testing.T) {
	first, second := new(slot), new(slot)
	newQuery := func(target *slot, end string, seconds int64, resolve ...string) revalidation.Query[*heldBlock] {
		return revalidation.Query[*heldBlock]{
			Held: &heldBlock{slot: target, content: &content{block: &block.Block{End: end}}, refreshTime: time.Unix(seconds, 0)}, Resolve: resolve,
		}
	}
	queries := []revalidation.Query[*heldBlock]{
		newQuery(first, "m", 1), newQuery(first, "m", 3), newQuery(second, "m", 1), newQuery(first, "k", 1), newQuery(first, "m", 9, "a"), newQuery(first, "m", 2),
	}
	distinct, indexes := mergeQueries(queries)
	if expected := []int{0, 0, 1, 2, 3, 0}; !slices.Equal(indexes, expected) || distinct[0].Held != queries[1].Held {
		t.Errorf("expected the indexes %v and the newest generation, actual %v and that of %v", expected, indexes, distinct[0].Held.refreshTime)
	}
}
