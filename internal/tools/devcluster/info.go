// Package devcluster runs a whole cluster as node processes on the loopback interface, and describes it
// in an info file that other programs use to reach, kill and restart the nodes.
package devcluster

import (
	"encoding/json"
	"fmt"
	"os"
)

// InfoFileName is the info file's name in the data directory.
const InfoFileName = "dev.json"

// Info describes a running local cluster. It is written atomically once every node is ready, and again
// when nodes are added or sets move.
type Info struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Region    string `json:"region"`
	Parity    int    `json:"parity"`
	// CACertificate is the path of the PEM certificate that clients must trust. It is empty without TLS.
	CACertificate string `json:"ca_certificate,omitempty"`
	// TableVersion is that of the placement table that the disks' sets follow.
	TableVersion uint64 `json:"table_version"`
	Nodes        []Node `json:"nodes"`
}

// Node describes one node process. Its index in Info.Nodes is its layout.NodeIndex.
type Node struct {
	Name       string `json:"name"`
	Endpoint   string `json:"endpoint"`
	MetricsURL string `json:"metrics_url"`
	// Rack is empty in a cluster without racks.
	Rack string `json:"rack,omitempty"`
	// PID is the process that the cluster started. It is not updated when Command is run again.
	PID int `json:"pid"`
	// Command restarts the node from any working directory and with any environment.
	Command  []string `json:"command"`
	CacheDir string   `json:"cache_dir"`
	Disks    []Disk   `json:"disks"`
	// IsRemoved marks a node whose data has moved to others.
	IsRemoved bool `json:"removed,omitempty"`
}

// Disk describes one disk directory.
type Disk struct {
	Path string `json:"path"`
	// Set is the directory's set, or -1 if it has none. Once directories hold several sets, it is the lowest id among
	// all directories that sets connect, so the cluster survives the loss of Parity directories of each value.
	Set int `json:"set"`
}

// ReadInfo reads the info file at path.
func ReadInfo(path string) (*Info, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the local cluster's info file: %w", err)
	}
	clusterInfo := new(Info)
	if err := json.Unmarshal(content, clusterInfo); err != nil {
		return nil, fmt.Errorf("parse info file %s: %w", path, err)
	}
	if len(clusterInfo.Nodes) == 0 {
		return nil, fmt.Errorf("info file %s lists no nodes", path)
	}
	return clusterInfo, nil
}

// GetEndpoints returns the nodes' S3 endpoints in node order.
func (c *Info) GetEndpoints() []string {
	endpoints := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		endpoints[index] = node.Endpoint
	}
	return endpoints
}
