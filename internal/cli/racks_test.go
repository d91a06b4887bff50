package cli

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/config"
)

func countMaxDisksPerRack(cluster *config.Cluster) (maxCount int) {
	for _, set := range cluster.Layout.GetPlacement().Sets {
		counts := map[string]int{}
		for _, location := range set.Disks {
			rack := cluster.Nodes[location.Node].Rack
			counts[rack]++
			maxCount = max(maxCount, counts[rack])
		}
	}
	return maxCount
}

// With whole groups of nodes, a safe order exists exactly if no rack has more than a quarter of the nodes.
func TestInitOrdersUnevenRacks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		nodeCount := 16 * (1 + random.IntN(5))
		var sizes []int
		var values []string
		for remaining := nodeCount; remaining > 0; remaining -= sizes[len(sizes)-1] {
			size := min(remaining, nodeCount/4+1-random.IntN(nodeCount/8+2))
			sizes, values = append(sizes, size), append(values, fmt.Sprintf("r%d=r%[1]d-h{1..%d}", len(sizes), size))
		}
		path := filepath.Join(t.TempDir(), config.ClusterFileName)
		arguments := "init --plain-http --disks /mnt/d{1..2} --racks " + strings.Join(values, ",") + " --cluster " + path
		isPossible := slices.Max(sizes) <= nodeCount/4
		if status, _, stderr := runCommand(arguments); (status == 0) != isPossible || !isPossible && !strings.Contains(stderr, "--accept-rack-risk") {
			t.Fatalf("rack sizes %v: exit status %d, %s", sizes, status, stderr)
		}
		if !isPossible {
			runCommand(arguments + " --accept-rack-risk")
		}
		cluster, err := config.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		groupCount := nodeCount / 16
		if actual, expected := countMaxDisksPerRack(cluster), (slices.Max(sizes)+groupCount-1)/groupCount; actual != expected {
			t.Errorf("rack sizes %v: expected at most %d disks of a set in a rack, actual %d", sizes, expected, actual)
		}
		for _, node := range cluster.Nodes {
			if !strings.HasPrefix(node.Host, node.Rack+"-") {
				t.Fatalf("host %s is in rack %s", node.Host, node.Rack)
			}
		}
	}
}

func TestInitAndAddWriteRacks(t *testing.T) {
	for _, nodeCount := range []int{4, 8, 20, 28, 48} {
		path := filepath.Join(t.TempDir(), config.ClusterFileName)
		_, stdout, stderr := runCommand(fmt.Sprintf("init --plain-http --hosts h{1..%d} --gateways g --racks 4 --disks /mnt/d{1..8} --cluster %s", nodeCount, path))
		if !strings.Contains(stdout, "Racks that may fail: 1") {
			t.Fatalf("%d nodes: %s%s", nodeCount, stdout, stderr)
		}
		if _, _, stderr := runCommand("cluster add --hosts n{1..2} --disks /mnt/d --cluster " + path); !strings.Contains(stderr, "pass --racks") {
			t.Errorf("expected a refusal of nodes without a rack, actual %q", stderr)
		}
		runCommand("cluster add --racks rack1=n1,new=n2 --disks /mnt/d --cluster " + path)
		cluster, err := config.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if actual := fmt.Sprint(countMaxDisksPerRack(cluster), cluster.ListRacks()[nodeCount:]); actual != "4 [ rack1 new]" {
			t.Errorf("%d nodes: actual disks of a set in a rack, and racks of the gateway and the added nodes: %s", nodeCount, actual)
		}
	}
}

// One rack under two names counts as two, which overstates the safety.
func TestAddDoesNotInventRacks(t *testing.T) {
	for _, test := range []struct{ initialRacks, addedRacks, expected string }{
		{"a,b,c,d", "4", "--racks 4 stands for rack1 to rack4, but the cluster has the racks a, b, c, d"},
		{"1,2,3,4", "2", "--racks 2 stands for rack1 to rack2"},
		{"4", "2", "--racks 2 stands for rack1 to rack2"},
		{"4", "4", "Rack rack1: n1\n"},
		{"a,b,c,d", "A,bb", "Rack A: n1, n2\nRack bb (new): n3, n4\n"},
	} {
		path := filepath.Join(t.TempDir(), config.ClusterFileName)
		runCommand("init --plain-http --hosts h{1..4} --disks /mnt/d --racks " + test.initialRacks + " --cluster " + path)
		if _, stdout, stderr := runCommand("cluster add --hosts n{1..4} --disks /mnt/d --racks " + test.addedRacks + " --cluster " + path); !strings.Contains(stdout+stderr, test.expected) {
			t.Errorf("%+v: actual output %q", test, stdout+stderr)
		}
	}
}

// An unset shell variable must not create a cluster without racks.
func TestInitRefusesEmptyRacks(t *testing.T) {
	path := filepath.Join(t.TempDir(), config.ClusterFileName)
	if status, _, stderr := runCommand("init --plain-http --hosts h{1..4} --disks /mnt/d --racks= --cluster " + path); status == 0 || !strings.Contains(stderr, "--racks is empty") {
		t.Errorf("expected a refusal, actual exit status %d, %q", status, stderr)
	}
}
