package forward

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestRefusedCertificateReloadsTheAuthorities(t *testing.T) {
	node := httptest.NewTLSServer(http.NotFoundHandler())
	defer node.Close()
	for _, isCovered := range []bool{false, true} {
		client := http.Client{Transport: NewReloadingTransport(&tls.Config{RootCAs: x509.NewCertPool()}, func() (*tls.Config, error) {
			replaced := &tls.Config{RootCAs: x509.NewCertPool()}
			if isCovered {
				replaced.RootCAs.AddCert(node.Certificate())
			}
			return replaced, nil
		})}
		for attempt, isAccepted := range []bool{false, isCovered} {
			response, err := client.Get(node.URL)
			if err == nil {
				requireNoError(t, response.Body.Close())
			}
			if (err == nil) != isAccepted {
				t.Errorf("isCovered=%t, attempt %d: error %v", isCovered, attempt, err)
			}
		}
		client.CloseIdleConnections()
	}
}
