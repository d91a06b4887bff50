package proxy

import (
	"maps"
	"net/http"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"shardwalk/internal/s3api"
)

const (
	maxCORSEntryCount = 256
	// maxCORSEntryBytes exceeds the key and the headers of any ordinary rule.
	maxCORSEntryBytes = 4 << 10
)

// corsHeaderCache has the CORS headers of the nodes' latest answers. A proxy has no rules, and adds these headers to
// its own errors, so that a page can tell a 503 from a refusal.
type corsHeaderCache struct {
	headers *lru.Cache[string, http.Header]
}

func newCORSHeaderCache() corsHeaderCache {
	headers, _ := lru.New[string, http.Header](maxCORSEntryCount) // It fails only for a size below 1.
	return corsHeaderCache{headers}
}

// getCORSKey returns what selects a rule, or "" for a preflight or a request without an origin. The bucket is in the
// host or in the first segment of the path.
func getCORSKey(request *http.Request) string {
	if !s3api.HasOrigin(request) || request.Header["Access-Control-Request-Method"] != nil {
		return ""
	}
	firstSegment, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	return request.Method + " " + request.Host + "/" + firstSegment + "/" + request.Header.Get("Origin")
}

// recordResponse takes the header of a node's answer to request.
func (c corsHeaderCache) recordResponse(request *http.Request, header http.Header) {
	key := getCORSKey(request)
	if key == "" {
		return
	}
	kept, size := http.Header{}, len(key)
	for name, values := range header {
		if strings.HasPrefix(name, "Access-Control-") {
			kept[name], size = values, size+len(values[0])
		}
	}
	if len(kept) == 0 || size > maxCORSEntryBytes {
		c.headers.Remove(key)
	} else {
		c.headers.Add(key, kept)
	}
}

// addHeaders sets the headers of the latest answer to a request like request, if there is one.
func (c corsHeaderCache) addHeaders(request *http.Request, header http.Header) {
	if kept, exists := c.headers.Get(getCORSKey(request)); exists {
		maps.Copy(header, kept)
	}
}
