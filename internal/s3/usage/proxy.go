package usage

import "fmt"

// ProxyHeader holds "PAGES,BYTES,ERRORS": the listings that a proxy has answered itself since its last such
// header. They count under the access key and the bucket of the request that carries it.
const ProxyHeader = "X-Shardwalk-Proxy-Usage"

// ParseProxyHeader returns zero counts for a malformed value.
func ParseProxyHeader(value string) Counts {
	var pageCount, errorCount uint32
	var byteCount uint64
	if _, err := fmt.Sscanf(value, "%d,%d,%d", &pageCount, &byteCount, &errorCount); err != nil {
		return Counts{}
	}
	pages, failures := uint64(pageCount), uint64(errorCount)
	return Counts{Requests: pages + failures, Errors: failures, SentBytes: byteCount, Pages: pages, ProxiedPages: pages}
}
