// Package sigv4 signs and authenticates S3 requests: Signature Version 4 in the
// Authorization header or the query, and Signature Version 2 presigned URLs.
//
// An authenticated request's method, path and x-amz-* headers are covered by its
// signature. A Payload never returns its last byte before every digest and chunk
// signature has been verified, so a consumer that reads the declared size cannot
// mistake an altered or truncated body for a complete one.
package sigv4
