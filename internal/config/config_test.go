package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const exampleFile = `format_version = 1
cluster_id = "000102030405060708090a0b0c0d0e0f"
placement_seed = "0102030405060708"
set_size = 16 # 12 + 4
parity = 4

[[nodes]]
host = "store{01..48}"
disks = ["/mnt/disk{1..8}/data"]
cache_dir = "/var/cache/shardwalk"

[[nodes]]
host = "gateway"
disks = []
cache_dir = "/var/cache/shardwalk"
s3_port = 443

[listing]
memory_cache_bytes = "64 MiB"

[maintenance]
purge_interval = "90s"
`

func loadText(t *testing.T, directory, text string) (*Cluster, error) {
	t.Helper()
	path := filepath.Join(directory, ClusterFileName)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadExpandsNodes(t *testing.T) {
	directory := t.TempDir()
	cluster, err := loadText(t, directory, exampleFile)
	if err != nil {
		t.Fatal(err)
	}
	actual := fmt.Sprintln(len(cluster.Nodes), cluster.Layout.GetPlacement().SetCount(), cluster.Nodes[8].Name, cluster.Nodes[8].Disks[7],
		cluster.GetEndpoint(48), len(cluster.Nodes[48].Disks), cluster.Nodes[0].GetListenAddress(1))
	if expected := "49 24 store09 /mnt/disk8/data http://gateway:443 0 :1\n"; actual != expected {
		t.Errorf("expected %q, actual %q", expected, actual)
	}
	if cluster.Listing.MemoryCacheBytes != 64*MiB || cluster.Maintenance.PurgeInterval != 90*time.Second ||
		cluster.Storage != GetDefaultSettings().Storage || cluster.SecretsFile != filepath.Join(directory, SecretsFileName) {
		t.Errorf("unexpected settings: %+v", cluster.File)
	}
}

func TestLoadAcceptsEditorVariants(t *testing.T) {
	directory := t.TempDir()
	expected, err := loadText(t, directory, exampleFile)
	if err != nil {
		t.Fatal(err)
	}
	windowsText := strings.ReplaceAll(exampleFile, "\n", "\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"CRLF":             windowsText,
		"CR":               strings.ReplaceAll(exampleFile, "\n", "\r"),
		"byte order mark":  "\ufeff" + exampleFile,
		"UTF-16":           utf16Text,
		"no final newline": strings.TrimSpace(exampleFile),
		"key case":         strings.NewReplacer("parity", "Parity", "[listing]", "[LISTING]", "[[nodes]]", "[[Nodes]]").Replace(exampleFile),
		"formatted":        string((&File{expected.ClusterID, expected.PlacementSeed, 16, 4, "", SecretsFileName, expected.NodeEntries, expected.Settings}).Format()),
	} {
		actual, err := loadText(t, directory, text)
		if err != nil || !reflect.DeepEqual(actual.File, expected.File) || !reflect.DeepEqual(actual.Nodes, expected.Nodes) ||
			!reflect.DeepEqual(actual.Layout.GetPlacement().Table, expected.Layout.GetPlacement().Table) {
			t.Errorf("%s: result differs from that of the plain file: error=%v", name, err)
		}
	}
}

func TestLoadNamesLineAndFix(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"parity = 4", "parity = 6", "cluster.toml:4: set_size: set size 16 must exceed 3 times the parity 6"},
		{"parity = 4", "parity = four", "cluster.toml:5: invalid TOML"},
		{"parity = 4", "parity = 4\nparity = 3", "cluster.toml:6: invalid TOML"},
		{"parity = 4", "parity =\u00a04", "cluster.toml:5: invalid TOML: replace the line's no-break spaces"},
		{"parity = 4", "parity = [4]", "cluster.toml:5: parity: expected a single value"},
		{"parity = 4", "", "parity: this required key is missing"},
		{"parity = 4", "parity = 4\nforce_walk = true", "cluster.toml:6: force_walk: unknown key: move it under [listing]"},
		{"format_version = 1", "format_version = 2\nnew_key = 1", "cluster.toml:1: format_version: this release reads version 1, not 2"},
		{`"0102030405060708"`, `"0102"`, "cluster.toml:3: placement_seed: expected the 16 hexadecimal digits"},
		{"{01..48}", "{01-48}", `cluster.toml:8: nodes.0.host: "store{01-48}" has a malformed range: write it as {first..last}`},
		{`"gateway"`, `"gateway{1..9999}"`, "nodes.1.host: the cluster has more than 10000 nodes"},
		{`"gateway"`, `"store07"`, `cluster.toml:13: nodes.1.host: node "store07" is listed twice`},
		{`"gateway"`, `"http://gateway:9000"`, "cluster.toml:13: nodes.1.host: \"http://gateway:9000\" is not a host name"},
		{"disks = []", `disks = ["/a"]`, "cluster.toml:14: nodes.1.disks: 1 disks, but earlier nodes have 8"},
		{"disks = []\n", "", "cluster.toml:12: nodes.1.disks: this required key is missing"},
		{"s3_port = 443", "s3_port = 9001", `cluster.toml:12: nodes.1.rpc_port: node "gateway" already uses gateway:9001`},
		{"s3_port = 443", "s3_port = 70000", "cluster.toml:16: nodes.1.s3_port: port 70000 is outside"},
		{"s3_port = 443", "port = 443", "cluster.toml:16: nodes.1.port: unknown key: the valid keys here are host, name"},
		{"cache_dir", "state_dir = '/var/cache/shardwalk/state'\ncache_dir", "cluster.toml:10: nodes.0.state_dir: /var/cache/shardwalk/state is inside /var/cache/shardwalk"},
		{"/var/cache/shardwalk", "/mnt/disk3", "cluster.toml:10: nodes.0.cache_dir: /mnt/disk3 equals, contains or is inside"},
		{"/var/cache/shardwalk", "/mnt/disk3/data/cache", "cluster.toml:10: nodes.0.cache_dir:"},
		{"/data", "/d\xe9ta", "cluster.toml:9: nodes.0.disks: the value is not valid UTF-8"},
		{"memory_cache_bytes", "memory_cache", "cluster.toml:19: listing.memory_cache: unknown key: the valid keys here are memory_cache_bytes"},
		{"64 MiB", "1,5GiB", `cluster.toml:19: listing.memory_cache_bytes: "1,5GiB" is not a size`},
		{"64 MiB", "64GiB", "raise the limit or shrink a cache"},
		{`"90s"`, "90", `cluster.toml:22: maintenance.purge_interval: "90" is not a positive duration`},
		{"[maintenance]", "[s3]\ntls_key_file = 'key'\n[maintenance]", "cluster.toml:22: s3.tls_key_file: set s3.tls_certificate_file too"},
	} {
		_, err := loadText(t, t.TempDir(), strings.Replace(exampleFile, test.original, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("replacement %q: expected an error with %q, actual %v", test.replacement, test.expected, err)
		}
	}
}

func TestLayoutChecksumDetectsPlacementChanges(t *testing.T) {
	directory := t.TempDir()
	file := NewFile(8, 2, []NodeEntry{NewNodeEntry("store{1..8}", "/cache", []string{"/disk{1..2}"})})
	if _, err := file.CreateFiles(filepath.Join(directory, ClusterFileName), func(*Cluster) error { return nil }); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		replacements []string
		isRefused    bool
	}{
		{[]string{"parity = 2", "parity = 1"}, true},
		{[]string{"set_size = 8", "set_size = 16"}, true},
		{[]string{fmt.Sprintf("%x", file.PlacementSeed), "0000000000000000"}, true},
		{[]string{"{1..8}", "{1..16}"}, true},
		{[]string{"{1..8}", "{1..4}", "{1..2}", "{1..4}"}, true},
		{[]string{"store{", "host{", "/disk", "/mnt/disk", "s3_port = 9000", "s3_port = 443"}, false},
		{[]string{"[s3]", "[[nodes]]\nhost = 'gateway'\ndisks = []\ncache_dir = '/cache'\n[s3]"}, false},
	} {
		_, err := loadText(t, directory, strings.NewReplacer(test.replacements...).Replace(string(file.Format())))
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "layout_checksum") {
			t.Errorf("replacements %q: isRefused=%v, actual error %v", test.replacements, test.isRefused, err)
		}
	}
}

// The table of settings in the manual must match GetFields.
func TestSettingsAreDocumented(t *testing.T) {
	manual, err := os.ReadFile("../../docs/reference/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	settings := GetDefaultSettings()
	for _, field := range settings.GetFields() {
		if row := fmt.Sprintf("| `%s` | `%s` |", field.Key, field.formatTOML()); !strings.Contains(string(manual), row) {
			t.Errorf("docs/reference/configuration.md lacks the row: %s %s |", row, field.Help)
		}
	}
}

func TestExpandRanges(t *testing.T) {
	for pattern, expected := range map[string][]string{
		"plain":           {"plain"},
		"n{08..11}":       {"n08", "n09", "n10", "n11"},
		"n{9...10}.lan":   {"n9.lan", "n10.lan"},
		"{0..1}-{9..10}":  {"0-9", "0-10", "1-9", "1-10"},
		"n{2..1}":         nil,
		"n{1..2":          nil,
		"n{a..b}":         nil,
		"{1..999}{1..99}": nil,
	} {
		actual, err := ExpandRanges(pattern)
		if !slices.Equal(actual, expected) || (err != nil) != (expected == nil) {
			t.Errorf("pattern %q: expected %q, actual %q, error=%v", pattern, expected, actual, err)
		}
	}
}

func TestChooseSetSize(t *testing.T) {
	for _, test := range []struct{ nodeCount, disksPerNode, expected int }{
		{48, 8, 16}, {4, 2, 8}, {1, 1, 1}, {1, 12, 12}, {5, 4, 10}, {6, 2, 12}, {5, 3, 15}, {2, 1, 16},
	} {
		if actual := ChooseSetSize(test.nodeCount, test.disksPerNode); actual != test.expected {
			t.Errorf("%+v: actual %d", test, actual)
		}
	}
}

func TestSecretsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), ClusterFileName)
	file := NewFile(1, 0, []NodeEntry{NewNodeEntry("localhost", "cache", []string{"disk"})})
	skipPreparation := func(*Cluster) error { return nil }
	cluster, err := file.CreateFiles(path, skipPreparation)
	if err != nil {
		t.Fatal(err)
	}
	secrets, err := LoadSecrets(cluster.SecretsFile)
	if err != nil {
		t.Fatal(err)
	}
	if secrets.DeriveKey(PurposeRPC) == secrets.DeriveKey(PurposeToken) || secrets.DeriveKey(PurposeRPC) == GenerateSecrets().DeriveKey(PurposeRPC) {
		t.Error("derived keys must depend on the purpose and the cluster secret")
	}
	if text := fmt.Sprintf("%v %+v", secrets, secrets); strings.Contains(text, secrets.RootSecretKey) {
		t.Error("formatting Secrets reveals the root secret key")
	}
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if _, err := file.CreateFiles(path, skipPreparation); err == nil {
		t.Error("CreateFiles replaced an existing secrets file")
	}
	if err := os.Chmod(cluster.SecretsFile, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadSecrets(cluster.SecretsFile); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("expected a refusal of mode 0640, actual %v", err)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(exampleFile)
	f.Add("nodes = [{host = 'a', disks = 'b', cache_dir = 'c'}, 1]")
	f.Fuzz(func(t *testing.T, text string) {
		if cluster, err := loadText(t, t.TempDir(), text); err == nil && cluster.Layout.NodeCount() != len(cluster.Nodes) {
			t.Errorf("layout has %d nodes, expected %d", cluster.Layout.NodeCount(), len(cluster.Nodes))
		}
	})
}
