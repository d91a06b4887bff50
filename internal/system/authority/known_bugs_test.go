package authority

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"shardwalk/internal/testkit/knownbug"
)

func TestKnownBugSecretSignsCertificatesForForeignNames(t *testing.T) {
	const foreignName = "unrelated.example"
	seed := [32]byte{1}
	original, originalErr := New(seed)
	derived, derivedErr := New(seed)
	if err := errors.Join(originalErr, derivedErr); err != nil {
		t.Fatal(err)
	}
	issued, err := derived.IssueCertificate(time.Now(), foreignName)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(original.Certificate)
	var violation error
	if _, err := issued.Leaf.Verify(x509.VerifyOptions{DNSName: foreignName, Roots: roots}); err == nil {
		violation = errors.New("a client that trusts the cluster's authority accepts a certificate for " + foreignName)
	}
	knownbug.ReportOutcome(t, "S1", violation)
}
