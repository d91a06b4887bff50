package simulation

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/record"
	"shardwalk/internal/store/object"
)

var _ = registerMutations([]mutation{
	{"enabling settles no failed write", "TestFailedWriteDoesNotReplaceTheNullVersion", []sourceEdit{
		{"store/bucket/versioning.go", "return s.SettleSet(ctx, set.ID)", "return nil"},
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
						t.Errorf("expected the version null to stay %s, actual %s", expected, actual)
					}
				})
			})
		}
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

// A purge has synced the disks since the enabling.
func TestRepeatedEnablingRetiresNoDisk(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		s.putVersion(scriptKey)
		s.addMarker("other")
		s.purgeTombstones()
		s.setRules(isolateNodes(3))
		s.requireNoError(s.getObjects().EnableVersioning(s.ctx, expiryBucket))
		if s.isRetired(3, 0) {
			t.Error("expected no retirement")
		}
		s.setRules()
	})
}

// The first call has decided the versioned generation, and has failed afterwards.
func TestUnfinishedSettlementBlocksNoRequestAndIsRepeated(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, false, func(s *expiryScript) {
		s.putVersion(scriptKey)
		s.setRules(isolateNodes(3))
		ctx, cancel := context.WithTimeout(s.ctx, 3*time.Second)
		defer cancel()
		if s.getObjects().EnableVersioning(ctx, expiryBucket) == nil || s.putVersion(scriptKey).IsNull() {
			t.Fatal("expected a failed enabling, and a versioned bucket")
		}
		s.requireNoError(s.getObjects().EnableVersioning(s.ctx, expiryBucket))
		if !s.isRetired(3, 0) {
			t.Error("expected the second call to retire the absent disk")
		}
		s.setRules()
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
