package bucket

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
)

const (
	maxBallotCount = 16
	// maxBackoffDoublings caps the random wait after a lost ballot at its duration << maxBackoffDoublings.
	maxBackoffDoublings = 4
)

// proposal runs Disk Paxos (Gafni and Lamport) for one slot, with register keys as the disk blocks. Each ballot
// has a key of its own, which is written by one proposer: first empty, as a promise, and then with a value.
type proposal struct {
	store *Store
	// target is the prefix of the slot's ballots, which continue with a round and a proposer.
	target quorum.Target
	next   slot
	round  uint64
	// seen has the ballots of the last scan, those of earlier slots included.
	seen []walk.Entry
}

// swap proposes next as the successor of previous. It returns the successor that was decided, and whether that is
// this call's. After an error, next may still be decided.
func (s *Store) swap(ctx context.Context, previous slot, next Bucket) (decided slot, isApplied bool, err error) {
	own := slot{number: previous.number + 1, bucket: next, proposer: newRandomID()}
	p := proposal{store: s, next: own, target: quorum.Target{Set: s.locateName(next.Name), Key: appendNumber(newNamePrefix(proposalTag, next.Name), own.number)}}
	encoded, err := p.decide(ctx)
	if err != nil {
		return slot{}, false, err
	}
	p.deleteBallots(ctx)
	if decided, err = decodeSlot(next.Name, own.number, encoded); err == nil && decided.bucket.state != stateDeleting {
		s.copyDecision(ctx, decided)
	}
	return decided, decided.proposer == own.proposer, err
}

// decide returns the slot's value once its decision is on a quorum.
func (p *proposal) decide(ctx context.Context) ([]byte, error) {
	client := p.store.client
	decision := quorum.Target{Set: p.target.Set, Key: newDecisionKey(p.next.bucket.Name, p.next.number)}
	for attempt := range maxBallotCount {
		start := time.Now()
		chosen, err := p.runBallot(ctx)
		if err != nil {
			return nil, err
		}
		// Ballots are deleted only after the decision is written. If there is none even now, the scans missed no ballot.
		existing, err := client.Read(ctx, decision.Set, decision.Key, diskapi.DetailRecord)
		if err != nil {
			return nil, err
		}
		if existing.Record.Kind.IsLive() {
			return existing.Record.Value, nil
		}
		if chosen != nil {
			_, err := client.WriteRecord(ctx, decision, record.KindValue, chosen)
			return chosen, err
		}
		if err := sleep(ctx, rand.N((time.Since(start)+time.Millisecond)<<min(attempt+1, maxBackoffDoublings))); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: bucket %q lost %d ballots", ErrConflict, p.next.bucket.Name, maxBallotCount)
}

// runBallot returns the value that a new ballot has chosen, or nil if a higher ballot has preempted it.
func (p *proposal) runBallot(ctx context.Context) ([]byte, error) {
	p.round++
	ballot := appendNumber(appendNumber(p.target.Key, p.round), p.next.proposer)
	if isHighest, err := p.writeAndScan(ctx, ballot, nil); !isHighest {
		return nil, err
	}
	value := p.next.encode()
	for _, entry := range p.seen {
		if strings.HasPrefix(string(entry.Key), string(p.target.Key)) && len(entry.Record.Value) != 0 {
			value = entry.Record.Value
		}
	}
	if isHighest, err := p.writeAndScan(ctx, ballot, value); !isHighest {
		return nil, err
	}
	return value, nil
}

// writeAndScan runs one phase, and reports whether ballot is the highest of its slot afterwards.
func (p *proposal) writeAndScan(ctx context.Context, ballot record.Key, value []byte) (isHighest bool, err error) {
	if _, err := p.store.client.WriteRecord(ctx, quorum.Target{Set: p.target.Set, Key: ballot}, record.KindValue, value); err != nil {
		return false, err
	}
	result, err := p.store.walker.ScanSet(ctx, p.target.Set, newNamePrefix(proposalTag, p.next.bucket.Name), record.PrefixEnd(p.target.Key), math.MaxInt)
	if p.seen = result.Entries; err != nil || len(p.seen) == 0 {
		return false, err
	}
	highest := p.seen[len(p.seen)-1].Key
	if highest > ballot && len(highest) == len(ballot) {
		p.round = binary.BigEndian.Uint64([]byte(highest[len(p.target.Key):]))
	}
	return highest == ballot, nil
}

// deleteBallots stops at the first error, because the next swap of the name deletes what is left.
func (p *proposal) deleteBallots(ctx context.Context) {
	for _, entry := range p.seen {
		if _, err := p.store.client.WriteRecord(ctx, quorum.Target{Set: p.target.Set, Key: entry.Key}, record.KindTombstone, nil); err != nil {
			return
		}
	}
}

// newRandomID returns a number that is not zero.
func newRandomID() uint64 { return rand.Uint64N(math.MaxUint64) + 1 }

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
