package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/slowtest"
)

var gridPartitionSeedCount = flag.Uint64("grid-partition-seeds", uint64(partitionPatternCount), "number of partitions of TestNodeWithAllLinksServesDuringPartitionsOfTheGrid")

// partitionPattern selects the links that partitionGrid blocks.
type partitionPattern uint64

const (
	cutRows partitionPattern = iota
	cutColumns
	cutAllLinks
	cutQuarterOfLinks
	cutHalfOfLinks
	partitionPatternCount
)

// clientTimeout is the default of shardwalk verify.
const clientTimeout = 30 * time.Second

// splitGroupPageTimeout replaces clientTimeout for pages while groups are split. Because of the open bug grid-split-groups,
// such a page can wait for 15 s for its block, and as long for a shared walk, before its gateway walks.
const splitGroupPageTimeout = 3 * clientTimeout

// One node keeps all its links, so each of its requests must succeed, whichever of its intermediaries, owners and relays are cut off.
func TestNodeWithAllLinksServesDuringPartitionsOfTheGrid(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*gridPartitionSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newWideScenario()
			s.seed = seed
			runWorkload(t, &s, func(w *workload) {
				c, random := w.cluster, rand.New(rand.NewPCG(seed, 8))
				runConcurrently(w.keys, w.newStrictClient(c.machines...), func(c *client, key string) { c.putObject(key) })
				gateway := pick(random, c.machines...)
				// Within 30 s of its start, a node scans no set for a bucket's record until one shared scan has succeeded.
				_, err := gateway.process.Load().Buckets.Get(context.Background(), mainBucket)
				c.requireNoError(err)
				w.busyGateway = gateway
				pattern := partitionPattern(seed) % partitionPatternCount
				c.partitionGrid(pattern, random, gateway.index)
				sender, lister := w.newStrictClient(gateway), w.newStrictClient(gateway)
				if sender.timeout, lister.timeout = clientTimeout, clientTimeout; pattern != cutColumns {
					lister.timeout = splitGroupPageTimeout
				}
				for _, key := range w.keys[:2] {
					sender.putObject(key)
					sender.putObjectIf(key, sender.readPrecondition(key))
					sender.getObject(key)
					sender.deleteObject(key)
					lister.listObjects(newListing(4))
					lister.pollAfterWrite(key)
				}
				requireBucketAndKeyCommands(t, gateway.process.Load())
			})
		})
	}
}

// partitionGrid blocks links, but none of sparedNode.
func (c *cluster) partitionGrid(pattern partitionPattern, random *rand.Rand, sparedNode layout.NodeIndex) {
	placement := c.layout.GetPlacement()
	for _, from := range c.machines {
		for _, to := range c.machines[:from.index] {
			a, b := grid.Router{Self: from.index}, grid.Router{Self: to.index}
			isInRow, isInColumn := a.GetRow(placement) == b.GetRow(placement), a.GetColumn(placement) == b.GetColumn(placement)
			isCut := []bool{cutRows: isInRow, cutColumns: isInColumn, cutAllLinks: true, cutQuarterOfLinks: random.IntN(100) < 25, cutHalfOfLinks: random.IntN(100) < 50}
			if isCut[pattern] && from.index != sparedNode && to.index != sparedNode {
				c.network.Partition([]layout.NodeIndex{from.index}, []layout.NodeIndex{to.index})
			}
		}
	}
}

func requireBucketAndKeyCommands(t *testing.T, gateway *process) {
	const bucketName = "partitioned"
	for index, command := range []func(context.Context) error{
		func(ctx context.Context) error { return gateway.s3.CreateBucket(ctx, bucketName) },
		func(ctx context.Context) error { return gateway.s3.EnableVersioning(ctx, bucketName) },
		func(ctx context.Context) error {
			names, err := gateway.s3.ListBuckets(ctx)
			if err == nil && len(names) != 3 {
				err = fmt.Errorf("expected 3 buckets, actual %q", names)
			}
			return err
		},
		func(ctx context.Context) error { return gateway.s3.DeleteBucket(ctx, bucketName) },
		func(ctx context.Context) error {
			key, addErr := gateway.gateway.Keys.AddKey(ctx, accesskey.Grant{IsAdmin: true})
			_, err := gateway.gateway.Credentials.LookupKey(ctx, key.ID)
			return errors.Join(addErr, err)
		},
	} {
		ctx, cancel := context.WithTimeout(context.Background(), clientTimeout)
		startTime := time.Now()
		if err := command(ctx); err != nil {
			t.Errorf("command %d failed after %v: %v", index, time.Since(startTime), err)
		}
		cancel()
	}
}
