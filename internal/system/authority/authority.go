// Package authority is a cluster's private certificate authority. Its key is derived from a seed that all nodes
// share, so each node issues its own certificates, and none has to be copied or renewed.
package authority

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"
)

const (
	// CertificateLifetime is the time for which an issued certificate is valid.
	CertificateLifetime = 30 * 24 * time.Hour
	// maxClockSkew is how far a client's clock may be behind the issuer's.
	maxClockSkew = 24 * time.Hour
)

// Authority issues server certificates. It is safe for concurrent use.
type Authority struct {
	// Certificate is valid for any name, so it is only for programs that have the seed.
	Certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// New returns the authority of seed. Clients keep its certificate, so the key, the subject and the
// key id that a seed gives must never change.
func New(seed [32]byte) (*Authority, error) {
	seed[0] &= 0x7f // The scalar must be below the order of the curve.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil {
		return nil, err
	}
	publicKey, err := key.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	keyID := sha256.Sum256(publicKey)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: fmt.Sprintf("Shardwalk authority %x", keyID[:4])}, SubjectKeyId: keyID[:20],
		NotBefore: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), NotAfter: time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificate, err := signCertificate(template, template, key, key)
	return &Authority{Certificate: certificate, key: key}, err
}

// ListLoopbackNames returns the names at which a client reaches a server on its own machine.
func ListLoopbackNames() []string { return []string{"localhost", "127.0.0.1", "::1"} }

// EncodeCertificate returns the PEM certificate that clients must trust. It is valid only for names, their subdomains and
// the loopback names, so that a holder of the seed cannot impersonate another host to a client. A name may be a network in CIDR notation.
func (a *Authority) EncodeCertificate(names ...string) ([]byte, error) {
	template := *a.Certificate
	template.ExtKeyUsage, template.PermittedDNSDomainsCritical = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, true
	// A type of name without a constraint would be unrestricted. The loopback names have both types.
	for _, name := range append(ListLoopbackNames(), names...) {
		if address, err := netip.ParseAddr(name); err == nil {
			address = address.Unmap()
			template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(address.BitLen(), address.BitLen())})
		} else if _, network, err := net.ParseCIDR(name); err == nil {
			template.PermittedIPRanges = append(template.PermittedIPRanges, network)
		} else if !strings.Contains(name, "..") { // A node's name need not be a host name.
			template.PermittedDNSDomains = append(template.PermittedDNSDomains, strings.TrimSuffix(name, "."))
		}
	}
	certificate, err := signCertificate(&template, &template, a.key, a.key)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}), nil
}

// IssueCertificate returns a server certificate, with a new key, for host names and IP addresses.
func (a *Authority) IssueCertificate(now time.Time, names ...string) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Shardwalk node"}, NotBefore: now.Add(-maxClockSkew), NotAfter: now.Add(CertificateLifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, BasicConstraintsValid: true,
	}
	for _, name := range names {
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, strings.TrimSuffix(name, "."))
		}
	}
	leaf, err := signCertificate(template, a.Certificate, key, a.key)
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}, nil
}

func signCertificate(template, issuer *x509.Certificate, key, issuerKey *ecdsa.PrivateKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}
