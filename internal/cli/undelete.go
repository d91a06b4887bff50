package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"shardwalk/internal/inventory"
	"shardwalk/internal/undelete"
)

func newUndeleteCommand() *cobra.Command {
	var options undelete.Options
	var filter inventory.Filter
	var store sourceFlags
	command := newSourceCommand(&store, "undelete", "Restore the objects that were deleted from a versioned bucket during an interval",
		`For each key with a delete marker in the interval, it copies the version before the newest such
marker, with its headers and ETag, unless that had been deleted before the interval. It removes
nothing. To run it again, pass the times that it prints, because an age moves.

Each line of the output has an outcome, a key and the id of that version. The outcomes are restored
(would-restore with --dry-run), exists, no-version and failed. The exit status is nonzero if a key
has failed, or if the bucket was not versioned throughout the interval.`,
		func(command *cobra.Command, source *inventory.Source) error {
			if err := cmp.Or(filter.Validate(), filter.CheckPrefix(source.Prefix)); err != nil {
				return err
			}
			if options.Concurrency = store.concurrency; options.Concurrency < 1 {
				return fmt.Errorf("--concurrency %d must be at least 1", options.Concurrency)
			}
			if command.Flags().Changed("until") && options.Until.Before(options.Since) {
				return fmt.Errorf("--until %s is before --since %s", options.Until.Format(time.RFC3339), options.Since.Format(time.RFC3339))
			}
			source.Filter = filter
			return runUndelete(command, source, options)
		})
	command.Example = "  shardwalk undelete s3://results/p001/ --since 2h --dry-run"
	flags := command.Flags()
	flags.Func("since", "undo the deletes from this `time` on: an age such as 2h, an RFC 3339 time, or 2027-01-31 (UTC)", func(text string) (err error) {
		options.Since, err = parseTime(text)
		return err
	})
	flags.Func("until", "undo the deletes up to this `time` (default no bound)", func(text string) (err error) {
		options.Until, err = parseTime(text)
		return err
	})
	registerPatternFlags(flags, &filter)
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "print what would be restored, and write nothing")
	flags.BoolVar(&options.Overwrites, "overwrite", false, "also restore a key that has an object again, which becomes an older version")
	flags.IntVar(&store.concurrency, "concurrency", defaultRangeConcurrency, "keys restored at once")
	_ = command.MarkFlagRequired("since") // It fails only for an unknown flag.
	return command
}

func runUndelete(command *cobra.Command, source *inventory.Source, options undelete.Options) error {
	restoredLabel := undelete.Restored
	if options.IsDryRun {
		restoredLabel = "would-restore"
	}
	options.Report = func(result undelete.Result) {
		if result.Outcome == undelete.Restored {
			result.Outcome = restoredLabel
		}
		fmt.Fprintf(command.OutOrStdout(), "%s\t%s\t%s\n", result.Outcome, inventory.AppendText(nil, []byte(result.Key)), inventory.AppendText(nil, []byte(result.VersionID)))
		if result.Err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "restore %q: %v\n", result.Key, result.Err)
		}
	}
	// An age would select another interval in the next run.
	interval := "--since " + options.Since.UTC().Format(time.RFC3339)
	if !options.Until.IsZero() {
		interval += " --until " + options.Until.UTC().Format(time.RFC3339)
	}
	fmt.Fprintln(command.ErrOrStderr(), "to repeat this interval, pass", interval)
	counts, err := undelete.Run(command.Context(), source, options)
	if counts != nil {
		fmt.Fprintf(command.ErrOrStderr(), "%s: %d, %s: %d, %s: %d, %s: %d\n", restoredLabel, counts[undelete.Restored],
			undelete.Exists, counts[undelete.Exists], undelete.NoVersion, counts[undelete.NoVersion], undelete.Failed, counts[undelete.Failed])
	}
	return err
}
