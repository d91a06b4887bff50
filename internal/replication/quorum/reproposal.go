package quorum

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// reproposalBackoff is the least time for which a reader waits for the rewrite that holds a promise. It doubles with each attempt.
	reproposalBackoff     = 100 * time.Millisecond
	maxReproposalAttempts = 4
	// earlyPurgeTimeout is how long a reader waits after an attempt that did not fit. The set then purges early, which ends the promise.
	earlyPurgeTimeout = 20 * time.Second
)

// IsReproposal reports whether reads and listings wait for the write. It may then use the space that is reserved for repairs.
func (t Target) IsReproposal() bool { return t.Rewrite != nil && t.Rewrite.isReproposal }

// ResolveContestedKey returns once key has a version that promise does not exclude.
//
// The reader cannot return an excluded version, because an unreachable disk may hold the rewrite that skips it.
// Unless that rewrite appears, the reader therefore writes the same content again above it: a reproposal, as in Paxos.
func (c *Client) ResolveContestedKey(ctx context.Context, set layout.SetIndex, key record.Key, promise record.Promise) error {
	// The polls go on during an attempt, which may wait for an unreachable disk if another reproposal has replaced its source.
	ctx, cancel := context.WithCancel(ctx)
	var attempts sync.WaitGroup
	defer attempts.Wait()
	defer cancel()
	results := make(chan error, 1)
	results <- nil
	// rewrite belongs to the attempt while results is empty.
	rewrite := &Rewrite{isReproposal: true, promiseCutoff: promise.GetCutoff()}
	start, backoff := time.Now(), reproposalBackoff+rand.N(reproposalBackoff)
	for attemptCount, hasAwaitedPurge := 0, false; ; waitBeforePoll(ctx, start) {
		replies, err := c.collectReads(ctx, set, key, payloadQuery{detail: diskapi.DetailRecord})
		if err != nil {
			return err
		}
		winner, _ := resolveReplies(replies, getReadAnswer)
		if !promise.Excludes(winner.Version) {
			return nil
		}
		if time.Since(start) < backoff || len(results) == 0 {
			continue
		}
		cause := <-results
		if errors.Is(cause, diskapi.ErrFull) && !hasAwaitedPurge {
			results <- cause
			start, backoff, hasAwaitedPurge = time.Now(), earlyPurgeTimeout, true
			continue
		}
		if errors.Is(cause, diskapi.ErrFull) || attemptCount == maxReproposalAttempts {
			return fmt.Errorf("%w: reproposal of %v in set %d: %v", ErrNoQuorum, key, set, cause)
		}
		rewrite.Source, rewrite.minCounter = winner.Version, rewrite.promiseCutoff+1
		attempts.Go(func() { results <- c.reproposeRecord(ctx, Target{Set: set, Key: key, Rewrite: rewrite}, winner) })
		start, backoff, attemptCount = time.Now(), 2*backoff, attemptCount+1
	}
}

// reproposeRecord makes one attempt, and raises target.Rewrite.promiseCutoff. Encoding a large object can take longer
// than any reader waits, so a node's readers share the attempt, and ctx ends only the wait for it.
func (c *Client) reproposeRecord(ctx context.Context, target Target, source *record.Record) error {
	shared := target
	shared.Rewrite = new(*target.Rewrite)
	cutoff, err := c.reproposals.Do(ctx, fmt.Sprintf("%d/%v/%s", target.Set, source.Version, string(target.Key)), func() (uint64, error) {
		err := c.writeReproposal(c.Lifetime, shared, source)
		return shared.Rewrite.promiseCutoff, err
	})
	target.Rewrite.promiseCutoff = max(target.Rewrite.promiseCutoff, cutoff)
	return err
}

// ExcludeCounter keeps every version of key at or below counter from being confirmed from now on. source is the result of a
// Read. Unless it is above counter, it is reproposed there, which also proves that no version between the two was confirmed;
// the error is then ErrSourceChanged if the key has a newer version.
func (c *Client) ExcludeCounter(ctx context.Context, set layout.SetIndex, key record.Key, source *record.Record, counter uint64) (err error) {
	if source.Version.Counter > counter {
		return c.promiseConfirmedVersion(ctx, Target{Set: set, Key: key}, source.Version)
	}
	rewrite := &Rewrite{Source: source.Version, isReproposal: true, promiseCutoff: counter}
	for range maxReproposalAttempts {
		rewrite.minCounter = rewrite.promiseCutoff + 1
		if err = c.writeReproposal(ctx, Target{Set: set, Key: key, Rewrite: rewrite}, source); !errors.Is(err, diskapi.ErrCommitTooLate) {
			break
		}
	}
	return err
}

// promiseConfirmedVersion makes a quorum refuse the versions below confirmed. That contests nothing.
func (c *Client) promiseConfirmedVersion(ctx context.Context, target Target, confirmed record.Version) error {
	write := c.BeginWrite(target)
	for write.request.id = 0; ; {
		_, err := write.inspectKey(ctx, record.Promise(confirmed), record.Version{Counter: math.MaxUint64})
		if err == nil {
			return nil
		}
		if write, err = write.Retry(ctx, err); err != nil {
			return err
		}
	}
}

func (c *Client) writeReproposal(ctx context.Context, target Target, source *record.Record) error {
	if source.Kind == record.KindObject {
		return c.ReproposeObject(ctx, target, source)
	}
	_, err := c.WriteRecord(ctx, target, record.KindTombstone, nil)
	return err
}
