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
	densityObjects   = flag.Int("density.objects", 0, "--objects of the dataset, which also has --tiny and --seed 1")
	densityFlat      = flag.Bool("density.flat", true, "--flat of the dataset")
	densityScattered = flag.Bool("density.scattered", false, "give the objects write ids in random order, as \"bench load\" does, instead of in key order")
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
	dataset, err := bench.NewShapedDataset(1, *densityObjects, bench.DatasetShape{IsTiny: true, IsFlat: *densityFlat})
	if err != nil {
		t.Fatal(err)
	}
	copies := map[layout.SetIndex][]disk.ChildCopy{}
	for index, node := range cluster.Nodes {
		host, err := disk.OpenHost(disk.HostOptions{
			ClusterID: cluster.ClusterID, Layout: cluster.Layout, Node: layout.NodeIndex(index), Paths: node.Disks, CacheBytes: 256 << 20, ChangeLogBytes: 8 << 20,
		})
		if err != nil {
			t.Fatal(err)
		}
		defer host.Close()
		for _, id := range cluster.Layout.GetDisks(layout.NodeIndex(index)) {
			opened, err := host.GetDisk(id)
			if err != nil {
				t.Fatal(err)
			}
			if copies[id.Set] == nil {
				copies[id.Set] = make([]disk.ChildCopy, cluster.Layout.SetSize())
			}
			copies[id.Set][id.Index] = disk.NewChildCopy(opened)
		}
	}
	tasks, ctx := errgroup.WithContext(t.Context())
	for set, targets := range copies {
		tasks.Go(func() error { return writeDenseSet(ctx, cluster.Layout, set, targets, dataset) })
	}
	if err := tasks.Wait(); err != nil {
		t.Fatal(err)
	}
}

// writeDenseSet writes the set's objects to targets, which has its disks in order.
func writeDenseSet(ctx context.Context, cluster *layout.Layout, set layout.SetIndex, targets []disk.ChildCopy, dataset *bench.Dataset) error {
	loaded, _, err := targets[0].ListRecords(record.Key(rune(record.SpaceObject)), record.Key(rune(record.SpaceObject+1)))
	if err != nil || len(loaded) == 0 {
		return errors.Join(err, fmt.Errorf("set %d has no object from which to take the bucket's id", set))
	}
	bucket, encodePayloads, startTime := loaded[0].Key.Bucket(), object.NewPayloadEncoder(cluster), time.Now()
	writes := make([][]disk.CopiedWrite, len(targets))
	storeWrites := func() error {
		var stores errgroup.Group
		for index, target := range targets {
			batch := writes[index]
			stores.Go(func() error { return target.StoreWrites(ctx, batch) })
			writes[index] = nil
		}
		return stores.Wait()
	}
	objectIndex := -1
	for name, body := range dataset.Objects() {
		if objectIndex++; record.LocateObject(cluster, bucket, string(name)) != set {
			continue
		}
		stored := record.Record{Kind: record.KindTombstone, Version: record.Version{Counter: record.NewCounter(record.GetClockTick(startTime), 0)}}
		nameHash, laterCount := md5.Sum(name), dataset.ObjectCount-objectIndex
		if *densityScattered {
			laterCount = int(binary.BigEndian.Uint32(nameHash[12:])) % dataset.ObjectCount
		}
		summary := record.Summary{ETag: md5.Sum(body), Size: int64(len(body)), ModifiedMillis: startTime.UnixMilli() - int64(laterCount)/64}
		binary.BigEndian.PutUint64(stored.Version.WriteID[:], uint64(summary.ModifiedMillis)<<16)
		copy(stored.Version.WriteID[6:], nameHash[:])
		payloads := make([]diskapi.Payload, len(targets))
		if objectIndex < 2000 || objectIndex >= 2000+*densityDeleted {
			if objectIndex >= *densityShards {
				body = nil
			}
			stored.Kind, stored.Summary, payloads = record.KindObject, summary, encodePayloads(stored.Version.WriteID, body)
		}
		change := diskapi.Change{Key: record.NewKey(record.SpaceObject, bucket, string(name)), Record: stored}
		for index, payload := range payloads {
			writes[index] = append(writes[index], disk.CopiedWrite{Change: change, ExportedPayload: diskapi.ExportedPayload{Payload: payload}})
		}
		if len(writes[0]) == 2048 {
			if err := storeWrites(); err != nil {
				return err
			}
		}
	}
	return storeWrites()
}
