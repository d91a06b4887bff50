package e2e

import (
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestRequestTimeHeaderDatesItsObject(t *testing.T) {
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{}).Info)
	f.expectEqual("status", http.StatusOK, f.sendRequest(f.newRequest(http.MethodPut, "/key", "content", "X-Shardwalk-Request-Time", "3600.000")).statusCode)
	modifiedTime, err := http.ParseTime(f.sendRequest(f.newRequest(http.MethodHead, "/key", "")).header.Get("Last-Modified"))
	if f.expectSuccess(err); time.Since(modifiedTime) < 59*time.Minute {
		t.Errorf("expected an age of an hour, actual %v", time.Since(modifiedTime))
	}
}
