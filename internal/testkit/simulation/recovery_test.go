package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/object"
	"shardwalk/internal/store/rebalance"
)

// The tests in this file check that bucket records and access keys never contradict what clients were told.

var _ = registerMutations([]mutation{
	{"a recovery fences no bucket", "TestRecoveryInvalidatesCachedBuckets", []sourceEdit{
		{"disk/view.go", "v.bucketFences[record.AllBuckets]", "0"}, keepCachedBuckets, skipBucketConfirmation,
	}},
	{"a recovery fences only its own set", "TestRecoveryInvalidatesCachedBuckets", []sourceEdit{
		{"store/heal/recover_metadata.go", "range plan.fencedSets", "range plan.fencedSets[:0]"}, keepCachedBuckets, skipBucketConfirmation, skipRecordSpread,
	}},
	{"bucket records have no copies", "TestRecoveryRestoresBucketRecords", []sourceEdit{
		{"store/bucket/swap.go", "s.copyDecision(ctx, decided)", ""},
	}},
	{"restarted disks prove that keys are current", "TestRecoveryDoesNotReactivateAccessKeys", []sourceEdit{
		{"store/heal/recover_metadata.go", "newMembership(client, damage.statuses).members", "damage.survivors"},
	}},
	{"a write-back ignores the fence", "TestObservedObjectPreventsBucketDeletion", []sourceEdit{
		{"disk/writes.go", "synced.getState(firstKey)", "synced.getState(firstKey[:0])"},
	}},
})

// topologyTwoGroups has set 0 on nodes 0 to 3, and set 1 on nodes 4 to 7.
var topologyTwoGroups = topology{nodeCount: 8, disksPerNode: 1, setSize: 4, parity: 1}

func (c *cluster) getProcess(node int) *process { return c.machines[node].process.Load() }

func (c *cluster) getMachinesOfSet(set layout.SetIndex) (machines []*machine) {
	for index := range c.layout.AllDisks().All() {
		machines = append(machines, c.machines[c.layout.GetNode(layout.DiskID{Set: set, Index: index})])
	}
	return machines
}

// findBucketName returns a name with the given prefix whose record is in set 0.
func (c *cluster) findBucketName(prefix string) string {
	for suffix := 0; ; suffix++ {
		if name := fmt.Sprint(prefix, suffix); c.layout.LocateSet(0, name) == 0 {
			return name
		}
	}
}

func (c *cluster) recoverSet(set layout.SetIndex, options heal.RecoverOptions, absent ...layout.NodeIndex) *heal.RecoveryReport {
	c.test.Helper()
	c.startAll()
	time.Sleep(3 * time.Second)
	report, err := c.getProcess(0).Moves.RecoverSet(context.Background(), set, rebalance.RecoverOptions{RecoverOptions: options, AbsentNodes: absent, GetName: getNodeName})
	c.requireNoError(err)
	return report
}

func (c *cluster) expectError(actual, expected error) {
	c.test.Helper()
	if !errors.Is(actual, expected) {
		c.test.Errorf("expected error %v, actual %v", expected, actual)
	}
}

func putText(ctx context.Context, gateway *process, bucketName, key string) error {
	_, err := gateway.Objects.Put(ctx, bucketName, key, nil, object.Body{Reader: strings.NewReader("text"), Size: 4})
	return err
}

// putIntoLastSet writes an object that the set with the highest id stores, and returns its key.
func (c *cluster) putIntoLastSet(gateway *process, bucketName string) string {
	current, err := gateway.Buckets.Get(context.Background(), bucketName)
	c.requireNoError(err)
	key := "key"
	for int(c.layout.LocateSet(uint64(current.ID), key)) != c.layout.GetPlacement().SetCount()-1 {
		key += "x"
	}
	c.requireNoError(putText(context.Background(), gateway, bucketName, key))
	return key
}

// createBucketWithoutCopies creates a bucket whose record only set 0 stores.
func (c *cluster) createBucketWithoutCopies(gateway *process, name string) {
	c.setFilter(matchRequests(rpctest.Drop, diskapi.Commit.ID, func(e rpctest.Envelope) bool {
		return !slices.Contains(c.getMachinesOfSet(0), c.machines[e.To])
	}))
	c.requireNoError(gateway.Buckets.Create(context.Background(), name))
	c.setFilter(nil)
}

// A bucket loses its record and has no copy. The gateway that has cached it is cut off during the recovery.
func TestRecoveryInvalidatesCachedBuckets(t *testing.T) {
	t.Parallel()
	for _, hardware := range []topology{topology3Plus1, topologyTwoGroups} {
		t.Run(fmt.Sprint("nodeCount=", hardware.nodeCount), func(t *testing.T) {
			runWorkload(t, new(newQuietScenario(hardware)), func(w *workload) {
				c, ctx := w.cluster, context.Background()
				name, gateway := c.findBucketName("lost"), c.getProcess(hardware.nodeCount)
				c.createBucketWithoutCopies(gateway, name)
				key := c.putIntoLastSet(gateway, name)

				c.setFilter(isolateNodes(layout.NodeIndex(hardware.nodeCount)))
				c.destroyDisks(c.getMachinesOfSet(0)...)
				c.recoverSet(0, heal.RecoverOptions{}, layout.NodeIndex(hardware.nodeCount))
				c.setFilter(nil)
				c.expectError(putText(ctx, gateway, name, key), bucket.ErrNotFound)
				c.requireNoError(gateway.Buckets.Create(ctx, name))
				c.requireNoError(putText(ctx, gateway, name, "after"))
				_, err := c.getProcess(0).Objects.Head(ctx, name, "after")
				c.requireNoError(err)
			})
		})
	}
}

// The only disk left of set 0 is a copy from before one bucket was deleted and another one created.
func TestRecoveryRestoresBucketRecords(t *testing.T) {
	t.Parallel()
	for _, lostSetCount := range []int{1, 2} {
		t.Run(fmt.Sprint("lostSetCount=", lostSetCount), func(t *testing.T) {
			runWorkload(t, new(newQuietScenario(topologyTwoGroups)), func(w *workload) {
				c, ctx := w.cluster, context.Background()
				deleted, created, gateway, home := c.findBucketName("deleted"), c.findBucketName("created"), c.getProcess(8), c.getMachinesOfSet(0)
				c.requireNoError(gateway.Buckets.Create(ctx, deleted))
				time.Sleep(10 * time.Millisecond)
				backup := c.copyStorage(home[0], 0)
				c.requireNoError(errors.Join(gateway.Buckets.Delete(ctx, deleted), gateway.Buckets.Create(ctx, created)))
				key := c.putIntoLastSet(gateway, created)
				time.Sleep(10 * time.Millisecond)

				c.destroyDisks(home...)
				c.restore(home[0], backup)
				c.destroyDisks(c.getMachinesOfSet(1)[:2*(lostSetCount-1)]...)
				if names := c.recoverSet(0, heal.RecoverOptions{}).RestoredBuckets; !slices.Equal(names, []string{created, deleted}) {
					c.test.Errorf("expected restored buckets %s and %s, actual %v", created, deleted, names)
				}
				c.recoverSet(1, heal.RecoverOptions{})
				for _, node := range []int{8, 0} {
					_, err := c.getProcess(node).Objects.Head(ctx, created, key)
					c.requireNoError(errors.Join(err, putText(ctx, c.getProcess(node), created, "after")))
					c.expectError(putText(ctx, c.getProcess(node), deleted, "after"), bucket.ErrNotFound)
				}
				c.expectError(gateway.Buckets.Delete(ctx, created), bucket.ErrNotEmpty)
			})
		})
	}
}

// A bucket was created without its copy, as every bucket of release 0.1.0 was.
func TestMissingCopyOfBucketRecordIsRepaired(t *testing.T) {
	t.Parallel()
	runWorkload(t, new(newQuietScenario(topologyTwoGroups)), func(w *workload) {
		c, ctx := w.cluster, context.Background()
		name := c.findBucketName("old")
		for _, m := range c.getMachinesOfSet(1) {
			c.crash(m)
		}
		c.requireNoError(c.getProcess(8).Buckets.Create(ctx, name))
		c.startAll()
		time.Sleep(time.Minute)
		c.destroyDisks(c.getMachinesOfSet(0)...)
		c.recoverSet(0, heal.RecoverOptions{})
		c.requireNoError(putText(ctx, c.getProcess(8), name, "key"))
	})
}

// Disk 3 misses a revocation, disk 2 is restored from before it, and the two disks that have it are destroyed.
func TestRecoveryDoesNotReactivateAccessKeys(t *testing.T) {
	t.Parallel()
	runWorkload(t, new(newQuietScenario(topology3Plus1)), func(w *workload) {
		c, ctx := w.cluster, context.Background()
		gateway := c.getProcess(4).gateway
		revoked, revokedErr := gateway.Keys.AddKey(ctx, accesskey.Grant{IsAdmin: true})
		kept, keptErr := gateway.Keys.AddKey(ctx, accesskey.Grant{IsAdmin: true})
		c.requireNoError(errors.Join(revokedErr, keptErr))
		time.Sleep(10 * time.Millisecond)
		backup := c.copyStorage(c.machines[2], 0)
		c.crash(c.machines[3])
		c.requireNoError(gateway.Keys.RevokeKey(ctx, revoked.ID))
		c.destroyDisks(c.machines[:3]...)
		c.restore(c.machines[2], backup)

		if ids := c.recoverSet(0, heal.RecoverOptions{}).DisabledAccessKeys; len(ids) != 2 {
			c.test.Errorf("expected 2 disabled keys, actual %v", ids)
		}
		rotated, err := gateway.Keys.RotateKey(ctx, kept.ID)
		c.requireNoError(err)
		_, err = gateway.Credentials.LookupKey(ctx, revoked.ID)
		c.expectError(err, sigv4.ErrUnknownAccessKey)
		if key, err := gateway.Credentials.LookupKey(ctx, kept.ID); err != nil || key.Secret != rotated.Secret {
			c.test.Errorf("expected the rotated key to work, actual error %v", err)
		}
	})
}

func TestRecoveryKeepsAccessKeysThatAreProvenOrVouchedFor(t *testing.T) {
	t.Parallel()
	for _, restartsSurvivors := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsSurvivors=", restartsSurvivors), func(t *testing.T) {
			runWorkload(t, new(newQuietScenario(topology3Plus1)), func(w *workload) {
				c, ctx := w.cluster, context.Background()
				gateway := c.getProcess(4).gateway
				key, err := gateway.Keys.AddKey(ctx, accesskey.Grant{IsAdmin: true})
				c.requireNoError(err)
				if c.destroyDisks(c.machines[:2]...); restartsSurvivors {
					c.crash(c.machines[2])
				}
				c.recoverSet(0, heal.RecoverOptions{KeepAccessKeys: restartsSurvivors})
				_, err = gateway.Credentials.LookupKey(ctx, key.ID)
				c.requireNoError(err)
			})
		})
	}
}

// A failed PUT has reached disk 0. A read finds it there, and its write-back is delayed until after the
// scans of a DeleteBucket, which miss disk 0.
func TestObservedObjectPreventsBucketDeletion(t *testing.T) {
	t.Parallel()
	const name, key = "second", "partial"
	observers := map[string]func(context.Context, *process) bool{
		"HEAD": func(ctx context.Context, gateway *process) bool {
			_, err := gateway.Objects.Head(ctx, name, key)
			return err == nil
		},
		"scan": func(ctx context.Context, gateway *process) (isListed bool) {
			err := gateway.Buckets.WithBucket(ctx, name, func(current bucket.Bucket) error {
				start := record.NewKey(record.SpaceObject, current.ID, "")
				result, err := gateway.Walker.ScanSet(ctx, 0, start, record.PrefixEnd(start), 1)
				isListed = len(result.Entries) != 0
				return errors.Join(err, current.CheckFence(result.BucketFence))
			})
			return err == nil && isListed
		},
	}
	for observerName, observe := range observers {
		t.Run(observerName, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				ctx, gateway := context.Background(), s.getProcess(4)
				s.requireNoError(gateway.Buckets.Create(ctx, name))
				holdWriteBacks := matchRequests(rpctest.Hold, diskapi.WriteBack.ID, func(e rpctest.Envelope) bool { return bytes.Contains(e.Payload, []byte(key)) })
				s.setRules(holdWriteBacks, deliverCommitsOnlyTo(0))
				putContext, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
				defer cancel()
				_ = putText(putContext, gateway, name, key)

				s.network.Block(4, 3)
				waitForRead := startTask(func() bool { return observe(ctx, gateway) })
				time.Sleep(time.Second)
				s.setRules(holdWriteBacks, matchRequestsTo(rpctest.Drop, diskapi.Scan.ID, 0))
				s.requireNoError(s.getProcess(1).Buckets.Delete(ctx, name))
				if s.setRules(); waitForRead() {
					s.test.Error("a read returned the object, and DeleteBucket succeeded without a DELETE of it")
				}
			})
		})
	}
}

// A cluster of one set has no copies of bucket records.
func TestBucketRecordsAreCopiedAfterTheFirstSplit(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		time.Sleep(time.Minute) // The first periodic repair has passed.
		s.startSplit()
		s.waitUntilMoved()
		time.Sleep(5 * time.Second)
		s.observeTable()
		home := s.layout.LocateSet(0, mainBucket)
		s.destroyDisks(s.getMachinesOfSet(home)...)
		if names := s.recoverSet(home, heal.RecoverOptions{}).RestoredBuckets; !slices.Contains(names, mainBucket) {
			s.test.Errorf("expected the recovery to restore the bucket %s, actual %v", mainBucket, names)
		}
	})
}
