package workload

import (
	"context"
	"fmt"
	"math/rand/v2"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// polledDirectoryCount is small, so that concurrent listings need the same blocks.
const polledDirectoryCount = 4

// WriteAndPoll writes or deletes a key through any endpoint, and at once lists it through endpoint without a token:
// in its directory, as the only key of a common prefix, or after a marker. That listing must reflect the write (G4).
// The history has the errors.
func (w *Workload) WriteAndPoll(ctx context.Context, random *rand.Rand, endpoint int) {
	directory := getDirectory(random.IntN(polledDirectoryCount) * w.config.StableKeyCount / polledDirectoryCount)
	key := fmt.Sprintf("%spolled-%d%s", directory, random.IntN(20), []string{"", "/only"}[random.IntN(2)])
	if random.IntN(3) == 0 {
		_ = w.deleteObject(ctx, w.bucket, key)
	} else {
		_ = w.putObject(ctx, w.bucket, key, minBodySize)
	}
	request := s3client.ListRequest{V1: random.IntN(2) == 0, Prefix: directory, Delimiter: "/"}
	if random.IntN(2) == 0 {
		request = s3client.ListRequest{V1: request.V1, StartAfter: directory, MaxKeys: 100}
	}
	pass := w.NewPass(request)
	defer pass.Record()
	ctx, cancel := context.WithTimeout(ctx, w.config.RequestTimeout)
	defer cancel()
	_ = pass.fetchPage(func(send sendFunc) (history.Request, error) { return w.sendRequestTo(ctx, endpoint, send) })
}
