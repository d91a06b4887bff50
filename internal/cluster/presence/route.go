package presence

import "net/http"

// IsBalancedProxyWrite reports whether a proxy has sent request through a load balancer that parses HTTP. No probe
// passes such a load balancer, so a write that the proxy's client has abandoned could replace a later one (I10).
func IsBalancedProxyWrite(request *http.Request) bool {
	return request.Header[HopHeader] != nil && !hasHopConnection(request)
}
