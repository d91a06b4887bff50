package sigv4

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Signer signs client requests with Signature Version 4. It is safe for concurrent use.
type Signer struct {
	accessKeyID, secret, region string
	// key is the signing key of the most recent date.
	key atomic.Pointer[signingKey]
}

// NewSigner returns a Signer for one access key and region.
func NewSigner(accessKeyID, secret, region string) *Signer {
	return &Signer{accessKeyID: accessKeyID, secret: secret, region: region}
}

// HashPayload returns the hex SHA-256 of body, for Sign's payloadHash.
func HashPayload(body []byte) string {
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:])
}

// Sign sets X-Amz-Date, X-Amz-Content-Sha256 and Authorization on request. It signs
// the host and every x-amz-* header, and may be called again on the same request.
// payloadHash is UnsignedPayload, EmptyPayloadHash or the result of HashPayload.
// request.URL.Path holds the decoded path. The only error is a malformed query.
func (s *Signer) Sign(request *http.Request, payloadHash string, now time.Time) error {
	timestamp := now.UTC().Format(timestampLayout)
	key := s.key.Load()
	if key == nil || key.scope[:dateLength] != timestamp[:dateLength] {
		key = deriveSigningKey(s.secret, timestamp[:dateLength]+"/"+s.region+scopeSuffix)
		s.key.Store(key)
	}
	request.Header[dateHeader] = []string{timestamp}
	request.Header[payloadHashHeader] = []string{payloadHash}
	signedHeaders := listHeadersToSign(request.Header)
	result, err := key.signRequest(request, "", timestamp, signedHeaders, payloadHash)
	if err != nil {
		return err
	}
	request.Header["Authorization"] = []string{algorithm + " Credential=" + s.accessKeyID + "/" + key.scope +
		", SignedHeaders=" + signedHeaders + ", Signature=" + string(result[:])}
	return nil
}

func listHeadersToSign(header http.Header) string {
	var names []string
	for key := range header {
		if strings.HasPrefix(key, amzHeaderPrefix) && key != dateHeader && key != payloadHashHeader {
			names = append(names, strings.ToLower(key))
		}
	}
	if names == nil {
		return "host;x-amz-content-sha256;x-amz-date"
	}
	names = append(names, "host", "x-amz-content-sha256", "x-amz-date")
	slices.Sort(names)
	return strings.Join(names, ";")
}
