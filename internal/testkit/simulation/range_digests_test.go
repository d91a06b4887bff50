package simulation

import (
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

var _ = registerMutations([]mutation{
	{"range digests ignore overwrites and deletes", "TestLaggingSourceMatchesNoRangeDigest", []sourceEdit{
		{"disk/range_digests.go", "if key.Space() != record.SpaceObject ||", "if current.Kind != record.KindAbsent || key.Space() != record.SpaceObject ||"},
	}},
	{"range digests omit the records' content", "TestLaggingSourceMatchesNoRangeDigest", []sourceEdit{
		{"disk/rangedigest/sum.go", "xxh3.Hash128Seed(encoded, keyHash)", "xxh3.Hash128Seed(nil, keyHash)"},
	}},
})

// One disk misses a write, and is then the only disk of a walk that reads its index.
func TestLaggingSourceMatchesNoRangeDigest(t *testing.T) {
	t.Parallel()
	const lagging = layout.NodeIndex(0)
	for name, write := range map[string]func(*client, string) bool{"PUT": (*client).putObject, "DELETE": (*client).deleteObject} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.setRules(matchRequestsTo(rpctest.Drop, diskapi.Commit.ID, lagging), matchRequestsTo(rpctest.Drop, diskapi.WriteBack.ID, lagging))
				write(s.strict, scriptKey)
				// A forced walk runs on its gateway, whose own disk is the source.
				request := newListing(1000)
				request.ForceWalk = true
				s.newStrictClient(s.machines[lagging]).listObjects(request)
				s.setRules()
			})
		})
	}
}
