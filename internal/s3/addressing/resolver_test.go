package addressing

import (
	"errors"
	"net/http"
	"net/url"
	"testing"
)

var testResolver = NewResolver("store01", "S3.example.com.", "gateway.s3.example.com", "10.0.0.1", "fd00::1")

func TestResolveTarget(t *testing.T) {
	pathStyle, virtualHosted := Target{"results", "x"}, Target{"tools", "results/x"}
	for host, expected := range map[string]Target{
		"": pathStyle, "127.0.0.1:9000": pathStyle, "[::1]:9000": pathStyle, "[::ffff:10.0.0.1]": pathStyle, "localhost": pathStyle,
		"store01:9000": pathStyle, "s3.example.com": pathStyle, "gateway.s3.example.com": pathStyle, "balancer:443": pathStyle, "lb.internal": pathStyle,

		"tools.localhost:9000": virtualHosted, "tools.store01": virtualHosted, "Tools.S3.Example.COM.:443": virtualHosted,
		"tools.gateway.s3.example.com": virtualHosted, "tools.10.0.0.1:9000": virtualHosted, "a.b.store01": {"a.b", "results/x"},

		"tools.balancer": {}, "tools.test": {}, "tools.internal:9000": {}, "a.b.internal": {}, "tools.example.org": {}, "tools.10.0.0.2": {},
	} {
		actual, err := testResolver.ResolveTarget(&http.Request{Host: host, URL: &url.URL{Path: "/results/x"}})
		if actual != expected || errors.Is(err, ErrUnknownHost) != (expected == Target{}) {
			t.Errorf("host %q: expected %+v, actual %+v, error %v", host, expected, actual, err)
		}
	}
}

func TestFindShadowingHost(t *testing.T) {
	for bucket, expected := range map[string]string{"results": "", "gateway": "gateway.s3.example.com", "old.gateway": "old.gateway.s3.example.com"} {
		if actual := testResolver.FindShadowingHost(bucket); actual != expected {
			t.Errorf("bucket %q: expected %q, actual %q", bucket, expected, actual)
		}
	}
}
