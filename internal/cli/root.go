// Package cli implements the shardwalk command. Results go to standard output, progress and errors to
// standard error, and every failure gives a nonzero exit status.
package cli

import (
	"context"
	"fmt"
	"io"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"shardwalk/internal/version"
)

// Execute runs the command line and returns the exit status. The first SIGINT or SIGTERM cancels the
// command's context; the second ends the process.
func Execute(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "shardwalk:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "shardwalk",
		Short:         "An S3-compatible, erasure-coded object store with exact, fast listings",
		Version:       version.Get(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %q", err, command.CommandPath()+" --help")
	})

	root.AddCommand(newInitCommand(), newCertificateCommand(), newServerCommand(), newProxyCommand(), newDevCommand())
	root.AddCommand(newBenchCommand())
	root.AddCommand(newSyncCommand(), newUndeleteCommand())
	root.AddCommand(newSplitsCommand(), newLsCommand(), newDuCommand(), newDiffCommand())
	root.AddCommand(newVerifyCommand())
	root.AddCommand(newStatusCommand(), newTopCommand(), newKeyCommand(), newDiskCommand(), newClusterCommand(), newRecoverCommand(), newRestoreCommand(), newLifecycleCommand())

	return root
}
