package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"shardwalk/internal/config"
	"shardwalk/internal/tools/devcluster"
)

// bindDevChange gives command the flags that select a running local cluster, and makes it run change.
func bindDevChange(command *cobra.Command, change func(flags *changeFlags, dataDir string, arguments []string) error) *cobra.Command {
	var dataDir string
	var flags changeFlags
	addRackRiskFlag(command, &flags.acceptsRackRisk)
	command.Flags().StringVar(&dataDir, "data-dir", devcluster.DefaultDataDir, `directory of the running "shardwalk dev"`)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := devcluster.CheckChangeable(dataDir); err != nil {
			return err
		}
		flags.clusterPath = filepath.Join(dataDir, config.ClusterFileName)
		return change(&flags, dataDir, arguments)
	}
	return command
}

func newDevAddCommand() *cobra.Command {
	var nodeCount, disksPerNode int
	command := &cobra.Command{
		Use:   "add",
		Short: "Start more nodes in a running local cluster, and spread the data over them",
		Args:  cobra.NoArgs,
	}
	command.Flags().IntVar(&nodeCount, "nodes", 1, "node processes to add")
	command.Flags().IntVar(&disksPerNode, "disks-per-node", 0, "disk directories of each new node (default as many as the first node has)")
	return bindDevChange(command, func(flags *changeFlags, dataDir string, _ []string) error {
		if err := checkPositiveFlags(command, "nodes", "disks-per-node"); err != nil {
			return err
		}
		names, err := devcluster.RequestNodes(command.Context(), dataDir, nodeCount, disksPerNode)
		if err != nil {
			return err
		}
		if err := flags.addNodes(command, names); err != nil {
			return fmt.Errorf("%w; the new nodes run as gateways, so repeat only the plan: shardwalk cluster add --dev-dir %s", err, quoteShellWord(dataDir))
		}
		return nil
	})
}

func newDevRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME,...",
		Short: "Move all data off some nodes of a running local cluster",
		Long: `Move all data off some nodes of a running local cluster.

The nodes keep running as gateways, and stay in dev.json, which marks them once they are empty.`,
		Args: cobra.MinimumNArgs(1),
	}
	return bindDevChange(command, func(flags *changeFlags, _ string, arguments []string) error {
		return flags.removeNodes(command, arguments)
	})
}
