package bucket

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/consensus"
	"shardwalk/internal/replication/walk"
)

// The history of a bucket name is a consensus.Sequence. The keys in record.SpaceBucket are:
//
//	"d" name 0x00 ^slot          the decided value, newest first
//	"p" name 0x00 slot ballot    a proposal, deleted once the slot is decided
const (
	decisionTag = "d"
	proposalTag = "p"
	// settingTag names the check that orders changes of settings. Nothing is stored under it.
	settingTag = "s"
	// versioningTag names the check that orders removals of the version "null" against the enabling. Nothing is stored under it.
	versioningTag = "v"
	// A value has settingsFormat only if its bucket has settings, which then follow the slotValue.
	valueFormat, settingsFormat = 1, 2
	// slotSuffixSize is the length of the separator and the slot number.
	slotSuffixSize = 1 + 8
)

// slot is one state of a bucket name. Slot zero, before the first creation, is deleted.
type slot struct {
	number uint64
	bucket Bucket
	// proposer is random, and tells a swap whether its own value was decided.
	proposer uint64
	// recoveryFence, which is not stored, is the fence of record.AllBuckets that readLatest saw.
	recoveryFence uint64
}

// slotValue is the disk format of a slot, in big-endian order.
type slotValue struct {
	Format        uint8
	State         state
	ID            record.BucketID
	Generation    uint64
	CreatedMillis int64
	Proposer      uint64
}

func getSlotFormat(settings Settings) uint8 {
	if settings == "" {
		return valueFormat
	}
	return settingsFormat
}

func (s slot) encode() []byte {
	// Append fails only for a type without a fixed size.
	encoded, _ := binary.Append(nil, binary.BigEndian, slotValue{getSlotFormat(s.bucket.Settings), s.bucket.state, s.bucket.ID, s.bucket.Generation, s.bucket.Created.UnixMilli(), s.proposer})
	return append(encoded, s.bucket.Settings...)
}

func decodeSlot(name string, number uint64, encoded []byte) (slot, error) {
	var value slotValue
	size, err := binary.Decode(encoded, binary.BigEndian, &value)
	settings := Settings(encoded[size:])
	if err != nil || value.Format != getSlotFormat(settings) || !settings.isValid() || value.State > stateEnabling {
		return slot{}, fmt.Errorf("%w: bucket %q, slot=%d, value=%.64x, expected format %d, or %d with settings of kinds below %d",
			record.ErrMalformed, name, number, encoded, valueFormat, settingsFormat, settingKindEnd)
	}
	bucket := Bucket{Name: name, ID: value.ID, Generation: value.Generation, Created: time.UnixMilli(value.CreatedMillis).UTC(), Settings: settings, state: value.State}
	return slot{number: number, bucket: bucket, proposer: value.Proposer}, nil
}

func decodeDecision(entry walk.Entry) (slot, error) {
	text := strings.TrimPrefix(entry.Key.Name(), decisionTag)
	nameSize := len(text) - slotSuffixSize
	if nameSize < 0 {
		return slot{}, fmt.Errorf("%w: bucket key %v", record.ErrMalformed, entry.Key)
	}
	return decodeSlot(text[:nameSize], ^binary.BigEndian.Uint64([]byte(text[nameSize+1:])), entry.Record.Value)
}

// newestSlotRollup makes the disks skip the older slots of each name, of which every change of a setting leaves one.
var newestSlotRollup = record.Rollup{Offset: len(record.NewKey(record.SpaceBucket, 0, decisionTag)), Delimiter: []byte{0}}

func newNamePrefix(tag, name string) record.Key {
	return record.NewKey(record.SpaceBucket, 0, tag+name+"\x00")
}

func newDecisionKey(name string, number uint64) record.Key {
	return consensus.NewDecisionKey(newNamePrefix(decisionTag, name), number)
}

func (s *Store) locateName(name string) layout.SetIndex { return s.client.Layout.LocateSet(0, name) }

func (s *Store) getSequence(name string) consensus.Sequence {
	return consensus.Sequence{
		Client: s.client, Walker: s.walker, Set: s.locateName(name),
		Decisions: newNamePrefix(decisionTag, name), Proposals: newNamePrefix(proposalTag, name),
	}
}

// readLatest returns the newest decided slot.
func (s *Store) readLatest(ctx context.Context, name string) (slot, error) {
	if strings.Contains(name, "\x00") {
		return slot{}, fmt.Errorf("%w: name %q contains a zero byte", ErrNotFound, name)
	}
	result, err := s.getSequence(name).ReadLatest(ctx)
	if err != nil || len(result.Entries) == 0 {
		return slot{bucket: Bucket{Name: name}, recoveryFence: result.BucketFence}, err
	}
	latest, err := decodeDecision(result.Entries[0])
	latest.recoveryFence = result.BucketFence
	return latest, err
}
