package cli

import (
	"testing"
	"time"

	"shardwalk/internal/admin"
)

func TestChecksRefuseALateStatus(t *testing.T) {
	status := &admin.Status{Health: admin.HealthOK, Nodes: []admin.NodeStatus{{Name: "a"}}}
	for _, checks := range []statusChecks{{requiresHealth: true}, {nodesToStop: []string{"a"}}, {rejoinedNodes: []string{"a"}}} {
		if promptErr, lateErr := checks.checkStatus(status, 3*time.Second), checks.checkStatus(status, 11*time.Second); promptErr != nil || lateErr == nil {
			t.Errorf("%+v: expected only the late status to fail, actual errors %v and %v", checks, promptErr, lateErr)
		}
	}
	if err := new(statusChecks).checkStatus(status, time.Minute); err != nil {
		t.Errorf("expected no error without a check, actual %v", err)
	}
}
