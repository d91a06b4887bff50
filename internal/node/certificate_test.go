package node

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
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
		if _, err := newTLSConfig(settings, logger); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("expected an error for the missing file, actual %v", err)
		}
		expected := writeKeyPair(t, path)
		tlsConfig, err := newTLSConfig(settings, logger)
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
