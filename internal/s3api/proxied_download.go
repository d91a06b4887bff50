package s3api

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"time"

	"shardwalk/internal/store/object"
)

const (
	// ProxiedHeader marks a GET that a proxy forwards. It holds the result of sigv4.NewProxyCredential.
	ProxiedHeader = "X-Shardwalk-Proxied"
	// ContinuationHeader is in the response to a proxy's download. With it, the proxy can repeat that request on any node, for
	// the same version, after its signature has expired. The proxy must not pass it to its client.
	ContinuationHeader = "X-Shardwalk-Continuation"

	maxContinuationAge     = 24 * time.Hour
	maxProxyCredentials    = 2048
	maxCredentialBytes     = 256
	credentialCheckTimeout = time.Second
	// credentialRetryDelay bounds the requests that wait for the check of a credential that has not been found valid.
	credentialRetryDelay = 5 * time.Second
)

var errContinuedObjectChanged = newError(http.StatusPreconditionFailed, "PreconditionFailed", "The object has changed since the download began.")

// isFromProxy reports whether the sender of r has a valid access key of its own.
func (h *Handler) isFromProxy(r *request) bool {
	credential := r.http.Header.Get(ProxiedHeader)
	if credential == "" || len(credential) > maxCredentialBytes || r.http.ContentLength != 0 {
		return false
	}
	retryTime, wasRefused := h.refusedCredentials.Peek(credential)
	if wasRefused && time.Now().Before(retryTime) {
		return false
	}
	recordRefusal := func() { h.refusedCredentials.Add(strings.Clone(credential), time.Now().Add(credentialRetryDelay)) }
	if wasRefused {
		recordRefusal() // The other requests do not wait for this repetition.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), credentialCheckTimeout)
	defer cancel()
	isValid, _ := h.options.Verifier.VerifyProxyCredential(ctx, credential) // A failed check is repeated like a negative one.
	if !isValid {
		recordRefusal()
	} else if wasRefused {
		h.refusedCredentials.Remove(credential)
	}
	return isValid
}

// continuation is the content of ContinuationHeader.
type continuation struct {
	// startMillis is the time at which the signature of the download was valid.
	startMillis int64
	// version is the result of describeVersion.
	version string
}

func describeVersion(info *object.Info) string {
	return fmt.Sprintf("%d-%x", info.ModifiedMillis, info.ETag)
}

// formatContinuation returns continued under an HMAC that also covers the proxy's credential and the signature of r, in the header or in the query.
func (h *Handler) formatContinuation(r *request, continued continuation) string {
	text := fmt.Sprintf("%d %s", continued.startMillis, continued.version)
	mac := hmac.New(sha256.New, h.options.ContinuationKey[:])
	mac.Write([]byte(text + "\n" + r.http.Header.Get(ProxiedHeader) + "\n" + r.http.Header.Get("Authorization") + "\n" + r.http.URL.RawQuery))
	return text + " " + hex.EncodeToString(mac.Sum(nil))
}

// parseContinuation returns nil unless r repeats a recent download.
func (h *Handler) parseContinuation(r *request) *continuation {
	token := r.http.Header.Get(ContinuationHeader)
	if token == "" || r.operation.name != "GetObject" {
		return nil
	}
	continued := new(continuation)
	_, err := fmt.Sscan(token, &continued.startMillis, &continued.version)
	if err != nil || !hmac.Equal([]byte(token), []byte(h.formatContinuation(r, *continued))) || continued.getAge() > maxContinuationAge || !h.isFromProxy(r) {
		return nil
	}
	return continued
}

func (c *continuation) getAge() time.Duration { return time.Since(time.UnixMilli(c.startMillis)) }

// selectDownloadRange is selectRange, but first refuses another version than that of a continuation. A proxy gets one with the content.
func (h *Handler) selectDownloadRange(r *request, info *object.Info) (selection, error) {
	if r.continued != nil && r.continued.version != describeVersion(info) {
		return selection{}, errContinuedObjectChanged
	}
	selected, err := r.selectRange(info)
	if err == nil && r.continued == nil && r.isProxied {
		r.header[ContinuationHeader] = []string{h.formatContinuation(r, continuation{r.stream.createdAt.UnixMilli(), describeVersion(info)})}
	}
	return selected, err
}
