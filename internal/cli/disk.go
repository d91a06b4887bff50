package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
)

func newDiskCommand() *cobra.Command {
	return newCommandGroup("disk", "Scrub, replace and retire disks",
		bindDiskOperation(admin.ScrubDisk, "scrub started", &cobra.Command{
			Use:   "scrub [NODE [PATH]]",
			Short: "Verify the checksums of all disks, a node's disks or one disk, and rebuild what is damaged",
			Args:  cobra.MaximumNArgs(2),
		}),
		bindDiskOperation(admin.ReplaceDisk, "rebuild started", &cobra.Command{
			Use:   "replace NODE PATH",
			Short: "Discard what a disk holds and rebuild it from its set",
			Long: `Discard what a disk holds and rebuild it from its set. This is refused unless a quorum of the set's
other disks is healthy.

A new drive needs no command: an empty directory at the disk's path is rebuilt automatically.`,
			Args: cobra.ExactArgs(2),
		}),
		bindDiskOperation(admin.RetireDisk, "retired", &cobra.Command{
			Use:   "retire NODE [PATH]",
			Short: "Let the sets purge deleted keys without a node's offline disks, or without one of them",
			Long: `Let the sets purge deleted keys without a node's offline disks, or without one of them. This happens
automatically after maintenance.retire_after. A retired disk that returns compares all its
records with the others, and keeps the data that is still current.`,
			Args: cobra.RangeArgs(1, 2),
		}))
}

func bindDiskOperation(operation admin.DiskOperation, successText string, command *cobra.Command) *cobra.Command {
	return bindAdminAction(command, func(ctx context.Context, client *admin.Client, selector []string) (any, func(io.Writer) error, error) {
		results, err := client.RunDiskOperation(ctx, operation, selector...)
		if err != nil {
			return nil, nil, err
		}
		failureCount := 0
		for _, result := range results {
			if result.Error != "" {
				failureCount++
				err = fmt.Errorf("%s failed on %d of %d disks", operation, failureCount, len(results))
			}
		}
		return results, func(output io.Writer) error {
			table := newTableWriter(output)
			fmt.Fprintln(table, "NODE\tPATH\tRESULT")
			for _, result := range results {
				fmt.Fprintf(table, "%s\t%s\t%s\n", result.Node, result.Path, cmp.Or(joinLines(result.Error), successText))
			}
			return table.Flush()
		}, err
	})
}
