package forward

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"

	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3/sigv4"
)

// failingTransport loses its node after the first byte of a body.
type failingTransport struct{}

func (failingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		_, _ = request.Body.Read(make([]byte, 1)) // The round trip fails in any case.
	}
	return nil, io.ErrClosedPipe
}

func TestTimeoutWhileABodyIsDiscardedIsNotTheFaultOfItsClient(t *testing.T) {
	body := io.MultiReader(newSizedBody(1, func(int) error { return nil }), iotest.ErrReader(os.ErrDeadlineExceeded))
	request := httptest.NewRequest(http.MethodPut, "/bucket/key", body)
	request.ContentLength = ticket.MaxRepeatableBytes + 1
	err := newTestForwarder(t, failingTransport{}, "http://node.invalid").Forward(httptest.NewRecorder(), request)
	if errors.Is(err, sigv4.ErrIncompleteBody) || !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("expected the error of the node's connection, actual %v", err)
	}
}

func TestStalledClientGetsRequestTimeout(t *testing.T) {
	for readErr, expectedCode := range map[error]string{os.ErrDeadlineExceeded: "RequestTimeout", io.ErrUnexpectedEOF: "IncompleteBody"} {
		for _, size := range []int64{1, ticket.MaxRepeatableBytes + 1} {
			request := httptest.NewRequest(http.MethodPut, "/bucket/key", iotest.ErrReader(readErr))
			request.ContentLength = size
			err := newTestForwarder(t, failingTransport{}, "http://node.invalid").Forward(httptest.NewRecorder(), request)
			if failure, isClientFault := errors.AsType[*sigv4.Error](err); !isClientFault || failure.Code != expectedCode {
				t.Errorf("size=%d, readErr=%v: expected %s, actual %v", size, readErr, expectedCode, err)
			}
		}
	}
}
