package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"shardwalk/internal/listing/inventory"
)

func newDiffCommand() *cobra.Command {
	var store sourceFlags
	var olderConnection s3ConnectionFlags
	var output diffOutput
	command := &cobra.Command{
		Use:   "diff OLD NEW",
		Short: "Print the keys that were added, changed or deleted",
		Long: `Print the keys that were added, changed or deleted.

OLD and NEW are each s3://BUCKET[/PREFIX] or a manifest that "ls" wrote. A key has changed if its
size or ETag has. Keys are printed relative to the last slash of PREFIX.

--added, --changed and --deleted write lists for "rclone --files-from". They may name the same
file. The files appear only after a complete comparison.`,
		Args: cobra.ExactArgs(2),
	}
	flags := command.Flags()
	store.register(flags)
	store.registerScanFlags(flags)
	flags.StringSliceVar(&olderConnection.endpoints, "old-endpoints", nil, "endpoints of OLD, if it is on another store")
	flags.StringVar(&olderConnection.profile, "old-profile", "", "AWS profile of OLD, if it is on another store")
	comparesTimes := flags.Bool("times", false, "a key has also changed if its modification time has; for two listings of one bucket")
	output.register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		stores := [2]sourceFlags{store, store}
		if len(olderConnection.endpoints) > 0 || olderConnection.profile != "" {
			if !isLocation(arguments[0]) {
				return errors.New("--old-endpoints and --old-profile need an s3:// location as OLD")
			}
			stores[0].connection = olderConnection
		}
		manifests := [2]inventory.ManifestFile{{Path: arguments[0]}, {Path: arguments[1]}}
		listings := [2]inventory.Listing{&manifests[0], &manifests[1]}
		for index, argument := range arguments {
			if isLocation(argument) {
				source, err := stores[index].openSource(command.Context(), argument)
				if err != nil {
					return err
				}
				defer source.Endpoints.Close()
				listings[index], manifests[1-index].Prefix = source, source.Prefix
			}
		}
		defer output.discardLists()
		if err := output.openLists(command.OutOrStdout()); err != nil {
			return err
		}
		if err := inventory.Diff(command.Context(), listings[0], listings[1], *comparesTimes, output.writeChange); err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "%d added, %d changed, %d deleted\n", output.counts[inventory.Added], output.counts[inventory.Changed], output.counts[inventory.Deleted])
		return output.publishLists()
	}
	return command
}

func isLocation(argument string) bool {
	return strings.Contains(argument, "://")
}
