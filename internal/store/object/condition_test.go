package object

import (
	"errors"
	"sync/atomic"
	"testing"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

var errOtherVersion = errors.New("the key has another version")

// newVersionCondition tells apart two objects with the same content, which no ETag does.
func newVersionCondition(expected record.Version) quorum.Condition {
	return func(source *record.Record) error {
		if source.Version != expected {
			return errOtherVersion
		}
		return nil
	}
}

func TestConditionIsAPredicateOnTheSourceRecord(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		data := newData(100)
		f.put("key", data)
		_, first := f.readStored()
		f.put("key", data)
		err := f.store.DeleteIf(f.Context(), testBucket, "key", newVersionCondition(first.Version))
		if f.expectError(err, errOtherVersion); !quorum.IsRejected(err) {
			t.Errorf("expected a rejection, actual %v", err)
		}
		_, second := f.readStored()
		f.check(f.store.DeleteIf(f.Context(), testBucket, "key", newVersionCondition(second.Version)))
		f.expectAbsent("key")
	})
}

func TestFailedConditionIsReportedBeforeTheBody(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", nil)
		body := Body{Reader: hookReader(func() error { return errors.New("the body was read") }), Size: 1, Condition: newVersionCondition(record.Version{})}
		_, err := f.store.Put(f.Context(), testBucket, "key", nil, body)
		f.expectError(err, errOtherVersion)
	})
}

func TestUnconditionalWritesSendOnlyTheirTwoPhases(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", nil)
		var otherCount atomic.Int32
		f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if method := envelope.Method; method == diskapi.Read.ID || method == diskapi.LockKey.ID || method == diskapi.InspectKey.ID {
				otherCount.Add(1)
			}
			return rpctest.Deliver
		})
		f.put("key", newData(100))
		f.check(f.store.Delete(f.Context(), testBucket, "key"))
		if actual := otherCount.Load(); actual != 0 {
			t.Errorf("expected no read, lock or promise, actual %d messages", actual)
		}
	})
}
