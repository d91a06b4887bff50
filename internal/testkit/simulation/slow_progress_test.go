package simulation

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// The held commits stand for drives that need stallTime for one sync, on nodes that answer every other call.
func TestBatchDeleteWaitsForSlowCommitsUntilItsTimeout(t *testing.T) {
	t.Parallel()
	for stallTime, expectedCode := range map[time.Duration]string{35 * time.Second: "", time.Minute: "SlowDown"} {
		t.Run(stallTime.String(), func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.setRules(matchAll(rpctest.Hold, diskapi.Commit.ID))
				var request sync.WaitGroup
				request.Go(func() {
					failures, err := s.getProcess(4).s3.DeleteObjects(context.Background(), copyBucket, []string{"first", "second"})
					if len(failures) > 0 || (err == nil) != (expectedCode == "") || s3client.GetErrorCode(err) != expectedCode {
						t.Errorf("expected error code %q, actual failures=%v error=%v", expectedCode, failures, err)
					}
				})
				time.Sleep(stallTime)
				s.setRules()
				request.Wait()
			})
		})
	}
}

// Node 3 has not read the bucket's record yet.
func TestBatchDeleteWaitsForASlowBucketLookup(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.setRules(matchAll(rpctest.Hold, diskapi.Scan.ID))
		var request sync.WaitGroup
		request.Go(func() {
			if failures, err := s.getProcess(3).s3.DeleteObjects(context.Background(), copyBucket, []string{"first", "second"}); len(failures) > 0 || err != nil {
				t.Errorf("expected success, actual failures=%v error=%v", failures, err)
			}
		})
		time.Sleep(25 * time.Second)
		s.setRules()
		request.Wait()
	})
}

func TestRequestsOutlastASlowHandoff(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.addJobKey()
		s.strict.putContent(s.keys[0], newShardFileContent())
		s.startFullMove()
		s.delayHandoffs(4)
		var requests sync.WaitGroup
		for _, send := range []func(*client){
			func(c *client) { c.getObject(s.keys[0]) },
			func(c *client) { c.putObject(s.keys[1]) },
			func(c *client) { c.putContent(s.keys[2], c.newContentOfSize(shardFileObjectSize)) },
			func(c *client) { c.deleteObjects(s.keys[3], s.keys[4]) },
			func(c *client) { c.listObjects(newListing(100)) },
			func(c *client) {
				page, err := c.fetchPageWithJobKey(context.Background(), s.getProcess(4), s3client.ListRequest{Bucket: mainBucket})
				if err != nil {
					t.Errorf("list with an access key other than the root key: %v", err)
					return
				}
				page.Release()
			},
		} {
			sender := s.newStrictClient(s.machines[4])
			sender.timeout = time.Minute
			requests.Go(func() { send(sender) })
		}
		time.Sleep(25 * time.Second)
		s.setRules()
		requests.Wait()
	})
}

func TestHandoffWithoutAQuorumOfNodesDoesNotExtendTheWait(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.delayHandoffs(4)
		s.crashMachines(s.machines[2:4]...)
		startTime := time.Now()
		_, err := s.getProcess(4).s3.PutObject(context.Background(), copyBucket, scriptKey, nil)
		if s3client.GetStatusCode(err) != http.StatusServiceUnavailable || time.Since(startTime) > 11*time.Second {
			t.Errorf("expected status 503 within 11 s, actual %v after %v", err, time.Since(startTime))
		}
	})
}

// headerObserver calls onHeader when the header of a response has arrived, and copies the body to received.
type headerObserver struct {
	gateway  *process
	onHeader func()
	received strings.Builder
}

func (o *headerObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := o.gateway.RoundTrip(request)
	if err == nil {
		o.onHeader()
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(response.Body, &o.received), response.Body}
	}
	return response, err
}

// The delete of an absent key leaves a tombstone too. Slow messages and a page of one key stand for millions of them.
func TestPageBehindManyTombstonesEndsAndKeepsItsConnectionAlive(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.sampleSpacing, settings.settings.Maintenance.PurgeInterval = 1024, time.Hour
	runScript(t, settings, func(s *script) {
		ctx, gateway, keys := context.Background(), s.getProcess(4), make([]string, 1000)
		for batch := range 6 {
			for index := range keys {
				keys[index] = fmt.Sprint(batch, "-", index)
			}
			_, err := gateway.s3.DeleteObjects(ctx, copyBucket, keys)
			s.requireNoError(err)
		}
		_, err := gateway.s3.PutObject(ctx, copyBucket, "live", nil)
		s.requireNoError(err)
		observer := &headerObserver{gateway: gateway}
		lister, err := s3client.New(s3client.Config{Endpoint: gateway.s3.Endpoint(), AccessKey: secrets.RootAccessKey, SecretKey: secrets.RootSecretKey, Transport: observer})
		s.requireNoError(err)
		s.network.SetConditions(rpctest.Conditions{MinDelay: 900 * time.Millisecond})
		defer s.network.SetConditions(rpctest.Conditions{})

		request, startTime := s3client.ListRequest{Bucket: copyBucket, V1: true, MaxKeys: 1}, time.Now()
		var headerTime time.Duration
		observer.onHeader = func() { headerTime = time.Since(startTime) }
		page, err := lister.ListObjects(ctx, request)
		s.requireNoError(err)
		defer page.Release()
		if pageTime := time.Since(startTime); len(page.Objects) != 1 || headerTime > 20*time.Second || pageTime <= headerTime || pageTime > 2*time.Minute {
			t.Errorf("expected 1 key within 2 minutes and an early header, actual %d keys after %v, header after %v", len(page.Objects), pageTime, headerTime)
		}

		observer.received.Reset()
		observer.onHeader = func() { s.crashMachines(s.machines[:2]...) }
		request.StartAfter = "0"
		if _, err := lister.ListObjects(ctx, request); err == nil || strings.Contains(observer.received.String(), "</") {
			t.Errorf("expected an error and an unclosed document after the loss of the quorum, actual %v and %q", err, observer.received.String())
		}
	})
}
