package forward

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	dialTimeout = 3 * time.Second
	// idleTimeout is below that of nodes and of common load balancers, so that the proxy closes a connection first.
	idleTimeout        = 30 * time.Second
	maxIdleConnections = 512
	// writeBufferBytes holds a buffered body with its header.
	writeBufferBytes = 16 << 10
	// continueTimeout is that of the AWS SDKs.
	continueTimeout = time.Second
)

// NewTransport returns the connection pools of a Forwarder. tlsConfig may be nil.
func NewTransport(tlsConfig *tls.Config) http.RoundTripper {
	dialer := &net.Dialer{Timeout: dialTimeout}
	plain := &http.Transport{
		DialContext: dialer.DialContext, TLSClientConfig: tlsConfig, TLSHandshakeTimeout: 2 * dialTimeout, DisableCompression: true,
		MaxIdleConns: maxIdleConnections, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleTimeout,
	}
	guarded := plain.Clone()
	guarded.WriteBufferSize, guarded.ExpectContinueTimeout = writeBufferBytes, continueTimeout
	guarded.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &guardedConnection{Conn: connection}, nil
	}
	return &transport{plain, guarded}
}

// transport keeps forwarded writes on connections of their own, so that each request on those replaces the guard.
type transport struct{ plain, guarded *http.Transport }

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Context().Value(guardedKey{}) != nil {
		return t.guarded.RoundTrip(request)
	}
	return t.plain.RoundTrip(request)
}

// CloseIdleConnections is called by http.Client.
func (t *transport) CloseIdleConnections() {
	t.plain.CloseIdleConnections()
	t.guarded.CloseIdleConnections()
}

// guardedKey marks the context of a writeAttempt.
type guardedKey struct{}

// guardedConnection asks its writeAttempt before the last byte of each write. Below TLS that byte ends a
// record, without which the node cannot read any of it.
type guardedConnection struct {
	net.Conn
	// guard is nil during the TLS handshake.
	guard atomic.Pointer[writeAttempt]
}

func setGuard(connection net.Conn, guard *writeAttempt) (isGuarded bool) {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	guarded, isGuarded := connection.(*guardedConnection)
	if isGuarded {
		guarded.guard.Store(guard)
	}
	return isGuarded
}

func (c *guardedConnection) Write(data []byte) (int, error) {
	guard := c.guard.Load()
	if guard == nil || len(data) == 0 {
		return c.Conn.Write(data)
	}
	size, err := c.Conn.Write(data[:len(data)-1])
	if err != nil {
		return size, err
	}
	if err := guard.admitLastByte(); err != nil {
		// TLS would otherwise send an alert, whose first byte could take the position of the withheld one.
		_ = c.Close()
		return size, err
	}
	lastSize, err := c.Conn.Write(data[size:])
	return size + lastSize, err
}

// ReadFrom lets net/http send a large body with a large buffer.
func (c *guardedConnection) ReadFrom(source io.Reader) (int64, error) {
	return copyBuffered(c, source, -1)
}
