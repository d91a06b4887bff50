package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"shardwalk/internal/tools/devcluster"
)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	var parity int
	var useTLS bool
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on this machine, one process for each node, until SIGINT or SIGTERM.

A new data directory is formatted. An existing one is reopened with its own layout, ports and
credentials. Once every node is ready, DIR/dev.json describes the cluster. Setting flags last
for this run only; DIR/cluster.toml holds permanent ones.`,
		Args: cobra.NoArgs,
	}
	command.AddCommand(newDevAddCommand(), newDevRemoveCommand())
	flags := command.Flags()
	flags.StringVar(&options.DataDir, "data-dir", devcluster.DefaultDataDir, "directory for the disks, caches, logs and credentials")
	flags.IntVar(&options.NodeCount, "nodes", 0, fmt.Sprintf("node processes, at most %d (default %d)", devcluster.MaxNodeCount, devcluster.DefaultNodeCount))
	flags.IntVar(&options.DisksPerNode, "disks-per-node", 0, "disk directories of each node (default 2, or enough to fill whole sets)")
	flags.IntVar(&options.GatewayCount, "gateways", 0, "additional nodes without disks")
	flags.IntVar(&options.RackCount, "racks", 0, "put node i in rack i mod this number, also in an existing directory (default no racks)")
	addCodeFlags(command, &options.SetSize, &parity)
	flags.IntVar(&options.BasePort, "base-port", 0, fmt.Sprintf("first of 3 ports for each node (default %d)", devcluster.DefaultBasePort))
	flags.BoolVar(&useTLS, "tls", false, "serve S3 over TLS under a private authority, whose certificate is DIR/dev.crt")
	getOverrides := addSettingFlags(command, devcluster.GetDefaultSettings())
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := checkPositiveFlags(command, "nodes", "disks-per-node", "racks", "set-size", "base-port"); err != nil {
			return err
		}
		if flags.Changed("parity") {
			options.Parity = &parity
		}
		if flags.Changed("tls") {
			options.TLS = &useTLS
		}
		if options.Settings, err = getOverrides(); err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		ignoreRepeatedTermination()
		cluster, err := devcluster.Start(command.Context(), options)
		if errors.Is(err, context.Canceled) {
			return nil
		}
		if err != nil {
			return err
		}
		printDevSummary(command.OutOrStdout(), cluster)
		cluster.FollowChanges(command.Context())
		return cluster.Stop()
	}
	return command
}

func addCodeFlags(command *cobra.Command, setSize, parity *int) {
	command.Flags().IntVar(setSize, "set-size", 0, "disks in an erasure set (default the largest that fits, at most 16)")
	command.Flags().IntVar(parity, "parity", 0, "disks that a set may lose (default a quarter of the set)")
}

// checkPositiveFlags refuses an explicit zero, which would otherwise select the default.
func checkPositiveFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		if value, err := command.Flags().GetInt(name); err == nil && value < 1 && command.Flags().Changed(name) {
			return fmt.Errorf("--%s is %d, expected at least 1", name, value)
		}
	}
	return nil
}

func printDevSummary(output io.Writer, cluster *devcluster.Cluster) {
	clusterInfo, placement := cluster.Info, cluster.Layout
	endpoint := clusterInfo.Nodes[0].Endpoint
	awsOptions := "--endpoint-url " + endpoint
	if clusterInfo.CACertificate != "" {
		awsOptions += " --ca-bundle " + quoteShellWord(clusterInfo.CACertificate)
	}
	fmt.Fprintf(output, `Shardwalk is ready: %d nodes, %d x (%d data + %d parity) disks. Press Ctrl-C to stop.

  Endpoint:     %s
  Access key:   %s
  Secret key:   %s
  Manifest:     %s
  Status:       shardwalk status --cluster %[11]s

  AWS_ACCESS_KEY_ID=%[6]s AWS_SECRET_ACCESS_KEY=%[7]s AWS_DEFAULT_REGION=%[9]s aws %[10]s s3 mb s3://example
`, placement.NodeCount(), placement.GetPlacement().SetCount(), placement.Quorum(), placement.Parity(),
		endpoint, clusterInfo.AccessKey, clusterInfo.SecretKey, cluster.InfoPath, clusterInfo.Region, awsOptions, quoteShellWord(cluster.ClusterFilePath))
	printRackTolerance(output, clusterInfo.ListRacks(), placement)
}

var plainShellWord = regexp.MustCompile(`^[\w./:-]+$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
