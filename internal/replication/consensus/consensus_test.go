package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/consensus"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
)

// runWithSequence runs test in simulated time, with an empty sequence in one 3+1 set of in-memory disks.
func runWithSequence(t *testing.T, test func(*testing.T, consensus.Sequence, *disktest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Calls in flight reach their timeouts.
		disks := disktest.NewCluster(t, disktest.Options{SetSize: 4, Parity: 1})
		client := quorum.NewClient(disks.Layout, disks.Client, time.Now)
		test(t, consensus.Sequence{
			Client: client, Walker: walk.NewWalker(walk.Options{Client: client, Self: 4}),
			Decisions: record.NewKey(record.SpaceTable, 0, "d"), Proposals: record.NewKey(record.SpaceTable, 0, "p"),
		}, disks)
	})
}

func expectDecision(t *testing.T, sequence consensus.Sequence, slot, proposer uint64, proposed, expected string) {
	t.Helper()
	if actual, err := sequence.Decide(t.Context(), slot, proposer, []byte(proposed)); err != nil || string(actual) != expected {
		t.Fatalf("slot %d, proposal %q: expected %q, actual %q, error %v", slot, proposed, expected, actual, err)
	}
}

func expectValues(t *testing.T, result walk.Result, err error, expected ...string) {
	t.Helper()
	var actual []string
	for _, entry := range result.Entries {
		actual = append(actual, string(entry.Record.Value))
	}
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("expected the values %q, actual %q, error %v", expected, actual, err)
	}
}

func expectLatest(t *testing.T, sequence consensus.Sequence, expected ...string) {
	t.Helper()
	result, err := sequence.ReadLatest(t.Context())
	expectValues(t, result, err, expected...)
}

func TestEachSlotKeepsItsFirstDecision(t *testing.T) {
	runWithSequence(t, func(t *testing.T, sequence consensus.Sequence, _ *disktest.Cluster) {
		expectLatest(t, sequence)
		expectDecision(t, sequence, 255, 1, "first", "first")
		expectDecision(t, sequence, 256, 2, "second", "second")
		expectDecision(t, sequence, 255, 3, "outdated", "first")
		expectLatest(t, sequence, "second")
		ballots, err := sequence.Walker.ScanSet(t.Context(), 0, sequence.Proposals, record.PrefixEnd(sequence.Proposals), math.MaxInt)
		expectValues(t, ballots, err)
	})
}

func TestConcurrentProposersAgreeOnAProposedValue(t *testing.T) {
	runWithSequence(t, func(t *testing.T, sequence consensus.Sequence, _ *disktest.Cluster) {
		proposed := []string{"a", "b", "c", "d"}
		for slot := range uint64(5) {
			decided, failures := make([][]byte, len(proposed)), make([]error, len(proposed))
			var proposers sync.WaitGroup
			for index, value := range proposed {
				proposers.Go(func() {
					decided[index], failures[index] = sequence.Decide(t.Context(), slot, uint64(index), []byte(value))
				})
			}
			proposers.Wait()
			expected := string(decided[0])
			if err := errors.Join(failures...); err != nil || !slices.Contains(proposed, expected) ||
				slices.ContainsFunc(decided, func(value []byte) bool { return string(value) != expected }) {
				t.Fatalf("slot %d: expected one of %q for all proposers, actual %q, error %v", slot, proposed, decided, err)
			}
			expectLatest(t, sequence, expected)
		}
	})
}

// The first proposer fails after its value is chosen. The second has a lower or a higher ballot of the same round.
func TestChosenValueOutlivesItsProposer(t *testing.T) {
	for _, proposer := range []uint64{1, 3} {
		t.Run(fmt.Sprint("proposer ", proposer), func(t *testing.T) {
			runWithSequence(t, func(t *testing.T, sequence consensus.Sequence, _ *disktest.Cluster) {
				failing, expected := sequence, errors.New("the proposer has stopped")
				failing.BeforeDecision = func(context.Context, []byte, uint64) error { return expected }
				if _, err := failing.Decide(t.Context(), 0, 2, []byte("chosen")); !errors.Is(err, expected) {
					t.Fatalf("expected %v, actual %v", expected, err)
				}
				expectLatest(t, sequence)
				expectDecision(t, sequence, 0, proposer, "other", "chosen")
			})
		})
	}
}

func TestDecisionNeedsAQuorum(t *testing.T) {
	runWithSequence(t, func(t *testing.T, sequence consensus.Sequence, disks *disktest.Cluster) {
		disks.StopNode(0)
		expectDecision(t, sequence, 0, 1, "first", "first")
		disks.StopNode(1)
		_, decideErr := sequence.Decide(t.Context(), 1, 2, []byte("second"))
		if _, readErr := sequence.ReadLatest(t.Context()); !errors.Is(decideErr, quorum.ErrNoQuorum) || !errors.Is(readErr, quorum.ErrNoQuorum) {
			t.Fatalf("expected %v from both calls, actual %v and %v", quorum.ErrNoQuorum, decideErr, readErr)
		}
	})
}
