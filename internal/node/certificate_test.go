package node

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/system/authority"
)

// writeKeyPair writes a new certificate and its key into one file, and returns the certificate.
func writeKeyPair(t *testing.T, path string) []byte {
	t.Helper()
	publicKey, privateKey, generateErr := ed25519.GenerateKey(nil)
	certificate, createErr := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), publicKey, privateKey)
	encodedKey, marshalErr := x509.MarshalPKCS8PrivateKey(privateKey)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	if err := errors.Join(generateErr, createErr, marshalErr, os.WriteFile(path, content, 0o600)); err != nil {
		t.Fatal(err)
	}
	return certificate
}

func TestCertificateIsReloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, logger := filepath.Join(t.TempDir(), "s3.pem"), slog.New(slog.DiscardHandler)
		settings := config.S3Settings{TLSCertificateFile: path, TLSKeyFile: path}
		if _, err := newFileTLSConfig(settings, logger); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("expected an error for the missing file, actual %v", err)
		}
		expected := writeKeyPair(t, path)
		tlsConfig, err := newFileTLSConfig(settings, logger)
		if err != nil {
			t.Fatal(err)
		}
		assertCertificate := func(step string) {
			time.Sleep(certificateReloadInterval)
			if actual, err := tlsConfig.GetCertificate(nil); err != nil || !bytes.Equal(actual.Certificate[0], expected) {
				t.Errorf("%s: unexpected certificate, error=%v", step, err)
			}
		}
		assertCertificate("initial file")
		expected = writeKeyPair(t, path)
		assertCertificate("renewed file")
		if err := os.Truncate(path, 10); err != nil {
			t.Fatal(err)
		}
		assertCertificate("half-written file")
	})
}

func newTestIssuer(t *testing.T) *certificateIssuer {
	t.Helper()
	issuer, err := newCertificateIssuer(new(config.Secrets), []string{"10.0.0.1", "store02"}, []string{"10.0.0.1"})
	if err != nil {
		t.Fatal(err)
	}
	return issuer
}

func TestIssuedCertificatesCoverOnlyTheClusterAndAreRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
		issuer, roots := newTestIssuer(t), x509.NewCertPool()
		// Clients keep a certificate that another process, of any release, derived from the same secret.
		roots.AddCert(newTestIssuer(t).authority.Certificate)
		if actual := issuer.authority.Certificate.Subject.CommonName; actual != "Shardwalk authority 211020d4" {
			t.Errorf("the derivation of the authority has changed: its name is %q", actual)
		}
		for range 2 {
			for name, expected := range map[string]bool{
				"10.0.0.1": true, "localhost": true, "store02": true, "a.b.store02": true, "results.localhost": true, "example.com": false, "other": false,
			} {
				certificate, err := issuer.getCertificate(&tls.ClientHelloInfo{ServerName: name})
				if err != nil {
					t.Fatal(err)
				}
				if _, err := certificate.Leaf.Verify(x509.VerifyOptions{DNSName: name, Roots: roots}); (err == nil) != expected {
					t.Errorf("%s: expected valid=%t, actual error %v", name, expected, err)
				}
			}
			time.Sleep(authority.CertificateLifetime + time.Hour)
		}
	})
}

func TestAddedDomainKeepsTheOtherNamesValid(t *testing.T) {
	cluster := &config.Cluster{Nodes: []config.Node{{Host: "10.0.0.1", Name: "store01"}}}
	cluster.S3.TLSPrivateAuthority, cluster.S3.Domains = true, config.NameList{"10.0.0.9", "old.example.com"}
	encoded, encodeErr := newTestIssuer(t).authority.EncodeCertificate(cluster.ListEndpointNames()...)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(encoded)
	cluster.S3.Domains = append(cluster.S3.Domains, "new.example.com")
	tlsConfig, err := newTLSConfig(&Options{Cluster: cluster, Secrets: new(config.Secrets)})
	if err := errors.Join(encodeErr, err); err != nil {
		t.Fatal(err)
	}
	for name, serverName := range map[string]string{"10.0.0.1": "", "10.0.0.9": "", "old.example.com": "old.example.com"} {
		certificate, err := tlsConfig.GetCertificate(&tls.ClientHelloInfo{ServerName: serverName})
		if err == nil {
			_, err = certificate.Leaf.Verify(x509.VerifyOptions{DNSName: name, Roots: roots})
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
