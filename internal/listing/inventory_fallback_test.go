package listing_test

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/inventory"
	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// partialBlockTransport answers 501 for every block but the first.
type partialBlockTransport struct {
	*testFrontend
	refusalCount atomic.Int64
}

func (p *partialBlockTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if operation := blockapi.Operation(request.URL.Query().Get(blockapi.OperationParameter)); operation == blockapi.OperationBlock || operation == blockapi.OperationSum {
		frame, err := io.ReadAll(request.Body)
		requireNoError(p.cluster.t, err)
		var decoded blockapi.RangeRequest
		requireNoError(p.cluster.t, blockapi.DecodeFrame(frame, &decoded))
		if request.Body = io.NopCloser(bytes.NewReader(frame)); decoded.Start != "" {
			p.refusalCount.Add(1)
			time.Sleep(50 * time.Millisecond) // The clock is virtual, so the first block has been consumed by then.
			return &http.Response{StatusCode: http.StatusNotImplemented, Body: http.NoBody}, nil
		}
	}
	return p.testFrontend.RoundTrip(request)
}

func TestToolsContinueWithPagesAfterTheirLastBlock(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		transport := &partialBlockTransport{testFrontend: f.frontend}
		clients, err := s3client.NewClients(s3client.Config{AccessKey: adminKey, SecretKey: testSecret, Transport: transport}, f.frontend.endpoints)
		requireNoError(t, err)
		source := &inventory.Source{Location: inventory.Location{Bucket: testBucket}, Endpoints: s3client.NewEndpointGroup(clients), Concurrency: 2}
		position, err := inventory.Write(t.Context(), source, inventory.Text, io.Discard)
		if err != nil || position.ObjectCount != len(f.objects) || transport.refusalCount.Swap(0) == 0 {
			t.Errorf("expected a refusal and %d listed objects, actual %d (%v)", len(f.objects), position.ObjectCount, err)
		}
		var total inventory.Usage
		err = inventory.SumUsage(t.Context(), source, 0, func(usage inventory.Usage) error { total = usage; return nil })
		if err != nil || int(total.ObjectCount) != len(f.objects) || transport.refusalCount.Load() == 0 {
			t.Errorf("expected a refusal and %d summed objects, actual %d (%v)", len(f.objects), total.ObjectCount, err)
		}
	})
}

func TestToolsListPagesIfNoOwnerServesBlocks(t *testing.T) {
	slowtest.SkipIfShort(t)
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		f.cluster.dropRequests(listcache.FetchMethod.ID)
		source := &inventory.Source{Location: inventory.Location{Bucket: testBucket}, Endpoints: s3client.NewEndpointGroup(f.frontend.newClients(adminKey)[:1]), Concurrency: 2}
		source.Endpoints.AttemptTimeout = 10 * time.Minute
		if position, err := inventory.Write(t.Context(), source, inventory.Text, io.Discard); err != nil || position.ObjectCount != len(f.objects) {
			t.Errorf("expected %d listed objects, actual %d (%v)", len(f.objects), position.ObjectCount, err)
		}
	})
}
