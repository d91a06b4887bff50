package undelete

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"shardwalk/internal/s3/s3client"
)

// scriptedTransport answers each request with the next of its "METHOD STATUS CODE_OR_ETAG".
type scriptedTransport struct {
	t     *testing.T
	steps []string
}

func (s *scriptedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var method, text string
	var statusCode int
	if len(s.steps) == 0 {
		s.t.Fatalf("unexpected %s after the last step", request.Method)
	}
	if _, err := fmt.Sscan(s.steps[0], &method, &statusCode, &text); err != nil || method != request.Method || method == http.MethodPut && request.Header.Get("If-None-Match") != "*" {
		s.t.Fatalf("step %q: actual %s with the header %v", s.steps[0], request.Method, request.Header)
	}
	s.steps = s.steps[1:]
	response, document := httptest.NewRecorder(), "<Error><Code>%s</Code></Error>"
	if statusCode == http.StatusOK {
		response.Header().Set("ETag", text)
		document = "<CopyObjectResult><ETag>%s</ETag></CopyObjectResult>"
	}
	response.WriteHeader(statusCode)
	fmt.Fprintf(response, document, text)
	return response.Result(), nil
}

func TestCopyTellsItsOwnAttemptFromAnotherWrite(t *testing.T) {
	for script, expected := range map[string]Outcome{
		"PUT 412 PreconditionFailed":                                    Exists,
		"PUT 409 ConditionalRequestConflict,PUT 200 own":                Restored,
		"PUT 409 ConditionalRequestConflict,PUT 412 PreconditionFailed": Exists,
		"PUT 503 SlowDown,PUT 412 PreconditionFailed,HEAD 200 own":      Restored,
		"PUT 503 SlowDown,PUT 412 PreconditionFailed,HEAD 200 other":    Exists,
		"PUT 200 other":         Failed,
		"PUT 404 NoSuchVersion": Failed,
	} {
		transport := &scriptedTransport{t, strings.Split(script, ",")}
		clients, err := s3client.NewClients(s3client.Config{AccessKey: "access", SecretKey: "secret", Transport: transport}, []string{"http://127.0.0.1"})
		if err != nil {
			t.Fatal(err)
		}
		tested, actual := &copier{endpoints: s3client.NewEndpointGroup(clients), bucket: "bucket"}, Failed
		if err = tested.copyVersion(t.Context(), s3client.Version{Key: "key", ID: "null", ETag: "own"}); err == nil {
			actual = Restored
		} else if errors.Is(err, errObjectExists) {
			actual = Exists
		}
		if actual != expected || len(transport.steps) > 0 {
			t.Errorf("%s: expected %s, actual %s with the remaining steps %q, error %v", script, expected, actual, transport.steps, err)
		}
	}
}
