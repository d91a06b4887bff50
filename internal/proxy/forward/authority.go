package forward

import (
	"crypto/tls"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const authorityReloadInterval = time.Second

// reloadingTransport follows a change of the certificate authorities. The file of the private authority names the hosts
// that it covers, so it is replaced when machines are added.
type reloadingTransport struct {
	loadConfig  func() (*tls.Config, error)
	reloadLimit *rate.Limiter
	current     atomic.Pointer[http.Transport]
}

// NewReloadingTransport is NewTransport, and calls loadConfig after a certificate has been refused. Later connections use its RootCAs.
func NewReloadingTransport(tlsConfig *tls.Config, loadConfig func() (*tls.Config, error)) http.RoundTripper {
	transport := &reloadingTransport{loadConfig: loadConfig, reloadLimit: rate.NewLimiter(rate.Every(authorityReloadInterval), 1)}
	transport.current.Store(NewTransport(tlsConfig).(*http.Transport))
	return transport
}

// RoundTrip does not repeat the refused request, which its caller sends again like any that has reached no node.
func (t *reloadingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	used := t.current.Load()
	response, err := used.RoundTrip(request)
	if _, isRefused := errors.AsType[*tls.CertificateVerificationError](err); isRefused && t.reloadLimit.Allow() {
		loaded, loadErr := t.loadConfig()
		if loadErr == nil && loaded != nil && used.TLSClientConfig != nil && !loaded.RootCAs.Equal(used.TLSClientConfig.RootCAs) &&
			t.current.CompareAndSwap(used, NewTransport(loaded).(*http.Transport)) {
			used.CloseIdleConnections()
		}
		err = errors.Join(err, loadErr)
	}
	return response, err
}

// CloseIdleConnections is that of http.Transport.
func (t *reloadingTransport) CloseIdleConnections() { t.current.Load().CloseIdleConnections() }
