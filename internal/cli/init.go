package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/node"
	"shardwalk/internal/system/atomicfile"
)

const (
	peerDialTimeout     = 2 * time.Second
	peerDialConcurrency = 256
	// sampledPeerCount is how many nodes "init --format" checks besides those of its own group.
	sampledPeerCount  = 16
	replacementAdvice = "A replaced disk needs no formatting: start the server and it heals the empty directory. For a set beyond parity, see \"shardwalk recover --help\""
)

type initOptions struct {
	clusterPath, cacheDir, stateDir, nodeName string
	hosts, gateways, disks                    []string
	setSize, parity, basePort                 int
	domains, racks                            []string
	format, usesPlainHTTP, acceptsRackRisk    bool
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:   "init",
		Short: "Write a cluster's files and format its disks",
		Long: `Write the files of a new cluster, and format its disks.

With --disks, write the cluster file and the secrets file. Without --hosts the cluster is this
machine alone, and its disks are formatted at once. Otherwise copy both files to every machine,
and run "shardwalk init --format" on each before any server starts. Then start the servers, and
run "shardwalk cluster create" once. Such a cluster serves TLS
under a private authority, whose certificate for clients is written as ca.crt.

With --racks, the nodes are ordered so that no rack holds more disks of a set than its parity.

Formatting declares that the disks are complete and empty, so it is only for a new cluster.`,
		Example: `  shardwalk init --disks '/mnt/disk{1..8}/shardwalk'
  shardwalk init --hosts 'store{01..48}' --disks '/mnt/disk{1..8}/shardwalk'
  shardwalk init --racks 'a=store{01..12},b=store{13..24},c=store{25..36},d=store{37..48}' --disks '/mnt/disk{1..8}/shardwalk'
  shardwalk init --format`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	addClusterFlag(command, &options.clusterPath)
	flags.StringSliceVar(&options.hosts, "hosts", nil, "storage nodes, with ranges such as 'store{01..48}' (default this machine, on loopback)")
	addRacksFlag(command, &options.racks)
	addRackRiskFlag(command, &options.acceptsRackRisk)
	flags.StringSliceVar(&options.gateways, "gateways", nil, "nodes without disks")
	flags.StringSliceVar(&options.disks, "disks", nil, "disk directories of each storage node, with ranges")
	flags.StringVar(&options.cacheDir, "cache-dir", "/var/cache/shardwalk", "directory of each node's listing cache")
	flags.StringVar(&options.stateDir, "state-dir", "", "directory of each node's state, on none of its drives (default under /var/lib/shardwalk with the package, or else beside the secrets file)")
	addCodeFlags(command, &options.setSize, &options.parity)
	flags.IntVar(&options.basePort, "base-port", config.DefaultS3Port, "S3 port; the next two are for RPC and metrics")
	flags.StringSliceVar(&options.domains, "domains", nil, "other host names at which clients reach the cluster, such as a load balancer's")
	flags.BoolVar(&options.usesPlainHTTP, "plain-http", false, "serve --hosts without TLS, so that objects and new secret keys cross the network in plain text")
	flags.BoolVar(&options.format, "format", false, "format one node's disks from an existing cluster file")
	flags.StringVar(&options.nodeName, "node", "", "node to format (default the machine's host name)")
	command.MarkFlagsOneRequired("disks", "format")
	command.MarkFlagsMutuallyExclusive("disks", "node")
	for _, name := range []string{"hosts", "racks", rackRiskFlag, "gateways", "disks", "cache-dir", "state-dir", "set-size", "parity", "base-port", "domains", "plain-http"} {
		command.MarkFlagsMutuallyExclusive("format", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.format {
			return formatExistingNode(command.Context(), command.OutOrStdout(), &options)
		}
		if err := checkPositiveFlags(command, "set-size"); err != nil {
			return err
		}
		return initializeCluster(command.OutOrStdout(), &options, flags.Changed("parity"))
	}
	return command
}

// buildFile returns the cluster file that the flags describe.
func (o *initOptions) buildFile(hasParity bool) (*config.File, error) {
	hostPatterns := o.hosts
	if len(hostPatterns) == 0 && len(o.racks) == 0 {
		hostPatterns = []string{"127.0.0.1"}
	}
	storageHosts, racksErr := listHosts(hostPatterns, o.racks)
	hosts, hostsErr := config.ExpandAllRanges(hostPatterns)
	disks, disksErr := config.ExpandAllRanges(o.disks)
	cacheDir, cacheErr := filepath.Abs(o.cacheDir)
	if err := errors.Join(cmp.Or(hostsErr, racksErr), disksErr, cacheErr); err != nil {
		return nil, err
	}
	stateDir := o.stateDir
	if stateDir != "" {
		var err error
		if stateDir, err = filepath.Abs(stateDir); err != nil {
			return nil, err
		}
	}
	diskPatterns := make([]string, len(o.disks))
	for index, pattern := range o.disks {
		if pattern == "" {
			return nil, errors.New("--disks has an empty path")
		}
		var err error
		if diskPatterns[index], err = filepath.Abs(pattern); err != nil {
			return nil, err
		}
	}
	var entries []config.NodeEntry
	addEntry := func(hostPattern, rack string, diskPatterns []string) {
		entry := config.NewNodeEntry(hostPattern, cacheDir, diskPatterns)
		entry.StateDir = stateDir
		entry.Rack, entry.S3Port, entry.RPCPort, entry.MetricsPort = rack, o.basePort, o.basePort+1, o.basePort+2
		entries = append(entries, entry)
	}
	for _, host := range storageHosts {
		addEntry(host.Host, host.Rack, diskPatterns)
	}
	for _, pattern := range o.gateways {
		addEntry(pattern, "", nil)
	}
	file := config.NewFile(cmp.Or(o.setSize, config.ChooseSetSize(max(len(hosts), len(storageHosts)), len(disks))), o.parity, entries)
	if !hasParity {
		file.Parity = config.ChooseParity(file.SetSize)
	}
	if len(o.racks) == 0 {
		return file, nil
	}
	return file, orderByRack(file, o.acceptsRackRisk)
}

func initializeCluster(output io.Writer, options *initOptions, hasParity bool) error {
	file, err := options.buildFile(hasParity)
	if err != nil {
		return err
	}
	isLocal := len(options.hosts) == 0 && len(options.racks) == 0
	if isLocal && len(options.gateways) > 0 {
		return errors.New("--gateways needs --hosts, because other machines cannot reach a node on loopback")
	}
	if err := file.S3.Domains.AddNames(strings.Join(options.domains, ",")); err != nil {
		return fmt.Errorf("--domains: %w", err)
	}
	file.S3.TLSPrivateAuthority = !isLocal && !options.usesPlainHTTP
	cluster, err := file.CreateFiles(options.clusterPath, func(cluster *config.Cluster) error {
		if !isLocal {
			return nil
		}
		return formatNodeOnce(cluster, 0, options.clusterPath, func() error { return node.FormatCluster(cluster) })
	})
	if err != nil {
		return err
	}
	placement, clusterFlag := cluster.Layout, "--cluster "+quoteShellWord(options.clusterPath)
	fmt.Fprintf(output, "Wrote %s: %d x (%d data + %d parity) disks.\nWrote %s with the root credentials. Keep a backup of both files.\n",
		options.clusterPath, placement.GetPlacement().SetCount(), placement.Quorum(), placement.Parity(), cluster.SecretsFile)
	if groupSize := len(placement.GetPlacement().Groups()[0].Nodes); groupSize*placement.Parity() < placement.SetSize() {
		fmt.Fprintln(output, "Note: a node holds more disks of a set than its parity, so the cluster does not tolerate the loss of a node.")
	}
	printRackHosts(output, file.NodeEntries, nil)
	printRackTolerance(output, cluster.ListRacks(), placement)
	if isLocal {
		fmt.Fprintf(output, "Formatted %d disks. Start the node with: shardwalk server %s\n", len(cluster.Nodes[0].Disks), clusterFlag)
	} else {
		fmt.Fprintf(output, "Copy both files to every machine, then run on each storage node: shardwalk init --format %s\n"+
			"Then start every server, and run once: shardwalk cluster create %[1]s\n", clusterFlag)
	}
	if cluster.S3.TLSPrivateAuthority {
		path := filepath.Join(filepath.Dir(options.clusterPath), config.AuthorityFileName)
		if err := cluster.WriteAuthorityCertificate(path); err != nil {
			return err
		}
		fmt.Fprintf(output, "The nodes serve TLS, as in %s. Give clients a copy of %s, and name it in AWS_CA_BUNDLE.\n", cluster.GetEndpoint(0), path)
	}
	return nil
}

func formatExistingNode(ctx context.Context, output io.Writer, options *initOptions) error {
	cluster, err := config.Load(options.clusterPath)
	if err != nil {
		return err
	}
	index, err := findLocalNode(cluster, options.nodeName)
	if err != nil {
		return err
	}
	if member := &cluster.Nodes[index]; member.IsAdded {
		if err := node.CreateDirectories(member); err != nil {
			return err
		}
		fmt.Fprintf(output, "Created the %d disk directories of %s. Start its server, and then run \"shardwalk cluster add\".\n", len(member.Disks), member.Name)
		return nil
	}
	if err := checkNoNodeRunning(ctx, cluster, index); err != nil {
		return err
	}
	if err := formatNodeOnce(cluster, index, options.clusterPath, func() error { return node.FormatNode(cluster, index) }); err != nil {
		return err
	}
	fmt.Fprintf(output, "Formatted %d disks of %s as empty disks of a new cluster. Start the servers once every node is formatted.\n"+
		"Only if the cluster is new, then run \"shardwalk cluster create\" once.\n",
		len(cluster.Nodes[index].Disks), cluster.Nodes[index].Name)
	return nil
}

// formatNodeOnce records the formatting beside the cluster file, where it outlasts the loss of the disks.
func formatNodeOnce(cluster *config.Cluster, index layout.NodeIndex, clusterPath string, formatDisks func() error) error {
	name := cluster.Nodes[index].Name
	if err := cluster.Nodes[index].CheckStatePath(cluster.GetStateDirectory(index)); err != nil {
		return fmt.Errorf("%w; choose another location with --state-dir, or with state_dir in an existing cluster file", err)
	}
	markerPath := filepath.Join(filepath.Dir(clusterPath), fmt.Sprintf("formatted-%x-%s", cluster.ClusterID[:4], name))
	err := atomicfile.Create(markerPath, []byte(time.Now().UTC().Format(time.RFC3339)+"\n"), 0o644)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("node %s was formatted before (%s), and formatting it again could present lost data as an empty set. %s", name, markerPath, replacementAdvice)
	}
	if err != nil {
		return err
	}
	if err := formatDisks(); err != nil {
		return errors.Join(err, os.Remove(markerPath))
	}
	return nil
}

// selectCheckedNodes returns the group of self, which shares its data, and a sample from all over the cluster, which
// reveals a running cluster even if the whole group is new. Checking every node from every node would be quadratic.
func selectCheckedNodes(cluster *layout.Layout, self layout.NodeIndex) []layout.NodeIndex {
	var selected []layout.NodeIndex
	if group := cluster.GetPlacement().FindGroup(self); group != nil {
		selected = slices.Clone(group.Nodes)
	}
	for sample := range sampledPeerCount {
		selected = append(selected, layout.NodeIndex((int(self)+sample*cluster.NodeCount()/sampledPeerCount)%cluster.NodeCount()))
	}
	slices.Sort(selected)
	return slices.Compact(selected)
}

// checkNoNodeRunning detects a cluster that is in use from a machine that has lost its own marker file.
func checkNoNodeRunning(ctx context.Context, cluster *config.Cluster, self layout.NodeIndex) error {
	var group errgroup.Group
	group.SetLimit(peerDialConcurrency)
	dialer := net.Dialer{Timeout: peerDialTimeout}
	for _, index := range selectCheckedNodes(cluster.Layout, self) {
		member := cluster.Nodes[index]
		group.Go(func() error {
			connection, err := dialer.DialContext(ctx, "tcp", member.GetAddress(member.RPCPort))
			if err != nil {
				return ctx.Err()
			}
			defer connection.Close()
			return fmt.Errorf("node %s is running, so the cluster may hold data; if it is new, stop every server and format again. %s", member.Name, replacementAdvice)
		})
	}
	return group.Wait()
}
