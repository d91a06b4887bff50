package config

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func TestRacksChangeNeitherTheTableNorTheChecksum(t *testing.T) {
	plain, err := loadText(t, t.TempDir(), exampleFile)
	if err != nil || plain.ListRacks() != nil {
		t.Fatalf("expected no racks, error %v", err)
	}
	text := strings.Replace(exampleFile, `host = "store{01..48}"`, `host = "store{01..04}"
rack = "Rack{1..4}"
disks = ["/mnt/disk{1..8}/data"]
cache_dir = "/var/cache/shardwalk"
[[nodes]]
host = "store{05..48}"
RACK = "rack2"`, 1)
	cluster, err := loadText(t, t.TempDir(), text)
	if err != nil {
		t.Fatal(err)
	}
	racks := cluster.ListRacks()
	if actual, expected := fmt.Sprint(racks[:6], racks[47:]), "[Rack1 Rack2 Rack3 Rack4 Rack2 Rack2] [Rack2 ]"; actual != expected {
		t.Errorf("expected racks %s, actual %s", expected, actual)
	}
	if cluster.ComputeLayoutChecksum() != plain.ComputeLayoutChecksum() || !reflect.DeepEqual(cluster.Layout.GetPlacement().Table, plain.Layout.GetPlacement().Table) {
		t.Error("the racks changed the layout checksum or table version 0")
	}
}

func TestInvalidRacksAreRefused(t *testing.T) {
	const host = `host = "store{01..48}"`
	for replacement, expected := range map[string]string{
		host + "\nrack = \"rack{1..4}\"": ":9: nodes.0.rack: 4 racks for 48 hosts",
		host + "\nrack = \"row 1\"":      `"row 1" is not a rack name`,
		"host = \"first\"\nrack = 7\ndisks = [\"/d{1..8}\"]\ncache_dir = \"/c\"\n[[nodes]]\nhost = \"store{02..48}\"": "store{02..48} has no rack, but first has one",
	} {
		if _, err := loadText(t, t.TempDir(), strings.Replace(exampleFile, host, replacement, 1)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}

func TestAssignRacks(t *testing.T) {
	for _, test := range []struct{ hosts, racks, expected string }{
		{"h{1..4}", "2", "[{h1 rack1} {h2 rack1} {h3 rack2} {h4 rack2}]"},
		{"h{1..4}", "a,b", "[{h1 a} {h2 a} {h3 b} {h4 b}]"},
		{"h{1..3}", "a,b,a", "[{h1 a} {h2 b} {h3 a}]"},
		{"", "a=h{1..2},h7, b = h3", "[{h1 a} {h2 a} {h7 a} {h3 b}]"},
		{"h{1..2}", "a=h2,b=h1", "[{h2 a} {h1 b}]"},
		{"h{1..3}", "a=h2,b=h1", "other hosts than --hosts"},
		{"h{1..3}", "a,b", "3 --hosts do not divide into 2 --racks"},
		{"", "4", "0 --hosts do not divide"},
		{"h1", "0", "expected at least 1"},
		{"", "=h1", "not a rack name"},
	} {
		assigned, err := AssignRacks(strings.Fields(test.hosts), strings.Split(test.racks, ","))
		if actual := fmt.Sprint(assigned, err); !strings.Contains(actual, test.expected) {
			t.Errorf("--hosts %q --racks %q: expected %s, actual %s", test.hosts, test.racks, test.expected, actual)
		}
	}
}
