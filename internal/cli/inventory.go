package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/term"

	"shardwalk/internal/inventory"
	"shardwalk/internal/s3/s3client"
)

const (
	defaultRangeConcurrency = 64
	defaultPageTimeout      = 15 * time.Second
	progressBarInterval     = 100 * time.Millisecond
)

// sourceFlags say how to reach and list a store.
type sourceFlags struct {
	connection  s3ConnectionFlags
	timeout     time.Duration
	concurrency int
	useGzip     bool
}

func (f *sourceFlags) register(flags *pflag.FlagSet) {
	f.connection.register(flags)
	flags.DurationVar(&f.timeout, "request-timeout", defaultPageTimeout, "timeout of one attempt, after which the next endpoint is asked")
}

func (f *sourceFlags) registerScanFlags(flags *pflag.FlagSet) {
	flags.IntVar(&f.concurrency, "concurrency", defaultRangeConcurrency, "key ranges listed at once, on a store without the block API")
	flags.BoolVar(&f.useGzip, "gzip", false, "accept compressed pages from a store without the block API")
}

// openSource returns the source of an s3:// location. The caller closes its Endpoints.
func (f *sourceFlags) openSource(ctx context.Context, argument string) (*inventory.Source, error) {
	location, err := inventory.ParseLocation(argument)
	if err != nil {
		return nil, err
	}
	endpoints, err := f.openEndpoints(ctx)
	if err != nil {
		return nil, err
	}
	return f.newSource(endpoints, location), nil
}

func (f *sourceFlags) newSource(endpoints *s3client.EndpointGroup, location inventory.Location) *inventory.Source {
	return &inventory.Source{Location: location, Endpoints: endpoints, Concurrency: f.concurrency, Gzip: f.useGzip}
}

// openEndpoints finds a local cluster as the admin commands do, but only if nothing else names a store. The caller closes the group.
func (f *sourceFlags) openEndpoints(ctx context.Context) (*s3client.EndpointGroup, error) {
	if f.timeout <= 0 {
		return nil, fmt.Errorf("--request-timeout %s must be positive", f.timeout)
	}
	clients, _, err := f.connection.connect(ctx)
	if errors.Is(err, errNoEndpoint) {
		clients, err = f.connection.connectToLocalCluster(ctx)
	}
	if err != nil {
		return nil, err
	}
	endpoints := s3client.NewEndpointGroup(clients)
	if endpoints.AttemptTimeout = f.timeout; len(clients) > 1 {
		endpoints.EnableHealthChecks(ctx, nil, nil)
	}
	return endpoints, nil
}

// newSourceCommand returns a command whose argument is an s3:// location.
func newSourceCommand(store *sourceFlags, name, short, long string, run func(*cobra.Command, *inventory.Source) error) *cobra.Command {
	command := &cobra.Command{Use: name + " s3://BUCKET[/PREFIX]", Short: short, Long: short + ".\n\n" + long, Args: cobra.ExactArgs(1)}
	store.register(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, err := store.openSource(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		defer source.Endpoints.Close()
		return run(command, source)
	}
	return command
}

func isTerminal(stream io.Writer) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

func newProgressBar(output io.Writer) *progressbar.ProgressBar {
	return progressbar.NewOptions(-1, progressbar.OptionSetWriter(output), progressbar.OptionClearOnFinish(), progressbar.OptionSetSpinnerChangeInterval(0))
}

// showProgress draws the object count on a terminal until the returned function clears it.
func showProgress(output io.Writer, source *inventory.Source) (clearBar func()) {
	if !isTerminal(output) {
		return func() {}
	}
	bar := newProgressBar(output)
	var lastDrawn time.Time
	source.OnProgress = func(progress inventory.Progress) {
		if time.Since(lastDrawn) >= progressBarInterval {
			lastDrawn = time.Now()
			bar.Describe(humanize.Comma(int64(progress.ObjectCount)) + " objects")
			_ = bar.Set(progress.ObjectCount) // Terminal output has no recovery path.
		}
	}
	return func() { _ = bar.Clear() }
}

func newSplitsCommand() *cobra.Command {
	var rangeCount int
	var useJSON bool
	command := newSourceCommand(new(sourceFlags), "splits", "Print key ranges of similar size, for listing in parallel",
		`Each line holds a range's start-after value, a tab, and its last key. An empty field is no bound.
A small bucket, or a store without split points, gives fewer ranges than --count.`,
		func(command *cobra.Command, source *inventory.Source) error {
			if rangeCount < 1 {
				return fmt.Errorf("--count %d must be at least 1", rangeCount)
			}
			ranges, err := source.GetRanges(command.Context(), rangeCount)
			if err != nil {
				return err
			}
			output := bufio.NewWriter(command.OutOrStdout())
			for _, keys := range ranges {
				if useJSON {
					fmt.Fprintf(output, `{"start_after":%s,"last_key":%s}`+"\n", inventory.AppendJSON(nil, []byte(keys.StartAfter)), inventory.AppendJSON(nil, []byte(keys.LastKey)))
				} else {
					fmt.Fprintf(output, "%s\t%s\n", inventory.AppendText(nil, []byte(keys.StartAfter)), inventory.AppendText(nil, []byte(keys.LastKey)))
				}
			}
			return output.Flush()
		})
	command.Flags().IntVar(&rangeCount, "count", 32, "number of ranges")
	command.Flags().BoolVar(&useJSON, "json", false, "print JSON Lines with start_after and last_key")
	return command
}

func newLsCommand() *cobra.Command {
	var formatName, path, scopePath string
	var store sourceFlags
	var filter inventory.Filter
	var resume, appliesChanges, listsVersions bool
	command := newSourceCommand(&store, "ls", "List a bucket in parallel and write one ordered manifest",
		`The columns are key, size, etag and last_modified. With --output, the file appears only when it
is complete, and --resume continues an interrupted run. In a pipe, only the exit status tells a
complete manifest from a partial one.

"diff" needs a manifest's scope record to report deletions. Parquet has it in its footer. For a
file NAME in another format, it is written to .NAME.scope in the same directory. The record also
says whether the pass is exact, and then has the keys that changed during it.`,
		func(command *cobra.Command, source *inventory.Source) error {
			format, err := inventory.ParseFormat(formatName)
			if err := errors.Join(err, filter.Validate(), filter.CheckPrefix(source.Prefix)); err != nil {
				return err
			}
			if resume && path == "" {
				return errors.New("--resume needs --output")
			}
			if format.IsBinary() && path == "" && isTerminal(command.OutOrStdout()) {
				return fmt.Errorf("the format %s is binary: pass --output, or redirect standard output", format)
			}
			if strings.EqualFold(filepath.Ext(path), ".parquet") && !command.Flags().Changed("format") {
				format = inventory.Parquet
			}
			source.Filter, source.TracksChanges, source.AppliesChanges = filter, scopePath != "", appliesChanges
			source.ListsRemovedVersions = format != inventory.Arrow // Only diff uses them.
			if listsVersions {
				return writeVersionList(command, source, format, path)
			}
			var scopeFile inventory.PartialFile
			if scopePath != "" {
				if scopeFile, err = openScopeFile(scopePath, path, command.OutOrStdout()); err != nil {
					return err
				}
				defer func() { _ = scopeFile.Discard() }()
			}
			start, clearBar := time.Now(), func() {}
			if path != "" || !isTerminal(command.OutOrStdout()) {
				clearBar = showProgress(command.ErrOrStderr(), source)
			}
			var position inventory.Position
			if path == "" {
				position, err = inventory.Write(command.Context(), source, format, command.OutOrStdout())
			} else {
				position, err = inventory.WriteFile(command.Context(), source, format, path, resume)
			}
			if clearBar(); err != nil {
				return err
			}
			defer source.GetPassEnd().Close()
			if path != "" {
				fmt.Fprintf(command.ErrOrStderr(), "wrote %s objects to %s in %.1f s; it reflects all writes before %s\n%s\n",
					humanize.Comma(int64(position.ObjectCount)), path, time.Since(start).Seconds(), position.StartedAt.Format(time.RFC3339), formatPassEnd(source.GetPassEnd()))
			} else if (source.TracksChanges || source.AppliesChanges) && (!source.GetPassEnd().IsExact || source.GetPassEnd().UndecidedCount > 0) {
				fmt.Fprintln(command.ErrOrStderr(), formatPassEnd(source.GetPassEnd()))
			}
			if scopePath == "" {
				return nil
			}
			if err := source.WriteScope(scopeFile, position); err != nil {
				return err
			}
			return scopeFile.Publish()
		})
	command.Flags().StringVar(&formatName, "format", string(inventory.Text), "text (tab-separated), csv, jsonl, arrow or parquet, which is the default for an --output that ends in .parquet")
	command.Flags().StringVarP(&path, "output", "o", "", "file to write (default standard output)")
	command.Flags().StringVar(&scopePath, "scope", "", "also write the scope record, with the keys that changed during the pass, to this `file`")
	command.Flags().BoolVar(&resume, "resume", false, "continue an interrupted run with the same --output, if there was one")
	command.Flags().BoolVar(&appliesChanges, "apply-changes", false, "write the objects as of the end of an exact pass, which holds the rows in TMPDIR until then")
	command.Flags().BoolVar(&listsVersions, "versions", false, "list every version and delete marker, with the further columns version_id, is_latest and is_delete_marker")
	for _, name := range []string{"scope", "resume", "apply-changes"} {
		command.MarkFlagsMutuallyExclusive("versions", name)
	}
	registerFilterFlags(command.Flags(), &filter)
	store.registerScanFlags(command.Flags())
	return command
}

// openScopeFile removes the record of an earlier run, which could match the output of a failed one.
func openScopeFile(path, manifestPath string, standardOutput io.Writer) (inventory.PartialFile, error) {
	resolvedPath, err := inventory.ResolveOutputPath(path)
	if err != nil {
		return inventory.PartialFile{}, err
	}
	if resolvedManifestPath, _ := inventory.ResolveOutputPath(manifestPath); resolvedManifestPath == resolvedPath {
		return inventory.PartialFile{}, fmt.Errorf("--scope and --output both name %s", path)
	}
	if file, isFile := standardOutput.(*os.File); isFile && manifestPath == "" && isSameFile(file.Name(), resolvedPath) {
		return inventory.PartialFile{}, fmt.Errorf("--scope names %s, to which the manifest is redirected", path)
	}
	return inventory.RestartPartialFile(resolvedPath)
}

func formatPassEnd(end *inventory.PassEnd) string {
	if !end.IsExact {
		return "the pass is not exact: " + end.Reason
	}
	summary := fmt.Sprintf("the pass is exact, and its scope record has the %s keys that changed during it", humanize.Comma(int64(end.ChangeCount)))
	if end.UndecidedCount > 0 {
		summary += fmt.Sprintf("; %s of them were still being written at its end, and are undecided", humanize.Comma(int64(end.UndecidedCount)))
	}
	return summary
}
