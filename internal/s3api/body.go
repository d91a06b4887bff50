package s3api

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"

	"shardwalk/internal/store/object"
)

const emptyCRC32 = "AAAAAA=="

// newChecksummedBody returns a body whose Finish returns the checksum of the content, and fails if the
// request's access key was revoked during the transfer. algorithm may be nil.
func (r *request) newChecksummedBody(reader io.Reader, size int64, algorithm *checksumAlgorithm) object.Body {
	computeChecksum := func() object.Checksum { return object.Checksum{} }
	if algorithm != nil {
		digest := algorithm.newHash()
		reader, computeChecksum = io.TeeReader(reader, digest), func() object.Checksum { return algorithm.newChecksum(digest.Sum(nil)) }
	}
	return object.Body{Reader: reader, Size: size, Finish: func([md5.Size]byte) (object.Checksum, error) {
		return computeChecksum(), r.identity.Revalidate(r.ctx)
	}}
}

// openContent returns the body of an object or a part. Its checksum has the algorithm required, unless that is nil.
func (r *request) openContent(required *checksumAlgorithm) (object.Body, error) {
	// net/http takes such a request for one with an empty body, which would replace the object.
	if r.http.ContentLength == 0 && r.http.Header["Content-Length"] == nil {
		return object.Body{}, newError(http.StatusLengthRequired, "MissingContentLength", "An upload needs Content-Length or Transfer-Encoding: chunked.")
	}
	claim, err := parseChecksumClaim(r.http.Header)
	if err != nil {
		return object.Body{}, err
	}
	// The JavaScript SDK presigns without a body, and adds the checksum of that empty body to the URL.
	// It also names the algorithm, which it does not for a checksum that its caller has supplied.
	if claim.value == emptyCRC32 && r.query.Get("x-amz-checksum-crc32") == emptyCRC32 && r.query.Has("x-amz-sdk-checksum-algorithm") && r.query.Has("X-Amz-Algorithm") {
		claim = checksumClaim{}
	}
	if claim.algorithm = cmp.Or(claim.algorithm, required); required != nil && claim.algorithm != required {
		return object.Body{}, newBadRequest("InvalidRequest", "The part has a %s checksum, but the upload was created with %s.", claim.algorithm.name, required.name)
	}
	return r.openBody(claim)
}

// openBody returns the request body. Its Reader verifies the signature, and its Finish verifies Content-MD5 and claim.
func (r *request) openBody(claim checksumClaim) (object.Body, error) {
	var claimedMD5 []byte
	if values := r.http.Header["Content-Md5"]; values != nil {
		var err error
		if claimedMD5, err = base64.StdEncoding.DecodeString(values[0]); err != nil || len(claimedMD5) != md5.Size {
			return object.Body{}, newBadRequest("InvalidDigest", "Content-MD5 %.80q is not the base64 of 16 bytes.", values[0]).WithDetail("Content-MD5", values[0])
		}
	}
	withStream := *r.http
	withStream.Body = &r.stream
	payload, err := r.identity.OpenPayload(&withStream)
	if err != nil {
		return object.Body{}, err
	}
	body := r.newChecksummedBody(payload, payload.Size(), claim.algorithm)
	computeChecksum := body.Finish
	body.InterruptIfStalled = r.stream.InterruptIfStalled
	body.Finish = func(actualMD5 [md5.Size]byte) (object.Checksum, error) {
		if claimedMD5 != nil && !bytes.Equal(claimedMD5, actualMD5[:]) {
			return object.Checksum{}, newBadDigest("MD5", r.http.Header.Get("Content-Md5"), base64.StdEncoding.EncodeToString(actualMD5[:]))
		}
		actual, err := computeChecksum(actualMD5)
		if err != nil {
			return actual, err
		}
		if claim.isInTrailer {
			if claim.value = payload.Trailer().Get(checksumHeaderPrefix + actual.Algorithm); claim.value == "" {
				return actual, newBadRequest("MalformedTrailerError", "The trailer lacks the %s checksum that x-amz-trailer announces.", actual.Algorithm)
			}
		} else if len(payload.Trailer()) > 0 {
			return actual, newBadRequest("MalformedTrailerError", "The body has a trailer that x-amz-trailer does not announce.")
		}
		if claim.value != "" && claim.value != actual.Value {
			return actual, newBadDigest(actual.Algorithm, claim.value, actual.Value)
		}
		return actual, nil
	}
	return body, nil
}
