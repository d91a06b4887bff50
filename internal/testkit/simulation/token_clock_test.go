package simulation

import (
	"context"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
)

// Node 2 is 14 minutes ahead, and the gateway is 14 minutes behind.
func TestWrongClocksDoNotChangeTheAgeOfAToken(t *testing.T) {
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.putObject("other")
		s.machines[2].clockOffset.Store(int64(14 * time.Minute))
		s.machines[4].clockOffset.Store(int64(-14 * time.Minute))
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
