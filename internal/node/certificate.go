package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/system/authority"
)

const (
	certificateReloadInterval = time.Minute
	maxIssuedCertificateCount = 1024
)

// newTLSConfig returns nil if the node serves plain HTTP.
func newTLSConfig(options *Options) (*tls.Config, error) {
	settings, host := options.Cluster.S3, options.Cluster.Nodes[options.Index].Host
	switch {
	case settings.TLSCertificateFile != "":
		return newFileTLSConfig(settings, options.Logger)
	case settings.TLSPrivateAuthority:
		// A client refuses a certificate with any name that its copy of the authority's lacks. So a domain, which may be
		// newer than that copy, is only in the certificate for a client that asks for it. None can ask for an IP address.
		addresses := slices.DeleteFunc(slices.Clone(settings.Domains), func(name string) bool { return net.ParseIP(name) == nil })
		issuer, err := newCertificateIssuer(options.Secrets, options.Cluster.ListEndpointNames(), append([]string{host}, addresses...))
		if err != nil {
			return nil, err
		}
		return &tls.Config{GetCertificate: issuer.getCertificate, MinVersion: tls.VersionTLS12}, nil
	case host != "localhost" && !net.ParseIP(host).IsLoopback():
		options.Logger.Warn("objects and new secret keys cross the network in plain text; set s3.tls_private_authority or s3.tls_certificate_file")
	}
	return nil, nil
}

// certificateIssuer issues a certificate for each name of the cluster that a client asks for. One certificate with
// wildcards would not do: clients match no wildcard directly under a name such as store01, or to a bucket with a dot.
type certificateIssuer struct {
	authority     *authority.Authority
	endpointNames []string
	hosts         *addressing.Resolver
	// defaultNames are for a client that names no host of the cluster, as one that connects to an IP address does.
	defaultNames []string
	// issued is indexed by the requested name, or "" for defaultNames.
	issued *lru.Cache[string, *tls.Certificate]
}

func newCertificateIssuer(secrets *config.Secrets, endpointNames, ownNames []string) (issuer *certificateIssuer, err error) {
	issuer = &certificateIssuer{
		endpointNames: endpointNames, hosts: addressing.NewResolver(endpointNames...),
		defaultNames: slices.Concat(ownNames, authority.ListLoopbackNames()),
	}
	issuer.issued, _ = lru.New[string, *tls.Certificate](maxIssuedCertificateCount) // It fails only for a size below 1.
	issuer.authority, err = secrets.DeriveAuthority()
	return issuer, err
}

func (i *certificateIssuer) getCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	requestedName := strings.ToLower(hello.ServerName)
	names := []string{requestedName}
	if bucket, _ := i.hosts.FindHostBucket(requestedName); !addressing.IsValidBucketName(bucket) && !slices.Contains(i.endpointNames, requestedName) {
		requestedName, names = "", i.defaultNames
	}
	if cached, found := i.issued.Get(requestedName); found && time.Until(cached.Leaf.NotAfter) > authority.CertificateLifetime/2 && time.Since(cached.Leaf.NotBefore) > 0 {
		return cached, nil
	}
	certificate, err := i.authority.IssueCertificate(time.Now(), names...)
	if err == nil {
		i.issued.Add(requestedName, certificate)
	}
	return certificate, err
}

// newFileTLSConfig serves the certificate that settings name. A renewed one is picked up without a restart.
func newFileTLSConfig(settings config.S3Settings, logger *slog.Logger) (*tls.Config, error) {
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
