package cli

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"shardwalk/internal/config"
)

func TestWrittenNamesOutlastAChangeOfHosts(t *testing.T) {
	path := filepath.Join(t.TempDir(), config.ClusterFileName)
	options := initOptions{clusterPath: path, hosts: []string{"Store{1..2}"}, gateways: []string{"fd00::1"}, disks: []string{"/disk"}, cacheDir: "/cache", setSize: 1, basePort: config.DefaultS3Port, usesPlainHTTP: true}
	if err := initializeCluster(io.Discard, &options, true); err != nil {
		t.Fatal(err)
	}
	if err := appendHosts(io.Discard, path, []string{"store3"}, nil, []string{"/disk"}, ""); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, regexp.MustCompile(`(?im)^host = "store`).ReplaceAll(content, []byte(`host = "moved`)), 0o600)
	}
	cluster, loadErr := config.Load(path)
	if err != nil || loadErr != nil {
		t.Fatal(err, loadErr)
	}
	var actual []string
	for _, node := range cluster.Nodes {
		actual = append(actual, node.Name+" "+node.Host)
	}
	if expected := []string{"store1 moved1", "store2 moved2", "fd00::1 fd00::1", "store3 moved3"}; !slices.Equal(actual, expected) {
		t.Errorf("expected the names and hosts %q, actual %q", expected, actual)
	}
}

func TestMachineFindsItsNodeByNameOrHost(t *testing.T) {
	nodes := []config.Node{{Name: "a", Host: "b"}, {Name: "b", Host: "c.example.test"}, {Name: "d.east", Host: "10.0.0.1"}, {Name: "d.west", Host: "10.0.0.2"}}
	for hostName, expected := range map[string]int{"A": 0, "a.example.test": 0, "c": 1, "d.west": 3, "b": -1, "d": -1, "e": -1} {
		if index, err := findNodeOfMachine(nodes, hostName); (err != nil) != (expected < 0) || err == nil && int(index) != expected {
			t.Errorf("host name %q: expected node %d (-1 is an error), actual %d and error %v", hostName, expected, index, err)
		}
	}
}

func TestMachineWithAGatewayFindsTheNodeThatIsNamedAfterIt(t *testing.T) {
	nodes := []config.Node{{Name: "gateway", Host: "a.example.test"}, {Name: "a.example.test", Host: "a.example.test"}}
	for _, hostName := range []string{"a", "a.example.test"} {
		if index, err := findNodeOfMachine(nodes, hostName); err != nil || index != 1 {
			t.Errorf("host name %q: expected node 1, actual %d and error %v", hostName, index, err)
		}
	}
}
