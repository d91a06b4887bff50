package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMemoryDefaultsGrowWithTheMachineUnlessOneIsSet(t *testing.T) {
	for name, testCase := range map[string]struct {
		machineBytes ByteSize
		host, line   string
		overrides    Overrides
		expected     [3]ByteSize
	}{
		"unknown machine": {0, "a", "", nil, [3]ByteSize{1536, 512, 256}},
		"16 GiB":          {16 * GiB, "a", "", nil, [3]ByteSize{6144, 1024, 512}},
		"1 TiB":           {1024 * GiB, "a", "", nil, [3]ByteSize{24576, 2048, 1024}},
		"shared machine":  {32 * GiB, "shared", "", nil, [3]ByteSize{6144, 1024, 512}},
		"set in the file": {16 * GiB, "a", `memory_limit_bytes = "1536MiB"`, nil, [3]ByteSize{1536, 512, 256}},
		"set by a flag":   {16 * GiB, "a", "", Overrides{"storage.disk_cache_bytes": "256MiB"}, [3]ByteSize{1536, 512, 256}},
	} {
		var entries []NodeEntry
		for _, host := range []string{"a", "b", "c", "d"} {
			entry := NewNodeEntry(host, "/cache", []string{"/disk"})
			entries = append(entries, entry)
		}
		path := filepath.Join(t.TempDir(), "cluster.toml")
		text := strings.Replace(string(NewFile(4, 1, entries).Format()), "[runtime]\n", "[runtime]\n"+testCase.line+"\n", 1)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		cluster, err := Load(path)
		if err == nil {
			err = cluster.ApplyOverrides(testCase.overrides)
		}
		if err != nil {
			t.Fatal(err)
		}
		cluster.Nodes[2].Host, cluster.Nodes[3].Host = "shared", "shared"
		cluster.ScaleMemory(uint64(testCase.machineBytes), testCase.host)
		actual := [3]ByteSize{cluster.Runtime.MemoryLimitBytes / MiB, cluster.Listing.MemoryCacheBytes / MiB, cluster.Storage.DiskCacheBytes / MiB}
		if actual != testCase.expected {
			t.Errorf("%s: the limit and the caches have %d MiB, expected %d", name, actual, testCase.expected)
		}
	}
}
