package authority

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"
)

func TestEncodedCertificateIsValidOnlyForItsNames(t *testing.T) {
	for _, test := range []struct {
		permittedName, issuedName string
		isValid                   bool
	}{
		{"store01", "store01", true},
		{"store01", "a.b.store01", true},
		{"Store_01.example.com.", "store_01.example.com", true},
		{"store01", "results.localhost", true},
		{"store01", "::1", true},
		{"store01.example.com.", "store01.example.com.", true},
		{"rack..1", "localhost", true},
		{"10.0.0.1", "10.0.0.1", true},
		{"fd00::1", "fd00::1", true},
		{"10.0.0.0/8", "10.7.0.2", true},
		{"10.0.0.0/8", "192.0.2.1", false},
		{"store01", "unrelated.example", false},
		{"store01.example.com", "www.example.com", false},
		{"store01", "10.0.0.1", false},
		{"10.0.0.1", "10.0.0.2", false},
		{"10.0.0.1", "fd00::1", false},
		{"10.0.0.1", "unrelated.example", false},
	} {
		original, originalErr := New([32]byte{1})
		derived, derivedErr := New([32]byte{1})
		if err := errors.Join(originalErr, derivedErr); err != nil {
			t.Fatal(err)
		}
		encoded, encodeErr := original.EncodeCertificate(test.permittedName)
		issued, issueErr := derived.IssueCertificate(time.Now(), test.issuedName)
		if err := errors.Join(encodeErr, issueErr); err != nil {
			t.Fatal(err)
		}
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(encoded)
		if _, err := issued.Leaf.Verify(x509.VerifyOptions{DNSName: test.issuedName, Roots: roots}); (err == nil) != test.isValid {
			t.Errorf("%+v: actual error %v", test, err)
		}
	}
}
