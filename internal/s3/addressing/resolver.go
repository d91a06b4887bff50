// Package addressing finds the bucket and the key that an S3 request names. The bucket is either the first
// segment of the path (path style), or precedes the endpoint's name in the Host header (virtual-hosted style).
// Nothing in a request says which style its client used, so a request that fits both is refused.
package addressing

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// ErrUnknownHost means that the Host header is not a known name of the endpoint, and may start with a bucket name.
var ErrUnknownHost = errors.New("unknown host name")

// Target is the resource that a request names. Key is empty for a bucket, and both are empty for the service.
type Target struct{ Bucket, Key string }

// Resolver knows the names of an endpoint. It is immutable.
type Resolver struct{ domains map[string]bool }

// NewResolver returns a resolver for an endpoint that is named "localhost" or any of domains.
func NewResolver(domains ...string) *Resolver {
	resolver := &Resolver{domains: map[string]bool{"localhost": true}}
	for _, domain := range domains {
		resolver.domains[normalizeName(domain)] = true
	}
	return resolver
}

// ListDomains returns the names of the endpoint in ascending order.
func (r *Resolver) ListDomains() []string { return slices.Sorted(maps.Keys(r.domains)) }

func normalizeName(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// ResolveTarget returns the decoded bucket and key of request, which it does not validate.
// The only error matches ErrUnknownHost.
func (r *Resolver) ResolveTarget(request *http.Request) (Target, error) {
	bucket, err := r.FindHostBucket(request.Host)
	if err != nil {
		return Target{}, err
	}
	key := strings.TrimPrefix(request.URL.Path, "/")
	if bucket == "" {
		bucket, key, _ = strings.Cut(key, "/")
	}
	return Target{bucket, key}, nil
}

// FindHostBucket returns the bucket that a Host header names, or "" if the request is in path style.
// The only error matches ErrUnknownHost.
func (r *Resolver) FindHostBucket(host string) (string, error) {
	name := normalizeName((&url.URL{Host: host}).Hostname())
	if r.domains[name] || isIPAddress(name) {
		return "", nil
	}
	isAmbiguous := false
	for index := 1; index < len(name); index++ {
		if name[index] != '.' {
			continue
		}
		if r.domains[name[index+1:]] {
			return name[:index], nil
		}
		isAmbiguous = isAmbiguous || IsValidBucketName(name[:index])
	}
	if isAmbiguous {
		return "", fmt.Errorf("%w %.253q, which may or may not start with a bucket name: add the endpoint's name to s3.domains "+
			"in the cluster file, or use a node's host name or an IP address as the endpoint", ErrUnknownHost, name)
	}
	return "", nil
}

// FindShadowingHost returns a host name that a client would use for bucket, and that resolves to something else.
// That happens if one name of the endpoint is a subdomain of another. It returns "" if there is none.
func (r *Resolver) FindShadowingHost(bucket string) string {
	for domain := range r.domains {
		host := bucket + "." + domain
		if resolved, _ := r.FindHostBucket(host); resolved != bucket && !isIPAddress(domain) {
			return host
		}
	}
	return ""
}

// IsValidBucketName applies the rules of S3 that every bucket meets. They also keep internal names out of reach.
func IsValidBucketName(name string) bool {
	if len(name) < 3 || len(name) > 63 || strings.Contains(name, "..") {
		return false
	}
	for index, char := range name {
		isInterior := index > 0 && index < len(name)-1
		if isAllowed := 'a' <= char && char <= 'z' || '0' <= char && char <= '9' || isInterior && (char == '-' || char == '.'); !isAllowed {
			return false
		}
	}
	return strings.Count(name, ".") != 3 || !isIPAddress(name)
}

func isIPAddress(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil
}
