package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"shardwalk/internal/tools/bench"
	"shardwalk/internal/tools/devcluster"
)

// The demo's workload is sized to finish in under a minute on 2 cores.
const (
	demoObjectCount     = 20_000
	demoConcurrency     = 256
	demoListerCount     = 20
	demoWritesPerSecond = 100
	demoDuration        = 5 * time.Second
)

func newBenchDemoCommand() *cobra.Command {
	var outputFlags benchOutputFlags
	command := &cobra.Command{Use: "demo", Short: "Start a temporary cluster, and run a small wave on it beside the ceiling", Args: cobra.NoArgs}
	objectCount := command.Flags().Int("objects", demoObjectCount, "objects to load")
	duration := command.Flags().Duration("duration", demoDuration, "length of the wave and of the ceiling's")
	outputFlags.register(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options := bench.WaveOptions{Name: "wave", ListerCount: demoListerCount, WritesPerSecond: demoWritesPerSecond, API: bench.APIV2, Duration: *duration}
		dataset, err := bench.NewDataset(bench.NewSeed(), *objectCount)
		if err := errors.Join(err, options.Validate()); err != nil {
			return err
		}
		directory, err := os.MkdirTemp("", "shardwalk-demo-")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
		fmt.Fprintf(command.ErrOrStderr(), "starting %d nodes in %s\n", devcluster.DefaultNodeCount, directory)
		cluster, err := devcluster.Start(command.Context(), devcluster.Options{DataDir: directory, ReservesPorts: true, Progress: command.ErrOrStderr()})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, cluster.Stop()) }()
		report, err := runDemo(command, directory, dataset, options)
		if err != nil {
			return err
		}
		return outputFlags.writeReport(command, report)
	}
	return command
}

func runDemo(command *cobra.Command, directory string, dataset *bench.Dataset, options bench.WaveOptions) (*bench.Report, error) {
	targetFlags := benchTargetFlags{connection: s3ConnectionFlags{devDirectory: directory}, bucket: "demo", requestTimeout: time.Minute}
	target, err := targetFlags.buildTarget(command)
	if err != nil {
		return nil, err
	}
	defer target.Close()
	fmt.Fprintf(command.ErrOrStderr(), "loading %d objects\n", dataset.ObjectCount)
	loaded, err := bench.Load(command.Context(), target, dataset, bench.LoadOptions{Concurrency: demoConcurrency})
	if err != nil {
		return nil, err
	}
	if err := loaded.Validate(); err != nil {
		return nil, err
	}
	return runWave(command, target, dataset, options, true)
}
