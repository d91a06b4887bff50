package s3api

import (
	"bufio"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api/admission"
	"shardwalk/internal/store/object"
)

const testSecret = "secret"

// newTestHandler returns a Handler without stores, in which every operation is replaced with serve.
func newTestHandler(slotCount int, serve func(*request) error) *Handler {
	handler := NewHandler(Options{MaxConcurrentRequests: slotCount, Hosts: addressing.NewResolver("example.com"), Verifier: sigv4.NewVerifier(sigv4.Options{Keys: sigv4.StaticKeys{
		"admin":  {Secret: testSecret, Permissions: sigv4.Permissions{Admin: true}},
		"reader": {Secret: testSecret, Permissions: sigv4.Permissions{Buckets: map[string][]sigv4.Scope{"bucket": {{Access: sigv4.ReadOnly}}}}},
		"writer": {Secret: testSecret, Permissions: sigv4.Permissions{Buckets: map[string][]sigv4.Scope{"bucket": {{Access: sigv4.ReadWriteDelete}}}}},
	}})})
	for index := range handler.operations {
		handler.operations[index].serve = serve
	}
	return handler
}

func signRequest(t testing.TB, httpRequest *http.Request, accessKeyID string) *http.Request {
	t.Helper()
	if err := sigv4.NewSigner(accessKeyID, testSecret, "us-east-1").Sign(httpRequest, sigv4.UnsignedPayload, time.Now()); err != nil {
		t.Fatal(err)
	}
	return httpRequest
}

func TestEveryOperationEnforcesPermissions(t *testing.T) {
	handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusOK, []byte(r.operation.name)) })
	for _, tested := range handler.operations {
		if tested.resource == serviceResource {
			continue
		}
		for _, test := range []struct {
			accessKeyID, bucket string
			isAllowed           bool
		}{
			{"admin", "other", true}, {"writer", "bucket", !slices.Contains([]string{"PutBucketVersioning", "PutBucketLifecycleConfiguration", "DeleteBucketLifecycle"}, tested.name)}, {"writer", "other", false}, {"reader", "other", false},
			{"reader", "bucket", tested.method == http.MethodGet || tested.method == http.MethodHead || tested.name == "BlockAPI"},
		} {
			target := "/" + test.bucket
			if tested.resource == objectResource {
				target += "/key"
			}
			httpRequest := httptest.NewRequest(tested.method, target+"?"+tested.selector, nil)
			if tested.isCopy {
				httpRequest.Header.Set(copySourceHeader, "bucket/source")
			}
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, signRequest(t, httpRequest, test.accessKeyID))
			if test.isAllowed && response.Body.String() != tested.name || !test.isAllowed && response.Code != http.StatusForbidden {
				t.Errorf("%s with %+v: actual %d %s", tested.name, test, response.Code, response.Body)
			}
		}
	}
}

// pipeServer is a server on in-memory connections, whose deadlines follow synctest's clock.
type pipeServer struct {
	t           *testing.T
	connections chan net.Conn
	closeOnce   sync.Once
}

func startPipeServer(t *testing.T, server *http.Server) *pipeServer {
	listener := &pipeServer{t: t, connections: make(chan net.Conn)}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Minute) // net/http lingers before it closes a connection with an unread body.
	})
	return listener
}

func (s *pipeServer) Accept() (net.Conn, error) {
	if connection, isOpen := <-s.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (s *pipeServer) Close() error {
	s.closeOnce.Do(func() { close(s.connections) })
	return nil
}

func (s *pipeServer) Addr() net.Addr { return &net.UnixAddr{} }

func (s *pipeServer) connect() net.Conn {
	client, server := net.Pipe()
	s.connections <- server
	return client
}

// sendHeader opens a connection and sends a request without its body of bodySize bytes.
func (s *pipeServer) sendHeader(method, target string, bodySize int) net.Conn {
	connection := s.connect()
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s HTTP/1.1\r\nHost: example.com\r\nContent-Length: %d\r\n", method, target, bodySize)
	_ = signRequest(s.t, httptest.NewRequest(method, target, nil), "admin").Header.Write(&text)
	if _, err := io.WriteString(connection, text.String()+"\r\n"); err != nil {
		s.t.Fatal(err)
	}
	return connection
}

// sendSmallUpload sends a complete request of the admission class of small bodies.
func (s *pipeServer) sendSmallUpload() net.Conn {
	connection := s.sendHeader(http.MethodPut, "/bucket/key", 1)
	go sendPeriodically(connection, 1, 1, 0)
	return connection
}

func readResponse(connection net.Conn) (statusCode int, body string, err error) {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

func expectResponse(t *testing.T, connection net.Conn, expectedStatus int, expectedText string) {
	t.Helper()
	if statusCode, body, err := readResponse(connection); err != nil || statusCode != expectedStatus || !strings.Contains(body, expectedText) {
		t.Fatalf("expected %d with %q, actual %d %.300q, error %v", expectedStatus, expectedText, statusCode, body, err)
	}
}

// serveTransfer consumes the request body and answers with a body of 1 MiB.
func serveTransfer(r *request) error {
	if _, err := io.Copy(io.Discard, &r.stream); err != nil {
		return err
	}
	return r.writeBody(http.StatusOK, make([]byte, 1<<20))
}

// sendPeriodically sends chunkSize bytes at every interval until the connection fails or chunkCount is reached.
func sendPeriodically(connection net.Conn, chunkSize, chunkCount int, interval time.Duration) {
	for range chunkCount {
		if _, err := connection.Write(make([]byte, chunkSize)); err != nil {
			return
		}
		time.Sleep(interval)
	}
}

func TestStalledClientsDoNotStarveOthers(t *testing.T) {
	for name, stall := range map[string]func(*pipeServer){
		"request body not sent": func(s *pipeServer) { s.sendHeader(http.MethodPut, "/bucket/key", 1000) },
		"response not read":     func(s *pipeServer) { s.sendHeader(http.MethodGet, "/bucket/key", 0) },
		"one byte at a time": func(s *pipeServer) {
			go sendPeriodically(s.sendHeader(http.MethodPut, "/bucket/key", 1000), 1, 1000, 300*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := startPipeServer(t, NewServer(newTestHandler(2, serveTransfer)))
				for range 4 {
					stall(server)
					synctest.Wait()
				}
				expectResponse(t, server.sendHeader(http.MethodGet, "/bucket/key", 0), http.StatusOK, "")
				expectResponse(t, server.sendSmallUpload(), http.StatusOK, "")
			})
		})
	}
}

func TestProgressingStreamExcludesOnlyOtherStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, NewServer(newTestHandler(1, serveTransfer)))
		const chunkCount = 400
		upload := server.sendHeader(http.MethodPut, "/bucket/key", chunkCount*minProgressBytes)
		go sendPeriodically(upload, minProgressBytes, chunkCount, evictionStallTime/2)
		synctest.Wait()
		expectResponse(t, server.sendHeader(http.MethodPut, "/bucket/key", object.MaxInlineSize+1), http.StatusServiceUnavailable, "SlowDown")
		expectResponse(t, server.sendHeader(http.MethodGet, "/bucket", 0), http.StatusOK, "")
		expectResponse(t, upload, http.StatusOK, "")
	})
}

// A client with a bandwidth limit sends in bursts, and any client may pause once.
func TestUploadWithPausesIsNotEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, NewServer(newTestHandler(1, serveTransfer)))
		upload := server.sendHeader(http.MethodPut, "/bucket/key", 4*object.MaxInlineSize)
		go func() {
			sendPeriodically(upload, object.MaxInlineSize, 2, 1500*time.Millisecond)
			sendPeriodically(upload, object.MaxInlineSize, 2, 4*time.Second)
		}()
		synctest.Wait()
		server.sendHeader(http.MethodPut, "/bucket/key", object.MaxInlineSize+1)
		time.Sleep(admission.QueueTimeout)
		server.sendHeader(http.MethodPut, "/bucket/key", object.MaxInlineSize+1)
		expectResponse(t, upload, http.StatusOK, "")
	})
}

func TestWithheldBodiesDoNotDelayListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, NewServer(newTestHandler(2, serveTransfer)))
		for range 8 {
			server.sendHeader(http.MethodPut, "/bucket/key", 1000)
		}
		synctest.Wait()
		start := time.Now()
		expectResponse(t, server.sendHeader(http.MethodGet, "/bucket", 0), http.StatusOK, "")
		if waited := time.Since(start); waited != 0 {
			t.Errorf("the listing waited for %s of simulated time", waited)
		}
	})
}

func TestStalledUploadTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, NewServer(newTestHandler(1, serveTransfer)))
		expectResponse(t, server.sendHeader(http.MethodPut, "/bucket/key", 10), http.StatusBadRequest, "RequestTimeout")
	})
}

func TestRejectedUploadIsConsumedBeforeTheError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, NewServer(newTestHandler(1, func(*request) error { return errSlowDown })))
		body := make([]byte, 2<<20)
		connection := server.sendHeader(http.MethodPut, "/bucket/key", len(body))
		if _, err := connection.Write(body); err != nil {
			t.Fatal(err)
		}
		expectResponse(t, connection, http.StatusServiceUnavailable, "SlowDown")
	})
}

func TestEvictedUploadIsAnsweredWithSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, NewServer(newTestHandler(1, serveTransfer)))
		body := make([]byte, 1000)
		upload := server.sendHeader(http.MethodPut, "/bucket/key", len(body))
		synctest.Wait()
		expectResponse(t, server.sendSmallUpload(), http.StatusOK, "")
		if _, err := upload.Write(body); err != nil {
			t.Fatal(err)
		}
		expectResponse(t, upload, http.StatusServiceUnavailable, "SlowDown")
	})
}

// The transfer that seemed to stall has ended when the interrupt arrives.
func TestLateInterruptLosesNoResponse(t *testing.T) {
	t.Run("after the request body", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			server := startPipeServer(t, NewServer(newTestHandler(1, func(r *request) error {
				_, err := io.Copy(io.Discard, &r.stream)
				r.stream.interrupt()
				return errors.Join(err, r.writeBody(http.StatusOK, []byte("stored")))
			})))
			expectResponse(t, server.sendSmallUpload(), http.StatusOK, "stored")
		})
	})
	t.Run("after the response", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			server := startPipeServer(t, NewServer(newTestHandler(1, func(r *request) error {
				err := errors.Join(r.writeBody(http.StatusOK, nil), r.stream.controller.Flush())
				r.stream.interrupt()
				time.Sleep(time.Millisecond)
				if r.ctx.Err() != nil {
					t.Errorf("the connection's context ended with %v, so its next request would be aborted", r.ctx.Err())
				}
				return err
			})))
			expectResponse(t, server.sendHeader(http.MethodGet, "/bucket", 0), http.StatusOK, "")
			time.Sleep(time.Second)
		})
	})
}

func TestOverloadQueuesAndThenRejects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, NewServer(newTestHandler(1, func(r *request) error {
			time.Sleep(2 * admission.QueueTimeout / 5)
			return r.writeBody(http.StatusOK, nil)
		})))
		var connections []net.Conn
		for range 6 {
			connections = append(connections, server.sendHeader(http.MethodGet, "/bucket", 0))
			synctest.Wait()
		}
		start := time.Now()
		expectResponse(t, connections[5], http.StatusServiceUnavailable, "SlowDown")
		if waited := time.Since(start); waited != 0 {
			t.Errorf("a request beyond the queue limit waited for %s", waited)
		}
		for index, expectedStatus := range []int{200, 200, 200, 503, 503} {
			expectResponse(t, connections[index], expectedStatus, "")
		}
	})
}

func TestLongOperationKeepsConnectionAlive(t *testing.T) {
	for expectedCode, result := range map[string]error{"": nil, "ServiceUnavailable": quorum.ErrNoQuorum} {
		synctest.Test(t, func(t *testing.T) {
			server := startPipeServer(t, NewServer(newTestHandler(1, func(r *request) error {
				stop := r.keepAlive()
				time.Sleep(3*stallTimeout + time.Second)
				stop()
				if err := errors.Join(result, context.Cause(r.ctx)); err != nil {
					return err
				}
				return r.writeXML(getOwner())
			})))
			statusCode, body, err := readResponse(server.sendHeader(http.MethodPut, "/bucket/key", 0))
			var document struct{ Code string }
			if err != nil || statusCode != http.StatusOK || !strings.HasPrefix(body, xml.Header+strings.Repeat(" ", 17)+"<") ||
				xml.Unmarshal([]byte(body), &document) != nil || document.Code != expectedCode {
				t.Fatalf("expected code %q, actual %d %q, error %v", expectedCode, statusCode, body, err)
			}
		})
	}
}

func TestFailureAfterStatusLineAbortsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, NewServer(newTestHandler(1, func(r *request) error {
			r.writeStatus(http.StatusOK)
			_, err := r.stream.Write(make([]byte, 1<<16))
			return errors.Join(err, quorum.ErrNoQuorum)
		})))
		for range 2 { // The second request needs the slot of the first.
			if _, _, err := readResponse(server.sendHeader(http.MethodGet, "/bucket/key", 0)); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("expected io.ErrUnexpectedEOF, actual %v", err)
			}
		}
	})
}

func BenchmarkRequestOverhead(b *testing.B) {
	handler := newTestHandler(1, func(r *request) error { return r.writeBody(http.StatusOK, nil) })
	httpRequest := signRequest(b, httptest.NewRequest(http.MethodGet, "/bucket?list-type=2&continuation-token="+strings.Repeat("t", 200), nil), "admin")
	b.ReportAllocs()
	for b.Loop() {
		handler.ServeHTTP(httptest.NewRecorder(), httpRequest)
	}
}
