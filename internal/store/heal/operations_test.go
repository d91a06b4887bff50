package heal

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/object"
)

const (
	shardDirectory = "/disk0/shardwalk-shards"
	indexDirectory = "/disk0/shardwalk-index"
)

// damageFiles flips a bit in the middle of each shard file or index table under directory.
func (c *testCluster) damageFiles(index layout.NodeIndex, directory string) (damagedCount int) {
	c.t.Helper()
	fileSystem := c.Nodes[index].FS
	names, err := fileSystem.List(directory)
	c.check(err)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		info, err := fileSystem.Stat(path)
		c.check(err)
		if info.IsDir() {
			damagedCount += c.damageFiles(index, path)
		} else if directory != indexDirectory || strings.HasSuffix(name, ".sst") {
			file, err := fileSystem.OpenReadWrite(path, "")
			c.check(err)
			data := make([]byte, 1)
			_, readErr := file.ReadAt(data, info.Size()/2)
			data[0] ^= 1
			_, writeErr := file.WriteAt(data, info.Size()/2)
			c.check(errors.Join(readErr, writeErr, file.Sync(), file.Close()))
			damagedCount++
		}
	}
	return damagedCount
}

func (c *testCluster) damageInlineShard(index layout.NodeIndex, size int) {
	c.t.Helper()
	key, held := c.readObjectRecord(size)
	id, writeID := getDiskID(index), held.Version.WriteID
	payload, err := diskapi.ReadPayload.Call(c.t.Context(), c.Client, index, &diskapi.ReadPayloadRequest{Disk: id, WriteID: writeID})
	c.check(err)
	payload.Shard[0] ^= 1
	_, err = diskapi.StorePayload.Call(c.t.Context(), c.Client, index, &diskapi.PrepareRequest{Disk: id, Key: key, WriteID: writeID, Payload: *payload})
	c.check(err)
}

func (c *testCluster) scrubDisk(index layout.NodeIndex) ScrubStatus {
	c.t.Helper()
	c.check(c.services[index].StartScrub(c.t.Context(), getDiskID(index)))
	c.waitUntil("the scrub has ended", time.Minute, func() bool { return !c.services[index].GetStatus()[0].Scrub.IsRunning })
	return c.services[index].GetStatus()[0].Scrub
}

func TestScrubRepairsDamagedShards(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(100, 200, largeSize)
		c.damageFiles(3, shardDirectory)
		c.damageInlineShard(3, 100)
		if status := c.scrubDisk(3); status.DamagedCount != 2 || status.LastFinished.IsZero() {
			c.t.Fatalf("expected 2 damaged payloads, actual %+v", status)
		}
		c.waitUntilReady()
		c.expectIntactPayloads(100, 200, largeSize)
	})
}

func TestScrubRepairsTheLargestInlineShard(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(diskapi.MaxInlineSize)
		c.damageInlineShard(1, diskapi.MaxInlineSize)
		if status := c.scrubDisk(1); status.DamagedCount != 1 {
			c.t.Fatalf("expected 1 damaged payload, actual %+v", status)
		}
		c.waitUntilReady()
		c.expectIntactPayloads(diskapi.MaxInlineSize)
	})
}

func TestScrubOfAReplacedDiskIsNotShownAsRunning(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{settings: Settings{ScrubBytesPerSecond: 16 << 10}}, func(c *testCluster) {
		c.putObjects(largeSize)
		c.check(c.services[3].StartScrub(c.t.Context(), getDiskID(3)))
		if time.Sleep(time.Second); !c.services[3].GetStatus()[0].Scrub.IsRunning {
			c.t.Fatal("expected a running scrub before the replacement")
		}
		c.check(c.services[3].ReplaceDisk(c.t.Context(), getDiskID(3)))
		time.Sleep(time.Minute)
		c.waitUntilReady()
		if status := c.services[3].GetStatus()[0].Scrub; status.IsRunning || !status.LastFinished.IsZero() {
			c.t.Fatalf("expected neither a running nor a finished scrub, actual %+v", status)
		}
	})
}

func TestPeriodicScrubSurvivesRestarts(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{settings: Settings{ScrubInterval: time.Minute}}, func(c *testCluster) {
		c.putObjects(100)
		c.damageInlineShard(3, 100)
		for range 3 {
			c.stopNode(3)
			c.StartNode(3)
			time.Sleep(25 * time.Second)
		}
		c.expectIntactPayloads(100)
	})
}

func TestScrubReplacesDamagedIndex(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(100, 50_000, largeSize)
		// The restart writes the memtable to tables, and the first scrub fills the block cache.
		c.stopNode(2)
		c.StartNode(2)
		c.waitUntilReady()
		if status := c.scrubDisk(2); status.DamagedCount != 0 {
			c.t.Fatalf("expected no damage, actual %+v", status)
		}
		if c.damageFiles(2, indexDirectory) == 0 {
			c.t.Fatal("the index has no table")
		}
		bootID := c.inspectDisk(2).Head.BootID
		c.scrubDisk(2)
		c.waitUntilReady()
		if status := c.services[2].GetStatus()[0]; c.inspectDisk(2).Head.BootID == bootID || status.Scrub.DamagedCount != 1 {
			c.t.Fatalf("expected the disk to rejoin, actual %+v", status)
		}
		c.expectIntactPayloads(100, 50_000, largeSize)
	})
}

func TestReportedDamageIsRepaired(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(100)
		c.damageInlineShard(0, 100)
		key, held := c.readObjectRecord(100)
		c.services[1].ReportDamage(getDiskID(0), key, held)
		time.Sleep(time.Second)
		c.expectIntactPayloads(100)
	})
}

func TestReplaceDiskNeedsQuorumOfHealthyPeers(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.putObjects(100)
		c.stopNode(0)
		if err := c.services[1].ReplaceDisk(c.t.Context(), getDiskID(1)); !errors.Is(err, ErrRefused) {
			c.t.Fatalf("expected ErrRefused, actual %v", err)
		}
		c.StartNode(0)
		c.waitUntilReady()
		c.check(c.services[1].ReplaceDisk(c.t.Context(), getDiskID(1)))
		c.waitUntilReady()
		if status := c.services[1].GetStatus()[0]; status.RebuiltPayloads != 1 {
			c.t.Fatalf("expected 1 rebuilt payload, actual %+v", status)
		}
	})
}

func TestRecoverSetReportsExactlyWhatIsLost(t *testing.T) {
	t.Parallel()
	options := testOptions{}
	options.SetSize, options.Parity = 8, 2
	runCluster(t, options, func(c *testCluster) {
		// An object of 100 bytes has k = 4, and one of 200 bytes k = 6.
		c.objects = object.New(object.Options{Quorum: c.client, Buckets: c.buckets, SmallObjectBytes: 100})
		c.putObjects(100, 200, largeSize)
		for index := range layout.NodeIndex(3) {
			c.wipeNode(index)
		}
		operator := c.services[5]
		if _, err := operator.RecoverSet(c.t.Context(), 0, RecoverOptions{}); !errors.Is(err, ErrRefused) {
			c.t.Fatalf("expected ErrRefused while disks are offline, actual %v", err)
		}
		for index := range layout.NodeIndex(3) {
			c.StartNode(index)
		}
		var report *RecoveryReport
		for _, isDryRun := range []bool{true, false} {
			if time.Sleep(5 * time.Second); c.inspectDisk(0).State.IsVoting {
				c.t.Fatal("a blank disk votes before the recovery")
			}
			var err error
			if report, err = operator.RecoverSet(c.t.Context(), 0, RecoverOptions{DryRun: isDryRun}); err != nil || report.IsApplied == isDryRun {
				c.t.Fatalf("isDryRun=%v: report %+v, error %v", isDryRun, report, err)
			}
		}
		c.waitUntilReady()
		for _, size := range []int{100, 200, largeSize} {
			isReported := slices.ContainsFunc(report.Lost, func(lost LostObject) bool { return lost.Name == fmt.Sprint(size) })
			if _, err := c.getObject(size); isReported != (err != nil) {
				c.t.Errorf("object %d: isReported=%v, read error %v", size, isReported, err)
			}
		}
		c.expectIntactPayloads(100)
		_, err := operator.RecoverSet(c.t.Context(), 0, RecoverOptions{DeleteLost: true})
		c.check(err)
		if _, err := c.getObject(200); !errors.Is(err, object.ErrNotFound) {
			c.t.Fatalf("expected ErrNotFound, actual %v", err)
		}
	})
}

func TestRepeatedRecoveryClaimsNoMoreThanTheFirst(t *testing.T) {
	t.Parallel()
	for survivorCount := range layout.NodeIndex(3) {
		runCluster(t, testOptions{}, func(c *testCluster) {
			c.writeValue("a", "1")
			for index := range 4 - survivorCount {
				c.wipeNode(index)
			}
			for index := range 4 - survivorCount {
				c.StartNode(index)
			}
			first, err := c.services[0].RecoverSet(c.t.Context(), 0, RecoverOptions{})
			c.check(err)
			repeated, err := c.services[1].RecoverSet(c.t.Context(), 0, RecoverOptions{DryRun: true})
			if c.check(err); !strings.HasSuffix(repeated.Unknown, first.Unknown) {
				c.t.Errorf("survivorCount=%d: expected the repeated report to include %q, actual %q", survivorCount, first.Unknown, repeated.Unknown)
			}
		})
	}
}

func TestRecoverSetWithoutSurvivors(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		c.writeValue("a", "1")
		for index := range layout.NodeIndex(4) {
			c.wipeNode(index)
		}
		for index := range layout.NodeIndex(4) {
			c.StartNode(index)
		}
		report, err := c.services[0].RecoverSet(c.t.Context(), 0, RecoverOptions{})
		c.check(err)
		if len(report.Survivors) != 0 || !strings.Contains(report.Unknown, "No disk survives") {
			c.t.Fatalf("unexpected report %+v", report)
		}
		c.waitUntilReady()
		c.writeValue("b", "1")
		if c.expectEqualDisks(2); c.services[0].newSetClient(0).readRecoveryFence(c.t.Context(), []layout.DiskID{{}}) == 0 {
			c.t.Error("expected the other record to be the fence of the recovery")
		}
	})
}
