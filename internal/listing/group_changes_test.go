package listing_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/s3/s3client"
)

const (
	groupCount = 2
	// changedKeyCount makes it certain in practice that each group has a changed key.
	changedKeyCount = 40
)

// changeFirstBlock fetches the first block, and then writes keys into it. It returns the request for their changes.
func (f *proxyFixture) changeFirstBlock(t *testing.T, client *blockclient.Client) (request blockapi.ChangesRequest, changedNames []string) {
	grant, err := client.TakeEpoch(t.Context(), wholeBucket)
	requireNoError(t, err)
	held, err := client.FetchBlock(t.Context(), wholeBucket, grant, wholeRange)
	requireNoError(t, err)
	for index := range changedKeyCount {
		changedNames = append(changedNames, fmt.Sprintf("a%02d", index))
		f.put(changedNames[index])
	}
	time.Sleep(time.Second) // Every disk stores the writes.
	return blockapi.ChangesRequest{Bucket: uint64(grant.Bucket), Queries: []blockapi.ChangesQuery{{End: held.End, SignedPosition: held.SignedPosition}}}, changedNames
}

func getChangedNames(changes []blockapi.Change) (names []string) {
	for _, change := range changes {
		names = append(names, change.Name)
	}
	return names
}

func TestSignedPositionOfOneGroupKeepsTheChangesOfTheOther(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		client := f.frontend.newBlockClient(adminKey)
		request, expected := f.changeFirstBlock(t, client)
		request.GroupCount = groupCount
		first, err := client.FetchChanges(t.Context(), wholeBucket, &request)
		requireNoError(t, err)
		request.GroupCount, request.Queries[0].SignedPosition = 0, first[0].SignedPosition
		rest, err := client.FetchChanges(t.Context(), wholeBucket, &request)
		requireNoError(t, err)
		actual := slices.Sorted(slices.Values(getChangedNames(slices.Concat(first[0].Changes, rest[0].Changes))))
		if len(first[0].Changes) == 0 || len(rest[0].Changes) == 0 || !slices.Equal(actual, expected) {
			t.Fatalf("expected two parts of %v, actual %v and %v", expected, getChangedNames(first[0].Changes), getChangedNames(rest[0].Changes))
		}
	})
}

func TestChangesOfAGroupNeedTheRightGroupCount(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		client := f.frontend.newBlockClient(adminKey)
		request, _ := f.changeFirstBlock(t, client)
		for _, request.GroupCount = range []uint16{1, groupCount + 1} {
			request.GroupIndex = request.GroupCount - 1
			if results, err := client.FetchChanges(t.Context(), wholeBucket, &request); err == nil {
				t.Errorf("group_count=%d: expected an error, actual %+v", request.GroupCount, results)
			}
		}
		for _, request.GroupCount = range []uint16{0, groupCount} {
			request.GroupIndex = groupCount
			_, err := client.FetchChanges(t.Context(), wholeBucket, &request)
			requireStatus(t, "group beyond group_count", http.StatusBadRequest, err)
		}
	})
}

// rotatingTransport sends each request to the next node, as a load balancer does.
type rotatingTransport struct {
	frontend     *testFrontend
	requestCount int
}

func (r *rotatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	r.requestCount++
	forwarded := request.Clone(request.Context())
	forwarded.URL.Host = fmt.Sprint("127.0.0.1:", firstTestPort+r.requestCount%nodeCount)
	return r.frontend.RoundTrip(forwarded)
}

func TestBarriersGoToTheFeedServersUnlessALoadBalancerHidesThem(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		const barrierCount = 40
		directClient, balancer := f.frontend.newBlockClient(adminKey), &rotatingTransport{frontend: f.frontend}
		balanced, err := s3client.NewClients(s3client.Config{AccessKey: adminKey, SecretKey: testSecret, Transport: balancer}, f.frontend.endpoints[:1])
		requireNoError(t, err)
		balancedClient := blockclient.New(s3client.NewEndpointGroup(balanced))
		request, expected := f.changeFirstBlock(t, directClient)
		queries := []blockclient.BlockQuery{{End: request.Queries[0].End, Positions: blockclient.Positions{request.Queries[0].SignedPosition}}}
		for range barrierCount {
			for _, client := range []*blockclient.Client{directClient, balancedClient} {
				results, err := client.FetchBlockChanges(t.Context(), wholeBucket, request.Bucket, queries)
				requireNoError(t, err)
				if actual := getChangedNames(results[0].Changes); !slices.Equal(actual, expected) {
					t.Fatalf("expected the changes %v, actual %v", expected, actual)
				}
			}
			time.Sleep(time.Millisecond)
		}
		if actual := directClient.GetDirectBarrierCount(); actual < barrierCount/2 {
			t.Errorf("%d of %d barriers went to the feed servers", actual, barrierCount)
		}
		if balancer.requestCount != barrierCount {
			t.Errorf("%d barriers sent %d requests to a load balancer", barrierCount, balancer.requestCount)
		}
	})
}
