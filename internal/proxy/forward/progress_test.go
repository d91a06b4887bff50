package forward

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
)

type readFunc func([]byte) (int, error)

func (f readFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// newSizedBody returns byteCount bytes. It calls beforeRead with the size of each read.
func newSizedBody(byteCount int64, beforeRead func(size int) error) io.ReadCloser {
	return io.NopCloser(io.LimitReader(readFunc(func(buffer []byte) (int, error) {
		if err := beforeRead(len(buffer)); err != nil {
			return 0, err
		}
		return len(buffer), nil
	}), byteCount))
}

// slowClient accepts bufferBytes at once, and then bytesPerSecond.
type slowClient struct {
	http.ResponseWriter
	bufferBytes, bytesPerSecond int
}

func (c *slowClient) Write(data []byte) (int, error) {
	bufferedSize := min(len(data), c.bufferBytes)
	c.bufferBytes -= bufferedSize
	time.Sleep(time.Duration(len(data)-bufferedSize) * time.Second / time.Duration(c.bytesPerSecond))
	return len(data), nil
}

// modelTransport is one node. Unless answersChecks is set, it is paused or at its connection limit.
type modelTransport struct {
	answersChecks bool
	serve         func(*http.Request) (io.ReadCloser, error)
}

func (m modelTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody, ContentLength: -1}
	var err error
	if request.URL.Path != s3client.AvailablePath {
		response.Body, err = m.serve(request)
	} else if !m.answersChecks {
		err = waitForCancellation(request.Context())
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

func waitForCancellation(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

// forwardDownload returns http.ErrAbortHandler if the response breaks off.
func forwardDownload(forwarder *Forwarder, bytesPerSecond int) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = cause.(error)
		}
	}()
	return forwarder.Forward(&slowClient{httptest.NewRecorder(), 256 << 10, bytesPerSecond}, httptest.NewRequest(http.MethodGet, "/bucket/key", nil))
}

func TestTransfersOutlastUnansweredHealthChecks(t *testing.T) {
	const byteCount, bytesPerSecond = 100 << 20, 1 << 20
	for name, transfer := range map[string]func(*Forwarder) error{
		"download": func(forwarder *Forwarder) error { return forwardDownload(forwarder, bytesPerSecond) },
		"upload": func(forwarder *Forwarder) error {
			return forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/bucket/key", newSizedBody(byteCount, func(size int) error {
				time.Sleep(time.Duration(size) * time.Second / bytesPerSecond)
				return nil
			})))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			forwarder := newTestForwarder(t, modelTransport{serve: func(request *http.Request) (io.ReadCloser, error) {
				ctx := request.Context()
				switch {
				case request.Method == http.MethodGet:
					return newSizedBody(byteCount, func(int) error { return ctx.Err() }), nil
				case request.Method == http.MethodPut:
					_, _ = io.Copy(io.Discard, request.Body)
				case request.URL.Path == "/bucket/queued":
					timing.Sleep(ctx, stallTimeout/2)
				default:
					<-ctx.Done()
				}
				return http.NoBody, ctx.Err()
			}}, "http://node")
			var clients sync.WaitGroup
			for path, expected := range map[string]error{"/bucket/queued": nil, "/bucket/unanswered": errNoResponse} {
				clients.Go(func() {
					start := time.Now()
					err := forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, path, nil))
					if !errors.Is(err, expected) || time.Since(start) > stallTimeout+5*time.Second {
						t.Errorf("%s beside the %s: expected error %v, actual %v after %v", path, name, expected, err, time.Since(start))
					}
				})
			}
			if err := transfer(forwarder); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			clients.Wait()
		})
	}
}

func TestDownloadFromASilentNodeIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pauseTime := time.Now().Add(20 * time.Second)
		forwarder := newTestForwarder(t, modelTransport{serve: func(request *http.Request) (io.ReadCloser, error) {
			return newSizedBody(1<<30, func(int) error {
				if time.Now().Before(pauseTime) {
					return request.Context().Err()
				}
				return waitForCancellation(request.Context())
			}), nil
		}}, "http://node")
		err := forwardDownload(forwarder, 1<<20)
		if delay := time.Since(pauseTime); !errors.Is(err, http.ErrAbortHandler) || delay < 0 || delay > 8*time.Second {
			t.Errorf("the download ended %v after the pause, with error %v", delay, err)
		}
	})
}

// While other requests wait, a node closes a download from which nothing is read for 10 s.
func TestSlowDownloadIsReadSteadilyFromTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readTime, longestInterval := time.Now(), time.Duration(0)
		forwarder := newTestForwarder(t, modelTransport{answersChecks: true, serve: func(*http.Request) (io.ReadCloser, error) {
			return newSizedBody(2<<20, func(int) error {
				readTime, longestInterval = time.Now(), max(longestInterval, time.Since(readTime))
				return nil
			}), nil
		}}, "http://node")
		if err := forwardDownload(forwarder, 4<<10); err != nil || longestInterval >= 10*time.Second {
			t.Errorf("the longest interval between two reads is %v, error %v", longestInterval, err)
		}
	})
}

// The load balancer passes the checks to healthy nodes.
func TestSilentNodeBehindALoadBalancerIsGivenUp(t *testing.T) {
	for isDirect, expected := range map[bool]error{false: errNoResponse, true: nil} {
		synctest.Test(t, func(t *testing.T) {
			forwarder := newTestForwarder(t, modelTransport{answersChecks: true, serve: func(request *http.Request) (io.ReadCloser, error) {
				timing.Sleep(request.Context(), 2*balancedTimeout)
				return http.NoBody, request.Context().Err()
			}}, "http://balancer")
			forwarder.IsDirect.Store(isDirect)
			if err := forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/bucket/key", nil)); !errors.Is(err, expected) {
				t.Errorf("isDirect=%t: expected error %v, actual %v", isDirect, expected, err)
			}
		})
	}
}

func TestRequestToAReplacedSilentNodeIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		forwarder := newTestForwarder(t, hostTransport{
			"paused": modelTransport{serve: func(request *http.Request) (io.ReadCloser, error) {
				timing.Sleep(request.Context(), 10*time.Second)
				return http.NoBody, request.Context().Err()
			}},
			"healthy": modelTransport{answersChecks: true},
		}, "http://paused")
		time.AfterFunc(3*time.Second, func() { _ = forwarder.endpoints.Clients[0].SetEndpoint("http://healthy") })
		// The proxy does not repeat an operator request, so the error shows.
		if err := forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/-/admin/scrub", nil)); !errors.Is(err, errNoResponse) {
			t.Errorf("expected error %v, actual %v", errNoResponse, err)
		}
	})
}

type hostTransport map[string]http.RoundTripper

func (h hostTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return h[request.URL.Host].RoundTrip(request)
}
