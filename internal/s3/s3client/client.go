// Package s3client is a small S3 client for any store, cheap enough to drive
// benchmarks and exact enough to record histories.
//
// One call sends one request. A write is never sent twice and a redirect is
// never followed: callers decide what to retry. (net/http reopens a connection
// that the server had closed while idle, which can repeat only a GET or HEAD.)
// Calls have no timeout other than their context's.
package s3client

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/tls"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"shardwalk/internal/s3/sigv4"
)

const (
	defaultRegion = "us-east-1"
	dialTimeout   = 10 * time.Second
	// maxIdleConnections is above any caller's concurrency, so that a burst
	// does not close connections that the next burst needs.
	maxIdleConnections = 4096
	idleTimeout        = 30 * time.Second
	// writeBufferBytes lets a small PUT leave in one system call.
	writeBufferBytes = 8 << 10
	// maxPreallocatedBytes bounds the trust placed in a Content-Length.
	maxPreallocatedBytes = 64 << 20
)

// Config describes one endpoint and how to sign requests for it.
type Config struct {
	// Endpoint is a URL such as http://127.0.0.1:9000. Buckets are addressed path-style.
	Endpoint     string
	AccessKey    string
	SecretKey    string
	SessionToken string
	// Region defaults to us-east-1.
	Region string
	// TLS is optional; the default trusts the system's certificate authorities.
	TLS *tls.Config
	// Transport replaces the client's own connection pool, and TLS with it.
	Transport http.RoundTripper
	// Now is the signing clock. It defaults to time.Now.
	Now func() time.Time
}

// Client sends signed requests to one endpoint. It is safe for concurrent use.
type Client struct {
	baseURL      *atomic.Pointer[url.URL]
	signer       *sigv4.Signer
	accessKey    string
	sessionToken string
	transport    http.RoundTripper
	now          func() time.Time
}

// New returns a client. It opens no connection.
func New(config Config) (*Client, error) {
	baseURL, err := url.Parse(config.Endpoint)
	if err != nil || (baseURL.Scheme != "http" && baseURL.Scheme != "https") || baseURL.Host == "" ||
		strings.Trim(baseURL.Path, "/") != "" || baseURL.RawQuery != "" || baseURL.User != nil {
		return nil, fmt.Errorf("endpoint %q must have the form http://host:port or https://host:port", redactEndpoint(config.Endpoint))
	}
	if config.Region == "" {
		config.Region = defaultRegion
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Transport == nil {
		config.Transport = &http.Transport{
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSClientConfig:     config.TLS,
			TLSHandshakeTimeout: dialTimeout,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     idleTimeout,
			WriteBufferSize:     writeBufferBytes,
			DisableCompression:  true,
		}
	}
	client := &Client{
		baseURL:      new(atomic.Pointer[url.URL]),
		signer:       sigv4.NewSigner(config.AccessKey, config.SecretKey, config.Region),
		accessKey:    config.AccessKey,
		sessionToken: config.SessionToken,
		transport:    config.Transport,
		now:          config.Now,
	}
	client.baseURL.Store(&url.URL{Scheme: baseURL.Scheme, Host: baseURL.Host})
	return client, nil
}

// redactEndpoint omits the parts of a malformed endpoint that may hold a secret. url.URL.Redacted needs a URL that parses,
// which one with a slash in its secret does not.
func redactEndpoint(endpoint string) string {
	if index := strings.LastIndex(endpoint, "@"); index >= 0 {
		endpoint = "CREDENTIALS" + endpoint[index:]
	}
	if prefix, _, hasQuery := strings.Cut(endpoint, "?"); hasQuery {
		return prefix + "?QUERY"
	}
	return endpoint
}

// NewClients returns one client for each endpoint, otherwise configured alike.
func NewClients(config Config, endpoints []string) ([]*Client, error) {
	clients := make([]*Client, len(endpoints))
	for index, endpoint := range endpoints {
		config.Endpoint = endpoint
		client, err := New(config)
		if err != nil {
			return nil, err
		}
		clients[index] = client
	}
	return clients, nil
}

// WithEndpoint returns a client for another endpoint that shares the credentials and the connection pool.
func (c *Client) WithEndpoint(endpoint string) (*Client, error) {
	other, err := New(Config{Endpoint: endpoint, AccessKey: c.accessKey, SessionToken: c.sessionToken, Transport: c.transport, Now: c.now})
	if err == nil {
		other.signer = c.signer
	}
	return other, err
}

// WithKey returns a client that signs with another access key, for the default region, and shares c's connections.
func (c *Client) WithKey(accessKey, secretKey string) *Client {
	other := *c
	other.signer, other.accessKey, other.sessionToken = sigv4.NewSigner(accessKey, secretKey, defaultRegion), accessKey, ""
	return &other
}

// HasSameKey reports whether both clients sign with one access key.
func (c *Client) HasSameKey(other *Client) bool { return c.accessKey == other.accessKey }

// Endpoint returns the URL that the client sends requests to.
func (c *Client) Endpoint() string {
	return c.baseURL.Load().String()
}

// GetURL returns Endpoint, parsed.
func (c *Client) GetURL() url.URL { return *c.baseURL.Load() }

// SetEndpoint sends the later requests of c, and of its copies from WithKey, to another endpoint with the same scheme.
func (c *Client) SetEndpoint(endpoint string) error {
	other, err := c.WithEndpoint(endpoint)
	if err != nil {
		return err
	}
	if other.GetURL().Scheme != c.GetURL().Scheme {
		return fmt.Errorf("endpoint %q must have the scheme of %q", endpoint, c.Endpoint())
	}
	c.baseURL.Store(other.baseURL.Load())
	return nil
}

// Close closes idle connections. The client remains usable.
func (c *Client) Close() {
	(&http.Client{Transport: c.transport}).CloseIdleConnections()
}

// Request is any signed request.
type Request struct {
	Method string
	// Bucket and Key, unescaped, form the path. A path outside any bucket,
	// such as /-/admin/status, is given as Path instead.
	Bucket, Key string
	Path        string
	Query       url.Values
	Header      http.Header
	// Body is sent with its SHA-256 in the signature.
	Body []byte
	// Stream, if set, replaces Body with StreamSize bytes of unsigned payload.
	Stream     io.Reader
	StreamSize int64
}

func (r *Request) getPath() string {
	switch {
	case r.Path != "":
		return r.Path
	case r.Key != "":
		return "/" + r.Bucket + "/" + r.Key
	default:
		return "/" + r.Bucket
	}
}

// Do signs and sends a request. A status of 300 or above is returned as an
// *Error. Otherwise the caller closes the response's body.
func (c *Client) Do(ctx context.Context, request Request) (*http.Response, error) {
	target := c.GetURL()
	target.Path = request.getPath()
	target.RawPath = escapePath(target.Path)
	target.RawQuery = strings.ReplaceAll(request.Query.Encode(), "+", "%20")
	httpRequest := (&http.Request{Method: request.Method, URL: &target, Host: target.Host, Header: http.Header{}}).WithContext(ctx)
	maps.Copy(httpRequest.Header, request.Header)

	payloadHash := sigv4.UnsignedPayload
	if request.Stream == nil {
		payloadHash = sigv4.HashPayload(request.Body)
		request.Stream, request.StreamSize = bytes.NewReader(request.Body), int64(len(request.Body))
	}
	if request.StreamSize > 0 { // GetBody stays nil, so net/http cannot send the body again.
		httpRequest.Body, httpRequest.ContentLength = io.NopCloser(request.Stream), request.StreamSize
	}
	if c.sessionToken != "" {
		httpRequest.Header.Set("X-Amz-Security-Token", c.sessionToken)
	}
	if err := c.signer.Sign(httpRequest, payloadHash, c.now()); err != nil {
		return nil, err
	}

	response, err := c.transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, fmt.Errorf("%s %s%s: %w", request.Method, c.Endpoint(), target.RawPath, err)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, readError(response)
	}
	return response, nil
}

// Fetch sends a request and returns the whole body of its response.
func (c *Client) Fetch(ctx context.Context, request Request) ([]byte, error) {
	response, err := c.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return readBody(response, nil)
}

func (c *Client) fetchHeader(ctx context.Context, request Request) (http.Header, error) {
	response, err := c.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	defer closeBody(response)
	if response.Body == http.NoBody {
		return response.Header, nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err != nil {
		return nil, fmt.Errorf("read response body: %w", err)
	}
	return response.Header, checkErrorDocument(response, body)
}

// checkErrorDocument finds the failure of a request whose status line has said 200, as copies and completions can have.
func checkErrorDocument(response *http.Response, body []byte) error {
	if getRootName(body) != "Error" {
		return nil
	}
	responseError := parseError(response, body)
	responseError.StatusCode = http.StatusInternalServerError
	return responseError
}

// exchangeXML sends input, unless it is nil, decodes the response into output, and returns its header.
func (c *Client) exchangeXML(ctx context.Context, request Request, input, output any) (_ http.Header, err error) {
	if input != nil {
		if request.Body, err = xml.Marshal(input); err != nil {
			return nil, err
		}
		digest := md5.Sum(request.Body)
		header := http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(digest[:])}}
		maps.Copy(header, request.Header)
		request.Header = header
	}
	response, err := c.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := readBody(response, nil)
	if err != nil {
		return nil, err
	}
	if err := checkErrorDocument(response, body); err != nil {
		return nil, err
	}
	return response.Header, decodeXML(body, output)
}

func getRootName(document []byte) string {
	scanner := newXMLScanner(document)
	name, _ := scanner.openChild()
	return string(name)
}

func decodeXML(document []byte, output any) error {
	if err := xml.Unmarshal(document, output); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedResponse, err)
	}
	return nil
}

// readBody reads the whole body into buffer, which it overwrites.
func readBody(response *http.Response, buffer []byte) ([]byte, error) {
	buffer, err := readAll(response.Body, buffer, int(min(max(response.ContentLength, 0), maxPreallocatedBytes)))
	if err != nil {
		return nil, fmt.Errorf("read response body: %w", err)
	}
	return buffer, nil
}

// readAll is io.ReadAll into a reused buffer, with reads as large as expectedSize.
func readAll(reader io.Reader, buffer []byte, expectedSize int) ([]byte, error) {
	content := bytes.NewBuffer(slices.Grow(buffer[:0], expectedSize+bytes.MinRead))
	_, err := content.ReadFrom(reader)
	return content.Bytes(), err
}

// closeBody discards a short remainder of the body, so that the connection can be reused.
func closeBody(response *http.Response) {
	if response.Body != http.NoBody {
		_, _ = io.CopyN(io.Discard, response.Body, maxErrorBodyBytes)
	}
	_ = response.Body.Close()
}

// escapePath percent-encodes every byte other than '/' and the unreserved
// characters, so that the path on the wire equals SigV4's canonical path.
func escapePath(path string) string {
	return string(sigv4.AppendEscapedPath(make([]byte, 0, len(path)), path))
}
