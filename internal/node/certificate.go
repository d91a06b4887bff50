package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"shardwalk/internal/config"
)

const certificateReloadInterval = time.Minute

// newTLSConfig returns nil if settings name no certificate. A renewed certificate is picked up without a restart.
func newTLSConfig(settings config.S3Settings, logger *slog.Logger) (*tls.Config, error) {
	if settings.TLSCertificateFile == "" {
		return nil, nil
	}
	var current atomic.Pointer[tls.Certificate]
	loadCertificate := func() error {
		certificate, err := tls.LoadX509KeyPair(settings.TLSCertificateFile, settings.TLSKeyFile)
		if err != nil {
			return fmt.Errorf("load s3.tls_certificate_file %s and s3.tls_key_file %s: %w", settings.TLSCertificateFile, settings.TLSKeyFile, err)
		}
		current.Store(&certificate)
		return nil
	}
	reload := rate.Sometimes{Interval: certificateReloadInterval}
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reload.Do(func() {
			if err := loadCertificate(); err != nil {
				logger.Error("keeping the previous TLS certificate", "error", err)
			}
		})
		return current.Load(), nil
	}
	return &tls.Config{GetCertificate: getCertificate, MinVersion: tls.VersionTLS12}, loadCertificate()
}
