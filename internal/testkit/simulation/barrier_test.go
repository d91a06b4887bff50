package simulation

import (
	"testing"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/listing/changefeed"
)

var _ = registerMutations([]mutation{
	{"a request shares the barrier in flight", "TestRequestDoesNotShareTheBarrierInFlight", []sourceEdit{
		{"listing/listcache/barrier.go", "exact, used, err := s.barrier.Read(ctx, held, window, func(name string) *entry { return s.memory.find(span.Bucket, name) })",
			"shared, err := as.refreshes.Do(ctx, getFlightKey(span), func() (*entry, error) { return s.barrier.Refresh(s.lifetime, held) })\n" +
				"if err == nil { held = shared }\nexact, used := held.Block, []*entry{held}"},
	}},
	{"a poll answers a later round", "TestPollDoesNotAnswerALaterRound", []sourceEdit{
		{"listing/changefeed/poll.go", "disk.answeredRound = max(disk.answeredRound, round)", "disk.answeredRound = h.lastRound"},
	}},
	{"a page ignores unstable keys", "TestAcknowledgedWriteThatFewDisksReportedIsListed", []sourceEdit{
		{"listing/revalidation/barrier.go", "if len(queries) == 0 {", "if true {"},
	}},
	{"a cached walk drops a prefix with its first key", "TestCommonPrefixOutlivesItsFirstKey", []sourceEdit{
		{"listing/listcache/cached_walk.go", "order == 0 && change.Record.Kind != record.KindObject", "false"},
	}},
})

// warmUpRequestCount is the number of equal requests after which a gateway serves them from the cache.
const warmUpRequestCount = 20

// listWithoutToken lists one page that has all keys under prefix.
func (s *script) listWithoutToken(prefix, delimiter string) bool {
	request := newListing(100)
	request.Prefix, request.Delimiter = prefix, delimiter
	s.newStrictClient(s.strict.gateways[0]).listObjects(request)
	return true
}

func (s *script) listScriptKey() bool { return s.listWithoutToken(scriptKey, "") }

// runWithCachedKey runs body once the gateway lists scriptKey from its copy of a block.
func runWithCachedKey(t *testing.T, body func(*script)) {
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		for range warmUpRequestCount {
			s.listScriptKey()
		}
		body(s)
	})
}

// The feed server has answered the first listing's barrier before the write, and the reply is still on its way.
func TestRequestDoesNotShareTheBarrierInFlight(t *testing.T) {
	t.Parallel()
	runWithCachedKey(t, func(s *script) {
		s.setRules(holdRepliesOf(changefeed.ChangesMethod.ID))
		waitForFirst := startTask(s.listScriptKey)
		s.strict.putObject(scriptKey)
		waitForSecond := startTask(s.listScriptKey)
		s.setRules()
		waitForFirst()
		waitForSecond()
	})
}

// The disks have answered the first round before the write. Their replies arrive during the second round, before its own.
func TestPollDoesNotAnswerALaterRound(t *testing.T) {
	t.Parallel()
	runWithCachedKey(t, func(s *script) {
		s.setRules(holdRepliesOf(diskapi.Changes.ID))
		waitForFirst := startTask(s.listScriptKey)
		s.strict.putObject(scriptKey)
		holdPolls := matchRequestsTo(rpctest.Hold, diskapi.Changes.ID, 0, 1, 2, 3)
		s.setRules(holdRepliesOf(diskapi.Changes.ID), holdPolls)
		waitForSecond := startTask(s.listScriptKey)
		s.setRules(holdPolls)
		waitForFirst()
		s.setRules()
		waitForSecond()
	})
}

// The write is on disks 0 to 2, and the poll reaches disks 1 to 3.
func TestAcknowledgedWriteThatFewDisksReportedIsListed(t *testing.T) {
	t.Parallel()
	runWithCachedKey(t, func(s *script) {
		s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, 3), matchRequestsTo(rpctest.Hold, diskapi.Changes.ID, 0))
		s.strict.putObject(scriptKey)
		s.listScriptKey()
		s.strict.deleteObject(scriptKey)
		s.listScriptKey()
	})
}

// A repeated walk of a directory keeps only the first key under each common prefix.
func TestCommonPrefixOutlivesItsFirstKey(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.putObject("directory/1")
		s.strict.putObject("directory/2")
		for range 2 {
			s.listWithoutToken("", "/")
		}
		for _, key := range []string{"directory/1", "directory/2"} {
			s.strict.deleteObject(key)
			s.listWithoutToken("", "/")
		}
	})
}

func holdRepliesOf(method rpc.MethodID) rule {
	return func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.Method == method && envelope.IsReply {
			return rpctest.Hold
		}
		return rpctest.Deliver
	}
}
