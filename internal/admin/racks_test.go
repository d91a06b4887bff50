package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
)

// buildRackStatus describes a 6 + 2 set on 8 nodes. files has the racks that the first nodes report, one letter for each node.
func buildRackStatus(t *testing.T, files []string, downNodes ...int) *Status {
	cluster, err := config.NewFile(8, 2, []config.NodeEntry{config.NewNodeEntry("n{0..7}", "/cache", []string{"/disk"})}).Resolve("/")
	if err != nil {
		t.Fatal(err)
	}
	reports := make([]nodeReport, 8)
	for index := range reports {
		if !slices.Contains(downNodes, index) {
			reports[index].Disks = []DiskStatus{{Index: layout.DiskIndex(index), State: DiskHealthy}}
		}
		if index < len(files) {
			reports[index].Racks = layout.Racks(strings.Split(files[index], "")).Normalize()
		}
	}
	return buildStatus(cluster, reports)
}

func TestStatusCountsTheRacksThatMayFail(t *testing.T) {
	if racks := buildRackStatus(t, nil).Racks; racks != nil {
		t.Errorf("expected no racks, actual %+v", racks)
	}
	for _, test := range []struct {
		files     []string
		downNodes []int
		expected  string
	}{
		{[]string{"abcdabcd"}, nil, "1 1 "},
		{[]string{"abcdefgh"}, nil, "2 2 "},
		{[]string{"abcdefgh"}, []int{0}, "1 2 2 once all disks are healthy"},
		{[]string{"abcdabcd"}, []int{0}, "0 1 1 once"},
		{[]string{"abcdabcd"}, []int{0, 1, 2, 3, 4, 5, 6, 7}, "0 1 1 once"},
		{[]string{"abcdabca"}, nil, `0 0 rack a holds 3 disks of set 0, which may lose only 2; run "shardwalk cluster balance"`},
		{[]string{"", "abcd", "ABCDABCD"}, nil, "1 1 "},
		{[]string{"abcdabc"}, nil, "n7 has no rack"},
		{[]string{"abcdabcd", "xbcdxbcd"}, nil, "n0 is in rack a according to the cluster file of n0, but in rack x according to the cluster file of n1"},
	} {
		racks := buildRackStatus(t, test.files, test.downNodes...).Racks
		actual := racks.Detail
		if racks.FaultTolerance != nil {
			actual = fmt.Sprint(*racks.FaultTolerance, *racks.LayoutTolerance, " ", racks.Detail)
		}
		if !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%+v: actual %q", test, actual)
		}
	}
}

func TestChecksTakeRacks(t *testing.T) {
	for _, test := range []struct {
		files           []string
		downNodes       []int
		names, expected string
	}{
		{[]string{"abcdabcd"}, nil, "A", "<nil>"},
		{[]string{"abcdabcd"}, []int{0}, "a n4", "<nil>"},
		{[]string{"abcdabcd"}, nil, "a n1", "it is not safe to stop a, n1: set 0 would have 5 healthy disks"},
		{[]string{"abcdabcd"}, []int{1}, "a", "it is not safe to stop a: set 0 would have 5"},
		{[]string{"abcdabcd"}, nil, "e", "the cluster has no node named"},
		{nil, nil, "a", "the cluster has no node named"},
		// A renamed rack has both names, and a node whose rack is in doubt counts for both.
		{[]string{"abcdabcd", "xbcdxbcd"}, nil, "x a", "<nil>"},
		{[]string{"abcdabcd", "abcdbacd"}, nil, "a", "it is not safe"},
		{[]string{"abcdabc"}, nil, "d", "n7 has no rack, so it may be in d"},
		{[]string{"abcdabc"}, nil, "n7", "<nil>"},
	} {
		if actual := fmt.Sprint(buildRackStatus(t, test.files, test.downNodes...).CheckSafeToStop(strings.Fields(test.names))); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%+v: actual %q", test, actual)
		}
	}
	if status := buildRackStatus(t, []string{"abcdabcd"}, 4); status.CheckRejoined([]string{"a"}) == nil || status.CheckRejoined([]string{"b"}) != nil {
		t.Error("expected only rack b to have rejoined")
	}
}

// The operator has recorded that n5 moved to rack a, and has not restarted the nodes yet.
func TestChecksCountTheRacksOfTheCommandsClusterFile(t *testing.T) {
	var entries []config.NodeEntry
	for index, rack := range "abcdaacd" {
		entries = append(entries, config.NewNodeEntry(fmt.Sprint("n", index), "/cache", []string{"/disk"}))
		entries[index].Rack = string(rack)
	}
	cluster, err := config.NewFile(8, 2, entries).Resolve("/")
	if err != nil {
		t.Fatal(err)
	}
	for _, files := range [][]string{{"abcdabcd"}, {"Abcdabcd", "xbcdxbcd"}, nil} {
		status := buildRackStatus(t, files)
		status.AddCommandRacks(cluster)
		if err := status.CheckSafeToStop([]string{"a"}); !strings.Contains(fmt.Sprint(err), "would have 5 healthy disks") {
			t.Errorf("files=%q: expected rack a to have 3 nodes, actual error %v", files, err)
		}
		if err := status.CheckSafeToStop([]string{"c"}); err != nil || status.Racks.FaultTolerance != nil {
			t.Errorf("files=%q: expected rack c to be safe to stop and no tolerance, actual error %v, racks %+v", files, err, status.Racks)
		}
	}
}
