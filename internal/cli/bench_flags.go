package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/bench"
)

// The main job's parameters.
const (
	defaultBenchObjectCount     = 2_000_000
	defaultBenchListerCount     = 200
	defaultBenchWritesPerSecond = 3000
	defaultBenchConcurrency     = 512
	defaultBenchPutsPerNode     = 350
)

// benchTargetFlags describe the store under test.
type benchTargetFlags struct {
	connection     s3ConnectionFlags
	bucket         string
	metricsURLs    []string
	requestTimeout time.Duration
}

func (f *benchTargetFlags) register(flags *pflag.FlagSet) {
	f.connection.register(flags)
	flags.StringVar(&f.bucket, "bucket", cmp.Or(f.bucket, "bench"), "bucket to write and list")
	flags.StringSliceVar(&f.metricsURLs, "metrics-urls", nil, "the servers' Prometheus URLs, with ranges, for CPU, disk reads and memory (default those of --dev-dir)")
	flags.DurationVar(&f.requestTimeout, "request-timeout", time.Minute, "timeout of one attempt, after which a page is asked of the next endpoint")
}

func (f *benchTargetFlags) buildTarget(command *cobra.Command) (*bench.Target, error) {
	if f.requestTimeout <= 0 {
		return nil, fmt.Errorf("--request-timeout %s must be positive", f.requestTimeout)
	}
	clients, clusterInfo, err := f.connection.connect(command.Context())
	if err != nil {
		return nil, err
	}
	target := bench.NewTarget(clients, f.bucket)
	target.AttemptTimeout, target.Progress = f.requestTimeout, command.ErrOrStderr()
	if clusterInfo != nil && !command.Flags().Changed("metrics-urls") {
		for _, node := range clusterInfo.Nodes {
			target.MetricsURLs = append(target.MetricsURLs, node.MetricsURL)
		}
		return target, nil
	}
	target.MetricsURLs, err = expandURLs(f.metricsURLs)
	return target, err
}

// connectWithKey returns clients for the target's endpoints with the credentials of key.
func (f *benchTargetFlags) connectWithKey(ctx context.Context, key s3client.Config) ([]*s3client.Client, error) {
	clientConfig, endpoints, _, err := f.connection.loadConfig(ctx)
	if err != nil {
		return nil, err
	}
	clientConfig.AccessKey, clientConfig.SecretKey, clientConfig.SessionToken = key.AccessKey, key.SecretKey, key.SessionToken
	return s3client.NewClients(clientConfig, endpoints)
}

// connectWithProfile returns clients for the endpoints of target with the access key of profile, or nil if profile is empty.
func (f *benchTargetFlags) connectWithProfile(ctx context.Context, target *bench.Target, profile string) ([]*s3client.Client, error) {
	if profile == "" {
		return nil, nil
	}
	key, _, err := (&s3ConnectionFlags{endpoints: []string{target.Clients[0].Endpoint()}, profile: profile}).loadAWSConfig(ctx)
	if err != nil {
		return nil, err
	}
	return f.connectWithKey(ctx, key)
}

func registerWriterProfileFlag(flags *pflag.FlagSet) *string {
	return flags.String("writer-profile", "", "AWS profile whose access key the wave's writers use (default the listers' key)")
}

// registerImportFlags adds the flags that "bench import" and the scenarios share.
func registerImportFlags(flags *pflag.FlagSet, options *bench.ImportOptions) {
	flags.IntVar(&options.PutsPerNode, "puts-per-node", defaultBenchPutsPerNode, "PUTs in flight for each endpoint in an import's closed loop, over all client machines")
	flags.IntVar(&options.MaxPutsPerNode, "max-puts-per-node", 4096, "the same bound for an open loop; a PUT beyond it counts as not sent")
	flags.BoolVar(&options.IsTiny, "tiny", false, "import objects of about 64 bytes instead of 256 bytes to 4 KiB")
}

// registerListerFlags adds the flags that waves and the ceiling share.
func registerListerFlags(flags *pflag.FlagSet, options *bench.WaveOptions) {
	flags.IntVar(&options.ListerCount, "listers", defaultBenchListerCount, "concurrent listers, over all client machines")
	flags.StringVar((*string)(&options.API), "api", string(bench.APIV2), "how listers continue: v2 (tokens), v1 (markers), start-after, or directories (delimiter=/)")
	flags.DurationVar(&options.Stagger, "stagger", 0, "spread the listers' starts evenly over this time, such as half a pass")
	flags.DurationVar(&options.Duration, "duration", 0, "repeat passes for this long, and cut short those that are unfinished (default one pass)")
	flags.BoolVar(&options.Rotate, "rotate", false, "send each page to the next endpoint")
	flags.BoolVar(&options.Gzip, "gzip", false, "accept compressed pages")
}

func registerWaveFlags(flags *pflag.FlagSet, options *bench.WaveOptions) {
	registerListerFlags(flags, options)
	flags.Float64Var(&options.WritesPerSecond, "writes-per-second", defaultBenchWritesPerSecond, "open-loop PUTs and DELETEs, over all client machines; 0 also disables the canary writes")
	flags.DurationVar(&options.MinPause, "min-pause", 0, "shortest pause of a lister after each page")
	flags.DurationVar(&options.MaxPause, "max-pause", 0, "longest pause; each lister draws its own from --min-pause to this")
	flags.BoolVar(&options.ForceWalk, "force-walk", false, "ask for a fresh walk for every page, bypassing the listing cache")
}

// benchShareFlags place this machine among several client machines.
type benchShareFlags struct {
	share   bench.ClientShare
	startAt string
}

func (f *benchShareFlags) register(flags *pflag.FlagSet) {
	flags.IntVar(&f.share.Index, "client-index", 0, "index of this client machine, from 0")
	flags.IntVar(&f.share.Count, "client-count", 1, `client machines that share the work; combine their --json output with "bench merge"`)
	flags.StringVar(&f.startAt, "start-at", "", "time at which all clients begin, as Unix seconds or RFC 3339")
}

func (f *benchShareFlags) parse() (share bench.ClientShare, err error) {
	share = f.share
	if share.Index < 0 || share.Index >= share.Count {
		return share, fmt.Errorf("--client-index %d must be at least 0 and below --client-count %d", share.Index, share.Count)
	}
	if seconds, err := strconv.ParseInt(f.startAt, 10, 64); err == nil {
		share.StartAt = time.Unix(seconds, 0)
	} else if share.StartAt, err = time.Parse(time.RFC3339, f.startAt); err != nil && f.startAt != "" {
		return share, fmt.Errorf("--start-at %q must be Unix seconds or an RFC 3339 time", f.startAt)
	}
	return share, nil
}

// benchOutputFlags choose the form of a report.
type benchOutputFlags struct {
	useJSON     bool
	seriesPath  string
	isPerSecond bool
	window      windowFlag
}

func (f *benchOutputFlags) register(flags *pflag.FlagSet) {
	flags.BoolVar(&f.useJSON, "json", false, "print JSON instead of a table")
	flags.StringVar(&f.seriesPath, "series", "", "write latency over time to this CSV file")
	flags.BoolVar(&f.isPerSecond, "per-second", false, "also print a table with a row for each second, to standard error with --json")
	flags.Var(&f.window, "window", "add a result for the answers within a time range after the start, such as 5s-10s; repeatable")
}

// windowFlag is a repeatable flag of time ranges.
type windowFlag []bench.Window

func (f *windowFlag) Type() string   { return "range" }
func (f *windowFlag) String() string { return "" }

func (f *windowFlag) Set(text string) error {
	window, err := bench.ParseWindow(text)
	*f = append(*f, window)
	return err
}

// writeReport prints the report and returns an error if its figures do not count.
func (f *benchOutputFlags) writeReport(command *cobra.Command, report *bench.Report) error {
	report.AddWindows(f.window)
	write, tableOutput := report.WriteTable, command.OutOrStdout()
	if f.useJSON {
		write, tableOutput = report.WriteJSON, command.ErrOrStderr()
	}
	if err := write(command.OutOrStdout()); err != nil {
		return err
	}
	if f.isPerSecond {
		if err := report.WritePerSecondTable(tableOutput); err != nil {
			return err
		}
	}
	if f.seriesPath != "" {
		file, err := os.Create(f.seriesPath)
		if err != nil {
			return err
		}
		if err := errors.Join(report.WriteSeries(file), file.Close()); err != nil {
			return err
		}
	}
	if err := report.Validate(); err != nil {
		return fmt.Errorf("the run does not count: %w", err)
	}
	return nil
}
