package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// The scan with which restarted node 3 confirms the cluster restart is lost. Its disk catches up, and refuses commits until the next.
func TestReadyNodeAcceptsCommits(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		time.Sleep(5 * time.Second)
		s.setRules(matchRequests(rpctest.Drop, diskapi.Scan.ID, func(e rpctest.Envelope) bool {
			var request diskapi.ScanRequest
			_, err := request.UnmarshalMsg(e.Payload)
			return err == nil && e.From == 3 && request.Start != "" && request.Start.Space() == record.SpaceFence
		}))
		s.restartTogether(3)
		time.Sleep(time.Second)
		s.setRules()
		s.waitUntilReady(s.machines...)
		s.crash(s.machines[2])
		s.tolerant.timeout = 2 * time.Second
		if !s.tolerant.putObject(scriptKey) {
			s.test.Error("a PUT failed although all nodes but one are ready")
		}
	})
}
