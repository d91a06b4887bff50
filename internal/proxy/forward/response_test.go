package forward

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/s3api"
)

func TestResponseThatBreaksOffIsTakenFromAnotherNode(t *testing.T) {
	const lineCount = 20_000
	formatBody := func(version int32) string {
		var body strings.Builder
		for index := range lineCount {
			fmt.Fprintf(&body, "%d %06d\n", version, index)
		}
		return body.String()
	}
	for name, test := range map[string]struct {
		method             string
		hasETag, isChanged bool
		cutCount           int32
		// expectedStatus is zero for a response that the proxy aborts.
		expectedStatus                        int
		expectedVersion, expectedRequestCount int32
	}{
		"object":             {http.MethodGet, true, false, 2, http.StatusOK, 1, 3},
		"overwritten object": {http.MethodGet, true, true, 1, 0, 0, 2},
		"unreadable object":  {http.MethodGet, true, false, 9, 0, 0, maxResponseAttempts},
		"changed page":       {http.MethodGet, false, true, 1, http.StatusOK, 2, 2},
		"unreadable page":    {http.MethodGet, false, false, 9, http.StatusBadGateway, 0, maxResponseAttempts},
		"write":              {http.MethodPost, true, false, 1, 0, 0, 1},
	} {
		var requestCount atomic.Int32
		node := newNode(t, func(writer http.ResponseWriter, _ *http.Request) {
			number, version := requestCount.Add(1), int32(1)
			if test.isChanged {
				version = number
			}
			if test.hasETag {
				writer.Header().Set("ETag", fmt.Sprintf(`"%d"`, version))
			}
			body := formatBody(version)
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
			if number <= test.cutCount {
				body = body[:len(body)*int(number)/4+1]
			}
			_, _ = io.WriteString(writer, body) // The client reports a failure.
		})
		node.Start()
		forwarder := newTestForwarder(t, NewTransport(nil), node.URL)
		forwarder.readPolicy.MinDelay = time.Hour // A hedge would change the numbers of the requests.
		status, body, err := exchangeText(t, startForwardingServer(t, forwarder), formatRequest(test.method, 0))
		if err != nil {
			status = 0
		}
		if status != test.expectedStatus || status == http.StatusOK && body != formatBody(test.expectedVersion) || requestCount.Load() != test.expectedRequestCount {
			t.Errorf("%s: actual status %d with %d bytes after %d requests, error %v", name, status, len(body), requestCount.Load(), err)
		}
	}
}

func TestRepeatedDownloadCarriesTheContinuationThatItsClientDoesNotSee(t *testing.T) {
	const body = "0123456789"
	forwarder := newTestForwarder(t, NewTransport(nil), startNode(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"1"`)
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		if request.Header.Get(s3api.ContinuationHeader) == "token" {
			_, _ = io.WriteString(writer, body) // The client reports a failure.
			return
		}
		writer.Header().Set(s3api.ContinuationHeader, "token")
		_, _ = io.WriteString(writer, body[:1])
	}))
	response := httptest.NewRecorder()
	requireNoError(t, forwarder.Forward(response, httptest.NewRequest(http.MethodGet, "/bucket/key", nil)))
	if response.Body.String() != body || response.Result().Header[s3api.ContinuationHeader] != nil {
		t.Errorf("actual body %q, header %v", response.Body, response.Header())
	}
}
