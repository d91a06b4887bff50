package simulation

import (
	"context"
	"io"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/store/erasure"
	"shardwalk/internal/testkit/slowtest"
)

// A download begins before the switch. After the move, two old nodes restart in turn.
func TestDownloadFollowsAMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.strict.putContent(scriptKey, s.newContentOfSize(8*erasure.StripeBufferSize))
		s.startFullMove()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		time.Sleep(5 * time.Second)
		body, info, err := s.getProcess(4).s3.OpenObject(context.Background(), mainBucket, scriptKey)
		s.requireNoError(err)
		defer body.Close()
		s.setRules()
		s.waitUntil("the handoff ends", func() bool { return !s.observeTable().IsServing(0) && len(s.observeTable().Handoffs) == 0 })
		for _, m := range s.machines[:2] {
			time.Sleep(3 * time.Second)
			s.kill(m)
			s.startMachines(m)
		}
		time.Sleep(3 * time.Second)
		if byteCount, err := io.Copy(io.Discard, body); err != nil {
			s.test.Errorf("the download ended after %d of %d bytes: %v", byteCount, info.Size, err)
		}
	})
}
