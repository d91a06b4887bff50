package statedir

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/disk"
)

// newNode returns an entry for node 0 whose disk is formatted. An empty diskName makes it a gateway.
func (m *machine) newNode(host, cacheName, diskName string) config.Node {
	node := config.Node{Name: "current", Host: host, CacheDir: filepath.Join(m.root, cacheName)}
	if diskName != "" {
		node.Disks = []string{filepath.Join(m.root, diskName)}
		m.requireNoError(disk.FormatWithTable(vfs.Default, node.Disks[0], m.cluster.ClusterID, layout.DiskID{}, nil))
	}
	return node
}

// startAs starts node 0 with the entry node.
func (m *machine) startAs(node config.Node) string {
	m.Helper()
	*m.node = node
	return m.startNode(0)
}

func TestDrillWithItsOwnCacheDirectoryIsRefused(t *testing.T) {
	m := newMachine(t)
	original := m.newNode("a", "cache", "disk")
	m.writeFile(m.startAs(original), markName, "original")
	*m.node = m.newNode("b", "drill-cache", "restored")
	m.assertRefused(errOtherCopy.Error(), original.Disks[0])
	m.node.StateDir = m.root + "/drill-state"
	m.assertFiles(m.startNode(0), nil)
	m.assertFiles(m.startAs(original), map[string]string{markName: "original"})
}

// Nothing tells this drill from a restore to other hosts and disk paths, which must keep the revocations.
func TestOriginalIsRefusedAfterADrillWithItsCacheDirectory(t *testing.T) {
	m := newMachine(t)
	original, drill := m.newNode("a", "cache", "disk"), m.newNode("b", "cache", "restored")
	m.writeFile(m.startAs(original), RevocationFileName, "original")
	m.startAs(drill)
	path := m.startAs(drill)
	m.assertFiles(path, map[string]string{RevocationFileName: "original"})
	m.requireNoError(os.RemoveAll(drill.Disks[0]))
	*m.node = original
	m.assertRefused(errOtherCopy.Error(), drill.Disks[0], usageFileName)
	m.requireNoError(os.Remove(filepath.Join(path, usageFileName)))
	m.startAs(original)
}

func TestMovedNodeKeepsItsState(t *testing.T) {
	for name, moveNode := range map[string]func(m *machine, original config.Node){
		"other disk paths and back": func(m *machine, original config.Node) {
			m.startAs(m.newNode("a", "cache", "other"))
			*m.node = original
		},
		"one disk path stays": func(m *machine, original config.Node) {
			*m.node = m.newNode("b", "other-cache", "other")
			m.node.Disks = append(m.node.Disks, original.Disks[0])
		},
		"former disk is set aside": func(m *machine, original config.Node) {
			m.requireNoError(os.Rename(original.Disks[0], original.Disks[0]+".old"))
			m.requireNoError(os.Mkdir(original.Disks[0], 0o700))
			*m.node = m.newNode("b", "other-cache", "other")
		},
		"alias of the disk": func(m *machine, original config.Node) {
			m.requireNoError(os.Symlink(original.Disks[0], m.root+"/alias"))
			m.node.Host, m.node.CacheDir, m.node.Disks = "b", "/other", []string{m.root + "/alias"}
		},
		"copy with the state directory": func(m *machine, _ config.Node) {
			*m.node = m.newNode("a", "copy/cache", "copy/disk")
			m.node.StateDir = m.root + "/copy/state"
			m.requireNoError(os.CopyFS(m.node.StateDir, os.DirFS(m.root+"/state")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			original := m.newNode("a", "cache", "disk")
			m.writeFile(m.startAs(original), markName, "mark")
			moveNode(m, original)
			m.assertFiles(m.startNode(0), map[string]string{markName: "mark"})
		})
	}
}

func TestGatewayOfADrillKeepsNoState(t *testing.T) {
	m := newMachine(t)
	path := m.startAs(m.newNode("a", "cache", ""))
	for _, test := range []struct{ host, cacheName, expectedPath string }{{"b", "drill-cache", ""}, {"b", "cache", path}, {"b", "other-cache", path}} {
		if actual := m.startAs(m.newNode(test.host, test.cacheName, "")); actual != test.expectedPath {
			t.Errorf("%+v: actual path %q", test, actual)
		}
	}
}

// The original still runs an earlier release, and the drill rehearses its upgrade.
func TestUpgradeDoesNotTakeTheStateOfItsDrill(t *testing.T) {
	for _, drillName := range []string{"current", "drill"} {
		m := newMachine(t)
		original, drill := m.newNode("a", "cache", "disk"), m.newNode("b", "drill-cache", "restored")
		mountName := getMountRecordName(original.Disks[0])
		m.writeFile("state/current", mountName, "original")
		m.writeFile("cache", markName, "original")
		drill.Name = drillName
		path := m.startAs(drill)
		m.writeFile(path, markName, "drill")
		m.requireNoError(os.RemoveAll(drill.Disks[0]))
		*m.node = original
		m.assertRefused(errOtherCopy.Error())
		m.requireNoError(os.RemoveAll(path))
		m.assertFiles(m.startNode(0), map[string]string{mountName: "original", markName: "original"})
	}
}

// Two clusters have a node of the same name on this machine. Release 0.3.2 has recorded the one that started last.
func TestClustersThatSharedADirectoryBothKeepTheirState(t *testing.T) {
	for _, owner := range []string{"", clusterID, "01" + clusterID[2:]} {
		m, expected := newMachine(t), map[string]string{getMountRecordName("/disk0"): "/", getMountRecordName("/disk1"): "/"}
		if owner != "" {
			expected[ownerFileName] = owner + " 0 /cache\n"
		}
		for name, content := range expected {
			m.writeFile("state/current", name, content)
		}
		for id := range byte(2) {
			m.cluster.ClusterID[0], m.node.Disks = id, []string{fmt.Sprint("/disk", id)}
			m.assertFiles(m.startNode(0), expected)
		}
	}
}
