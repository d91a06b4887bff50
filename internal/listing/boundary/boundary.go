// Package boundary cuts a bucket's key space into the ranges of listing blocks and of parallel listers.
// The cuts depend only on the bucket's sampled keys, so all nodes agree on them without coordination.
// They affect only speed: a stale or wrong cut never changes a listing.
package boundary

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

const (
	// A sample is a boundary if its rank is the lowest within neighborCount samples on each side. Blocks then
	// have 2*neighborCount+1 samples on average and rarely three times that, whereas the gaps between
	// independently chosen boundaries would be exponentially distributed (journal/decisions/listing/block-size.md).
	neighborCount = 4
	// SamplesPerBlock is the mean number of samples in a block.
	SamplesPerBlock = 2*neighborCount + 1

	// maxBlockEntryBytes bounds the samples of a mean block times the bytes of its entries. With a sample for
	// each 1,000 keys, it keeps the mean block below 1.5 MB.
	maxBlockEntryBytes = 1536
	// entryHeaderBytes is the size of a block's entry without its name.
	entryHeaderBytes = 35

	samplesBefore = 8 * SamplesPerBlock
	samplesAfter  = 256 * SamplesPerBlock
	maxWindows    = 1024
	windowTimeout = 10 * time.Second
)

// Span is the range [Start, End) of a block.
type Span struct {
	Bucket     record.BucketID
	Start, End string
}

// window is a run of consecutive boundaries. It covers [cuts[0], cuts[len(cuts)-1]).
type window struct {
	bucket    record.BucketID
	cuts      []string
	fetchTime time.Time
}

func (w *window) covers(bucket record.BucketID, name string) bool {
	return w.bucket == bucket && w.cuts[0] <= name && name < w.cuts[len(w.cuts)-1]
}

// Index finds boundaries, and caches recent ones. It is safe for concurrent use.
type Index struct {
	lifetime context.Context
	client   *quorum.Client
	policy   *hedge.Policy
	fetches  coalesce.SingleFlight[record.Key, *window]

	mutex sync.RWMutex // guards windows
	// windows are ordered from oldest to newest.
	windows []*window
}

// NewIndex returns an index whose background work ends with lifetime.
func NewIndex(lifetime context.Context, client *quorum.Client) *Index {
	return &Index{lifetime: lifetime, client: client, policy: &hedge.Policy{Transport: client.Transport, MinDelay: 100 * time.Millisecond, RetryError: diskapi.ErrMoving, TargetsDisks: true}}
}

// Clear discards the cached boundaries.
func (i *Index) Clear() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.windows = nil
}

// Locate returns the span that contains name, which must be less than block.EndOfBucket.
func (i *Index) Locate(ctx context.Context, bucket record.BucketID, name string) (Span, error) {
	found := i.findWindow(bucket, name)
	// Concurrent requests mostly fall into one window, so each first shares any fetch for its bucket.
	for flightName := ""; found == nil || !found.covers(bucket, name); flightName = name {
		var err error
		found, err = i.fetches.Do(ctx, record.NewKey(record.SpaceObject, bucket, flightName), func() (*window, error) { return i.fetchWindow(bucket, name) })
		if err != nil {
			return Span{}, err
		}
	}
	next := sort.Search(len(found.cuts), func(index int) bool { return found.cuts[index] > name })
	return Span{bucket, found.cuts[next-1], found.cuts[next]}, nil
}

func (i *Index) findWindow(bucket record.BucketID, name string) *window {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	for _, candidate := range slices.Backward(i.windows) {
		if candidate.covers(bucket, name) && time.Since(candidate.fetchTime) < windowTimeout {
			return candidate
		}
	}
	return nil
}

func (i *Index) fetchWindow(bucket record.BucketID, name string) (*window, error) {
	samples, err := i.fetchSamples(i.lifetime, bucket, name, samplesBefore, samplesAfter)
	if err != nil {
		return nil, err
	}
	beforeCount := sort.Search(len(samples), func(index int) bool { return samples[index].Key.Name() >= name })
	fetched := &window{bucket: bucket, fetchTime: time.Now()}
	fetched.cuts = selectCuts(record.Sampler{Layout: i.client.Layout}, samples, beforeCount < samplesBefore, len(samples)-beforeCount < samplesAfter)
	if len(fetched.cuts) == 0 || fetched.cuts[0] > name {
		fetched.cuts = slices.Insert(fetched.cuts, 0, name)
	}
	if fetched.cuts[len(fetched.cuts)-1] <= name {
		fetched.cuts = append(fetched.cuts, block.EndOfBucket)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.windows = slices.DeleteFunc(i.windows, func(old *window) bool { return time.Since(old.fetchTime) >= windowTimeout })
	i.windows = append(i.windows[max(0, len(i.windows)-maxWindows+1):], fetched)
	return fetched, nil
}

// selectCuts returns the boundaries among consecutive samples. isFirst and isLast say whether they reach
// the ends of the bucket; otherwise the outermost samples lack the neighbors that would decide them.
func selectCuts(sampler record.Sampler, samples []diskapi.Sample, isFirst, isLast bool) []string {
	ranks := make([]uint32, len(samples))
	for index, sample := range samples {
		ranks[index] = sampler.Rank(sample.Key)
	}
	var cuts []string
	if isFirst {
		cuts = append(cuts, "")
	}
	for index := neighborCount; index+neighborCount < len(samples); index++ {
		if count := getNeighborCount(samples[index-1].Key, samples[index].Key); ranks[index] == slices.Min(ranks[index-count:index+count+1]) {
			cuts = append(cuts, samples[index].Key.Name())
		}
	}
	if isLast {
		cuts = append(cuts, block.EndOfBucket)
	}
	return cuts
}

// getNeighborCount returns the samples on each side that a sample competes with. It is below neighborCount
// where keys are long even after front coding, so that their blocks have fewer keys and a similar size in bytes.
func getNeighborCount(previous, sample record.Key) int {
	entryBytes := entryHeaderBytes + len(sample) - record.CountSharedBytes([]byte(previous), []byte(sample))
	return min(neighborCount, max(0, maxBlockEntryBytes/entryBytes-1)/2)
}

// fetchSamples merges the samples of the sets that descend from the bucket's initial home set.
func (i *Index) fetchSamples(ctx context.Context, bucket record.BucketID, name string, countBefore, countAfter int) ([]diskapi.Sample, error) {
	return quorum.FollowMoves(ctx, i.client.Layout, i.client.Transport, func(placement *layout.Placement) ([]diskapi.Sample, error) {
		sets := placement.GetDescendants(record.Sampler{Layout: i.client.Layout}.LocateInitialHomeSet(bucket))
		parts := make([][]diskapi.Sample, len(sets))
		tasks, ctx := errgroup.WithContext(ctx)
		for index, set := range sets {
			tasks.Go(func() (err error) {
				parts[index], err = i.fetchSetSamples(ctx, set.ID, bucket, name, countBefore, countAfter)
				return err
			})
		}
		if err := tasks.Wait(); err != nil {
			return nil, err
		}
		samples := slices.Concat(parts...)
		slices.SortFunc(samples, func(a, b diskapi.Sample) int { return cmp.Compare(a.Key, b.Key) })
		pivot := sort.Search(len(samples), func(index int) bool { return samples[index].Key.Name() >= name })
		return samples[max(0, pivot-countBefore):min(len(samples), pivot+countAfter)], nil
	})
}

// selectFirstDisk returns, in a wide cluster, a disk of set in the node's column if there is one (I21).
func (i *Index) selectFirstDisk(set layout.SetIndex) int {
	placement := i.client.Layout.GetPlacement()
	if !placement.IsWide() || !placement.IsServing(set) {
		return rand.IntN(i.client.Layout.SetSize())
	}
	column, disks := grid.Router{Self: i.client.Node}.GetColumn(placement), placement.GetSet(set).Disks
	peer := grid.GetCell(&placement.Groups()[placement.GetGroup(set)], column)
	if index := slices.IndexFunc(disks, func(location layout.Location) bool { return location.Node == peer }); index >= 0 {
		return index
	}
	return column % len(disks)
}

// fetchSetSamples asks any one disk of set.
func (i *Index) fetchSetSamples(ctx context.Context, set layout.SetIndex, bucket record.BucketID, name string, countBefore, countAfter int) ([]diskapi.Sample, error) {
	cluster := i.client.Layout
	offset := i.selectFirstDisk(set)
	selected, _ := i.client.ReadHealth.SelectDisks(set, offset)
	preceding := selected & (1<<offset - 1)
	disks := slices.AppendSeq(slices.Collect((selected &^ preceding).All()), preceding.All())
	nodes := make([]layout.NodeIndex, cluster.Parity()+1)
	for rank := range nodes {
		nodes[rank] = cluster.GetNode(layout.DiskID{Set: set, Index: disks[rank]})
	}
	reply, err := hedge.CallEach(ctx, i.policy, diskapi.Samples, nodes, func(rank int) *diskapi.SamplesRequest {
		return &diskapi.SamplesRequest{
			Disk: layout.DiskID{Set: set, Index: disks[rank]}, Key: record.NewKey(record.SpaceObject, bucket, name),
			CountBefore: countBefore, CountAfter: countAfter,
		}
	})
	if err != nil {
		return nil, fmt.Errorf("read the samples of set %d: %w", set, err)
	}
	return reply.Samples, nil
}
