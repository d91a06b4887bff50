//go:build density

package object_test

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/disk"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/store/object"
	"shardwalk/internal/tools/bench"
)

var (
	densityDirectory = flag.String("density.directory", "", "data directory of a stopped local cluster, whose only bucket has some objects of the dataset")
	densityObjects   = flag.Int("density.objects", 0, "--objects of the dataset, which also has --tiny, --flat and --seed 1")
	densityShards    = flag.Int("density.shards", bench.MaxObjectCount, "objects that get their shards; the others can be listed and replaced, but not read or healed")
	densityDeleted   = flag.Int("density.deleted", 0, "objects after the first 2,000 that are written as tombstones")
)

// TestWriteDenseDisks is the generator of scripts/measure_density.sh. It completes a load without the network.
func TestWriteDenseDisks(t *testing.T) {
	if *densityDirectory == "" {
		t.Skip("-density.directory is not set")
	}
	cluster, err := config.Load(filepath.Join(*densityDirectory, "cluster.toml"))
	if err != nil {
		t.Fatal(err)
	}
	dataset, err := bench.NewShapedDataset(1, *densityObjects, bench.DatasetShape{IsTiny: true, IsFlat: true})
	if err != nil {
		t.Fatal(err)
	}
	tasks, ctx := errgroup.WithContext(t.Context())
	startTime := time.Now()
	for index, node := range cluster.Nodes {
		host, err := disk.OpenHost(disk.HostOptions{ClusterID: cluster.ClusterID, Layout: cluster.Layout, Node: layout.NodeIndex(index), Paths: node.Disks, CacheBytes: 256 << 20})
		if err != nil {
			t.Fatal(err)
		}
		defer host.Close()
		for _, id := range cluster.Layout.GetDisks(layout.NodeIndex(index)) {
			tasks.Go(func() error { return writeDenseDisk(ctx, host, cluster.Layout, id, dataset, startTime) })
		}
	}
	if err := tasks.Wait(); err != nil {
		t.Fatal(err)
	}
}

// writeDenseDisk writes the same records on each disk of a set, given the same startTime.
func writeDenseDisk(ctx context.Context, host *disk.Host, cluster *layout.Layout, id layout.DiskID, dataset *bench.Dataset, startTime time.Time) error {
	opened, err := host.GetDisk(id)
	if err != nil {
		return err
	}
	target := disk.NewChildCopy(opened)
	loaded, _, err := target.ListRecords(record.Key(rune(record.SpaceObject)), record.Key(rune(record.SpaceObject+1)))
	if err != nil || len(loaded) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no object from which to take the bucket's id", id))
	}
	bucket, encodePayload := loaded[0].Key.Bucket(), object.NewPayloadEncoder(cluster, id.Index)
	var writes []disk.CopiedWrite
	objectIndex := -1
	for name, body := range dataset.Objects() {
		if objectIndex++; record.LocateObject(cluster, bucket, string(name)) != id.Set {
			continue
		}
		stored := record.Record{Kind: record.KindTombstone, Version: record.Version{Counter: record.NewCounter(record.GetClockTick(startTime), 0)}}
		summary := record.Summary{ETag: md5.Sum(body), Size: int64(len(body)), ModifiedMillis: startTime.UnixMilli() - int64(dataset.ObjectCount-objectIndex)/64}
		binary.BigEndian.PutUint64(stored.Version.WriteID[:], uint64(summary.ModifiedMillis)<<16)
		nameHash := md5.Sum(name)
		copy(stored.Version.WriteID[6:], nameHash[:])
		var payload diskapi.Payload
		if objectIndex < 2000 || objectIndex >= 2000+*densityDeleted {
			if objectIndex >= *densityShards {
				body = nil
			}
			stored.Kind, stored.Summary, payload = record.KindObject, summary, encodePayload(stored.Version.WriteID, body)
		}
		writes = append(writes, disk.CopiedWrite{
			Change: diskapi.Change{Key: record.NewKey(record.SpaceObject, bucket, string(name)), Record: stored}, ExportedPayload: diskapi.ExportedPayload{Payload: payload},
		})
		if len(writes) == 2048 {
			if err := target.StoreWrites(ctx, writes); err != nil {
				return err
			}
			writes = writes[:0]
		}
	}
	return target.StoreWrites(ctx, writes)
}
