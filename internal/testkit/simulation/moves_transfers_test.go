package simulation

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/erasure"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/slowtest"
)

// The parity disk still awaits its handoff when the download loses a data disk.
func TestDownloadWaitsForAMovingDiskAtAnyStripe(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.strict.putContent(scriptKey, s.newContentOfSize(8*erasure.StripeBufferSize))
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(matchRequestsTo(rpctest.Hold, diskapi.Release.ID, 3))
		time.Sleep(time.Second)
		reader := s.newStrictClient(s.machines[4])
		reader.timeout = time.Minute
		reader.getObjectSlowly(scriptKey, func() {
			s.network.Detach(5)
			time.AfterFunc(2*time.Second, func() { s.setRules() })
		})
		time.Sleep(2 * time.Second)
	})
}

// The client sends nothing from before the switch until long after the handoff.
func TestStalledUploadOutlastsAMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, sentSize := range map[string]int{"no bytes": 0, "part of a stripe": object.MaxInlineSize + 1000, "two stripes": 2*erasure.StripeBufferSize + 1000} {
		t.Run(name, func(t *testing.T) {
			runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
				content := s.newContentOfSize(sentSize + erasure.StripeBufferSize)
				s.registerContent(content, describeContent(content, false))
				rest, restWriter := io.Pipe()
				defer rest.Close()
				var putErr error
				waitForPut := startTask(func() bool {
					body := object.Body{Reader: io.MultiReader(bytes.NewReader(content[:sentSize]), rest), Size: int64(len(content))}
					_, putErr = s.getProcess(4).Objects.Put(context.Background(), copyBucket, "stalled", nil, body)
					return rest.Close() == nil
				})
				s.startFullMove()
				time.Sleep(50 * time.Second)
				_, err := restWriter.Write(content[sentSize:])
				restWriter.CloseWithError(err)
				waitForPut()
				s.requireNoError(putErr)
				s.waitUntilMoved()
				s.crash(s.machines[5])
				if value, err := s.strict.readValueSlowly(context.Background(), s.getProcess(4), copyBucket, "stalled", nil); err != nil || value != describeContent(content, false) {
					s.test.Errorf("expected the uploaded content, actual value=%v, error=%v", value, err)
				}
			})
		})
	}
}
