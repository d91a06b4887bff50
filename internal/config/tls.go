package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// NewClientTLSConfig trusts the system's certificates and those in the PEM files at paths. It skips empty paths.
func NewClientTLSConfig(paths ...string) (*tls.Config, error) {
	tlsConfig := new(tls.Config)
	for _, path := range paths {
		if path == "" {
			continue
		}
		content, err := os.ReadFile(path)
		if err == nil && tlsConfig.RootCAs == nil {
			tlsConfig.RootCAs, err = x509.SystemCertPool()
		}
		if err != nil {
			return nil, err
		}
		if !tlsConfig.RootCAs.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("%s contains no PEM certificate", path)
		}
	}
	return tlsConfig, nil
}
