package e2e

import (
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestRequestTimeHeaderOfATrustedLoadBalancerDatesItsObject(t *testing.T) {
	for address, isTrusted := range map[string]bool{"127.0.0.1": true, "192.0.2.1": false} {
		t.Run(address, func(t *testing.T) {
			f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{Settings: config.Overrides{"s3.trusted_load_balancers": address}}).Info)
			// The signature is new, so a trusted request time must stay within the clock skew of 15 minutes.
			f.expectEqual("status", http.StatusOK, f.sendRequest(f.newRequest(http.MethodPut, "/key", "content", "X-Shardwalk-Request-Time", "840.000")).statusCode)
			modifiedTime, err := http.ParseTime(f.sendRequest(f.newRequest(http.MethodHead, "/key", "")).header.Get("Last-Modified"))
			if f.expectSuccess(err); (time.Since(modifiedTime) >= 13*time.Minute) != isTrusted {
				t.Errorf("isTrusted=%t: the object has an age of %v", isTrusted, time.Since(modifiedTime))
			}
		})
	}
}
