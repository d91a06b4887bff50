package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"shardwalk/internal/inventory"
)

func newDiffCommand() *cobra.Command {
	var store sourceFlags
	var olderConnection s3ConnectionFlags
	var output diffOutput
	var options inventory.DiffOptions
	var prefix string
	command := &cobra.Command{
		Use:   "diff OLD NEW",
		Short: "Print the keys that were added, changed or deleted",
		Long: `Print the keys that were added, changed or deleted.

OLD and NEW are each s3://BUCKET[/PREFIX] or a manifest that "ls" wrote. A key has changed if its
size or ETag has. Keys are printed relative to the last slash of PREFIX, which for two manifests
is the one that NEW was listed with. A side whose pass is exact counts as of the end of that pass.

--added, --changed and --deleted write lists for "rclone --files-from". They may name the same
file. Existing lists are removed first, so none remains after a failure. For two listings of one
bucket, --changed also lists keys that were written again with the same content, that were
written less than 30 s before OLD began, or whose newest version was removed since then.

Nothing is printed or written before the comparison is complete. It fails if a key that NEW lacks
may still exist, because NEW is truncated, filtered, of a narrower prefix, or has no scope record.
If OLD has no scope record, deletions need as many objects that are unchanged in NEW. It also
fails if OLD is known to have lost the keys that changed during its pass.`,
		Args: cobra.ExactArgs(2),
	}
	flags := command.Flags()
	store.register(flags)
	store.registerScanFlags(flags)
	flags.StringSliceVar(&olderConnection.endpoints, "old-endpoints", nil, "endpoints of OLD, if it is on another store")
	flags.StringVar(&olderConnection.profile, "old-profile", "", "AWS profile of OLD, with its endpoint, if it is on another store")
	flags.BoolVar(&options.ComparesTimes, "times", false, "a key has also changed if its modification time has; for two listings of one bucket")
	flags.BoolVar(&options.AssumesComplete, "assume-complete", false, "report deletions although NEW is a manifest without a scope record, such as one of 0.2.0, and accept an OLD that has lost the changes of its pass")
	flags.BoolVar(&options.AllowsOtherLocation, "allow-other-location", false, "report deletions although a manifest is or may be of another bucket, or NEW is another location and has no keys")
	flags.StringVar(&prefix, "prefix", "", "for two manifests: compare only the keys under this prefix, and print them relative to it (default the recorded prefix)")
	output.register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		defer output.discardLists()
		if err := output.openLists(arguments); err != nil {
			return err
		}
		stores := [2]sourceFlags{store, store}
		if flags.Changed("old-endpoints") || flags.Changed("old-profile") {
			if len(olderConnection.endpoints) == 0 && olderConnection.profile == "" {
				return errors.New("--old-endpoints or --old-profile is empty")
			}
			if !isLocation(arguments[0]) {
				return errors.New("--old-endpoints and --old-profile need an s3:// location as OLD")
			}
			stores[0].connection = olderConnection
			if hasEndpoint, err := olderConnection.hasOwnEndpoint(command.Context()); err != nil {
				return err
			} else if !hasEndpoint {
				return fmt.Errorf("--old-profile %q has no endpoint_url, and AWS_ENDPOINT_URL does not apply to it; pass --old-endpoints", olderConnection.profile)
			}
		}
		hasLocation := slices.ContainsFunc(arguments, isLocation)
		if hasLocation && flags.Changed("prefix") {
			return errors.New("--prefix is for two manifests; add the prefix to the s3:// location instead")
		}
		if _, err := inventory.ParseLocation(prefix); err == nil {
			return fmt.Errorf("--prefix %s is a location; pass the prefix of the keys, without s3://BUCKET/", prefix)
		}
		options.UsesRecordedPrefix = !hasLocation && !flags.Changed("prefix")
		manifests := [2]inventory.ManifestFile{{Path: arguments[0], Prefix: prefix}, {Path: arguments[1], Prefix: prefix}}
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
		options.OmitsDeletions = !output.reportsChange(inventory.Deleted)
		// A job that copied an object between two writes has neither listing's content, even if both are equal.
		options.ReportsRewrites = flags.Changed(string(inventory.Changed)) && (options.ComparesTimes || !flags.Changed("times"))
		if err := inventory.Diff(command.Context(), listings[0], listings[1], options, output.writeChange); err != nil {
			return err
		}
		// The previous comparison has reported those changes, so this one would miss the deletion of a key that they created.
		if !isLocation(arguments[0]) && !options.AssumesComplete {
			newerPath := arguments[1]
			if hasLocation {
				newerPath = ""
			}
			if err := manifests[0].CheckChanges(newerPath); err != nil {
				return fmt.Errorf("%w, or pass --assume-complete to compare its rows alone", err)
			}
		}
		// OLD's record is stale after "mv current.csv previous.csv", and a key that OLD lacks is never reported as deleted.
		if err := listings[0].GetScopeError(); err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "warning:", err)
		} else if manifests[0].HasLostChanges() {
			fmt.Fprintln(command.ErrOrStderr(), "warning: OLD counts without the keys that changed during its pass:", manifests[0].GetPassEnd().Reason)
		} else if !isLocation(arguments[0]) && !manifests[0].HasScope() {
			// The previous comparison may have reported such a key as added, and this one would miss its deletion.
			fmt.Fprintln(command.ErrOrStderr(), "warning: OLD has no scope record, so it counts without any keys that changed during its pass; copy and rename a manifest NAME together with .NAME.scope")
		}
		if directory := inventory.GetRecordedDirectory(listings[0], listings[1]); options.UsesRecordedPrefix && directory != "" {
			fmt.Fprintf(command.ErrOrStderr(), "note: the keys are relative to %q\n", directory)
		}
		if reason := listings[1].GetPassEnd().ExplainUnknownRemovals(); reason != "" && options.ReportsRewrites {
			fmt.Fprintln(command.ErrOrStderr(), "warning: --changed may lack a key that has an older version again:", reason)
		}
		if end := listings[1].GetPassEnd(); !end.IsExact {
			fmt.Fprintf(command.ErrOrStderr(), "note: NEW is not exact, so it can lack an object that was renamed during its pass: %s\n", end.Reason)
		}
		fmt.Fprintln(command.ErrOrStderr(), output.formatCounts())
		return output.publishLists(command.OutOrStdout())
	}
	return command
}

func isLocation(argument string) bool {
	return strings.Contains(argument, "://")
}
