package placement

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
)

// newTestLayout returns one 3+1 set on four nodes, and a gateway.
func newTestLayout(t *testing.T) *layout.Layout {
	t.Helper()
	cluster, err := layout.New(layout.Shape{DiskCounts: []int{1, 1, 1, 1, 0}, SetSize: 4, Parity: 1})
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// newTestTable returns a table of the incarnation with that id and generation.
func newTestTable(t *testing.T, cluster *layout.Layout, version, id, generation uint64) loadedTable {
	t.Helper()
	table := *cluster.GetInitialPlacement().Table
	table.Version, table.Branches = version, []layout.Branch{{ID: id, Generation: generation}}
	encoded, err := encodeTable(&table)
	if err != nil {
		t.Fatal(err)
	}
	return loadedTable{&table, encoded}
}

func newTestFiles(cluster *layout.Layout, fileSystem vfs.FS) *tableFiles {
	return &tableFiles{fileSystem: fileSystem, directory: "/state", clusterID: [16]byte{0xab}, layout: cluster, logger: slog.New(slog.DiscardHandler)}
}

func TestTruncatedTableDoesNotDecode(t *testing.T) {
	cluster := newTestLayout(t)
	saved := newTestTable(t, cluster, 3, 7, 1)
	if table, err := decodeTable(cluster, saved.encoded); err != nil || !table.Equals(saved.Lineage) {
		t.Fatalf("expected %+v, actual %+v, error %v", saved.Lineage, table, err)
	}
	for size := range saved.encoded {
		if _, err := decodeTable(cluster, saved.encoded[:size]); err == nil {
			t.Fatalf("expected an error for %d of %d bytes", size, len(saved.encoded))
		}
	}
}

func TestLaterTableFormatIsRefused(t *testing.T) {
	cluster := newTestLayout(t)
	var encoded bytes.Buffer
	writer := gzip.NewWriter(&encoded)
	if err := json.NewEncoder(writer).Encode(savedTable{tableFormatVersion + 1, *cluster.GetInitialPlacement().Table}); err != nil || writer.Close() != nil {
		t.Fatal("encode the table:", err)
	}
	if _, err := decodeTable(cluster, encoded.Bytes()); err == nil || !strings.Contains(err.Error(), "format version") {
		t.Fatalf("expected an error that names the format version, actual %v", err)
	}
}

func TestLineageKeepsItsStoredFieldNames(t *testing.T) {
	lineage := layout.Lineage{Version: 1, Branches: []layout.Branch{{ID: 2}}, ClusterRestarts: []layout.ClusterRestart{{Number: 3}}, EarlierClusterRestarts: []uint32{4}}
	encoded, err := json.Marshal(lineage)
	for _, expected := range []string{`"history":[`, `"cold_starts":[`, `"earlier_cold_starts":[`} {
		if !strings.Contains(string(encoded), expected) {
			t.Errorf("expected %s in %s, error %v", expected, encoded, err)
		}
	}
}

func TestTableFileSurvivesAPowerLoss(t *testing.T) {
	cluster, fileSystem := newTestLayout(t), vfs.NewCrashableMem()
	files, saved := newTestFiles(cluster, fileSystem), newTestTable(t, cluster, 3, 7, 1)
	if err := files.writeTable(files.getPath(""), saved.encoded); err != nil {
		t.Fatal(err)
	}
	files = newTestFiles(cluster, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	if table, encoded := files.readTable("/state/placement-ab000000000000000000000000000000.json.gz"); table == nil || !bytes.Equal(encoded, saved.encoded) {
		t.Fatalf("expected %+v, actual %+v", saved.Lineage, table)
	}
}

func TestStartSelectsTheNewestSavedTable(t *testing.T) {
	cluster := newTestLayout(t)
	earlier, later := newTestTable(t, cluster, 1, 7, 1), newTestTable(t, cluster, 2, 7, 1)
	conflicting, recovered := newTestTable(t, cluster, 9, 8, 1), newTestTable(t, cluster, 1, 9, 2)
	for name, test := range map[string]struct {
		saved, refused []loadedTable
		expected       loadedTable
	}{
		"no table":            {},
		"later version":       {saved: []loadedTable{earlier, later, earlier}, expected: later},
		"later generation":    {saved: []loadedTable{later, later, recovered}, expected: recovered},
		"more drives":         {saved: []loadedTable{conflicting, earlier, later}, expected: later},
		"refused table":       {saved: []loadedTable{recovered, earlier}, refused: []loadedTable{recovered}, expected: earlier},
		"only refused tables": {saved: []loadedTable{recovered}, refused: []loadedTable{recovered}, expected: recovered},
	} {
		files := newTestFiles(cluster, vfs.NewMem())
		for _, table := range test.refused {
			if err := files.writeTable(files.getRefusalPath(table.Table), nil); err != nil {
				t.Fatal(err)
			}
		}
		if actual, _ := files.selectNewest(test.saved); actual != test.expected.Table {
			t.Errorf("%s: expected %+v, actual %+v", name, test.expected.Table, actual)
		}
	}
}
