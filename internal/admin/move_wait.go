package admin

import (
	"context"
	"net/http"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/system/timing"
)

const (
	progressInterval = 500 * time.Millisecond
	progressTimeout  = 15 * time.Second
)

// WaitForMoves returns once no data remains to move and the moved disks are healed. It asks the next of
// candidates whenever one fails, so it outlasts restarts of any nodes. onPoll gets each progress or error.
func WaitForMoves(ctx context.Context, candidates []*s3client.Client, onPoll func(*rebalance.Progress, error)) (*rebalance.Progress, error) {
	for index := 0; ; {
		requestContext, cancel := context.WithTimeout(ctx, progressTimeout)
		progress, err := (&Client{S3: candidates[index%len(candidates)]}).GetMoveProgress(requestContext)
		cancel()
		switch code := s3client.GetStatusCode(err); {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case code >= http.StatusBadRequest && code < http.StatusInternalServerError:
			return nil, err
		case err != nil:
			// The first nodes of the list may have been removed and switched off.
			if index++; index%len(candidates) != 0 {
				continue
			}
		case progress.Stage == rebalance.StageIdle && progress.HealingDisks == 0:
			return progress, nil
		}
		onPoll(progress, err)
		timing.Sleep(ctx, progressInterval)
	}
}
