package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"shardwalk/internal/system/atomicfile"
	"shardwalk/internal/system/authority"
)

// AuthorityFileName is the conventional name of the private authority's certificate.
const AuthorityFileName = "ca.crt"

// UsesTLS reports whether the S3 port serves TLS.
func (s *S3Settings) UsesTLS() bool { return s.TLSPrivateAuthority || s.TLSCertificateFile != "" }

// DeriveAuthority returns the cluster's private certificate authority.
func (s *Secrets) DeriveAuthority() (*authority.Authority, error) {
	return authority.New(s.DeriveKey(PurposeAuthority))
}

// EncodeAuthorityCertificate reads the secrets file, and returns the PEM certificate of the private authority for the cluster's current names and otherNames.
func (c *Cluster) EncodeAuthorityCertificate(otherNames ...string) ([]byte, error) {
	secrets, err := LoadSecrets(c.SecretsFile)
	if err != nil {
		return nil, err
	}
	issuer, err := secrets.DeriveAuthority()
	if err != nil {
		return nil, err
	}
	return issuer.EncodeCertificate(append(c.ListEndpointNames(), otherNames...)...)
}

// WriteAuthorityCertificate writes the result of EncodeAuthorityCertificate to path.
func (c *Cluster) WriteAuthorityCertificate(path string, otherNames ...string) error {
	certificate, err := c.EncodeAuthorityCertificate(otherNames...)
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, certificate, clusterFileMode)
}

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
