package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/verify"
	"shardwalk/internal/tools/workload"
)

type verifyOptions struct {
	verify.Options
	connection      s3ConnectionFlags
	duration        time.Duration
	skewedClocks    bool
	scenarioNames   []string
	cluster         devcluster.Options
	historyPath     string
	outputDirectory string
	printsJSON      bool

	output      io.Writer
	failedNames []string
}

func newVerifyCommand() *cobra.Command {
	options := verifyOptions{Options: verify.Options{Load: workload.GetDefaultConfig()}}
	var parity int
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check a store against the guarantees G1 to G5, under load and faults",
		Long: `Record what clients send and receive under load, and check the record against G1 to G5.

Without --scenario, run the load on any S3 endpoints, in new buckets that are deleted if the check
passes. You may inject faults of your own meanwhile.

With --scenario, inject faults as well. Each scenario gets a new local cluster in the temporary
directory, which is kept if the scenario fails. With --dev-dir it uses that cluster instead: this
can destroy its data, and restarts its nodes with other settings.

Scenarios ("all" omits quick and token-real-clock):
` + describeScenarios(),
		Example: `  shardwalk verify --endpoints 'http://store{01..16}:9000' --duration 10m --output-dir histories
  shardwalk verify --scenario all --nodes 16
  shardwalk verify --history histories/load.json.gz`,
		Args: cobra.NoArgs,
	}
	flags, load := command.Flags(), &options.Load
	flags.SortFlags = false
	options.connection.register(flags)
	flags.DurationVar(&options.duration, "duration", time.Minute, "duration of the load, without --scenario")
	flags.BoolVar(&options.skewedClocks, "skewed-clocks", false, "do not check token lifetimes, because the nodes' clocks differ")
	flags.StringSliceVar(&options.scenarioNames, "scenario", nil, "fault scenarios to run, comma-separated, or all")
	flags.IntVar(&options.cluster.NodeCount, "nodes", devcluster.DefaultNodeCount, "storage nodes of a scenario's cluster")
	flags.IntVar(&options.cluster.DisksPerNode, "disks-per-node", 0, "disks of each storage node (default 2)")
	addCodeFlags(command, &options.cluster.SetSize, &parity)
	flags.IntVar(&options.cluster.BasePort, "base-port", 0, "first port of a scenario's cluster (default any free range)")
	flags.StringVar(&options.historyPath, "history", "", "check this saved history, and send no request")
	flags.StringVar(&options.outputDirectory, "output-dir", "", "save each history in this directory, as NAME.json.gz")
	flags.BoolVar(&options.printsJSON, "json", false, "print each result as a line of JSON")
	flags.Uint64Var(&load.Seed, "seed", 0, "seed of the load and of the choice of faulty nodes (default random)")
	flags.IntVar(&load.StableKeyCount, "keys", load.StableKeyCount, "objects written before the load starts")
	flags.IntVar(&load.ClientCount, "clients", load.ClientCount, "clients that read and write")
	flags.IntVar(&load.OperationsPerSecond, "rate", load.OperationsPerSecond, "reads and writes a second, at most")
	flags.IntVar(&load.ConditionalClientCount, "conditional-clients", load.ConditionalClientCount, "further clients that race with conditional writes; 0 for a store without those")
	flags.IntVar(&load.ListerCount, "listers", load.ListerCount, "clients that list")
	flags.IntVar(&load.PagesPerSecond, "page-rate", load.PagesPerSecond, "pages a second, at most")
	flags.DurationVar(&load.RequestTimeout, "timeout", load.RequestTimeout, "timeout of one request")
	for _, name := range []string{"endpoints", "profile", "duration", "skewed-clocks"} {
		command.MarkFlagsMutuallyExclusive("history", "scenario", name)
	}
	command.MarkFlagsMutuallyExclusive("history", "dev-dir")
	command.MarkFlagsMutuallyExclusive("history", "output-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		createsClusters := len(options.scenarioNames) > 0 && options.connection.devDirectory == ""
		for _, name := range []string{"nodes", "disks-per-node", "set-size", "parity", "base-port"} {
			if flags.Changed(name) && !createsClusters {
				return fmt.Errorf("--%s shapes a new cluster, so it needs --scenario and excludes --dev-dir", name)
			}
		}
		if err := errors.Join(load.Validate(), checkPositiveFlags(command, "nodes", "disks-per-node", "set-size", "base-port")); err != nil {
			return err
		}
		if flags.Changed("parity") {
			options.cluster.Parity = &parity
		}
		if !flags.Changed("seed") {
			load.Seed = uint64(rand.Uint32())
		}
		options.output, options.Progress = command.OutOrStdout(), command.ErrOrStderr()
		return options.run(command.Context())
	}
	return command
}

func describeScenarios() string {
	var lines []string
	for _, scenario := range verify.GetScenarios() {
		lines = append(lines, fmt.Sprintf("  %-22s %s", scenario.Name, scenario.Description))
	}
	return strings.Join(lines, "\n")
}

func (o *verifyOptions) run(ctx context.Context) (err error) {
	if o.outputDirectory != "" {
		if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
			return err
		}
	}
	switch {
	case o.historyPath != "":
		err = o.reportResult(verify.CheckFile(o.historyPath))
	case len(o.scenarioNames) > 0:
		err = o.runScenarios(ctx)
	default:
		err = o.runLoad(ctx)
	}
	if err == nil && len(o.failedNames) > 0 {
		err = fmt.Errorf("verification failed: %s", strings.Join(o.failedNames, ", "))
	}
	return err
}

func (o *verifyOptions) runLoad(ctx context.Context) error {
	clients, _, err := o.connection.connect(ctx)
	if err != nil {
		return err
	}
	return o.reportResult(verify.RunLoad(ctx, clients, o.duration, o.skewedClocks, o.Options))
}

func (o *verifyOptions) runScenarios(ctx context.Context) error {
	scenarios, err := verify.SelectScenarios(o.scenarioNames)
	if err != nil {
		return err
	}
	for _, scenario := range scenarios {
		fmt.Fprintf(o.Progress, "scenario %s: %s\n", scenario.Name, scenario.Description)
		if o.connection.devDirectory != "" {
			err = o.reportResult(scenario.Run(ctx, o.connection.devDirectory, o.Options))
		} else {
			err = o.runOnNewCluster(ctx, scenario)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("scenario %s: %w", scenario.Name, err)
		}
	}
	return nil
}

func (o *verifyOptions) runOnNewCluster(ctx context.Context, scenario verify.Scenario) (err error) {
	cluster := o.cluster
	if cluster.DataDir, err = os.MkdirTemp("", "shardwalk-verify-"+scenario.Name+"-"); err != nil {
		return err
	}
	result, err := scenario.RunOnNewCluster(ctx, cluster, o.Options)
	if err := o.reportResult(result, err); err != nil || result.Passed() || ctx.Err() != nil {
		return errors.Join(err, os.RemoveAll(cluster.DataDir))
	}
	fmt.Fprintln(o.Progress, "the cluster's disks and logs are kept in", cluster.DataDir)
	return nil
}

// reportResult prints and saves result, unless runErr says that there is none.
func (o *verifyOptions) reportResult(result *verify.Result, runErr error) (err error) {
	if runErr != nil {
		return runErr
	}
	if !result.Passed() {
		o.failedNames = append(o.failedNames, result.Name)
	}
	if o.printsJSON {
		err = json.NewEncoder(o.output).Encode(result)
	} else {
		err = result.WriteTable(o.output)
	}
	if o.outputDirectory != "" {
		err = errors.Join(err, result.SaveHistory(filepath.Join(o.outputDirectory, result.Name+".json.gz")))
	}
	return err
}
