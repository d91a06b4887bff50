//go:build clients && linux

package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/ports"
)

// nginxFixture runs the nginx example in front of mock nodes, whose requests the test answers one by one.
type nginxFixture struct {
	*s3Fixture
	address   string
	tlsConfig *tls.Config
	requests  chan mockRequest
}

// mockRequest gets status 200 once release is closed.
type mockRequest struct {
	*http.Request
	listener net.Listener
	release  chan struct{}
}

func startNginxFixture(t *testing.T) *nginxFixture {
	cluster := devtest.StartCluster(t, devcluster.Options{TLS: new(true)})
	f := &nginxFixture{s3Fixture: newS3Fixture(t, cluster.Info), requests: make(chan mockRequest, 16)}
	keyPair := issueKeyPair(f.s3Fixture, cluster)
	certificate, err := tls.X509KeyPair(keyPair, keyPair)
	f.expectSuccess(err)
	f.tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}}
	reservation, err := ports.Reserve(len(cluster.Info.Nodes))
	f.expectSuccess(err)
	t.Cleanup(func() { f.expectSuccess(reservation.Close()) })
	for index := range cluster.Info.Nodes {
		address := fmt.Sprint("127.0.0.1:", reservation.FirstPort+index)
		f.startMockNode(address)
		cluster.Info.Nodes[index].Endpoint = "https://" + address
	}
	f.address = strings.TrimPrefix(startLoadBalancer(f.s3Fixture, cluster, "nginx.conf", strings.Fields(loadBalancerCommands["nginx.conf"])), "https://")
	return f
}

func (f *nginxFixture) startMockNode(address string) {
	listener, err := tls.Listen("tcp", address, f.tlsConfig)
	f.expectSuccess(err)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			return
		}
		release := make(chan struct{})
		f.requests <- mockRequest{request, listener, release}
		select {
		case <-release:
		case <-f.Context().Done():
		}
	})}
	server.SetKeepAlivesEnabled(false)
	go func() { _ = server.Serve(listener) }() // It ends with its listener.
	f.Cleanup(func() { _ = server.Close() })   // The test may have closed the listener.
}

func (f *nginxFixture) receiveRequest(expectedMethod string) (request mockRequest) {
	f.Helper()
	select {
	case request = <-f.requests:
		f.expectEqual("method", expectedMethod, request.Method)
	case <-time.After(30 * time.Second):
		f.Fatalf("no node received a %s", expectedMethod)
	}
	return request
}

// beginPut sends a PUT except for its last byte, and returns its unanswered preflight.
func (f *nginxFixture) beginPut() (*tls.Conn, mockRequest) {
	connection, err := tls.Dial("tcp", f.address, f.httpClient.Transport.(*http.Transport).TLSClientConfig)
	f.expectSuccess(err)
	f.Cleanup(func() { _ = connection.Close() }) // The test may have closed it.
	f.sendText(connection, "PUT /bucket/key HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\nx")
	return connection, f.receiveRequest(http.MethodHead)
}

func (f *nginxFixture) sendText(connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	f.expectSuccess(err)
}

func TestClientUploadKeepsItsStartTimeBehindNginx(t *testing.T) {
	const uploadTime = 300 * time.Millisecond
	f := startNginxFixture(t)
	connection, preflight := f.beginPut()
	close(preflight.release)
	time.Sleep(uploadTime + 50*time.Millisecond) // nginx has a coarse clock.
	f.expectEqual("writes that reached a node before their last byte", 0, len(f.requests))
	f.sendText(connection, "x")
	seconds := f.receiveRequest(http.MethodPut).Header.Get("X-Shardwalk-Request-Time")
	if actual, err := time.ParseDuration(seconds + "s"); err != nil || actual < uploadTime {
		t.Errorf("expected a request time of at least %v, actual %q", uploadTime, seconds)
	}
}

func TestClientCloseWithTheLastByteReachesTheNodeBehindNginx(t *testing.T) {
	f := startNginxFixture(t)
	connection, preflight := f.beginPut()
	close(preflight.release)
	time.Sleep(300 * time.Millisecond) // A streaming nginx has connected to the node by then.
	socket, err := connection.NetConn().(*net.TCPConn).SyscallConn()
	f.expectSuccess(err)
	// The cork puts the last byte and the close into one segment.
	f.expectSuccess(socket.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CORK, 1)
	}))
	f.expectSuccess(err)
	f.sendText(connection, "x")
	f.expectSuccess(connection.NetConn().Close())
	select {
	case write := <-f.requests:
		_, _ = io.Copy(io.Discard, write.Body) // An incomplete body ends the context too.
		select {
		case <-write.Context().Done():
		case <-time.After(30 * time.Second):
			t.Error("nginx delivered the abandoned write, and kept its connection open")
		}
	case <-time.After(time.Second): // nginx has dropped the write.
	}
}

func TestClientWriteOutlastsANodeThatStopsAfterThePreflightOfNginx(t *testing.T) {
	f := startNginxFixture(t)
	connection, preflight := f.beginPut()
	f.expectSuccess(preflight.listener.Close())
	close(preflight.release)
	f.sendText(connection, "x")
	secondPreflight := f.receiveRequest(http.MethodHead)
	f.startMockNode(preflight.listener.Addr().String()) // On a slow machine, nginx's mark of the node expires again.
	close(secondPreflight.release)
	write := f.receiveRequest(http.MethodPut)
	body, err := io.ReadAll(write.Body)
	f.expectSuccess(err)
	f.expectEqual("body", "xx", string(body))
	close(write.release)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	f.expectSuccess(err)
	f.expectSuccess(response.Body.Close())
	f.expectEqual("status", http.StatusOK, response.StatusCode)
}
