package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"shardwalk/internal/mirror"
	"shardwalk/internal/system/timing"
)

const (
	defaultSyncConcurrency = 64
	maxSyncConcurrency     = 4096
	// syncRetryTimeoutCount is how long an unavailable store is retried, in request timeouts, as by "ls".
	syncRetryTimeoutCount = 4
)

var errSyncInterrupted = errors.New("interrupted; the next run continues")

type syncFlags struct {
	store sourceFlags
	// sides are the connections of the source and the destination, as far as they differ from store's.
	sides                   [2]s3ConnectionFlags
	options                 mirror.Options
	isDryRun, isCheck, json bool
	interval                time.Duration
}

var syncSideNames = [2]string{"source", "destination"}

func newSyncCommand() *cobra.Command {
	var flags syncFlags
	command := &cobra.Command{
		Use:   "sync SOURCE DESTINATION",
		Short: "Copy what differs between buckets and directories",
		Long: `Copy what differs between buckets and directories.

SOURCE and DESTINATION are each s3://BUCKET[/PREFIX] on any S3 store, or a directory. A prefix is
a directory: p1 means p1/. After exit status 0, every source object that did not change during the
run is in the destination with the same bytes. An interrupted run leaves nothing partial, and the
next one continues.

Objects are equal if their size and ETag are. Nothing is deleted without --delete, or after a failure.

A pattern that matches a directory covers everything in it. logs matches that name at any depth, and
logs/ only a directory; a pattern with another slash, such as logs/*, starts at the top. A name is
selected if it matches any --include and no --exclude, in whichever order they are given.`,
		Example: `  shardwalk sync ./run-42 s3://results/2027/run-42
  shardwalk sync s3://results /backup/results
  shardwalk sync s3://results s3://results --destination-profile second-site --delete --every 15m`,
		Args: cobra.ExactArgs(2),
	}
	flags.register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := flags.validate(command.Flags(), arguments); err != nil {
			return err
		}
		return flags.repeatSync(command, arguments)
	}
	return command
}

func (f *syncFlags) register(command *cobra.Command) {
	flags, options := command.Flags(), &f.options
	f.store.register(flags)
	f.store.concurrency = defaultRangeConcurrency
	flags.BoolVar(&f.store.useGzip, "gzip", false, "accept compressed pages from a store without the block API")
	for index, side := range syncSideNames {
		flags.StringSliceVar(&f.sides[index].endpoints, side+"-endpoints", nil, "endpoints of the "+side+" alone")
		flags.StringVar(&f.sides[index].profile, side+"-profile", "", "AWS profile of the "+side+" alone, with its endpoint if it has one")
	}
	flags.BoolVar(&options.Deletes, "delete", false, "delete what the source lacks, after all copies have succeeded")
	flags.Func("max-delete", "delete nothing if over this `limit` would be deleted: N objects, or N% of the destination (default the larger of 100 and 10%, and 0 if the source is empty)", func(text string) (err error) {
		options.DeleteLimit, err = mirror.ParseDeleteLimit(text)
		return err
	})
	flags.BoolVar(&f.isDryRun, "dry-run", false, "print what would be copied and deleted, and write nothing")
	flags.BoolVar(&f.isCheck, "check", false, "print the differences, write nothing, and exit with status 1 if there are any; --delete=false ignores what the source lacks")
	flags.StringArrayVar(&options.Include, "include", nil, "only names that match this `pattern`, such as '*.bam' or 'p001/**'; may be repeated")
	flags.StringArrayVar(&options.Exclude, "exclude", nil, "neither copy nor delete names that match this `pattern`; may be repeated")
	flags.StringVar(&options.KeyListPath, "keys-from", "", "only the names in this `file`, which \"recover --output\" or \"diff\" wrote")
	flags.BoolVar(&options.IgnoresExisting, "ignore-existing", false, "never replace an object of the destination")
	flags.StringVar(&options.AcceptedRecoveryID, "accept-recovery", "", "replace and delete again after the restore or recovery of the source that has this `id`")
	flags.IntVar(&options.Concurrency, "concurrency", defaultSyncConcurrency, "objects and parts in progress at most; fewer while the store answers SlowDown")
	flags.Func("bandwidth-limit", "copy at most this `size` a second, such as 100MB or 1GiB (default no limit)", func(text string) (err error) {
		options.BytesPerSecond, err = parseSizeBound(strings.TrimSuffix(strings.TrimSpace(text), "/s"))
		return err
	})
	flags.DurationVar(&f.interval, "every", 0, "start a run at this interval until interrupted, also after failures")
	flags.StringVar(&options.StateDirectory, "state-dir", "", "`directory` for the state of a bucket destination (default shardwalk/sync in the user's cache directory)")
	flags.BoolVar(&options.ComparesHeaders, "compare-headers", false, "between buckets, also compare the headers of every object, with two requests each")
	flags.BoolVar(&options.HasOpaqueETags, "opaque-etags", false, "do not verify content by ETags, for a store whose ETags look like MD5 digests but are none")
	flags.BoolVar(&f.json, "json", false, "print JSON Lines: each copy, delete and failure, and a summary")
}

func (f *syncFlags) validate(flags *pflag.FlagSet, arguments []string) error {
	options := &f.options
	options.RetryTimeout = syncRetryTimeoutCount * f.store.timeout
	if f.isCheck {
		options.Mode, options.Deletes = mirror.Check, options.Deletes || !flags.Changed("delete")
	} else if f.isDryRun {
		options.Mode = mirror.DryRun
	}
	switch {
	case options.Concurrency < 1 || options.Concurrency > maxSyncConcurrency:
		return fmt.Errorf("--concurrency %d must be from 1 to %d", options.Concurrency, maxSyncConcurrency)
	case flags.Changed("every") && f.interval <= 0:
		return fmt.Errorf("--every %s must be positive", f.interval)
	case flags.Changed("max-delete") && !options.Deletes:
		return errors.New("--max-delete needs --delete")
	case flags.Changed("keys-from") && options.KeyListPath == "":
		return errors.New("--keys-from is empty")
	case options.IgnoresExisting && options.Deletes && options.Mode != mirror.Check:
		return errors.New("--ignore-existing excludes --delete")
	case flags.Changed("state-dir") && options.StateDirectory == "":
		return errors.New("--state-dir is empty")
	case options.ComparesHeaders && (!isLocation(arguments[0]) || !isLocation(arguments[1])):
		return errors.New("--compare-headers needs two buckets, because a file has no headers")
	}
	for index, side := range syncSideNames {
		// A script whose variable is unset must not sync the working directory, or the other side's store.
		switch connection := f.sides[index]; {
		case arguments[index] == "":
			return fmt.Errorf("the %s is empty", side)
		case strings.HasPrefix(strings.ToLower(arguments[index]), "s3:") && !isLocation(arguments[index]):
			return fmt.Errorf("the %s %q must have the form s3://bucket/prefix; write ./%[2]s for a directory", side, arguments[index])
		case flags.Changed(side+"-endpoints") && len(connection.endpoints) == 0, flags.Changed(side+"-profile") && connection.profile == "":
			return fmt.Errorf("--%s-endpoints or --%[1]s-profile is empty", side)
		case (len(connection.endpoints) > 0 || connection.profile != "") && !isLocation(arguments[index]):
			return fmt.Errorf("--%s-endpoints and --%[1]s-profile need an s3:// location as the %[1]s", side)
		}
	}
	return nil
}

// resolveConnection overrides the common flags with those of one side. The endpoint of a side's profile precedes
// the common ones, which would otherwise put both sides on one store.
func (f *syncFlags) resolveConnection(ctx context.Context, sideIndex int) (s3ConnectionFlags, error) {
	common, side := f.store.connection, f.sides[sideIndex]
	if side.profile == "" && len(side.endpoints) == 0 {
		return common, nil
	} else if side.profile == "" {
		side.profile, side.devDirectory, side.overridesDevEndpoints = common.profile, common.devDirectory, true
	}
	if hasEndpoint, err := side.hasOwnEndpoint(ctx); hasEndpoint || err != nil {
		return side, err
	}
	if side.endpoints = common.endpoints; len(side.endpoints) == 0 {
		return side, fmt.Errorf("--%s-profile %q has no endpoint_url, and neither AWS_ENDPOINT_URL nor --dev-dir applies to it; pass --%[1]s-endpoints", syncSideNames[sideIndex], side.profile)
	}
	return side, nil
}

// syncOnce connects anew, so that a repeated sync picks up renewed credentials.
func (f *syncFlags) syncOnce(command *cobra.Command, arguments []string) (hasStarted bool, err error) {
	ctx := command.Context()
	var locations [2]mirror.Location
	for index, argument := range arguments {
		if locations[index].Path = argument; !isLocation(argument) {
			continue
		}
		store := f.store
		if store.connection, err = f.resolveConnection(ctx, index); err == nil {
			locations[index].Bucket, err = store.openSource(ctx, argument)
		}
		if ctx.Err() != nil {
			return false, errSyncInterrupted
		} else if err != nil {
			return false, fmt.Errorf("%s: %w", syncSideNames[index], err)
		}
		defer locations[index].Bucket.Endpoints.Close()
	}
	output := startSyncOutput(command, f.options.Mode, f.json)
	options := f.options
	options.OnEvent, options.Progress = output.writeEvent, &output.progress
	summary, err := mirror.Run(ctx, locations[0], locations[1], options)
	if ctx.Err() != nil && err != nil {
		err = errSyncInterrupted
	}
	return summary != nil, output.finish(summary, err)
}

// repeatSync ends at once if the first run cannot start. Otherwise it returns the result of the last run that was not interrupted.
func (f *syncFlags) repeatSync(command *cobra.Command, arguments []string) error {
	lastErr := errSyncInterrupted
	for isFirst := true; ; isFirst = false {
		startTime := time.Now()
		hasStarted, err := f.syncOnce(command, arguments)
		if errors.Is(err, errSyncInterrupted) {
			return lastErr
		} else if f.interval == 0 || isFirst && !hasStarted {
			return err
		}
		if lastErr = err; err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "shardwalk:", err)
		}
		debug.FreeOSMemory()
		if !timing.Sleep(command.Context(), f.interval-time.Since(startTime)) {
			return err
		}
	}
}
