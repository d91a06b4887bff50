package object

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
)

var errRevoked = errors.New("the access key is revoked")

// revokeAtMessage returns a context that loses its authorization with the first message that isTrigger accepts. Those messages get action.
func (f *fixture) revokeAtMessage(isTrigger func(rpctest.Envelope) bool, action rpctest.Action) context.Context {
	var isRevoked atomic.Bool
	f.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
		if !isTrigger(envelope) {
			return rpctest.Deliver
		}
		isRevoked.Store(true)
		return action
	})
	return quorum.WithAuthorization(f.Context(), func(context.Context) error {
		if isRevoked.Load() {
			return errRevoked
		}
		return nil
	})
}

func TestNoWritePathCommitsAfterItsAuthorizationEnds(t *testing.T) {
	type upload struct {
		id         string
		completion Completion
	}
	for name, write := range map[string]func(context.Context, *Store, upload) error{
		"small put": func(ctx context.Context, store *Store, _ upload) error {
			_, err := store.Put(ctx, testBucket, "key", nil, newBody(newData(10)))
			return err
		},
		"large put": func(ctx context.Context, store *Store, _ upload) error {
			_, err := store.Put(ctx, testBucket, "key", nil, newBody(newData(MaxInlineSize+1)))
			return err
		},
		"delete": func(ctx context.Context, store *Store, _ upload) error {
			_, err := store.DeleteObject(ctx, testBucket, "key", nil)
			return err
		},
		"version removal": func(ctx context.Context, store *Store, _ upload) error {
			return store.RemoveVersion(ctx, testBucket, "key", record.VersionID{}, Removal{})
		},
		"part": func(ctx context.Context, store *Store, pending upload) error {
			_, err := store.PutPart(ctx, testBucket, "key", pending.id, 1, newBody(newData(30)))
			return err
		},
		"completion": func(ctx context.Context, store *Store, pending upload) error {
			_, err := store.CompleteUpload(ctx, testBucket, "key", pending.id, pending.completion)
			return err
		},
		"abort": func(ctx context.Context, store *Store, pending upload) error {
			return store.AbortUpload(ctx, testBucket, "key", pending.id)
		},
		"bucket creation": func(ctx context.Context, store *Store, _ upload) error {
			return store.options.Buckets.Create(ctx, "other")
		},
		"bucket setting": func(ctx context.Context, store *Store, _ upload) error {
			return store.options.Buckets.SetSetting(ctx, testBucket, bucket.SettingCORS, "rules")
		},
	} {
		for _, isVersioned := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runDefaultFixture(t, func(f *fixture) {
					original, part := newData(100), newData(20)
					if f.put("key", original); isVersioned {
						f.check(f.store.options.Buckets.EnableVersioning(f.Context(), testBucket, func(context.Context) (time.Time, error) { return time.Now(), nil }))
					}
					pending := upload{id: f.createUpload("key")}
					pending.completion = f.putParts("key", pending.id, part)
					f.expectError(write(f.revokeAtMessage(func(rpctest.Envelope) bool { return true }, rpctest.Deliver), f.store, pending), errRevoked)
					f.expectContent("key", original)
					_, err := f.store.CompleteUpload(f.Context(), testBucket, "key", pending.id, pending.completion)
					f.check(err)
					f.expectContent("key", part)
				})
			})
		}
	}
}

// A gateway that has been paused finds that its calls have timed out, and repeats the write.
func TestRepeatedCommitIsAuthorizedAgain(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		deadline := time.Now().Add(time.Second)
		ctx := f.revokeAtMessage(func(envelope rpctest.Envelope) bool {
			return envelope.Method == diskapi.Commit.ID && time.Now().Before(deadline)
		}, rpctest.Drop)
		if _, err := f.store.Put(ctx, testBucket, "key", nil, newBody(newData(10))); !errors.Is(err, quorum.ErrNoQuorum) {
			t.Errorf("expected the error of a write that may have taken effect, actual %v", err)
		}
		f.expectAbsent("key")
	})
}
