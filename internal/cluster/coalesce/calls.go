package coalesce

import (
	"context"
	"fmt"
)

// Calls merges the queries of concurrent callers into batched calls, which a Batcher paces.
type Calls[Query, Result any] struct {
	call    func([]Query) ([]Result, error)
	batcher *Batcher[*pendingQuery[Query, Result]]
}

type pendingQuery[Query, Result any] struct {
	execution[Result]
	query Query
}

// NewCalls is NewBatcher for a function that returns one result for each query, in order.
func NewCalls[Query, Result any](overlap, maxSize int, call func([]Query) ([]Result, error)) *Calls[Query, Result] {
	calls := &Calls[Query, Result]{call: call}
	calls.batcher = NewBatcher(overlap, maxSize, calls.runBatch)
	return calls
}

// Do returns the results of queries, each from a call that starts after Do did. The calls continue if ctx ends.
func (c *Calls[Query, Result]) Do(ctx context.Context, queries []Query) (results []Result, err error) {
	pending := make([]*pendingQuery[Query, Result], len(queries))
	for index, query := range queries {
		pending[index] = &pendingQuery[Query, Result]{execution[Result]{finished: make(chan struct{})}, query}
	}
	c.batcher.Add(pending...)
	results = make([]Result, len(queries))
	for index := range pending {
		if results[index], err = pending[index].wait(ctx); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (c *Calls[Query, Result]) runBatch(batch []*pendingQuery[Query, Result]) {
	queries := make([]Query, len(batch))
	for index, pending := range batch {
		queries[index] = pending.query
	}
	results, err := c.call(queries)
	if err == nil && len(results) != len(queries) {
		err = fmt.Errorf("a batched call returned %d results for %d queries", len(results), len(queries))
	}
	for index, pending := range batch {
		if pending.err = err; err == nil {
			pending.result = results[index]
		}
		close(pending.finished)
	}
}
