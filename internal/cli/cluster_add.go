package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
)

func newClusterAddCommand() *cobra.Command {
	var flags changeFlags
	var hosts, racks, disks []string
	var cacheDir string
	command := &cobra.Command{
		Use:   "add [NAME,...]",
		Short: "Spread the data over new machines",
		Long: `Add machines to a running cluster, in three steps:

  1. Run this command with --hosts and --disks, and with --racks if the cluster has racks. It only
     appends the machines to the cluster file.
  2. Copy that file and the secrets file to them. On each, run "shardwalk init --format" and
     start the server.
  3. Run this command without those flags. It prints a plan, and starts it.

Without names, the last step adds every node of the file that has never been added. The other
nodes need neither the new file nor a restart. Under the private authority, clients that call the
new machines need a new ca.crt, from "shardwalk certificate".`,
		Example: `  shardwalk cluster add --hosts 'store{49..64}' --disks '/mnt/disk{1..12}/shardwalk'
  shardwalk cluster add`,
	}
	flags.registerAll(command)
	command.Flags().StringSliceVar(&hosts, "hosts", nil, "new machines, with ranges such as 'store{49..64}'")
	command.Flags().StringSliceVar(&disks, "disks", nil, "disk directories of each new machine, with ranges")
	command.Flags().StringVar(&cacheDir, "cache-dir", "", "directory of each new machine's listing cache (default that of the first node)")
	addRacksFlag(command, &racks)
	command.MarkFlagsMutuallyExclusive("disks", "dry-run")
	command.MarkFlagsMutuallyExclusive("disks", "json")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		names, err := parseNodeNames(arguments)
		path := flags.findClusterFile()
		switch {
		case err != nil:
			return err
		case path == "":
			return errors.New("the new nodes are described in the cluster file: pass --cluster FILE")
		case len(hosts)+len(racks)+len(disks) == 0 && cacheDir == "":
			return flags.addNodes(command, names)
		case len(hosts)+len(racks) == 0 || len(disks) == 0 || len(names) > 0:
			return errors.New("pass either --hosts and --disks, with optional --racks and --cache-dir, or node names")
		}
		if err := appendHosts(command.OutOrStdout(), path, hosts, racks, disks, cacheDir); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Added the machines to %s. Copy it and the secrets file to them, run \"shardwalk init --format\" and start the server on each, and then run: shardwalk cluster add --cluster %s\n", path, quoteShellWord(path))
		cluster, err := config.Load(path)
		if err == nil && cluster.S3.TLSPrivateAuthority && cluster.S3.TLSCertificateFile == "" {
			fmt.Fprintf(command.OutOrStdout(), "Clients and load balancers that call them need a new certificate: shardwalk certificate --cluster %s >%s\n", quoteShellWord(path), config.AuthorityFileName)
		}
		return err
	}
	return command
}

// appendHosts adds entries with the ports of the first node, and prints their racks.
func appendHosts(output io.Writer, path string, hostPatterns, rackValues, disks []string, cacheDir string) error {
	file, cluster, err := config.LoadWithFile(path)
	if err != nil {
		return err
	}
	existingRacks := cluster.ListRacks()
	if len(rackValues) == 0 && existingRacks != nil {
		return fmt.Errorf("the nodes of %s have racks: pass --racks for the new machines", path)
	}
	hosts, err := listHosts(hostPatterns, rackValues)
	if err != nil {
		return err
	}
	if err := checkRackCount(rackValues, hosts, existingRacks); err != nil {
		return err
	}
	var entries []config.NodeEntry
	for _, host := range hosts {
		first := file.NodeEntries[0]
		entries = append(entries, config.NodeEntry{
			Name: strings.ToLower(host.Host), Host: host.Host, Rack: host.Rack, Disks: disks, CacheDir: cmp.Or(cacheDir, first.CacheDir), StateDir: first.StateDir, IsAdded: true,
			S3Port: first.S3Port, RPCPort: first.RPCPort, MetricsPort: first.MetricsPort,
		})
	}
	if err := config.AppendNodeEntries(path, entries); err != nil {
		return err
	}
	printRackHosts(output, entries, existingRacks)
	return nil
}

// addNodes sends the change to one of the added nodes, since only those are sure to have their entries.
func (f *changeFlags) addNodes(command *cobra.Command, names []string) error {
	ctx, path := command.Context(), f.findClusterFile()
	cluster, err := config.Load(path)
	if err != nil {
		return err
	}
	candidates, err := f.listCandidates(ctx)
	if err != nil {
		return err
	}
	if len(names) == 0 {
		if names, err = listNewNodes(ctx, cluster, candidates); err != nil {
			return err
		} else if len(names) == 0 {
			return fmt.Errorf("%s has no new node: pass --hosts and --disks first, or name a removed node to add it again", path)
		}
	}
	// A node knows the entries that its file had when it started, so only the last one is sure to know all.
	var lastIndex layout.NodeIndex
	for _, name := range names {
		index, err := cluster.FindNode(name)
		if err != nil {
			return err
		}
		lastIndex = max(lastIndex, index)
	}
	client, err := admin.Connect(ctx, candidates[lastIndex:lastIndex+1])
	if err != nil {
		return fmt.Errorf("start the new nodes with this cluster file first: %w", err)
	}
	client.Cluster = cluster
	return f.runChange(command, client, admin.Change{Added: names})
}

// listNewNodes returns the names of the storage nodes of the cluster file that the placement table lacks.
func listNewNodes(ctx context.Context, cluster *config.Cluster, candidates []*s3client.Client) ([]string, error) {
	// A new node that has just started may not have the table yet, but the progress request makes it fetch that.
	client, err := admin.Connect(ctx, candidates)
	if err != nil {
		return nil, err
	}
	if _, err := client.GetMoveProgress(ctx); err != nil {
		return nil, err
	}
	table, err := client.GetTable(ctx)
	if err != nil {
		return nil, err
	}
	var names []string
	for index, node := range cluster.Nodes {
		if len(node.Disks) > 0 && (index >= len(table.Nodes) || len(table.Nodes[index].Drives) == 0) {
			names = append(names, node.Name)
		}
	}
	return names, nil
}
