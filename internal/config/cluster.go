// Package config reads and writes the cluster file and the secrets file. A file is accepted whole or
// not at all: an unknown key or an invalid value is an error that names the line and the fix.
package config

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
)

const (
	// ClusterFileName is the conventional name of the cluster file.
	ClusterFileName = "cluster.toml"
	// SecretsFileName is the default of secrets_file.
	SecretsFileName = "secrets.toml"
	// Region is the region that the cluster reports. Requests may be signed for any region.
	Region = "us-east-1"

	formatVersion = 1
)

// File is the content of a cluster file, with ranges and relative paths as written.
type File struct {
	ClusterID     [16]byte
	PlacementSeed [8]byte
	SetSize       int
	Parity        int
	// LayoutChecksum, unless it is empty, must match the values that placement depends on.
	LayoutChecksum string
	SecretsFile    string
	NodeEntries    []NodeEntry
	Settings
}

// Cluster is a validated cluster file. Its paths are absolute.
type Cluster struct {
	File
	// Nodes is indexed by layout.NodeIndex. ListNodes also has those that were added since the file was written.
	Nodes  []Node
	Layout *layout.Layout
}

// NewFile returns a cluster file with a random identity and default settings.
func NewFile(setSize, parity int, entries []NodeEntry) *File {
	file := &File{SetSize: setSize, Parity: parity, SecretsFile: SecretsFileName, NodeEntries: entries, Settings: GetDefaultSettings()}
	rand.Read(file.ClusterID[:])
	rand.Read(file.PlacementSeed[:])
	return file
}

func (f *File) getHeaderFields(version *int) []Field {
	return []Field{
		{"format_version", "version of this file's format", version},
		{"cluster_id", "identity of the cluster, recorded on every disk; never change it", hexBytes(f.ClusterID[:])},
		{"placement_seed", "key of the hash that maps objects to sets; never change it", hexBytes(f.PlacementSeed[:])},
		{"set_size", "disks in an erasure set; never change it", &f.SetSize},
		{"parity", "disks that a set may lose; never change it", &f.Parity},
		{"layout_checksum", "detects a change to the values above, or to the number of storage nodes or disks", &f.LayoutChecksum},
		{"secrets_file", "relative paths start at this file's directory", &f.SecretsFile},
	}
}

// Load reads and validates the cluster file at path.
func Load(path string) (*Cluster, error) {
	_, cluster, err := LoadWithFile(path)
	return cluster, err
}

// LoadWithFile is Load for callers that will modify the file and write it again.
func LoadWithFile(path string) (*File, *Cluster, error) {
	parsed, err := readDocument(path)
	if err != nil {
		return nil, nil, err
	}
	file, err := decodeFile(parsed.root)
	if err != nil {
		return nil, nil, parsed.locateError(err)
	}
	cluster, err := file.Resolve(filepath.Dir(path))
	if err != nil {
		return nil, nil, parsed.locateError(err)
	}
	return file, cluster, nil
}

func decodeFile(root map[string]any) (*File, error) {
	file := &File{SecretsFile: SecretsFileName, Settings: GetDefaultSettings()}
	var nodeTables any
	for key, value := range root {
		if strings.EqualFold(key, "nodes") {
			if nodeTables != nil {
				return nil, &keyError{"nodes", errors.New("spell every [[nodes]] header in lower case")}
			}
			nodeTables = value
			delete(root, key)
		}
	}
	version := formatVersion
	fields := append(file.getHeaderFields(&version), file.GetFields()...)
	err := assignFields(root, "", fields, "format_version", "cluster_id", "placement_seed", "set_size", "parity")
	if version != formatVersion {
		return nil, &keyError{"format_version", fmt.Errorf("this release reads version %d, not %d", formatVersion, version)}
	}
	if err != nil {
		return nil, err
	}
	file.hasMemorySetting = hasMemoryKey(root)
	tables, _ := nodeTables.([]any)
	if len(tables) == 0 {
		return nil, &keyError{"nodes", errors.New("expected at least one [[nodes]] table, with double brackets")}
	}
	for index, element := range tables {
		entry := NewNodeEntry("", "", nil)
		table, _ := element.(map[string]any)
		if err := assignFields(table, formatEntryPrefix(index), entry.getFields(), "host", "disks", "cache_dir"); err != nil {
			return nil, err
		}
		file.NodeEntries = append(file.NodeEntries, entry)
	}
	return file, nil
}

func formatEntryPrefix(entryIndex int) string { return "nodes." + strconv.Itoa(entryIndex) + "." }

// Resolve expands and validates the file. Relative paths start at directory.
func (f *File) Resolve(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := f.Validate(); err != nil {
		return nil, err
	}
	cluster := &Cluster{File: *f}
	for _, path := range []*string{&cluster.SecretsFile, &cluster.S3.TLSCertificateFile, &cluster.S3.TLSKeyFile} {
		*path = resolvePath(directory, *path)
	}
	if cluster.Nodes, err = expandNodes(f.NodeEntries, directory); err != nil {
		return nil, err
	}
	shape := layout.Shape{SetSize: f.SetSize, Parity: f.Parity, PlacementSeed: binary.BigEndian.Uint64(f.PlacementSeed[:])}
	for index, node := range cluster.Nodes {
		if node.IsAdded {
			node.Disks, shape.AddedNodes = nil, append(shape.AddedNodes, layout.NodeIndex(index))
		}
		shape.DiskCounts = append(shape.DiskCounts, len(node.Disks))
	}
	if cluster.Layout, err = layout.New(shape); err != nil {
		return nil, &keyError{"set_size", err}
	}
	if f.LayoutChecksum != "" && !strings.EqualFold(f.LayoutChecksum, cluster.ComputeLayoutChecksum()) {
		return nil, &keyError{"layout_checksum", errors.New("cluster_id, placement_seed, set_size, parity or the number of storage nodes or disks " +
			"differs from what \"shardwalk init\" wrote, so stored objects would not be found: restore those values; a new storage node needs added = true, and a removed one keeps its entry")}
	}
	return cluster, nil
}

// ComputeLayoutChecksum covers what the disks' identity files do not record. Hosts, ports, paths and gateways may change.
func (c *Cluster) ComputeLayoutChecksum() string {
	disksPerNode := len(c.Nodes[c.Layout.GetNode(layout.DiskID{})].Disks)
	return fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprintf("%x %x %d %d %d %d", c.ClusterID, c.PlacementSeed, c.SetSize, c.Parity, c.Layout.GetInitialPlacement().SetCount(), disksPerNode)))
}

func resolvePath(directory, path string) string {
	switch {
	case path == "":
		return ""
	case filepath.IsAbs(path):
		return filepath.Clean(path)
	default:
		return filepath.Join(directory, path)
	}
}

// FindNode returns the node with the given name, ignoring letter case.
func (c *Cluster) FindNode(name string) (layout.NodeIndex, error) {
	nodes := c.ListNodes()
	for index, node := range nodes {
		if name != "" && strings.EqualFold(node.Name, name) {
			return layout.NodeIndex(index), nil
		}
	}
	return 0, fmt.Errorf("the cluster file has no node named %q: its %d nodes run from %q to %q",
		name, len(nodes), nodes[0].Name, nodes[len(nodes)-1].Name)
}

// ListNodeEndpoints returns GetEndpoint of the known nodes that have not been removed.
func (c *Cluster) ListNodeEndpoints() (endpoints []string) {
	members := c.Layout.GetPlacement().Nodes
	for index, node := range c.ListNodes() {
		if node.Name != "" && (index >= len(members) || members[index].State != layout.NodeRemoved) {
			endpoints = append(endpoints, c.GetEndpoint(layout.NodeIndex(index)))
		}
	}
	return endpoints
}

// GetEndpoint returns the URL of a node's S3 endpoint.
func (c *Cluster) GetEndpoint(index layout.NodeIndex) string {
	scheme := "http://"
	if c.S3.UsesTLS() {
		scheme = "https://"
	}
	node := c.GetNode(index)
	return scheme + node.GetAddress(node.S3Port)
}

// Format returns the file's text. Settings that have their default value appear as comments.
func (f *File) Format() []byte {
	var text bytes.Buffer
	text.WriteString("# Shardwalk cluster file. Every node needs the same copy.\n")
	version := formatVersion
	for _, field := range f.getHeaderFields(&version) {
		fmt.Fprintf(&text, "\n# %s\n%s = %s\n", field.Help, field.Key, field.formatTOML())
	}
	text.WriteString("\n# The order of the storage nodes and of their disks is permanent. A range such as {01..48} expands\n" +
		"# in host, name and disks. A node with disks = [] is a gateway. A name is permanent, and stays\n" +
		"# when its host changes. Add new nodes at the end, those with\n" +
		"# disks with added = true, and keep the entries of removed ones.")
	for _, entry := range f.NodeEntries {
		text.WriteString(entry.Format())
	}

	defaults := GetDefaultSettings()
	defaultFields, previousTable := defaults.GetFields(), ""
	for index, field := range f.GetFields() {
		table, name := splitKey(field.Key)
		if table != previousTable {
			fmt.Fprintf(&text, "\n[%s]\n", table)
			previousTable = table
		}
		if field.String() == defaultFields[index].String() {
			name = "# " + name
		}
		fmt.Fprintf(&text, "## %s\n%s = %s\n", field.Help, name, field.formatTOML())
	}
	return text.Bytes()
}
