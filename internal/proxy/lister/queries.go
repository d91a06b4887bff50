package lister

import "shardwalk/internal/listing/revalidation"

// mergeQueries returns the queries to send, and for each of queries the index of the one that answers it.
//
// Each result is a patched copy of a block, so pages that hold different generations of one would each keep their own.
// A barrier makes any generation exact, so they share the result of the newest. A query that resolves names relies on
// what its own generation has settled, and is not merged.
func mergeQueries(queries []revalidation.Query[*heldBlock]) (distinct []revalidation.Query[*heldBlock], indexes []int) {
	type blockKey struct {
		slot      *slot
		end       string
		isCompact bool
	}
	indexByKey := map[blockKey]int{}
	for _, query := range queries {
		key := blockKey{query.Held.slot, query.Held.GetBlock().End, query.Held.content.isCompact}
		index, exists := indexByKey[key]
		if isMergeable := len(query.Resolve) == 0; !exists || !isMergeable {
			if index, distinct = len(distinct), append(distinct, query); isMergeable {
				indexByKey[key] = index
			}
		} else if query.Held.refreshTime.After(distinct[index].Held.refreshTime) {
			distinct[index] = query
		}
		indexes = append(indexes, index)
	}
	return distinct, indexes
}

// exchangeMergedChanges implements revalidation.Exchange.
func (v *view) exchangeMergedChanges(queries []revalidation.Query[*heldBlock]) ([]revalidation.Result[*heldBlock], error) {
	distinct, indexes := mergeQueries(queries)
	distinctResults, err := v.exchangeChanges(distinct)
	if err != nil {
		return nil, err
	}
	results := make([]revalidation.Result[*heldBlock], 0, len(queries))
	for _, index := range indexes {
		results = append(results, distinctResults[index])
	}
	return results, nil
}
