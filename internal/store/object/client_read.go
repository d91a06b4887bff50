package object

import (
	"context"
	"errors"
	"fmt"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/erasure"
)

// RangeHint is the range that a Get will probably select. A negative Offset counts from the end, and a Length may
// exceed the object. It affects only speed: the disks of an inline object then send just those bytes.
type RangeHint = diskapi.ObjectRange

// errSlicesLacking makes a read start over with whole shards.
var errSlicesLacking = fmt.Errorf("%w from the slices of the range hint", ErrUnreadable)

// readScope is what a HEAD or GET needs of a payload.
type readScope struct {
	detail diskapi.Detail
	hint   RangeHint
}

// readScopedPayload is readPayload. Its first attempt transfers less if the header is cached or scope has a hint.
// Each attempt starts with a quorum read, which alone decides the version.
func (s *Store) readScopedPayload(ctx context.Context, target quorum.Target, scope readScope, use func(*payload) error) error {
	cacheAndUse := func(read *payload) error {
		s.headers.add(read)
		return use(read)
	}
	err := ErrUnreadable
	if cached := s.headers.get(target.Key); cached != nil {
		err = s.readWithCachedHeader(ctx, target, cached, use)
	} else if scope.hint.Length > 0 {
		err = s.readWithHint(ctx, target, scope.hint, cacheAndUse)
	}
	if !errors.Is(err, ErrUnreadable) {
		return err
	}
	return s.readPayload(ctx, target, scope.detail, cacheAndUse)
}

// readWithCachedHeader returns ErrUnreadable if cached belongs to another version.
func (s *Store) readWithCachedHeader(ctx context.Context, target quorum.Target, cached *cachedHeader, use func(*payload) error) error {
	result, err := s.readRecord(ctx, target, diskapi.DetailRecord)
	if err != nil {
		return err
	}
	if result.Record.Kind != record.KindObject || result.Record.Version != cached.version {
		s.headers.remove(target.Key)
		return ErrUnreadable
	}
	current := s.newPayload(result.Set, target.Key, &result.Record, false)
	current.header, current.hasHeader, current.allowsOverwritten = cached.copyHeader(), true, true
	return use(current)
}

func (s *Store) readWithHint(ctx context.Context, target quorum.Target, hint RangeHint, use func(*payload) error) error {
	result, err := s.client.ReadRange(ctx, target.Set, target.Key, hint)
	if err != nil {
		return err
	} else if err := checkFence(target, result.BucketFence); err != nil {
		return err
	} else if result.Record.Kind != record.KindObject {
		return ErrNotFound
	}
	span, isSliced := hint.ResolveInline(result.Record.Size)
	current := s.newPayload(result.Set, target.Key, &result.Record, !isSliced)
	if current.allowsOverwritten = true; isSliced {
		current.slices, current.slicedRange = result.Payloads, span
	}
	if err := current.complete(ctx, result.Payloads, true); err != nil {
		return err
	}
	return use(current)
}

// joinSlices returns the verified bytes of span from the slices of an inline object, or errSlicesLacking.
func (p *payload) joinSlices(span Range) (extent, error) {
	if RangeHint(span) != p.slicedRange {
		return extent{}, errSlicesLacking
	}
	stripe := p.store.getInlineStripe(p.stored.Version.WriteID, &p.header, p.stored.Size)
	data := make([]byte, 0, span.Length)
	for index := range stripe.GetDataShards(int(span.Offset), int(span.Offset+span.Length)).All() {
		verified, err := p.verifySlice(stripe, index)
		if err != nil {
			return extent{}, err
		}
		data = append(data, verified...)
	}
	return extent{stripe: erasure.Stripe{Code: p.store.codec.NewCode(1, 0), Size: len(data)}, blocks: erasure.Blocks{data}, end: len(data)}, nil
}

func (p *payload) verifySlice(stripe erasure.Stripe, index layout.DiskIndex) ([]byte, error) {
	if p.slices[index] == nil {
		return nil, errSlicesLacking
	}
	stripe.Slice, _ = p.slicedRange.FindSlice(int(index), stripe.GetBlockSize())
	verified, err := stripe.Verify(index, p.slices[index].Shard)
	if err != nil {
		p.reportDamage(index)
		return nil, errSlicesLacking
	}
	return verified, nil
}
