package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"shardwalk/internal/listing/inventory"
	"shardwalk/internal/s3/s3client"
)

const (
	defaultRangeConcurrency = 64
	defaultPageTimeout      = 15 * time.Second
	progressBarInterval     = 100 * time.Millisecond
)

// newSourceCommand returns a command whose argument is an s3:// location.
func newSourceCommand(name, short, long string, run func(*cobra.Command, *inventory.Source) error) *cobra.Command {
	var connection s3ConnectionFlags
	command := &cobra.Command{Use: name + " s3://BUCKET[/PREFIX]", Short: short, Long: short + ".\n\n" + long, Args: cobra.ExactArgs(1)}
	connection.register(command.Flags())
	timeout := command.Flags().Duration("request-timeout", defaultPageTimeout, "timeout of one attempt, after which the next endpoint is asked")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		location, err := inventory.ParseLocation(arguments[0])
		if err != nil {
			return err
		}
		if *timeout <= 0 {
			return fmt.Errorf("--request-timeout %s must be positive", *timeout)
		}
		clients, _, err := connection.connect(command.Context())
		if err != nil {
			return err
		}
		endpoints := s3client.NewEndpointGroup(clients)
		defer endpoints.Close()
		endpoints.AttemptTimeout = *timeout
		return run(command, &inventory.Source{Location: location, Endpoints: endpoints})
	}
	return command
}

func addScanFlags(command *cobra.Command, concurrency *int, useGzip *bool) {
	command.Flags().IntVar(concurrency, "concurrency", defaultRangeConcurrency, "key ranges listed at once")
	command.Flags().BoolVar(useGzip, "gzip", false, "accept compressed pages, for a slow network")
}

func isTerminal(stream io.Writer) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// showProgress draws a bar on a terminal until the returned function clears it.
func showProgress(output io.Writer, source *inventory.Source) (clearBar func()) {
	if !isTerminal(output) {
		return func() {}
	}
	bar := progressbar.NewOptions(1, progressbar.OptionSetWriter(output), progressbar.OptionClearOnFinish(), progressbar.OptionSetPredictTime(true))
	var lastDrawn time.Time
	source.OnProgress = func(progress inventory.Progress) {
		if time.Since(lastDrawn) >= progressBarInterval {
			lastDrawn = time.Now()
			bar.ChangeMax(progress.RangeCount)
			bar.Describe(humanize.Comma(int64(progress.ObjectCount)) + " objects")
			_ = bar.Set(progress.FinishedRangeCount) // Terminal output has no recovery path.
		}
	}
	return func() { _ = bar.Clear() }
}

func newSplitsCommand() *cobra.Command {
	var rangeCount int
	var useJSON bool
	command := newSourceCommand("splits", "Print key ranges of similar size, for listing in parallel",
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
					_ = json.NewEncoder(output).Encode(keys) // Flush reports write errors.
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
	var formatName, path string
	var concurrency int
	var resume, useGzip bool
	command := newSourceCommand("ls", "List key ranges in parallel and write one ordered manifest",
		`The columns are key, size, etag and last_modified. With --output, the file appears only when it
is complete, and --resume continues an interrupted run. On standard output, only the exit status
tells a complete manifest from a partial one.`,
		func(command *cobra.Command, source *inventory.Source) error {
			format, err := inventory.ParseFormat(formatName)
			if err != nil {
				return err
			}
			if resume && path == "" {
				return errors.New("--resume needs --output")
			}
			source.Concurrency, source.Gzip = concurrency, useGzip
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
			clearBar()
			if err == nil && path != "" {
				fmt.Fprintf(command.ErrOrStderr(), "wrote %s objects to %s in %.1f s; it reflects all writes before %s\n",
					humanize.Comma(int64(position.ObjectCount)), path, time.Since(start).Seconds(), position.StartedAt.Format(time.RFC3339))
			}
			return err
		})
	command.Flags().StringVar(&formatName, "format", string(inventory.Text), "text (tab-separated), csv or jsonl")
	command.Flags().StringVarP(&path, "output", "o", "", "file to write (default standard output)")
	command.Flags().BoolVar(&resume, "resume", false, "continue an interrupted run with the same --output, if there was one")
	addScanFlags(command, &concurrency, &useGzip)
	return command
}

func newDuCommand() *cobra.Command {
	var depth, concurrency int
	var useJSON, exactBytes, useGzip bool
	command := newSourceCommand("du", "Print object counts and bytes by prefix",
		`Each line holds the objects and bytes under a directory, at any depth. The last line is the total.`,
		func(command *cobra.Command, source *inventory.Source) error {
			source.Concurrency, source.Gzip = concurrency, useGzip
			clearBar := showProgress(command.ErrOrStderr(), source)
			defer clearBar()
			output := command.OutOrStdout()
			return inventory.SumUsage(command.Context(), source, depth, func(usage inventory.Usage) error {
				if isTerminal(output) {
					clearBar()
				}
				if useJSON {
					return json.NewEncoder(output).Encode(usage)
				}
				size := humanize.IBytes(uint64(usage.ByteCount))
				if exactBytes {
					size = strconv.FormatInt(usage.ByteCount, 10)
				}
				location := inventory.Location{Bucket: source.Bucket, Prefix: usage.Prefix}
				_, err := fmt.Fprintf(output, "%12d  %14s  %s\n", usage.ObjectCount, size, inventory.AppendText(nil, []byte(location.String())))
				return err
			})
		})
	command.Flags().IntVar(&depth, "depth", 1, "directory levels below the prefix to print; 0 prints the total only")
	command.Flags().BoolVar(&exactBytes, "bytes", false, "print sizes in bytes")
	command.Flags().BoolVar(&useJSON, "json", false, "print JSON Lines with prefix, objects and bytes")
	addScanFlags(command, &concurrency, &useGzip)
	return command
}
