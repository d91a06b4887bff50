package s3api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"syscall"
	"testing"

	"shardwalk/internal/cluster/rawsocket"
)

func TestAbortOfHTSlibEndsWithAnOverflowAndAReset(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Listener = rawsocket.Listener{Listener: server.Listener}
	server.Config = NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) }))
	server.Start()
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, server.URL+"/bucket/key?uploadId=1", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("User-Agent", "htslib/1.16")
	response, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	_, parseErr := strconv.ParseInt(response.Header.Get("Retry-After"), 10, 64)
	if _, readErr := io.ReadAll(response.Body); !errors.Is(parseErr, strconv.ErrRange) || !errors.Is(readErr, syscall.ECONNRESET) {
		t.Errorf("expected an overflow of Retry-After and a reset, actual errors %v and %v", parseErr, readErr)
	}
}
