package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
)

// maxFreshKeys bounds the keys that one client has created and not yet deleted.
const maxFreshKeys = 100

// objectClient reads and writes three kinds of key. Hot keys test
// linearizability. Stable keys test durability. Fresh keys are written once and
// deleted at most once, so that no later write hides a loss or a resurrection.
type objectClient struct {
	*actor
	zipf      *rand.Zipf
	freshKeys []string
}

func (a *actor) runObjectRequests(ctx context.Context) {
	client := objectClient{actor: a, zipf: rand.NewZipf(a.random, 1.1, 2, hotKeyCount-1)}
	a.runWriter(ctx, func(ctx context.Context) {
		_ = client.sendRandomRequest(ctx) // The history has the error.
	})
}

func (c *objectClient) sendRandomRequest(ctx context.Context) error {
	hotKey, largeKey := c.pickHotKey(), c.getLargeKey(c.random.IntN(largeKeyCount))
	switch draw := c.random.IntN(1000); {
	case draw < 3:
		return c.putMultipart(ctx, largeKey, partSize+c.pickBodySize())
	case draw < 8:
		return c.putObject(ctx, c.bucket, largeKey, largeBodySize+c.random.IntN(largeBodySize))
	case draw < 10:
		return c.deleteObject(ctx, c.bucket, largeKey)
	case draw < 15:
		return c.getObject(ctx, c.bucket, largeKey, byteRange{})
	case draw < 25:
		return c.getObject(ctx, c.bucket, largeKey, c.pickRange(largeBodySize))
	case draw < 45:
		return c.copyObject(ctx, hotKey, c.pickBodySize())
	case draw < 60:
		keys := []string{hotKey, c.pickHotKey(), c.pickHotKey()}
		slices.Sort(keys)
		return c.deleteObjects(ctx, slices.Compact(keys))
	case draw < 160:
		return c.deleteObject(ctx, c.bucket, hotKey)
	case draw < 360:
		return c.putObject(ctx, c.bucket, hotKey, c.pickBodySize())
	case draw < 560:
		return c.writeFreshKey(ctx)
	case draw < 575:
		return c.copyOntoItself(ctx, hotKey)
	case draw < 660:
		return c.headObject(ctx, hotKey)
	case draw < 720:
		return c.getObject(ctx, c.bucket, hotKey, c.pickRange(minBodySize))
	case draw < 800:
		return c.getObject(ctx, c.bucket, getStableKey(c.random.IntN(c.config.StableKeyCount)), byteRange{})
	default:
		return c.getObject(ctx, c.bucket, hotKey, byteRange{})
	}
}

// writeFreshKey creates a key, or deletes one that this client created.
func (c *objectClient) writeFreshKey(ctx context.Context) error {
	if index := c.random.IntN(maxFreshKeys); index < len(c.freshKeys) {
		key := c.freshKeys[index]
		c.freshKeys = slices.Delete(c.freshKeys, index, index+1)
		return c.deleteObject(ctx, c.bucket, key)
	}
	key := fmt.Sprintf("%s-fresh-%d", getStableKey(c.random.IntN(c.config.StableKeyCount)), c.contents.lastSerial.Add(1))
	c.freshKeys = append(c.freshKeys, key)
	return c.putObject(ctx, c.bucket, key, c.pickBodySize())
}

func (c *objectClient) pickHotKey() string { return c.getHotKey(int(c.zipf.Uint64())) }

func (c *objectClient) pickBodySize() int {
	size := minBodySize + c.random.IntN(smallBodySize)
	if c.random.IntN(5) == 0 {
		size += mediumBodySize
	}
	return size
}

// pickRange returns a range that a body of at least minSize bytes satisfies.
func (c *objectClient) pickRange(minSize int64) byteRange {
	length := 1 + c.random.Int64N(2*mediumBodySize)
	if c.random.IntN(3) == 0 {
		return byteRange{first: -length}
	}
	first := c.random.Int64N(minSize)
	return byteRange{first, first + length}
}
