package s3api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

func TestPartlyFencedCommitDoesNotBlameTheDisks(t *testing.T) {
	r := newRequest(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/bucket/key", nil))
	failure := classifyError(r, quorum.JoinCause(quorum.ErrNoQuorum, diskapi.CheckFence(1, 1)))
	if failure.StatusCode != http.StatusServiceUnavailable || !strings.Contains(failure.Message, "DeleteBucket") {
		t.Errorf("expected a 503 that names DeleteBucket, actual %+v", failure)
	}
}

func TestExcludedCommitDoesNotBlameTheDisks(t *testing.T) {
	r := newRequest(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/bucket/key", nil))
	failure := classifyError(r, quorum.JoinCause(quorum.ErrNoQuorum, diskapi.ErrCommitTooLate))
	if failure.StatusCode != http.StatusServiceUnavailable || !strings.Contains(failure.Message, "concurrent write") {
		t.Errorf("expected a 503 that names a concurrent write, actual %+v", failure)
	}
}
