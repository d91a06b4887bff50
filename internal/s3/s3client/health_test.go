package s3client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/s3/s3client"
)

const rackSize, endpointCount = 7, 28

// failingRack serves endpointCount hosts, of which the first rackSize fail.
type failingRack struct {
	// statusCode is zero if they drop packets.
	statusCode  int
	isRecovered atomic.Bool
	// failedCount counts the requests that they have received, without health checks.
	failedCount atomic.Int64
}

func (r *failingRack) RoundTrip(request *http.Request) (*http.Response, error) {
	var index int
	if _, err := fmt.Sscanf(request.URL.Host, "node%d", &index); err != nil {
		return nil, err
	}
	response := httptest.NewRecorder()
	if index < rackSize && !r.isRecovered.Load() {
		if request.URL.Path != s3client.AvailablePath {
			r.failedCount.Add(1)
		}
		if r.statusCode == 0 {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}
		response.WriteHeader(r.statusCode)
	}
	return response.Result(), nil
}

func (r *failingRack) newGroup(t *testing.T) *s3client.EndpointGroup {
	var endpoints []string
	for index := range endpointCount {
		endpoints = append(endpoints, fmt.Sprint("http://node", index))
	}
	clients, err := s3client.NewClients(s3client.Config{AccessKey: "access", SecretKey: "secret", Transport: r}, endpoints)
	if err != nil {
		t.Fatal(err)
	}
	group := s3client.NewEndpointGroup(clients)
	group.AttemptTimeout = 15 * time.Second
	group.EnableHealthChecks(t.Context(), nil, nil)
	return group
}

func createBucket(ctx context.Context, client *s3client.Client) error {
	return client.CreateBucket(ctx, "bucket")
}

func TestOneRequestFindsASilentRackAndNoLaterOneMeetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rack := new(failingRack)
		group := rack.newGroup(t)
		for preferredIndex := range 10 * endpointCount {
			if err := group.Retry(t.Context(), preferredIndex, createBucket); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if count := rack.failedCount.Load(); count != 1 {
			t.Errorf("expected 1 request to the silent rack, actual %d", count)
		}
		rack.isRecovered.Store(true)
		time.Sleep(2 * s3client.CheckTimeout)
		if index := group.SelectEndpoint(0); index != 0 {
			t.Errorf("expected the recovered endpoint 0, actual %d", index)
		}
	})
}

func TestEndpointThatAnswers503IsAvoidedWhileItIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rack := &failingRack{statusCode: http.StatusServiceUnavailable}
		group := rack.newGroup(t)
		for preferredIndex := range 10 * endpointCount {
			if err := group.Retry(t.Context(), preferredIndex, createBucket); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if count := rack.failedCount.Load(); count != rackSize {
			t.Errorf("expected one request for each of the %d endpoints, actual %d", rackSize, count)
		}
	})
}

func TestHedgeLeavesASilentEndpointBeforeALongDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		group := new(failingRack).newGroup(t)
		winner, err := s3client.Hedge(ctx, group, &hedge.Policy{MinDelay: time.Hour}, []int{0, 1, 2}, func(ctx context.Context, index int) (struct{}, error) {
			return struct{}{}, createBucket(ctx, group.Clients[index])
		})
		if err != nil {
			t.Fatal(err)
		}
		winner.Release()
	})
}

func TestTimeOfAStoppedProcessDoesNotExhaustTheRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rack, attemptCount := new(failingRack), 0
		rack.isRecovered.Store(true)
		err := rack.newGroup(t).Retry(t.Context(), 0, func(ctx context.Context, client *s3client.Client) error {
			if attemptCount++; attemptCount == 2 {
				return nil
			}
			time.Sleep(time.Hour)
			return ctx.Err()
		})
		if err != nil {
			t.Errorf("expected a second attempt, actual %v", err)
		}
	})
}
