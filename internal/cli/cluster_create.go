package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
)

func newClusterCreateCommand() *cobra.Command {
	var flags adminFlags
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "create",
		Short: "Make newly formatted nodes an empty cluster",
		Long: `Make newly formatted nodes an empty cluster. Run it once, on any machine that has the cluster
file and the secrets file, after "shardwalk init --format" and the start of the servers.

It needs a quorum of formatted disks in every set, and is refused if a node belongs to a cluster
already. It is safe to interrupt and to repeat.

Never run it for a cluster that has had data, even if replaced machines ask for it: start the
other nodes instead. A cluster of "shardwalk dev", or of "init" without --hosts, does not need it.`,
		Args: cobra.NoArgs,
	}
	addClusterFlag(command, &flags.clusterPath)
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	command.Flags().DurationVar(&timeout, "wait", time.Minute, "how long to wait for nodes that are still starting")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if timeout <= 0 {
			return errors.New("--wait must be positive")
		}
		cluster, err := config.Load(flags.clusterPath)
		if err != nil {
			return err
		}
		clients, err := newRootClients(flags.clusterPath)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		lastLine, lastPrint := "", time.Now()
		creation, err := admin.CreateCluster(ctx, cluster, clients, func(cause error) {
			if line := "waiting: " + joinLines(cause.Error()); line != lastLine && time.Since(lastPrint) >= 3*progressLineInterval {
				lastLine, lastPrint = line, time.Now()
				fmt.Fprintln(command.ErrOrStderr(), line)
			}
		})
		if err != nil {
			return err
		}
		line := "Created the cluster."
		if len(creation.AbsentNodes) > 0 {
			line += " These nodes took no part, and catch up once they run: " + strings.Join(creation.AbsentNodes, ", ")
		}
		return flags.printResult(command.OutOrStdout(), creation, newLinePrinter(line))
	}
	return command
}
