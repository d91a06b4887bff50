package httpserver

import (
	"bufio"
	"bytes"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

const signedPageRequest = "GET /bucket/?list-type=2&continuation-token=AgAA_-&prefix=a%2Fb HTTP/1.1\r\nHost: 127.0.0.1:8900\r\nAccept-Encoding: identity\r\n" +
	"User-Agent: client/1.0 md/a#b\r\nx-amz-date:20270110T190000Z \r\namz-sdk-request: attempt=1\r\nConnection: Keep-Alive\r\nContent-Length: 0\r\nX-Empty:\r\n" +
	"Authorization: AWS4-HMAC-SHA256 Credential=A/20270110/us-east-1/s3/aws4_request, SignedHeaders=host;x-amz-date, Signature=0f\r\n\r\n"

// compareParsers reports whether parsePageRequest accepts input, and fails unless net/http then reads the same request.
func compareParsers(t *testing.T, input []byte) (isAccepted bool) {
	t.Helper()
	var actual http.Request
	headerSize := parsePageRequest(input, &actual)
	if headerSize == 0 {
		return false
	}
	source := bytes.NewReader(input)
	reader := bufio.NewReader(source)
	expected, err := http.ReadRequest(reader)
	if remainingSize := reader.Buffered() + source.Len(); err != nil || !reflect.DeepEqual(expected, &actual) || len(input)-remainingSize != headerSize {
		t.Fatalf("input %q: expected %+v and %d remaining bytes with error=%v, actual %+v and headerSize=%d", input, expected, remainingSize, err, &actual, headerSize)
	}
	return true
}

func TestPageRequestWithAnyChangedByteIsParsedAsByNetHTTP(t *testing.T) {
	if !compareParsers(t, []byte(signedPageRequest+pageRequest)) {
		t.Fatal("an ordinary request was left to net/http")
	}
	for index := range len(signedPageRequest) {
		start, end := signedPageRequest[:index], signedPageRequest[index+1:]+pageRequest
		if compareParsers(t, []byte(start)) {
			t.Errorf("the partial header %q was accepted", start)
		}
		compareParsers(t, []byte(start+end))
		for replacement := range 256 {
			compareParsers(t, append(append([]byte(start), byte(replacement)), end...))
		}
	}
}

func FuzzParsePageRequest(f *testing.F) {
	for _, line := range []string{"Host: b", "Pragma: no-cache", "Trailer: a", "Transfer-Encoding: chunked", "Content-Length: 1", "Connection: close", "X-Amz-Date: 1", " folded"} {
		f.Add([]byte(strings.TrimSuffix(pageRequest, "\r\n") + line + "\r\n\r\n"))
		f.Add([]byte(strings.TrimSuffix(signedPageRequest, "\r\n") + line + "\r\n\r\n"))
	}
	f.Fuzz(func(t *testing.T, input []byte) { compareParsers(t, input) })
}
