package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

var (
	topology3Plus1 = topology{nodeCount: 4, disksPerNode: 1, setSize: 4, parity: 1}
	topology5Plus2 = topology{nodeCount: 7, disksPerNode: 1, setSize: 7, parity: 2}
)

// script drives one set, whose disk i is on node i. Both clients use the gateway without disks.
type script struct {
	*cluster
	*workload
	// strict must succeed, and tolerant may fail after a short timeout.
	strict, tolerant *client
}

// runScript writes scriptKey to all disks, calls body, and checks the clients' history.
func runScript(t *testing.T, s scenario, body func(*script)) {
	t.Helper()
	runWorkload(t, &s, func(w *workload) {
		gateway := w.cluster.machines[s.nodeCount]
		driver := &script{cluster: w.cluster, workload: w, strict: w.newStrictClient(gateway), tolerant: w.newClient(0, gateway)}
		driver.tolerant.timeout = 50 * time.Millisecond
		driver.strict.putObject(scriptKey)
		time.Sleep(10 * time.Millisecond)
		body(driver)
	})
}

func newPurgingScenario() scenario {
	s := newQuietScenario(topology3Plus1)
	s.settings.Maintenance.PurgeInterval = 200 * time.Millisecond
	return s
}

// rule returns Deliver for the messages that it does not concern.
type rule = rpctest.Filter

func (s *script) setRules(rules ...rule) { s.setFilter(combineFilters(rules)) }

func matchRequests(action rpctest.Action, method rpc.MethodID, isMatch func(rpctest.Envelope) bool) rule {
	return func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.Method == method && !envelope.IsReply && isMatch(envelope) {
			return action
		}
		return rpctest.Deliver
	}
}

func matchRequestsTo(action rpctest.Action, method rpc.MethodID, nodes ...layout.NodeIndex) rule {
	return matchRequests(action, method, func(envelope rpctest.Envelope) bool { return slices.Contains(nodes, envelope.To) })
}

// dropWriteBacks keeps the coordinator from repairing the state that a script has arranged.
func dropWriteBacks() rule {
	return matchRequests(rpctest.Drop, diskapi.WriteBack.ID, func(rpctest.Envelope) bool { return true })
}

func isolateNodes(nodes ...layout.NodeIndex) rule {
	return func(envelope rpctest.Envelope) rpctest.Action {
		if slices.Contains(nodes, envelope.From) || slices.Contains(nodes, envelope.To) {
			return rpctest.Drop
		}
		return rpctest.Deliver
	}
}

func (s *script) backUp(node int) *vfs.MemFS { return s.copyStorage(s.machines[node], 0) }

// inspectDisk returns nil while the disk is offline.
func (s *script) inspectDisk(node int) *diskapi.Status {
	return s.inspect(layout.DiskID{Index: layout.DiskIndex(node)})
}

// replaceDisk restores a running node's disk from backup, or empties it if that is nil, and waits until it has been reopened.
func (s *script) replaceDisk(node int, backup *vfs.MemFS) {
	previous := s.inspectDisk(node).Head.BootID
	if backup == nil {
		s.emptyDisks(s.machines[node])
	} else {
		s.restore(s.machines[node], backup)
	}
	s.waitUntil("the disk is reopened", func() bool {
		status := s.inspectDisk(node)
		return status != nil && status.Head.BootID != previous
	})
}

func (s *script) waitUntilVoting(node int) {
	s.waitUntil("the disk votes", func() bool {
		status := s.inspectDisk(node)
		return status != nil && status.State.IsVoting
	})
}

// replaceAndHeal is replaceDisk, and waits until the node is ready.
func (s *script) replaceAndHeal(node int, backup *vfs.MemFS) {
	s.replaceDisk(node, backup)
	s.waitUntilVoting(node)
	s.waitUntilReady(s.machines[node])
}

// purgeTombstones raises the floor above every earlier write.
func (s *script) purgeTombstones() {
	s.strict.deleteObject("other")
	s.waitUntil("all tombstones are purged", func() bool { return s.countTombstones() == 0 })
}

// readFromEveryQuorum reads and lists without each node in turn.
func (s *script) readFromEveryQuorum() {
	for _, m := range slices.Backward(s.getStorageMachines()) {
		s.setRules(isolateNodes(m.index))
		s.strict.getObject(scriptKey)
		s.strict.listObjects(newListing(100))
	}
}

// startTask runs task in the background, and returns a function that waits for its result.
func startTask(task func() bool) (wait func() bool) {
	result := make(chan bool, 1)
	go func() { result <- task() }()
	time.Sleep(10 * time.Millisecond)
	return func() bool { return <-result }
}
