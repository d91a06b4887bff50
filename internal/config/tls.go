package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// NewClientTLSConfig trusts the system's certificates and, unless path is empty, those in the PEM file at path.
func NewClientTLSConfig(path string) (*tls.Config, error) {
	if path == "" {
		return new(tls.Config), nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return &tls.Config{RootCAs: pool}, nil
}
