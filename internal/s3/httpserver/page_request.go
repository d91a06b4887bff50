package httpserver

import (
	"bytes"
	"net/http"
	"net/url"
	"strings"
)

const (
	// maxPageHeaderLines exceeds the header lines of the listings of all common clients.
	maxPageHeaderLines = 32
	// maxPageHeaderBytes is the size of net/http's read buffer, which bounds what parsePageRequest gets.
	maxPageHeaderBytes = 4096
)

// hasSmallHeader reports whether request is within the limits of parsePageRequest. net/http retains the
// request that starts a page loop until the loop ends, also while the connection is idle and no limit counts it.
func hasSmallHeader(request *http.Request) bool {
	lineCount, byteCount := 1, len(request.RequestURI)+len(request.Host)
	for name, values := range request.Header {
		for _, value := range values {
			lineCount, byteCount = lineCount+1, byteCount+len(name)+len(value)
		}
	}
	return lineCount <= maxPageHeaderLines && byteCount <= maxPageHeaderBytes
}

// isPageRequest reports whether request continues a listing, and needs none of the optional features of HTTP.
func isPageRequest(request *http.Request) bool {
	query := request.URL.RawQuery
	return request.Method == http.MethodGet && request.Proto == "HTTP/1.1" && request.Body == http.NoBody && !request.Close && request.Header["Expect"] == nil &&
		(strings.Contains(query, "continuation-token=") || strings.Contains(query, "marker=") || strings.Contains(query, "start-after="))
}

// parsePageRequest sets request to the page request at the start of buffered, as an http.Server would, and returns the size
// of its header. It accepts only a whole header in the plainest form, and returns zero for all other input, to which
// the limits, timeouts and errors of net/http then apply. FuzzParsePageRequest compares the two.
func parsePageRequest(buffered []byte, request *http.Request) (headerSize int) {
	endIndex := bytes.Index(buffered, []byte("\r\n\r\n"))
	if endIndex < 0 || !bytes.HasPrefix(buffered, []byte("GET /")) {
		return 0
	}
	requestLine, lines, _ := strings.Cut(string(buffered[:endIndex]), "\r\n")
	target, hasVersion := strings.CutSuffix(requestLine[len("GET "):], " HTTP/1.1")
	lineCount := strings.Count(lines, "\n") + 1
	parsedURL, err := url.ParseRequestURI(target)
	if err != nil || !hasVersion || strings.IndexByte(target, ' ') >= 0 || !containsOnly(target, printableBytes) || lineCount > maxPageHeaderLines {
		return 0
	}
	*request = http.Request{
		Method: http.MethodGet, URL: parsedURL, RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: make(http.Header, lineCount-1), Body: http.NoBody,
	}
	values := make([]string, 0, lineCount)
	for line := range strings.SplitSeq(lines, "\r\n") {
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || name == "" || !containsOnly(name, nameBytes) || !containsOnly(value, printableBytes) {
			return 0
		}
		switch name, value = http.CanonicalHeaderKey(name), strings.Trim(value, " "); {
		case name == "Host" && request.Host == "" && value != "" && containsOnly(value, hostBytes):
			request.Host = value
		case name == "Host", name == "Transfer-Encoding", name == "Trailer", name == "Pragma", request.Header[name] != nil,
			name == "Content-Length" && value != "0", name == "Connection" && !strings.EqualFold(value, "keep-alive"):
			return 0
		default:
			values = append(values, value)
			request.Header[name] = values[len(values)-1 : len(values) : len(values)]
		}
	}
	if request.Host == "" || !isPageRequest(request) {
		return 0
	}
	return endIndex + len("\r\n\r\n")
}

// A byteSet has true at the index of each of its members.
type byteSet [256]bool

var (
	printableBytes = newByteSet(" !\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~")
	nameBytes      = newByteSet("-_")
	hostBytes      = newByteSet("-_.:[]")
)

// newByteSet returns the set of the ASCII letters, the digits and the bytes of punctuation.
func newByteSet(punctuation string) *byteSet {
	set := new(byteSet)
	for _, member := range []byte("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789" + punctuation) {
		set[member] = true
	}
	return set
}

func containsOnly(text string, set *byteSet) bool {
	for index := range len(text) {
		if !set[text[index]] {
			return false
		}
	}
	return true
}
