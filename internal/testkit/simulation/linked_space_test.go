package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
)

// The tests in this file check that linked shard files take their space once, and free it with their last record.

func listShardFiles(m *machine) []string {
	return slices.DeleteFunc(listFiles(m.storage, "/disk0"), func(path string) bool { return !strings.Contains(path, shardPathPart) })
}

// requireOneInode requires the two shard files of m to be links of each other, which it finds out by extending the first.
func (s *linkScript) requireOneInode(m *machine) {
	s.test.Helper()
	paths := listShardFiles(m)
	if len(paths) != 2 {
		s.test.Fatalf("node %d: expected 2 shard files, actual %q", m.index, paths)
	}
	before, err := m.storage.Stat(paths[1])
	s.requireNoError(err)
	size := before.Size()
	file, err := m.storage.OpenReadWrite(paths[0], vfs.WriteCategoryUnspecified)
	s.requireNoError(err)
	defer file.Close()
	_, err = file.WriteAt([]byte{0}, size)
	s.requireNoError(err)
	after, err := m.storage.Stat(paths[1])
	if s.requireNoError(err); after.Size() == size {
		s.test.Errorf("node %d stores a promoted version twice", m.index)
	}
}

func TestRebuildStoresAPromotedVersionOnce(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		id, _, _ := s.promoteVersion()
		s.replaceAndHeal(0, nil)
		s.requireIntactPayloads()
		s.requireVersionWithout(id, s.machines[1])
		s.requireOneInode(s.machines[0])
	})
}

func TestRebuildDoesNotLinkADamagedTwin(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		id, _, _ := s.promoteVersion()
		_, key, head := s.readHead()
		s.corruptShard(s.machines[0])
		for _, path := range listShardFiles(s.machines[0]) {
			if strings.Contains(path, head.Version.WriteID.String()) {
				s.requireNoError(s.machines[0].storage.Remove(path))
			}
		}
		s.getProcess(1).Heal.ReportDamage(layout.DiskID{}, key, head)
		time.Sleep(5 * time.Second)
		s.requireVersionWithout(id, s.machines[1])
	})
}

func TestMoveStoresAPromotedVersionOnce(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(move *moveScript) {
		s := newLinkScript(move.script, true)
		s.promoteVersion()
		move.startFullMove()
		s.waitUntilMoved()
		s.requireIntactPayloads()
		s.requireOneInode(s.machines[5])
	})
}

func TestReencodedObjectIsFreedWhileADiskIsAbsent(t *testing.T) {
	t.Parallel()
	for _, operation := range listLinkOperations() {
		if operation.name != "delete" && operation.name != "completion" {
			continue
		}
		t.Run(operation.name, func(t *testing.T) {
			runScript(t, newLinkScenario(), func(script *script) {
				s := newLinkScript(script, true)
				link := operation.prepare(s)
				time.Sleep(time.Second)
				s.crash(s.machines[0])
				s.removeVersion(link())
				time.Sleep(time.Minute)
				if paths := listShardFiles(s.machines[1]); len(paths) > 0 {
					t.Errorf("expected no shard file after the removal, actual %q", paths)
				}
			})
		})
	}
}
