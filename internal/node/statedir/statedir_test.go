package statedir

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/disk"
)

const (
	clusterID     = "00000000000000000000000000000000"
	markName      = "synced-" + clusterID + "-0-0"
	successorName = "placement-" + clusterID + "-supersedes-7.json.gz"
)

// machine has the files of one machine. It runs node 0 of a cluster of two.
type machine struct {
	*testing.T
	root    string
	cluster *config.Cluster
	node    *config.Node
}

func newMachine(t *testing.T) *machine {
	t.Setenv("STATE_DIRECTORY", "")
	root := t.TempDir()
	cluster := &config.Cluster{File: config.File{SecretsFile: root + "/secrets.toml"}, Nodes: []config.Node{
		{Name: "current", CacheDir: root + "/cache", Disks: []string{"/disk"}}, {Name: "peer", CacheDir: root + "/cache", Disks: []string{"/disk"}},
	}}
	return &machine{T: t, root: root, cluster: cluster, node: &cluster.Nodes[0]}
}

func (m *machine) requireNoError(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *machine) writeFile(directory, name, content string) {
	m.Helper()
	directory = filepath.Join(m.root, strings.TrimPrefix(directory, m.root))
	m.requireNoError(errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600)))
}

func getMountRecordName(diskPath string) string { return disk.GetMountRecordPath("", diskPath) }

func (m *machine) open(index layout.NodeIndex) (*Directory, error) {
	return Open(m.cluster, index, slog.New(slog.DiscardHandler))
}

// startNode opens and closes the state directory of a node, and returns its path.
func (m *machine) startNode(index layout.NodeIndex) string {
	m.Helper()
	opened, err := m.open(index)
	m.requireNoError(err)
	opened.Close()
	return opened.Path
}

func (m *machine) assertRefused(expected ...string) {
	m.Helper()
	_, err := m.open(0)
	for _, text := range append(expected, "state_dir") {
		if err == nil || !strings.Contains(err.Error(), text) {
			m.Errorf("expected an error with %q, actual %v", text, err)
		}
	}
}

func (m *machine) assertFiles(directory string, expected map[string]string) {
	m.Helper()
	names, err := listFiles(directory, func(name string) bool { return name != usageFileName })
	m.requireNoError(err)
	actual := map[string]string{}
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(directory, name))
		m.requireNoError(err)
		actual[name] = string(content)
	}
	if !maps.Equal(actual, expected) {
		m.Errorf("%s: expected the files %v, actual %v", directory, expected, actual)
	}
}

func TestStateOutlastsAChangeOfNameAndAllPaths(t *testing.T) {
	m := newMachine(t)
	m.writeFile(m.startNode(0), RevocationFileName, "first")
	m.writeFile(m.startNode(1), RevocationFileName, "second")
	m.cluster.Nodes[1].Name = m.node.Name
	*m.node = config.Node{Name: "peer", CacheDir: "/other", Disks: []string{"/restored"}}
	m.assertFiles(m.startNode(0), map[string]string{RevocationFileName: "first"})
	m.assertFiles(m.startNode(1), map[string]string{RevocationFileName: "second"})
}

func TestOnlyAFirstNodeInheritsTheRevocationsOfAnotherIndex(t *testing.T) {
	for _, test := range []struct {
		node     config.Node
		expected map[string]string
	}{
		{config.Node{Disks: []string{"/disk"}}, map[string]string{RevocationFileName: "revoked"}},
		{config.Node{Disks: []string{"/disk"}, IsAdded: true}, nil},
		{config.Node{}, nil},
	} {
		m := newMachine(t)
		m.writeFile(m.startNode(0), RevocationFileName, "revoked")
		test.node.Name, test.node.CacheDir = m.node.Name, m.node.CacheDir
		m.cluster.Nodes[1] = test.node
		m.assertFiles(m.startNode(1), test.expected)
	}
}

func TestUnusableStateDirectoryStopsOnlyAStorageNode(t *testing.T) {
	m := newMachine(t)
	m.node.StateDir = filepath.Join(os.DevNull, "state")
	m.assertRefused(m.node.StateDir)
	m.node.Disks = nil
	m.startNode(0)
}

func TestStateDirectoryInTheCacheDirectoryIsRefused(t *testing.T) {
	m := newMachine(t)
	t.Setenv("STATE_DIRECTORY", m.node.CacheDir)
	m.assertRefused("is inside " + m.node.CacheDir)
}

func TestRunningNodeExcludesACopyOnItsMachine(t *testing.T) {
	m := newMachine(t)
	running, err := m.open(0)
	m.requireNoError(err)
	defer running.Close()
	m.assertRefused(errLocked.Error())
}
