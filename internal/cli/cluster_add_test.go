package cli

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/config"
)

func TestClusterAddAsksTheNodeWithTheNewestFile(t *testing.T) {
	var entries []config.NodeEntry
	for index := range 3 {
		name := fmt.Sprint("node", index)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				http.Error(writer, "received by "+name, http.StatusConflict)
			} else if index == 2 {
				time.Sleep(100 * time.Millisecond)
			}
		}))
		defer server.Close()
		entry := config.NewNodeEntry("127.0.0.1", name+"/cache", []string{name + "/disk{0..3}"})
		entry.Name, entry.IsAdded = name, index > 0
		entry.S3Port, entry.RPCPort, entry.MetricsPort = server.Listener.Addr().(*net.TCPAddr).Port, 1+index, 11+index
		entries = append(entries, entry)
	}
	path := filepath.Join(t.TempDir(), config.ClusterFileName)
	if _, err := config.NewFile(4, 1, entries).CreateFiles(path, func(*config.Cluster) error { return nil }); err != nil {
		t.Fatal(err)
	}
	if _, _, stderr := runCommand("cluster add node2 node1 --dry-run --cluster " + path); !strings.Contains(stderr, "received by node2") {
		t.Errorf("expected the answer of node2, actual %q", stderr)
	}
}
