package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"hash"
	"net/http"
	"strings"
	"sync"
)

// Values of x-amz-content-sha256 other than the hex SHA-256 of a non-empty body.
const (
	// UnsignedPayload leaves the body out of the signature.
	UnsignedPayload = "UNSIGNED-PAYLOAD"
	// EmptyPayloadHash is the hex SHA-256 of an empty body.
	EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	signedChunks              = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksWithTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	unsignedChunksWithTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

const (
	algorithm          = "AWS4-HMAC-SHA256"
	scopeSuffix        = "/s3/aws4_request"
	timestampLayout    = "20060102T150405Z"
	dateLength         = len("20060102")
	dateHeader         = "X-Amz-Date"
	payloadHashHeader  = "X-Amz-Content-Sha256"
	amzHeaderPrefix    = "X-Amz-"
	signatureParameter = "X-Amz-Signature"
)

// signature is a hex HMAC-SHA256.
type signature [2 * sha256.Size]byte

// matches compares in constant time.
func (s *signature) matches(claimed string) bool {
	var other signature
	copy(other[:], claimed)
	return len(claimed) == len(other) && subtle.ConstantTimeCompare(s[:], other[:]) == 1
}

// signingKey is the key derived from a secret for one credential scope. It is safe for concurrent use.
type signingKey struct {
	scope   string // date/region/s3/aws4_request
	hashers sync.Pool
}

// hasher is a keyed HMAC with a scratch buffer, pooled so that signing does not allocate.
type hasher struct {
	mac    hash.Hash
	buffer []byte
}

func deriveSigningKey(secret, scope string) *signingKey {
	derived := []byte("AWS4" + secret)
	for element := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, derived)
		mac.Write([]byte(element))
		derived = mac.Sum(nil)
	}
	key := &signingKey{scope: scope}
	key.hashers.New = func() any { return &hasher{hmac.New(sha256.New, derived), make([]byte, 0, 1024)} }
	return key
}

// appendStringToSign appends "algorithm+suffix \n timestamp \n scope \n prefix hex(digest)".
func appendStringToSign(text []byte, algorithmSuffix, timestamp, scope string, prefix []byte, digest [sha256.Size]byte) []byte {
	text = append(append(text, algorithm...), algorithmSuffix...)
	text = append(append(text, '\n'), timestamp...)
	text = append(append(text, '\n'), scope...)
	return hex.AppendEncode(append(append(text, '\n'), prefix...), digest[:])
}

// signDigest signs the result of appendStringToSign.
func (k *signingKey) signDigest(algorithmSuffix, timestamp string, prefix []byte, digest [sha256.Size]byte) (result signature) {
	state := k.hashers.Get().(*hasher)
	defer k.hashers.Put(state)
	text := appendStringToSign(state.buffer[:0], algorithmSuffix, timestamp, k.scope, prefix, digest)
	state.mac.Reset()
	state.mac.Write(text)
	hex.Encode(result[:], state.mac.Sum(text[:0]))
	return result
}

// signRequest computes the request's signature. See appendCanonicalRequest for rawPath.
func (k *signingKey) signRequest(request *http.Request, rawPath, timestamp, signedHeaders, payloadHash string) (signature, error) {
	state := k.hashers.Get().(*hasher)
	canonical, err := appendCanonicalRequest(state.buffer[:0], request, rawPath, signedHeaders, payloadHash)
	digest := sha256.Sum256(canonical)
	state.buffer = canonical
	k.hashers.Put(state)
	if err != nil {
		return signature{}, err
	}
	return k.signDigest("", timestamp, nil, digest), nil
}
