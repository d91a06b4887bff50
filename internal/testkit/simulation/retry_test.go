package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

// retryTimeout covers a call that times out and its retry.
const retryTimeout = time.Minute

// listWrites returns a write of scriptKey for each way to store one.
func listWrites() map[string]func(*client) bool {
	writes := map[string]func(*client) bool{"delete": func(c *client) bool { return c.deleteObject(scriptKey) }}
	for _, size := range []int{100, 200 << 10, shardFileObjectSize} {
		writes[fmt.Sprint(size, " bytes")] = func(c *client) bool { return c.putContent(scriptKey, bytes.Repeat([]byte{'x'}, size)) }
	}
	return writes
}

func TestWriteSurvivesRestartBetweenPrepareAndCommit(t *testing.T) {
	t.Parallel()
	for name, write := range listWrites() {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.strict.timeout = retryTimeout
				s.setRules(matchRequestsTo(rpctest.Hold, diskapi.Commit.ID, 0, 1, 2, 3))
				wait := startTask(func() bool { return write(s.strict) })
				time.Sleep(time.Second)
				for node := range 2 {
					s.crash(s.machines[node])
					s.start(s.machines[node])
					s.waitUntilVoting(node)
				}
				s.setRules()
				wait()
				s.replaceAndHeal(2, nil)
				s.readFromEveryQuorum()
			})
		})
	}
}

// A paused gateway loses the calls that it has in flight, because its peers close their connections.
func TestRequestSurvivesLossOfItsCalls(t *testing.T) {
	t.Parallel()
	requests := listWrites()
	requests["read"] = func(c *client) bool { c.getObject(scriptKey); return true }
	for name, request := range requests {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.strict.timeout = retryTimeout
				s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Prepare.ID, 0, 1), matchRequestsTo(rpctest.Drop, diskapi.Reserve.ID, 0, 1),
					matchRequestsTo(rpctest.Drop, diskapi.Read.ID, 0, 1))
				wait := startTask(func() bool { return request(s.strict) })
				time.Sleep(time.Second)
				s.setRules()
				wait()
				s.readFromEveryQuorum()
			})
		})
	}
}

// A commit reaches two of four disks, is read and is overwritten. Its retry must not bring the content back.
func TestRetriedCommitStaysBelowLaterWrite(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		delayed := s.newStrictClient(s.strict.gateways...)
		delayed.timeout = retryTimeout
		s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 0, 1))
		wait := startTask(func() bool { return delayed.putObject(scriptKey) })
		s.setRules()
		s.strict.getObject(scriptKey)
		s.strict.putObject(scriptKey)
		s.strict.getObject(scriptKey)
		wait()
		s.readFromEveryQuorum()
	})
}

var _ = registerMutations([]mutation{
	{"an upload fails during an exchange of tables", "TestWriteWaitsForTheRecordOfAClusterRestart", []sourceEdit{
		{"store/object/stripe_write.go", "s.isTransientRefusal(err)", "errors.Is(err, rpc.ErrOverloaded)"},
	}},
})

// The storage nodes record a cluster restart, which the gateway learns only after its write has begun.
func TestWriteWaitsForTheRecordOfAClusterRestart(t *testing.T) {
	t.Parallel()
	for name, write := range listWrites() {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.setRules(matchRequests(rpctest.Hold, tableExchangeMethod, func(e rpctest.Envelope) bool { return e.From == 4 || e.To == 4 }))
				s.restartTogether(0, 1, 2, 3)
				s.waitUntil("the cluster restart is recorded", func() bool { return !s.getPlacement(0).Equals(s.getPlacement(4).Lineage) })
				waitForWrite := startTask(func() bool { return write(s.strict) })
				time.Sleep(200 * time.Millisecond)
				s.setRules()
				waitForWrite()
				s.readFromEveryQuorum()
			})
		})
	}
}
