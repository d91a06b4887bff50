package simulation

import (
	"context"
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/s3client"
)

var topologyTwoNodes = topology{nodeCount: 2, disksPerNode: 2, setSize: 4, parity: 1}

// Node 2 is 14 minutes ahead, and the gateway is 14 minutes behind.
func TestWrongClocksDoNotChangeTheAgeOfAToken(t *testing.T) {
	t.Parallel()
	expectTokensToAgeAlike(t, topology3Plus1, map[int]time.Duration{2: 14 * time.Minute, 4: -14 * time.Minute})
}

// Neither of two storage nodes outvotes the other.
func TestTwoNodesAgreeOnTheAgeOfAToken(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{14 * time.Minute, -14 * time.Minute} {
		expectTokensToAgeAlike(t, topologyTwoNodes, map[int]time.Duration{1: offset})
	}
}

// expectTokensToAgeAlike presents a token of each node to each node, before and after its expiry.
func expectTokensToAgeAlike(t *testing.T, shape topology, clockOffsets map[int]time.Duration) {
	runScript(t, newQuietScenario(shape), func(s *script) {
		s.strict.putObject("other")
		for node, offset := range clockOffsets {
			s.machines[node].clockOffset.Store(int64(offset))
		}
		listPage := func(node int, token string) (string, error) {
			listed, err := s.getProcess(node).s3.ListObjects(context.Background(), s3client.ListRequest{Bucket: mainBucket, ContinuationToken: token, MaxKeys: 1})
			if err != nil {
				return "", err
			}
			defer listed.Release()
			return listed.NextContinuationToken, nil
		}
		var tokens []string
		for node := range s.machines {
			issued, err := listPage(node, "")
			s.requireNoError(err)
			tokens = append(tokens, issued)
		}
		for _, step := range []struct {
			age          time.Duration
			expectedCode string
		}{{14 * time.Minute, ""}, {16 * time.Minute, "InvalidArgument"}} {
			s.skippedTime.Store(int64(step.age))
			for issuer := range tokens {
				for node := range s.machines {
					if _, err := listPage(node, tokens[issuer]); s3client.GetErrorCode(err) != step.expectedCode || (err == nil) != (step.expectedCode == "") {
						s.test.Errorf("token of node %d on node %d at age=%v: expected error code %q, actual %v", issuer, node, step.age, step.expectedCode, err)
					}
				}
			}
		}
	})
}

// The gateway is 20 minutes ahead, and cannot read the other clocks when it gets its first token.
func TestUnconfirmedClockExpiresNoToken(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.putObject("other")
		s.machines[4].clockOffset.Store(int64(20 * time.Minute))
		request := s3client.ListRequest{Bucket: mainBucket, MaxKeys: 1}
		first, err := s.getProcess(0).s3.ListObjects(context.Background(), request)
		s.requireNoError(err)
		request.ContinuationToken = first.NextContinuationToken
		s.setRules(matchAll(rpctest.Hold, diskapi.ReadClock.ID))
		if _, err := s.getProcess(4).s3.ListObjects(context.Background(), request); s3client.GetStatusCode(err) != http.StatusServiceUnavailable {
			s.test.Errorf("expected status 503, actual error=%v", err)
		}
		s.setRules()
		_, err = s.getProcess(4).s3.ListObjects(context.Background(), request)
		s.requireNoError(err)
	})
}
