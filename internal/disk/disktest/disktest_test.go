package disktest

import (
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

func TestCommitSurvivesStopAndNotWipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := NewCluster(t, Options{SetSize: 4, Parity: 1})
		key := record.NewKey(record.SpaceObject, 1, "a")
		stored := record.Record{Kind: record.KindValue, Version: record.Version{Counter: 5}}
		if _, err := diskapi.Commit.Call(t.Context(), cluster.Client, 0, &diskapi.CommitRequest{Key: key, Record: stored}); err != nil {
			t.Fatal(err)
		}
		expectKind := func(expected record.Kind) {
			cluster.StartNode(0)
			time.Sleep(time.Minute)
			reply, err := diskapi.Read.Call(t.Context(), cluster.Client, 0, &diskapi.ReadRequest{Key: key})
			if err != nil || reply.Record.Kind != expected {
				t.Fatalf("expected kind %d, actual reply %+v, error %v", expected, reply, err)
			}
		}
		cluster.StopNode(0)
		expectKind(record.KindValue)
		cluster.WipeNode(0)
		expectKind(record.KindAbsent)
	})
}
