package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
	"shardwalk/internal/store/rebalance"
)

// progressLineInterval bounds the lines that "cluster wait" prints.
const progressLineInterval = 2 * time.Second

func newClusterCommand() *cobra.Command {
	return newCommandGroup("cluster", "Create a cluster, and add and remove machines",
		newClusterCreateCommand(), newClusterAddCommand(), newClusterRemoveCommand(), newClusterBalanceCommand(), newClusterWaitCommand(),
		newMoveOperationCommand(admin.PauseMoves, "Stop moving data for now", "The moves are paused."),
		newMoveOperationCommand(admin.ResumeMoves, "Continue paused moves", "The moves continue."),
		newMoveOperationCommand(admin.CancelMoves, "Abandon the moves that are not finished",
			"The unfinished moves are cancelled. Sets that have moved stay where they are, and every node that was draining stays in the cluster."),
	)
}

func newMoveOperationCommand(operation admin.MoveOperation, summary, confirmation string) *cobra.Command {
	command := &cobra.Command{Use: string(operation), Short: summary, Args: cobra.NoArgs}
	return bindAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) (any, func(io.Writer) error, error) {
		if err := client.RunMoveOperation(ctx, operation); err != nil {
			return nil, nil, err
		}
		return struct{}{}, newLinePrinter(confirmation), nil
	})
}

// parseNodeNames expands the lists and ranges in arguments.
func parseNodeNames(arguments []string) ([]string, error) {
	names, err := config.ExpandAllRanges(strings.FieldsFunc(strings.Join(arguments, ","), func(char rune) bool { return char == ',' || char == ' ' }))
	if err == nil && len(names) == 0 && len(arguments) > 0 {
		return nil, errors.New("the list of node names is empty")
	}
	return names, err
}

// changeFlags are the flags of a command that prints a plan and starts it.
type changeFlags struct {
	adminFlags
	isDryRun, acceptsRackRisk bool
}

func (f *changeFlags) registerAll(command *cobra.Command) {
	f.adminFlags.registerAll(command)
	command.Flags().BoolVar(&f.isDryRun, "dry-run", false, "print the plan, and move nothing")
	addRackRiskFlag(command, &f.acceptsRackRisk)
}

// runChange prints the plan of change, and then starts its moves.
func (f *changeFlags) runChange(command *cobra.Command, client *admin.Client, change admin.Change) error {
	defer client.S3.Close()
	output := command.OutOrStdout()
	change.IsDryRun, change.AcceptsRackRisk = true, f.acceptsRackRisk
	plan, err := client.ChangeNodes(command.Context(), change)
	if err != nil {
		return err
	}
	if err := f.printResult(output, plan, func(output io.Writer) error { return printPlan(output, plan) }); err != nil || f.isDryRun {
		return err
	}
	change.IsDryRun = false
	if _, err := client.ChangeNodes(command.Context(), change); err != nil || f.isJSON {
		return err
	}
	fmt.Fprintln(output, `The change is accepted. "shardwalk status" shows its progress, and "shardwalk cluster wait" waits for its end.`)
	if len(change.Removed) > 0 {
		fmt.Fprintln(output, "Keep the nodes running until either command says that they may be switched off.")
	}
	return nil
}

func (f *changeFlags) removeNodes(command *cobra.Command, arguments []string) error {
	names, err := parseNodeNames(arguments)
	if err != nil {
		return err
	}
	client, err := f.connectToAnyNode(command.Context())
	if err != nil {
		return err
	}
	return f.runChange(command, client, admin.Change{Removed: names})
}

func newClusterRemoveCommand() *cobra.Command {
	var flags changeFlags
	command := &cobra.Command{
		Use:   "remove NAME,...",
		Short: "Move all data off some nodes",
		Long: `Print a plan that moves all data off the named nodes, and start it.

A node that does not answer now, nor within 30 s, is given up: its disks are rebuilt from parity.
Keep the entries of removed nodes in the cluster file.`,
		Example: "  shardwalk cluster remove 'store{01..16}'",
		Args:    cobra.MinimumNArgs(1),
		RunE:    flags.removeNodes,
	}
	flags.registerAll(command)
	return command
}

func newClusterBalanceCommand() *cobra.Command {
	var flags changeFlags
	command := &cobra.Command{
		Use:   "balance",
		Short: "Even out the drives, and repair sets that would not survive the loss of a rack",
		Args:  cobra.NoArgs,
		RunE:  flags.removeNodes,
	}
	flags.registerAll(command)
	return command
}

func newClusterWaitCommand() *cobra.Command {
	var flags adminFlags
	command := &cobra.Command{
		Use:   "wait",
		Short: "Wait until no data remains to move",
		Long: `Wait until no data remains to move, and print the nodes that may be switched off.

Progress goes to standard error. The wait outlasts restarts of any or all nodes.`,
		Args: cobra.NoArgs,
	}
	flags.registerAll(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		candidates, err := flags.listCandidates(command.Context())
		if err != nil {
			return err
		}
		var lastLine string
		var lastPrint time.Time
		progress, err := admin.WaitForMoves(command.Context(), candidates, func(progress *rebalance.Progress, err error) {
			if line := describeWait(progress, err); line != lastLine && time.Since(lastPrint) >= progressLineInterval {
				lastLine, lastPrint = line, time.Now()
				fmt.Fprintln(command.ErrOrStderr(), line)
			}
		})
		if command.Context().Err() != nil {
			return errors.New("the wait was interrupted; the moves go on without it")
		} else if err != nil {
			return err
		}
		line := "No data remains to move."
		if len(progress.RemovedNodes) > 0 {
			line += " These nodes may be switched off: " + strings.Join(progress.RemovedNodes, ", ")
		}
		return flags.printResult(command.OutOrStdout(), progress, newLinePrinter(line))
	}
	return command
}

func describeWait(progress *rebalance.Progress, err error) string {
	switch {
	case err != nil:
		return "no node can report the progress: " + joinLines(err.Error())
	case progress.Stage == rebalance.StageIdle:
		return fmt.Sprintf("%d disks are healing", progress.HealingDisks)
	}
	return progress.Summary
}
