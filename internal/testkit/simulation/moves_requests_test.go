package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

var _ = registerMutations([]mutation{
	{"disks that await their handoff refuse shard files", "TestRequestsInProgressOutlastASwitch", []sourceEdit{
		{"disk/placement.go", "!hasServed && method == diskapi.ReadSegment.ID", "!hasServed"},
	}},
})

// Requests of every kind wait at one of their steps while their set switches, and continue during a slow handoff.
func TestRequestsInProgressOutlastASwitch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, step := range map[string]rpc.MethodID{
		"write shard file": diskapi.WriteSegment.ID, "read shard file": diskapi.ReadSegment.ID, "read record": diskapi.Read.ID,
		"prepare": diskapi.Prepare.ID, "commit": diskapi.Commit.ID,
	} {
		for _, isSplit := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isSplit=%t", name, isSplit), func(t *testing.T) {
				runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) { s.sendRequestsAcrossSwitch(step, isSplit) })
			})
		}
	}
}

func (s *moveScript) sendRequestsAcrossSwitch(step rpc.MethodID, isSplit bool) {
	const fileObjectSize = shardFileObjectSize
	time.Sleep(5 * time.Second)
	for _, key := range []string{s.keys[0], s.keys[1], s.keys[2], s.keys[11]} {
		s.strict.putContent(key, s.strict.newContentOfSize(fileObjectSize))
	}
	started := s.strict.startUpload(s.keys[3])
	if isSplit {
		s.startSplit()
	} else {
		s.startFullMove()
	}
	s.runUntilSwitch()
	holdStep := matchRequests(rpctest.Hold, step, func(envelope rpctest.Envelope) bool { return envelope.From == 4 })
	holdReleases := matchAll(rpctest.Hold, diskapi.Release.ID)
	s.setRules(holdStep, matchAll(rpctest.Hold, tableExchangeMethod))
	var requests sync.WaitGroup
	for _, send := range []func(*client){
		func(c *client) { c.getObject(s.keys[0]) },
		func(c *client) { c.copyToNewKey(s.keys[1]) },
		func(c *client) { c.copyFrom(s.keys[2], mainBucket, s.keys[2]) },
		func(c *client) { c.copyFrom(s.keys[11], mainBucket, s.keys[11]) }, // This key is in the other child of a split.
		func(c *client) { c.completeUpload(started) },
		func(c *client) { c.uploadObject(s.keys[4]) },
		func(c *client) { c.putContent(s.keys[5], c.newContentOfSize(fileObjectSize)) },
		func(c *client) { c.putContent(s.keys[6], c.newContentOfSize(fileObjectSize/2)) },
		func(c *client) { c.copyFrom(s.keys[7], mainBucket, s.keys[7]) },
		func(c *client) { c.deleteObjects(s.keys[8], s.keys[9]) },
		func(c *client) { c.listObjects(newListing(2)) },
		func(c *client) { c.sendLifecycleAction(createBucket); c.sendLifecycleAction(deleteBucket) },
		func(c *client) { c.scanBlocks() },
	} {
		sender := s.newStrictClient(s.machines[4])
		requests.Go(func() { send(sender) })
	}
	time.Sleep(50 * time.Millisecond)
	s.setRules(holdStep, holdReleases)
	time.Sleep(50 * time.Millisecond)
	s.setRules(holdReleases)
	time.Sleep(4 * time.Second) // An upload resends a refused block for 3 s, which must not be what lets it pass.
	s.setRules()
	requests.Wait()
	s.waitUntilMoved()
	s.readAndList(s.strict)
}
