package quorum_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

var target = quorum.Target{Key: record.NewKey(record.SpaceObject, 1, "key")}

func runOnSet(t *testing.T, test func(*testing.T, *disktest.Cluster, *quorum.Client)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := disktest.NewCluster(t, disktest.Options{SetSize: 8, Parity: 2})
		test(t, cluster, quorum.NewClient(cluster.Layout, cluster.Client, time.Now))
	})
}

func writeValue(t *testing.T, client *quorum.Client, value string) record.Version {
	t.Helper()
	version, err := client.WriteRecord(t.Context(), target, record.KindValue, []byte(value))
	if err != nil {
		t.Fatal(err)
	}
	return version
}

func requireValue(t *testing.T, client *quorum.Client, expected string) {
	t.Helper()
	if result, err := client.Read(t.Context(), 0, target.Key, diskapi.DetailShard); err != nil || string(result.Record.Value) != expected {
		t.Fatalf("expected %q, actual %+v, error %v", expected, result, err)
	}
}

func TestLaterWriteWinsDespiteClockSkew(t *testing.T) {
	runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
		writeValue(t, quorum.NewClient(cluster.Layout, cluster.Client, func() time.Time { return time.Now().Add(time.Hour) }), "first")
		writeValue(t, client, "second")
		requireValue(t, client, "second")
	})
}

func TestReadWritesBackAPartialWrite(t *testing.T) {
	runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
		partial := record.Record{Kind: record.KindValue, Version: record.Version{Counter: writeValue(t, client, "old").Counter + 1}, Value: []byte("new")}
		if _, err := diskapi.Commit.Call(t.Context(), cluster.Client, 0, &diskapi.CommitRequest{Key: target.Key, Record: partial}); err != nil {
			t.Fatal(err)
		}
		requireValue(t, client, "new")
		cluster.StopNode(0)
		requireValue(t, client, "new")
	})
}

func TestPausedDisksAreNotWaitedFor(t *testing.T) {
	runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
		cluster.Network.Pause(0)
		cluster.Network.Pause(1)
		startTime := time.Now()
		writeValue(t, client, "value")
		requireValue(t, client, "value")
		if elapsed := time.Since(startTime); elapsed > 20*time.Millisecond {
			t.Fatalf("a write and a read took %v of simulated time", elapsed)
		}
	})
}

func TestLossBeyondParityIsAnError(t *testing.T) {
	runOnSet(t, func(t *testing.T, cluster *disktest.Cluster, client *quorum.Client) {
		for node := range layout.NodeIndex(3) {
			cluster.StopNode(node)
		}
		_, readErr := client.Read(t.Context(), 0, target.Key, diskapi.DetailRecord)
		_, writeErr := client.WriteRecord(t.Context(), target, record.KindTombstone, nil)
		if !errors.Is(readErr, quorum.ErrNoQuorum) || !errors.Is(writeErr, quorum.ErrNoQuorum) {
			t.Fatalf("read: %v; write: %v", readErr, writeErr)
		}
	})
}

func TestSupersededBootDoesNotCount(t *testing.T) {
	var tally quorum.BootTally
	tally.Add(0, &diskapi.State{KnownBoots: []uint32{1, 1, 1}})
	tally.Add(1, &diskapi.State{KnownBoots: []uint32{2, 1, 1}})
	if current := tally.GetCurrent(); current != 0b010 {
		t.Fatalf("expected only disk 1, actual %03b", current)
	}
}
