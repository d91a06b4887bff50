// Package consensus decides sequences of small values in one set, for the compare-and-swap that the quorum
// register lacks. Each slot of a sequence is decided once, whatever the concurrent proposals.
package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/system/timing"
)

const (
	maxBallotCount = 16
	// maxBackoffDoublings caps the random wait after a lost ballot at its duration << maxBackoffDoublings.
	maxBackoffDoublings = 4
)

// ErrContended means that concurrent proposals kept preempting this one. The caller may try again.
var ErrContended = errors.New("concurrent proposals preempted every ballot")

// Sequence names the records of one sequence:
//
//	Decisions ^slot          the decided value, newest first
//	Proposals slot ballot    a proposal, deleted once the slot is decided
//
// Decided values are never deleted while the sequence is in use. A scan is not a snapshot, so it could see an old value's tombstone on one
// disk and miss the new value on the others, and report no value at all.
type Sequence struct {
	Client               *quorum.Client
	Walker               *walk.Walker
	Set                  layout.SetIndex
	Decisions, Proposals record.Key
	// Generation, if not zero, makes Decide fail with diskapi.ErrBucketFenced once a recovery has fenced it.
	Generation uint64
	// BeforeDecision, if not nil, is called before a chosen value is written as the decision. No call of Decide had
	// returned that value when a purge of the set raised its commit cutoff to floor.
	BeforeDecision func(ctx context.Context, chosen []byte, floor uint64) error
}

func appendNumber(key record.Key, number uint64) record.Key {
	return key + record.Key(binary.BigEndian.AppendUint64(nil, number))
}

// NewDecisionKey returns the key of a slot's decided value.
func NewDecisionKey(decisions record.Key, slot uint64) record.Key {
	return appendNumber(decisions, ^slot)
}

// ReadLatest returns the record of the newest decided slot, if there is one. A proposal takes effect when its
// decision is written, so a reader never looks at ballots.
func (s Sequence) ReadLatest(ctx context.Context) (walk.Result, error) {
	return s.Walker.ScanShared(ctx, s.Set, s.Decisions, record.PrefixEnd(s.Decisions), 1)
}

// Decide proposes value, which is not empty, for slot, and returns the value that was decided. proposer is
// unique to the call. After an error, value may still be decided.
func (s Sequence) Decide(ctx context.Context, slot, proposer uint64, value []byte) ([]byte, error) {
	p := proposal{Sequence: s, slot: slot, proposer: proposer, value: value, ballots: appendNumber(s.Proposals, slot)}
	decided, err := p.decide(ctx)
	if err == nil {
		p.deleteBallots(ctx)
	}
	return decided, err
}

// proposal runs Disk Paxos (Gafni and Lamport) for one slot, with register keys as the disk blocks. Each ballot
// has a key of its own, which is written by one proposer: first empty, as a promise, and then with a value.
type proposal struct {
	Sequence
	slot, proposer uint64
	value          []byte
	// ballots is the prefix of the slot's ballots, which continue with a round and a proposer.
	ballots record.Key
	round   uint64
	// seen has the ballots of the last scan, those of earlier slots included.
	seen []walk.Entry
	// hasWrittenDecision is false if the proposal found the decision of another.
	hasWrittenDecision bool
}

// decide returns the slot's value once its decision is on a quorum.
func (p *proposal) decide(ctx context.Context) ([]byte, error) {
	decision := quorum.Target{Set: p.Set, Key: NewDecisionKey(p.Decisions, p.slot), BucketGeneration: p.Generation}
	for attempt := range maxBallotCount {
		start := time.Now()
		chosen, err := p.runBallot(ctx)
		if err != nil {
			return nil, err
		}
		// Ballots are deleted only after the decision is written. If there is none even now, the scans missed no ballot.
		existing, err := p.Client.Read(ctx, decision.Set, decision.Key, diskapi.DetailRecord)
		if err != nil {
			return nil, err
		}
		if existing.Record.Kind.IsLive() {
			return existing.Record.Value, nil
		}
		if chosen != nil {
			if p.BeforeDecision != nil {
				if err := p.BeforeDecision(ctx, chosen, existing.Floor); err != nil {
					return nil, err
				}
			}
			p.hasWrittenDecision = true
			_, err := p.Client.WriteRecord(ctx, decision, record.KindValue, chosen)
			return chosen, err
		}
		if !timing.Sleep(ctx, rand.N((time.Since(start)+time.Millisecond)<<min(attempt+1, maxBackoffDoublings))) {
			return nil, ctx.Err()
		}
	}
	return nil, fmt.Errorf("%w: ballotCount=%d", ErrContended, maxBallotCount)
}

// runBallot returns the value that a new ballot has chosen, or nil if a higher ballot has preempted it.
func (p *proposal) runBallot(ctx context.Context) ([]byte, error) {
	p.round++
	ballot := appendNumber(appendNumber(p.ballots, p.round), p.proposer)
	if isHighest, err := p.writeAndScan(ctx, ballot, nil); !isHighest {
		return nil, err
	}
	value := p.value
	for _, entry := range p.seen {
		if strings.HasPrefix(string(entry.Key), string(p.ballots)) && len(entry.Record.Value) != 0 {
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
	if _, err := p.Client.WriteRecord(ctx, quorum.Target{Set: p.Set, Key: ballot, BucketGeneration: p.Generation}, record.KindValue, value); err != nil {
		return false, err
	}
	result, err := p.Walker.ScanSet(ctx, p.Set, p.Proposals, record.PrefixEnd(p.ballots), math.MaxInt)
	if p.seen = result.Entries; err != nil || len(p.seen) == 0 {
		return false, err
	}
	highest := p.seen[len(p.seen)-1].Key
	if highest > ballot && len(highest) == len(ballot) {
		p.round = binary.BigEndian.Uint64([]byte(highest[len(p.ballots):]))
	}
	return highest == ballot, nil
}

// deleteBallots stops at the first error, because the next proposal of the sequence deletes what is left.
// Only a proposal that wrote the decision deletes the ballots of others, or n proposals would write n * n tombstones.
func (p *proposal) deleteBallots(ctx context.Context) {
	for _, entry := range p.seen {
		if !p.hasWrittenDecision && !strings.HasSuffix(string(entry.Key), string(appendNumber("", p.proposer))) {
			continue
		}
		if _, err := p.Client.WriteRecord(ctx, quorum.Target{Set: p.Set, Key: entry.Key}, record.KindTombstone, nil); err != nil {
			return
		}
	}
}
