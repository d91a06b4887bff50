package admin

import (
	"crypto/sha256"
	_ "embed" // for the status page
	"encoding/base64"
	"errors"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/sigv4"
)

// maxLinkLifetime is the limit of Signature Version 4.
const maxLinkLifetime = 7 * 24 * time.Hour

var (
	//go:embed page/status.html
	pageMarkup string
	//go:embed page/status.css
	pageStyle string
	//go:embed page/status.js
	pageScript string
	//go:embed page/error.html
	errorMarkup string
)

// IsFromBrowser reports whether request is a browser's navigation. No S3 client asks for HTML.
func IsFromBrowser(request *http.Request) bool {
	return request.Method == http.MethodGet && strings.Contains(request.Header.Get("Accept"), "text/html")
}

// writePageError tells a person whose request failed authentication how to reach the status page.
func writePageError(writer http.ResponseWriter, request *http.Request, err error) {
	failure := classifyError(err)
	message := "This link is damaged, expired or no longer valid. " + failure.Message
	switch {
	case errors.Is(err, sigv4.ErrAnonymous):
		message = "This is a Shardwalk node, an endpoint for S3 clients. Its status page needs a complete signed link."
	case failure.StatusCode == http.StatusServiceUnavailable:
		message = "This link's access key cannot be looked up at the moment. A link from the root key works without a quorum."
	}
	setWriteDeadline(writer)
	if !IsFromBrowser(request) {
		http.Error(writer, message+"\nRun \"shardwalk status --link\" for a new link.", failure.StatusCode)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:")
	writer.WriteHeader(failure.StatusCode)
	_, _ = strings.NewReplacer("/*STYLE*/", pageStyle, "@MESSAGE@", html.EscapeString(message)).WriteString(writer, errorMarkup) // A write fails only if the client has disconnected.
}

// servePage answers the page and, for the page's own script, its data. Both use one URL, so one presigned
// link grants exactly this read-only view, and the browser never holds a secret key.
func (h *Handler) servePage(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Accept") == jsonContentType {
		writeJSON(writer, h.gatherStatus())
		return
	}
	scriptHash := sha256.Sum256([]byte(pageScript))
	header := writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Content-Security-Policy", "default-src 'none'; connect-src 'self'; style-src 'unsafe-inline'; img-src data:; "+
		"frame-ancestors 'none'; script-src 'sha256-"+base64.StdEncoding.EncodeToString(scriptHash[:])+"'")
	page := strings.NewReplacer("/*STYLE*/", pageStyle, "/*SCRIPT*/", pageScript, "@NODE@", html.EscapeString(h.options.Cluster.Nodes[h.options.Self].Name)).Replace(pageMarkup)
	_, _ = io.WriteString(writer, page) // A write fails only if the client has disconnected.
}

// servePageLink answers the query of a presigned URL for the page. It is signed with the requester's own key,
// so rotating or revoking that key ends the link.
func (h *Handler) servePageLink(writer http.ResponseWriter, request *http.Request) {
	query, err := h.signPageQuery(request, request.Context().Value(requesterKey{}).(string))
	if err != nil {
		writeError(writer, err)
		return
	}
	writeJSON(writer, query)
}

func (h *Handler) signPageQuery(request *http.Request, accessKeyID string) (string, error) {
	text := request.Form.Get("lifetime")
	lifetime, err := time.ParseDuration(text)
	if err != nil || lifetime < time.Second || lifetime > maxLinkLifetime {
		return "", fmt.Errorf("%w: lifetime is %q, expected 1s to %v", errInvalid, text, maxLinkLifetime)
	}
	key, err := h.options.Credentials.LookupKey(request.Context(), accessKeyID)
	if err != nil {
		return "", err
	}
	target := &url.URL{Scheme: "http", Host: request.Host, Path: PagePath, RawQuery: "X-Amz-Expires=" + strconv.Itoa(int(lifetime.Seconds()))}
	if request.TLS != nil {
		target.Scheme = "https" // The signer omits the scheme's default port, as a browser does.
	}
	link, _, err := v4.NewSigner().PresignHTTP(request.Context(), aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: key.Secret},
		&http.Request{Method: http.MethodGet, URL: target, Header: http.Header{}}, sigv4.UnsignedPayload, "s3", config.Region, time.Now())
	_, query, _ := strings.Cut(link, "?")
	return query, err
}
