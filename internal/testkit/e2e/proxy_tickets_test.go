//go:build linux

package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/config"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// withProxyOf returns f behind a new proxy whose only endpoint is endpoint.
func (f *s3Fixture) withProxyOf(endpoint string) *s3Fixture {
	clusterInfo := *f.clusterInfo
	clusterInfo.Nodes = slices.Clone(clusterInfo.Nodes[:1])
	clusterInfo.Nodes[0].Endpoint = endpoint
	return f.withClusterInfo(devtest.StartProxy(f.T, &clusterInfo).Info)
}

func TestStoppingNodeFinishesAWriteOfAProxyWithNoOtherEndpoint(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, DisksPerNode: 1})
	direct, endpoint := newS3Fixture(t, cluster.Info), cluster.Info.Nodes[0].Endpoint
	proxied, content := direct.withProxyOf(endpoint), strings.Repeat("x", 1<<20)
	request := proxied.newRequest(http.MethodPut, "/key", content, "Expect", "100-continue")
	var text bytes.Buffer
	proxied.expectSuccess(request.Write(&text))
	connection := proxied.openConnection(request.URL.Host)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	exchangeBytes := func(data []byte, expectedStatus int) {
		_, err := connection.Write(data)
		proxied.expectSuccess(err)
		response, err := http.ReadResponse(reader, request)
		proxied.expectSuccess(err)
		defer response.Body.Close()
		proxied.expectEqual("status of the PUT", expectedStatus, response.StatusCode)
	}
	// The proxy passes on the node's 100 Continue, so the write has begun there.
	exchangeBytes(text.Next(text.Len()-len(content)), http.StatusContinue)

	var stopping sync.WaitGroup
	defer stopping.Wait()
	stopping.Go(func() { cluster.StopNode(0, syscall.SIGTERM) })
	direct.waitUntil("the node has begun to stop", func() bool {
		response, err := direct.httpClient.Get(endpoint + "/-/available")
		return err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK
	})
	exchangeBytes(text.Bytes(), http.StatusOK)
}

// A load balancer whose queue is first in, first out passes a ticket only after the writes that are ahead of it.
func TestTicketsReturnAfterMoreWritesThanANodeHasSlots(t *testing.T) {
	t.Parallel()
	const writeCount = 6
	clusterInfo := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, DisksPerNode: 1, Settings: config.Overrides{"s3.max_requests": "4"}}).Info
	direct := newS3Fixture(t, clusterInfo)
	target, err := url.Parse(clusterInfo.Nodes[0].Endpoint)
	direct.expectSuccess(err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	var allAnswered atomic.Pointer[sync.WaitGroup]
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header[ticket.ReturnHeader] != nil {
			allAnswered.Load().Wait()
		} else if request.Header[ticket.WriteHeader] != nil {
			defer allAnswered.Load().Done()
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(balancer.Close)
	proxied := direct.withProxyOf(balancer.URL)
	for kind, newRequest := range map[string]func(key string) *http.Request{
		"put": func(key string) *http.Request { return proxied.newRequest(http.MethodPut, "/"+key, "value") },
		"batch delete": func(key string) *http.Request {
			return proxied.newRequest(http.MethodPost, "?delete", "<Delete><Object><Key>"+key+"</Key></Object></Delete>")
		},
	} {
		var answered, writers sync.WaitGroup
		answered.Add(writeCount)
		allAnswered.Store(&answered)
		for index := range writeCount {
			request := newRequest(fmt.Sprint(kind[:3], index))
			writers.Go(func() {
				response, err := proxied.httpClient.Do(request)
				if err != nil {
					t.Errorf("%s %d: %v", kind, index, err)
					return
				}
				defer response.Body.Close()
				if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK || bytes.Contains(body, []byte("<Error>")) {
					t.Errorf("%s %d: status %d, body %s, error %v", kind, index, response.StatusCode, body, err)
				}
			})
		}
		writers.Wait()
	}
}

func TestKeyRotationOfAnOlderProxyIsRefused(t *testing.T) {
	t.Parallel()
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{NodeCount: 1, DisksPerNode: 1}).Info)
	// The path of an operator request starts where that of an object has its bucket.
	f.bucket = new("-")
	response := f.sendRequest(f.newRequest(http.MethodPost, "/admin/keys/rotate?id=absent", "", ticket.OutdatedProxyHeader, "0"))
	if response.statusCode != http.StatusBadRequest || !strings.Contains(response.body, "Upgrade that proxy") {
		t.Errorf("status %d, body %s", response.statusCode, response.body)
	}
}
