package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime/debug"

	"github.com/spf13/cobra"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/bench"
)

func newBenchCeilingCommand() *cobra.Command {
	var shareFlags benchShareFlags
	var outputFlags benchOutputFlags
	var options bench.WaveOptions
	var spec bench.CeilingSpec
	command := &cobra.Command{
		Use:   "ceiling",
		Short: "Measure a server that sends the same pages, already rendered, from memory",
		Long: `Measure a server that sends the same pages, already rendered, from memory.

By default the server is a child process on this machine, which is also the ceiling of the proxied
route. For separate machines, run --serve on each server with the same --objects, --seed and
--max-pages, and --endpoints on the clients.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&spec.ObjectCount, "objects", defaultBenchObjectCount, "keys in a pass")
	flags.Uint64Var(&spec.Seed, "seed", 1, "seed of the dataset")
	flags.IntVar(&spec.MaxPageCount, "max-pages", bench.DefaultMaxCeilingPages, "distinct pages in memory, 300 KB each; a longer pass repeats them")
	address := flags.String("serve", "", "only serve, without authentication, on this address, such as :9000")
	endpointPatterns := flags.StringSlice("endpoints", nil, "only measure these ceiling servers; ranges are allowed")
	isChild := flags.Bool("until-stdin-closes", false, "stop serving when standard input ends")
	flags.Lookup("until-stdin-closes").Hidden = true
	registerListerFlags(flags, &options)
	shareFlags.register(flags)
	outputFlags.register(flags)
	for _, serverFlag := range []string{"serve", "objects", "seed", "max-pages"} {
		command.MarkFlagsMutuallyExclusive("endpoints", serverFlag)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if spec.Gzip = options.Gzip; *address != "" {
			return serveCeiling(command, spec, *address, *isChild)
		}
		if options.Share, err = shareFlags.parse(); err != nil {
			return err
		}
		endpoints, err := expandURLs(*endpointPatterns)
		if err := errors.Join(err, options.Validate()); err != nil {
			return err
		}
		var result *bench.Result
		if len(endpoints) > 0 {
			result, err = measureCeiling(command, endpoints, options)
		} else {
			result, err = runLocalCeiling(command, spec, options)
		}
		if err != nil {
			return err
		}
		return outputFlags.writeReport(command, bench.NewReport(options.Share, result))
	}
	return command
}

// serveCeiling prints the server's URL once it is ready.
func serveCeiling(command *cobra.Command, spec bench.CeilingSpec, address string, isChild bool) error {
	// The default would let garbage grow as large as the pages. They hold no pointers, so collections are cheap.
	debug.SetGCPercent(25)
	handler, err := bench.NewCeilingHandler(command.Context(), spec)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler}
	context.AfterFunc(command.Context(), func() { _ = server.Close() })
	if isChild { // The pipe closes however the parent ends.
		go func() {
			_, _ = io.Copy(io.Discard, command.InOrStdin())
			_ = server.Close()
		}()
	}
	fmt.Fprintf(command.OutOrStdout(), "http://%s\n", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// runLocalCeiling serves from a child process, so that the server pays for
// sockets and scheduling across processes as a real store does.
func runLocalCeiling(command *cobra.Command, spec bench.CeilingSpec, options bench.WaveOptions) (*bench.Result, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	child := exec.CommandContext(command.Context(), executable, "bench", "ceiling", "--serve=127.0.0.1:0", "--until-stdin-closes",
		fmt.Sprint("--objects=", spec.ObjectCount), fmt.Sprint("--seed=", spec.Seed), fmt.Sprint("--max-pages=", spec.MaxPageCount), fmt.Sprint("--gzip=", spec.Gzip))
	child.Stderr = os.Stderr
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, child.Start()); err != nil {
		return nil, fmt.Errorf("start the ceiling server: %w", err)
	}
	defer func() { _, _ = input.Close(), child.Wait() }() // The server's exit status does not affect the result.
	var endpoint string
	if _, err := fmt.Fscanln(output, &endpoint); err != nil {
		return nil, fmt.Errorf("the ceiling server ended before it printed its URL: %w", err)
	}
	return measureCeiling(command, []string{endpoint}, options)
}

func measureCeiling(command *cobra.Command, endpoints []string, options bench.WaveOptions) (*bench.Result, error) {
	// The server ignores signatures. The client signs anyway, to do the same work as in a wave.
	clients, err := s3client.NewClients(s3client.Config{AccessKey: "ceiling", SecretKey: "ceiling"}, endpoints)
	if err != nil {
		return nil, err
	}
	target := bench.NewTarget(clients, "ceiling")
	defer target.Close()
	target.Progress = command.ErrOrStderr()
	for _, client := range clients {
		target.MetricsURLs = append(target.MetricsURLs, client.Endpoint()+bench.CeilingMetricsPath)
	}
	return bench.RunCeilingWave(command.Context(), target, options)
}
