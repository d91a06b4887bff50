package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/record"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
)

var _ = registerMutations([]mutation{
	{"enabling settles no failed write", "TestFailedWriteDoesNotReplaceTheNullVersion", []sourceEdit{
		{"store/bucket/versioning.go", "return s.Settler.SettleSet(ctx, set.ID)", "return nil"},
	}},
	{"enabling settles only before its fence", "TestWriteThatFailsDuringTheEnablingIsSettled", []sourceEdit{
		{"store/bucket/versioning.go", "s.settleWrites(settlementContext, enabling.bucket)", "settlementContext.Err()"},
	}},
	{"enabling fences the writes only after its settlement", "TestWriteThatFailsDuringTheEnablingIsSettled", []sourceEdit{
		{"store/bucket/versioning.go", "s.writeFences(ctx, enabling.bucket, nil)", "error(nil)"},
	}},
	{"enabling skips a set that has only failed writes", "TestFailedWritesOfAnEmptyBucketAreSettled", []sourceEdit{
		{"store/bucket/versioning.go", "hasPrepares || err != nil", "err != nil"},
	}},
	{"enabling does not fence its reads", "TestReadsContinueDuringTheEnablingAndSeeItsEnd", []sourceEdit{
		{"store/bucket/versioning.go", "s.writeFences(ctx, enabling.bucket.GetReadView(), nil)", "error(nil)"},
	}},
	{"an interrupted enabling ends below the generation of its reads", "TestDeletionFencesTheReadsOfAnEnabling", []sourceEdit{
		{"store/bucket/delete.go", "b = b.GetReadView()", ""},
	}},
	{"enabling leaves a failed write on a disk that has returned", "TestFailedWriteDoesNotReplaceTheNullVersion", []sourceEdit{
		{"store/heal/settle.go", "repairer.repairKeys(ctx, undecided)", "repairer.repairKeys(ctx, map[int]keySet{0: undecided}[1])"},
	}},
})

// The write commits only on node 3. That node is cut off until after the enabling, or returns during it.
func TestFailedWriteDoesNotReplaceTheNullVersion(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(context.Context, *object.Store) error{
		"PUT": func(ctx context.Context, store *object.Store) error {
			_, err := store.Put(ctx, expiryBucket, scriptKey, nil, object.Body{Reader: strings.NewReader("failed"), Size: 6})
			return err
		},
		"DELETE": func(ctx context.Context, store *object.Store) error {
			return store.Delete(ctx, expiryBucket, scriptKey)
		},
	} {
		for _, returnsEarly := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",returnsEarly=", returnsEarly), func(t *testing.T) {
				runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
					s.putVersion(scriptKey)
					s.setRules(matchObjectCommits(rpctest.Drop, 4, 3))
					ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
					defer cancel()
					if write(ctx, s.getProcess(4).Objects) == nil {
						t.Fatal("expected the write to fail")
					}
					s.setRules(matchObjectCommits(rpctest.Drop, 4), isolateNodes(3))
					if returnsEarly {
						time.AfterFunc(4*time.Second, func() { s.setRules() })
					}
					s.requireNoError(s.getObjects().EnableVersioning(s.ctx, expiryBucket))
					if isRetired := s.isRetired(3, 0); isRetired == returnsEarly {
						t.Errorf("expected isRetired=%t", !returnsEarly)
					}
					s.requireStableNullVersion()
				})
			})
		}
	}
}

// requireStableNullVersion compares the version "null" of scriptKey before and after node 3 returns.
func (s *expiryScript) requireStableNullVersion() {
	describeNullVersion := func() string {
		info, err := s.getObjects().HeadVersion(s.ctx, expiryBucket, scriptKey, new(record.VersionID))
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint(info.Summary)
	}
	s.setRules(isolateNodes(3))
	expected := describeNullVersion()
	s.setRules()
	time.Sleep(10 * time.Second)
	s.waitUntilReady(s.machines...)
	if actual := describeNullVersion(); actual != expected {
		s.test.Errorf("expected the version null to stay %s, actual %s", expected, actual)
	}
}

func TestEnablingOfAnEmptyBucketRetiresNoDisk(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.setRules(isolateNodes(3))
		s.requireNoError(s.getObjects().EnableVersioning(s.ctx, expiryBucket))
		if s.isRetired(3, 0) {
			t.Error("expected no retirement")
		}
		s.setRules()
	})
}

func TestRepeatedEnablingRetiresNoDisk(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.putVersion(scriptKey)
		s.setRules(isolateNodes(3))
		s.requireNoError(s.getObjects().EnableVersioning(s.ctx, expiryBucket))
		if s.isRetired(3, 0) {
			t.Error("expected no retirement")
		}
		s.setRules()
	})
}

// failPut leaves a PUT of scriptKey on the disk of holder only.
func (s *expiryScript) failPut(holder layout.NodeIndex) {
	s.setRules(matchObjectCommits(rpctest.Drop, 4, holder))
	ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
	defer cancel()
	if _, err := s.getProcess(4).Objects.Put(ctx, expiryBucket, scriptKey, nil, object.Body{Reader: strings.NewReader("failed"), Size: 6}); err == nil {
		s.test.Fatal("expected the write to fail")
	}
}

func (s *expiryScript) isVersioned() bool {
	current, err := s.getProcess(0).Buckets.Get(s.ctx, expiryBucket)
	s.requireNoError(err)
	return current.IsVersioned()
}

func TestBucketIsUnversionedUntilItIsSettled(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.putVersion(scriptKey)
		s.setRules(isolateNodes(3))
		ctx, cancel := context.WithTimeout(s.ctx, 3*time.Second)
		defer cancel()
		if s.getObjects().EnableVersioning(ctx, expiryBucket) == nil || s.isVersioned() || !s.putVersion(scriptKey).IsNull() {
			t.Fatal("expected a failed enabling, and an unversioned bucket")
		}
		s.requireNoError(s.getObjects().EnableVersioning(s.ctx, expiryBucket))
		if !s.isRetired(3, 0) {
			t.Error("expected the second call to retire the absent disk")
		}
		s.setRules()
	})
}

// No quorum has an object of the bucket. The failed PUT must not become the version "null" later.
func TestFailedWritesOfAnEmptyBucketAreSettled(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.failPut(3)
		s.setRules(matchObjectCommits(rpctest.Drop, 4), isolateNodes(3))
		s.requireNoError(s.getObjects().EnableVersioning(s.ctx, expiryBucket))
		s.requireStableNullVersion()
	})
}

// The write fails after the settlement that precedes the fence, or after the one that follows it.
func TestWriteThatFailsDuringTheEnablingIsSettled(t *testing.T) {
	t.Parallel()
	for _, remainingCount := range []int{1, 2} {
		runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
			s.putVersion(scriptKey)
			_, err := s.getProcess(4).Objects.HeadVersion(s.ctx, expiryBucket, scriptKey, nil) // It caches the active bucket.
			s.requireNoError(err)
			buckets := s.getProcess(0).Buckets
			buckets.Settler = &hookedSettler{Settler: buckets.Settler, afterSettlement: func() {
				if remainingCount--; remainingCount == 0 {
					s.failPut(3)
					s.setRules(matchObjectCommits(rpctest.Drop, 4), isolateNodes(3))
				}
			}}
			// The retirement of node 3 can take longer than the bucket's writes may wait.
			if s.getObjects().EnableVersioning(s.ctx, expiryBucket) != nil {
				if s.isVersioned() {
					t.Error("expected an unversioned bucket after a failed settlement")
				}
				s.requireNoError(s.getObjects().EnableVersioning(s.ctx, expiryBucket))
			}
			s.requireStableNullVersion()
		})
	}
}

type hookedSettler struct {
	bucket.Settler
	// afterSettlement follows each SettleSet, and afterFence precedes the second HasPrepares. Each may be nil.
	afterSettlement, afterFence func()
	inspectionCount             int
}

func (h *hookedSettler) HasPrepares(ctx context.Context, set layout.SetIndex, prefix record.Key) (bool, error) {
	if h.inspectionCount++; h.inspectionCount == 2 && h.afterFence != nil {
		h.afterFence()
	}
	return h.Settler.HasPrepares(ctx, set, prefix)
}

func (h *hookedSettler) SettleSet(ctx context.Context, set layout.SetIndex) error {
	if h.afterSettlement != nil {
		defer h.afterSettlement()
	}
	return h.Settler.SettleSet(ctx, set)
}

// The enabling stalls behind its first fence. It then goes on, or a write aborts it and another call enables versioning.
func TestReadsContinueDuringTheEnablingAndSeeItsEnd(t *testing.T) {
	t.Parallel()
	for _, isAborted := range []bool{false, true} {
		runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
			s.putVersion(scriptKey)
			readsVersioned := func() bool {
				info, err := s.getProcess(1).Objects.HeadVersion(s.ctx, expiryBucket, scriptKey, nil)
				s.requireNoError(err)
				return info.IsVersioned
			}
			buckets := s.getProcess(4).Buckets
			buckets.Settler = &hookedSettler{Settler: buckets.Settler, afterFence: func() {
				if startTime := time.Now(); readsVersioned() || time.Since(startTime) > time.Second {
					t.Error("expected an unversioned read without a wait, in simulated time")
				}
				if isAborted && !s.putVersion(scriptKey).IsNull() {
					t.Error("expected the write to abort the enabling")
				}
			}}
			if err := s.getProcess(4).Objects.EnableVersioning(s.ctx, expiryBucket); (err != nil) != isAborted {
				s.test.Errorf("isAborted=%t, err=%v", isAborted, err)
			}
			s.requireNoError(s.getProcess(4).Objects.EnableVersioning(s.ctx, expiryBucket))
			if !readsVersioned() {
				t.Error("expected a versioned read")
			}
		})
	}
}

// Node 1 has cached the enabling when the bucket is deleted and created again.
func TestDeletionFencesTheReadsOfAnEnabling(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		buckets := s.getProcess(4).Buckets
		buckets.Settler = &hookedSettler{Settler: buckets.Settler, afterFence: func() {
			defer cancel()
			if _, err := s.getProcess(1).Objects.HeadVersion(s.ctx, expiryBucket, scriptKey, nil); !errors.Is(err, object.ErrNotFound) {
				t.Errorf("expected no object, actual %v", err)
			}
			s.requireNoError(s.getProcess(0).Buckets.Delete(s.ctx, expiryBucket))
			s.requireNoError(s.getProcess(0).Buckets.Create(s.ctx, expiryBucket))
			s.putVersion(scriptKey)
		}}
		if s.getProcess(4).Objects.EnableVersioning(ctx, expiryBucket) == nil {
			t.Error("expected the enabling to fail")
		}
		_, err := s.getProcess(1).Objects.HeadVersion(s.ctx, expiryBucket, scriptKey, nil)
		s.requireNoError(err)
	})
}

// In the second case, only the gateway reaches every disk.
func TestEnablingSucceedsOnANodeThatMissesADisk(t *testing.T) {
	t.Parallel()
	for _, cutLinks := range [][][2]layout.NodeIndex{{{4, 3}}, {{0, 1}, {2, 3}}} {
		runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
			s.putVersion(scriptKey)
			for _, link := range cutLinks {
				s.network.Partition(link[:1], link[1:])
			}
			s.requireNoError(s.getProcess(4).Objects.EnableVersioning(s.ctx, expiryBucket))
			if s.isRetired(3, 0) {
				t.Error("expected no retirement")
			}
			s.network.Heal()
		})
	}
}
