package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"shardwalk/internal/tools/bench"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure and check listings on any S3 store",
		Long: `Measure and check listings on any S3 store.

"load" fills a bucket and "wave" lists it with many listers under writes. Every pass is checked
for missing, repeated and stale keys. The exit status is nonzero after a violation, a failed
pass, or fewer than 99% of the wave's writes acknowledged. "import" adds a bulk import or a burst.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newBenchLoadCommand(), newBenchWaveCommand(), newBenchImportCommand(), newBenchCeilingCommand(), newBenchMergeCommand(), newBenchScenarioCommand(), newBenchDemoCommand())
	return command
}

func newBenchLoadCommand() *cobra.Command {
	var targetFlags benchTargetFlags
	var shareFlags benchShareFlags
	var outputFlags benchOutputFlags
	var options bench.LoadOptions
	command := &cobra.Command{Use: "load", Short: "Fill a bucket with the benchmark's dataset", Args: cobra.NoArgs}
	flags := command.Flags()
	objectCount := flags.Int("objects", defaultBenchObjectCount, "objects in the dataset")
	seed := flags.Uint64("seed", 0, "seed of the dataset (default random; required with several clients)")
	var shape bench.DatasetShape
	flags.BoolVar(&shape.IsTiny, "tiny", false, "write objects of about 64 bytes instead of 256 bytes to 4 KiB, so that a small drive holds many")
	flags.BoolVar(&shape.IsFlat, "flat", false, "write keys without a slash, so that the bucket is one directory")
	flags.BoolVar(&shape.HasLongKeys, "long-keys", false, "pad each key to 1,000 bytes with random digits")
	isDeletion := flags.Bool("delete", false, "delete the dataset of these flags instead, in key order; --concurrency then counts batches of 250 keys")
	flags.IntVar(&options.Concurrency, "concurrency", defaultBenchConcurrency, "PUTs in flight on this machine")
	flags.Float64Var(&options.WritesPerSecond, "writes-per-second", 0, "limit of the PUTs a second, over all client machines (default no limit)")
	targetFlags.register(flags)
	shareFlags.register(flags)
	outputFlags.register(flags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Share, err = shareFlags.parse(); err != nil {
			return err
		}
		if !flags.Changed("seed") {
			if *isDeletion {
				return errors.New("--delete needs the --seed of the load")
			} else if options.Share.Count > 1 {
				return errors.New("--client-count above 1 needs the same --seed on every client")
			}
			*seed = bench.NewSeed()
		}
		target, err := targetFlags.buildTarget(command)
		if err != nil {
			return err
		}
		defer target.Close()
		dataset, err := bench.NewShapedDataset(*seed, *objectCount, shape)
		if err != nil {
			return err
		}
		verb, applyDataset := "loading", bench.Load
		if *isDeletion {
			verb, applyDataset = "emptying", bench.Delete
		}
		fmt.Fprintf(command.ErrOrStderr(), "%s bucket %q with --objects %d --seed %d\n", verb, target.Bucket, *objectCount, *seed)
		result, err := applyDataset(command.Context(), target, dataset, options)
		if err != nil {
			return err
		}
		return outputFlags.writeReport(command, bench.NewReport(options.Share, result))
	}
	return command
}

func newBenchWaveCommand() *cobra.Command {
	var targetFlags benchTargetFlags
	var shareFlags benchShareFlags
	var outputFlags benchOutputFlags
	var route benchRoute
	options := bench.WaveOptions{Name: "wave"}
	command := &cobra.Command{Use: "wave", Short: "List a loaded bucket with many listers under writes, and check every pass", Args: cobra.NoArgs}
	flags := command.Flags()
	registerWaveFlags(flags, &options)
	route.register(flags)
	flags.StringVar(&shareFlags.share.RunName, "run", "", "a new name, the same on all client machines, which then start together and write until the last has finished")
	flags.BoolVar(&options.Cold, "cold", false, "drop every node's listing cache first (Shardwalk only)")
	writerProfile := registerWriterProfileFlag(flags)
	withCeiling := flags.Bool("with-ceiling", false, "then run the same listers against a ceiling server on this machine, and print the ratios")
	targetFlags.register(flags)
	shareFlags.register(flags)
	outputFlags.register(flags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Share, err = shareFlags.parse(); err != nil {
			return err
		}
		if *withCeiling && (options.Share.Count > 1 || options.API == bench.APIDirectories) {
			return errors.New("--with-ceiling excludes --client-count above 1 and --api directories")
		}
		options.StartProxy, err = route.getProxyStarter(targetFlags.connection)
		if err := errors.Join(err, options.Validate()); err != nil {
			return err
		}
		target, err := targetFlags.buildTarget(command)
		if err != nil {
			return err
		}
		defer target.Close()
		if options.WriterClients, err = targetFlags.connectWithProfile(command.Context(), target, *writerProfile); err != nil {
			return err
		}
		dataset, err := bench.DiscoverDataset(command.Context(), target)
		if err != nil {
			return err
		}
		report, err := runWave(command, target, dataset, options, *withCeiling)
		if err != nil {
			return err
		}
		return outputFlags.writeReport(command, report)
	}
	return command
}

func runWave(command *cobra.Command, target *bench.Target, dataset *bench.Dataset, options bench.WaveOptions, withCeiling bool) (*bench.Report, error) {
	if withCeiling && dataset.Shape.HasLongKeys {
		return nil, errors.New("--with-ceiling excludes a dataset with --long-keys, because the ceiling's keys are short")
	}
	result, err := bench.RunWave(command.Context(), target, dataset, options)
	if err != nil || !withCeiling {
		return bench.NewReport(options.Share, result), err
	}
	options.Share.StartAt = time.Time{}
	ceiling, err := runLocalCeiling(command, bench.NewCeilingSpec(dataset, options), options)
	if err != nil {
		return nil, err
	}
	report := bench.NewReport(options.Share, result, ceiling)
	report.CompareWaves(result, ceiling)
	return report, nil
}

func newBenchImportCommand() *cobra.Command {
	targetFlags := benchTargetFlags{bucket: "bench-import"}
	var shareFlags benchShareFlags
	var outputFlags benchOutputFlags
	var route benchRoute
	options := bench.ImportOptions{Name: "import"}
	command := &cobra.Command{Use: "import", Short: "PUT new small objects in a closed loop, or in an open loop at a fixed rate", Args: cobra.NoArgs}
	flags := command.Flags()
	registerImportFlags(flags, &options)
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "time for which PUTs are sent")
	flags.StringVar(&options.Prefix, "prefix", "", "prefix of the new keys below "+bench.ImportPrefix+", where a wave on the same bucket accepts them")
	flags.BoolVar(&options.Rotate, "rotate", false, "each worker of the closed loop sends to the endpoints in turn")
	flags.Float64Var(&options.WritesPerSecond, "writes-per-second", 0, "rate of an open loop, over all client machines (default a closed loop)")
	route.register(flags)
	targetFlags.register(flags)
	shareFlags.register(flags)
	outputFlags.register(flags)
	command.MarkFlagsMutuallyExclusive("writes-per-second", "puts-per-node")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Share, err = shareFlags.parse(); err != nil {
			return err
		}
		options.StartProxy, err = route.getProxyStarter(targetFlags.connection)
		if err := errors.Join(err, options.Validate()); err != nil {
			return err
		}
		target, err := targetFlags.buildTarget(command)
		if err != nil {
			return err
		}
		defer target.Close()
		result, err := bench.RunImport(command.Context(), target, options)
		if err != nil {
			return err
		}
		return outputFlags.writeReport(command, bench.NewReport(options.Share, result))
	}
	return command
}

func newBenchMergeCommand() *cobra.Command {
	var outputFlags benchOutputFlags
	command := &cobra.Command{Use: "merge FILE...", Short: "Combine the JSON reports of several client machines", Args: cobra.MinimumNArgs(1)}
	outputFlags.register(command.Flags())
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		documents := make([][]byte, len(paths))
		for index, path := range paths {
			if documents[index], err = os.ReadFile(path); err != nil {
				return err
			}
		}
		report, err := bench.MergeReports(documents)
		if err != nil {
			return err
		}
		return outputFlags.writeReport(command, report)
	}
	return command
}
