package usage

import "fmt"

// ProxyHeader holds "PAGES,BYTES,ERRORS": the listings that a proxy has answered itself since its last such
// header. They count under the access key and the bucket of the request that carries it. Like every x-amz-* header, it must be signed.
const ProxyHeader = "X-Amz-Shardwalk-Usage"

// The limits of one report exceed what a proxy can serve between two, and keep a report from overflowing a counter.
const maxReportedPages, maxReportedBytes = 1 << 24, 1 << 40

// ParseProxyHeader returns zero counts for a malformed or excessive value.
func ParseProxyHeader(value string) Counts {
	var pageCount, errorCount uint32
	var byteCount uint64
	if _, err := fmt.Sscanf(value, "%d,%d,%d", &pageCount, &byteCount, &errorCount); err != nil || max(pageCount, errorCount) > maxReportedPages || byteCount > maxReportedBytes {
		return Counts{}
	}
	pages, failures := uint64(pageCount), uint64(errorCount)
	return Counts{Requests: pages + failures, Errors: failures, SentBytes: byteCount, Pages: pages, ProxiedPages: pages}
}
