package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// Default ports of a node.
const (
	DefaultS3Port      = 9000
	DefaultRPCPort     = 9001
	DefaultMetricsPort = 9002
)

const maxDisksPerNode = 256

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

// NodeEntry is one [[nodes]] table: the ranges in its Name, Host, Rack and Disks are not yet expanded.
type NodeEntry Node

// Node describes one node process.
type Node struct {
	// Name selects the node on the command line. That of an added node is permanent, and identifies it in the placement table.
	// It defaults to Host in a file that lacks it.
	Name string
	// Host is the name or IP address at which other nodes and clients reach the node.
	Host string
	// Rack names the nodes that can fail together. It is empty in a cluster without racks, and may be for a gateway.
	Rack string
	// ListenHost is the address to bind. It defaults to Host if that is an IP address or "localhost",
	// and otherwise to all interfaces: a machine often resolves its own name to a loopback address.
	ListenHost  string
	S3Port      int
	RPCPort     int
	MetricsPort int
	CacheDir    string
	// StateDir is the parent of the node's state directory, or empty for a default of Cluster.ListStateRoots.
	StateDir string
	// Disks is empty for a gateway-only node.
	Disks []string
	// IsAdded marks a storage node that is not one of those with which the cluster was created. It holds no data
	// until "shardwalk cluster add" has entered it in the placement table.
	IsAdded bool
}

// NewNodeEntry returns an entry with the default ports. It is named after host, and keeps that name if its host changes.
func NewNodeEntry(host, cacheDir string, disks []string) NodeEntry {
	return NodeEntry{Name: strings.ToLower(host), Host: host, CacheDir: cacheDir, Disks: disks, S3Port: DefaultS3Port, RPCPort: DefaultRPCPort, MetricsPort: DefaultMetricsPort}
}

func (e *NodeEntry) getFields() []Field {
	return []Field{
		{Key: "host", target: &e.Host},
		{Key: "name", target: &e.Name},
		{Key: "rack", target: &e.Rack},
		{Key: "disks", target: &e.Disks},
		{Key: "added", target: &e.IsAdded},
		{Key: "cache_dir", target: &e.CacheDir},
		{Key: "state_dir", target: &e.StateDir},
		{Key: "listen_host", target: &e.ListenHost},
		{Key: "s3_port", target: &e.S3Port},
		{Key: "rpc_port", target: &e.RPCPort},
		{Key: "metrics_port", target: &e.MetricsPort},
	}
}

// GetAddress returns the address at which others reach port.
func (n *Node) GetAddress(port int) string { return net.JoinHostPort(n.Host, strconv.Itoa(port)) }

// GetListenAddress returns the address that the node binds for port.
func (n *Node) GetListenAddress(port int) string {
	host := n.ListenHost
	if host == "" && (isIPAddress(n.Host) || n.Host == "localhost") {
		host = n.Host
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func isIPAddress(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
}

func expandNodes(entries []NodeEntry, directory string) ([]Node, error) {
	var nodes []Node
	claims := resourceClaims{}
	disksPerNode := 0
	for index, entry := range entries {
		expanded, invalid := entry.expandRanges(directory)
		for nodeIndex := 0; invalid == nil && nodeIndex < len(expanded); nodeIndex++ {
			invalid = claims.addNode(&expanded[nodeIndex])
		}
		if invalid == nil && !entry.IsAdded {
			diskCount := len(expanded[0].Disks)
			if disksPerNode = cmp.Or(disksPerNode, diskCount); diskCount != 0 && diskCount != disksPerNode {
				invalid = &keyError{"disks", fmt.Errorf("%d disks, but earlier nodes have %d: give all storage nodes the same disk count, or write added = true for one that joins an existing cluster", diskCount, disksPerNode)}
			}
		}
		if nodes = append(nodes, expanded...); invalid == nil && len(nodes) > maxExpansionCount {
			invalid = &keyError{"host", fmt.Errorf("the cluster has more than %d nodes", maxExpansionCount)}
		}
		if invalid != nil {
			return nil, &keyError{formatEntryPrefix(index) + invalid.key, invalid.cause}
		}
	}
	return nodes, checkRacksComplete(entries)
}

func (e *NodeEntry) expandRanges(directory string) ([]Node, *keyError) {
	hosts, err := ExpandRanges(strings.ToLower(e.Host))
	if err != nil {
		return nil, &keyError{"host", err}
	}
	names, err := ExpandRanges(cmp.Or(e.Name, strings.ToLower(e.Host)))
	if err != nil {
		return nil, &keyError{"name", err}
	}
	if len(names) != len(hosts) {
		return nil, &keyError{"name", fmt.Errorf("%d names for %d hosts: use ranges of equal length", len(names), len(hosts))}
	}
	racks, err := expandRacks(e.Rack, len(hosts))
	if err != nil {
		return nil, &keyError{"rack", err}
	}
	disks, err := ExpandAllRanges(e.Disks)
	if err != nil {
		return nil, &keyError{"disks", err}
	}
	if len(disks) > maxDisksPerNode {
		return nil, &keyError{"disks", fmt.Errorf("%d disks exceed the limit of %d for a node", len(disks), maxDisksPerNode)}
	}
	for index, disk := range disks {
		disks[index] = resolvePath(directory, disk)
	}
	nodes := make([]Node, len(hosts))
	for index, host := range hosts {
		if !namePattern.MatchString(host) && !isIPAddress(host) {
			return nil, &keyError{"host", fmt.Errorf("%q is not a host name or IP address: omit any scheme and port, and use a range or another [[nodes]] table for several hosts", host)}
		}
		if !namePattern.MatchString(names[index]) && !isIPAddress(names[index]) {
			return nil, &keyError{"name", fmt.Errorf("%q is not a node name: use letters, digits, '.', '_' and '-'", names[index])}
		}
		node := &nodes[index]
		*node = Node(*e)
		node.Rack = racks[index]
		node.Name, node.Host, node.Disks, node.CacheDir = names[index], host, disks, resolvePath(directory, e.CacheDir)
		node.StateDir = resolvePath(directory, e.StateDir)
	}
	return nodes, nil
}

// resourceClaims maps each name, port and directory in use to the node that uses it.
type resourceClaims map[resource]string

type resource struct{ kind, host, value string }

func (c resourceClaims) addNode(node *Node) *keyError {
	if !c.addClaim(resource{"name", "", strings.ToLower(node.Name)}, node) {
		return &keyError{"host", fmt.Errorf("node %q is listed twice: remove one, or give nodes on one host distinct names and ports", node.Name)}
	}
	for index, port := range []int{node.S3Port, node.RPCPort, node.MetricsPort} {
		key := []string{"s3_port", "rpc_port", "metrics_port"}[index]
		if port < 1 || port > math.MaxUint16 {
			return &keyError{key, fmt.Errorf("port %d is outside 1 to %d", port, math.MaxUint16)}
		}
		if claim := (resource{"port", node.Host, strconv.Itoa(port)}); !c.addClaim(claim, node) {
			return &keyError{key, fmt.Errorf("node %q already uses %s: choose another port", c[claim], node.GetAddress(port))}
		}
	}
	for _, disk := range node.Disks {
		if err := c.addDirectory(disk, node); err != nil {
			return &keyError{"disks", err}
		}
	}
	if err := c.addDirectory(node.CacheDir, node); err != nil {
		return &keyError{"cache_dir", err}
	}
	if err := node.CheckStatePath(node.StateDir); err != nil {
		return &keyError{"state_dir", err}
	}
	return nil
}

func (c resourceClaims) addClaim(claim resource, node *Node) bool {
	_, isClaimed := c[claim]
	if !isClaimed {
		c[claim] = node.Name
	}
	return !isClaimed
}

// addDirectory refuses equal and nested directories, because a node deletes unknown files in its own.
func (c resourceClaims) addDirectory(path string, node *Node) error {
	if path == "" {
		return errors.New("the path is empty: name a directory")
	}
	owner := c[resource{"parent", node.Host, path}]
	for ancestor := path; ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
		owner = cmp.Or(owner, c[resource{"directory", node.Host, ancestor}])
		c.addClaim(resource{"parent", node.Host, ancestor}, node)
	}
	if owner != "" {
		return fmt.Errorf("%s equals, contains or is inside another directory of node %q: use separate directories", path, owner)
	}
	c.addClaim(resource{"directory", node.Host, path}, node)
	return nil
}
