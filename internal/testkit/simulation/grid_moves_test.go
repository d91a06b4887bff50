package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

// Only the gateway learns of the switch of a split. It asks nodes for the children, which they know only as planned,
// while the parent still has a quorum.
func TestWideScansRepeatNothingWhileOnlyTheGatewayKnowsASplit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newWideScenario(), func(s *moveScript) {
		gateway := s.getProcess(s.scenario.nodeCount)
		var expected []string
		for index := range 200 {
			expected = append(expected, fmt.Sprintf("upload%03d", index))
			_, err := gateway.s3.CreateMultipartUpload(context.Background(), mainBucket, expected[index])
			s.requireNoError(err)
		}
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportRecords.ID))
		s.changeNodes(s.machines[s.scenario.nodeCount+1:], nil)
		time.Sleep(time.Second)
		gatewayIndex := layout.NodeIndex(s.scenario.nodeCount)
		s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == tableExchangeMethod && envelope.To != gatewayIndex {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		s.waitUntil("the gateway knows of a switch", func() bool { return len(gateway.Client.Layout.GetPlacement().Handoffs) > 0 })
		wait := startTask(func() bool {
			ctx, cancel := context.WithTimeout(context.Background(), strictTimeout)
			defer cancel()
			uploads, err := gateway.s3.ListUploads(ctx, mainBucket, "")
			var actual []string
			for _, upload := range uploads {
				actual = append(actual, upload.Key)
			}
			if err != nil || !slices.Equal(actual, expected) {
				t.Errorf("expected %d uploads, actual %d: error=%v, keys=%q", len(expected), len(actual), err, actual)
			}
			return true
		})
		time.Sleep(time.Second)
		s.setRules()
		wait()
	})
}
