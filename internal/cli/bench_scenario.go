package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/bench"
)

func newBenchScenarioCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scenario",
		Short: "Run a fixed comparison, such as a slow disk beside a healthy cluster",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	var targetFlags benchTargetFlags
	var outputFlags benchOutputFlags
	var options bench.ScenarioOptions
	var route benchRoute
	flags := command.PersistentFlags()
	registerWaveFlags(flags, &options.Wave)
	route.register(flags)
	flags.BoolVar(&options.Wave.Cold, "cold", false, "drop every node's listing cache before each wave (default true with --dev-dir)")
	flags.IntVar(&options.Concurrency, "concurrency", defaultBenchConcurrency, "requests in flight for small objects")
	flags.IntVar(&options.ObjectCount, "objects", defaultBenchObjectCount/10, "objects in a scenario's temporary bucket")
	flags.Int64Var(&options.LargeObjectBytes, "large-object-bytes", 1<<30, "size of the object of large-object and ranged-reads")
	flags.DurationVar(&options.PurgeWait, "purge-wait", 3*time.Minute, "time that after-delete gives the store to purge tombstones")
	flags.StringVar(&options.FailingNode, "failing-node", "", "name of the node that node-failure slows, pauses and kills (default: a random one)")
	registerImportFlags(flags, &options.Import)
	writerProfile := registerWriterProfileFlag(flags)
	importProfile := flags.String("import-profile", "", "AWS profile with the other access key of the import scenario (default a temporary key with --dev-dir)")
	flags.StringVar(&options.CurvePath, "curve", "load-curve.csv", "CSV file that load-curve writes")
	targetFlags.register(flags)
	outputFlags.register(flags)
	for _, scenario := range bench.ListScenarios() {
		command.AddCommand(&cobra.Command{Use: scenario.Name, Short: scenario.Summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Wave.StartProxy, err = route.getProxyStarter(targetFlags.connection); err != nil {
				return err
			}
			target, err := targetFlags.buildTarget(command)
			if err != nil {
				return err
			}
			defer target.Close()
			if options.DevDirectory = targetFlags.connection.devDirectory; !flags.Changed("cold") {
				options.Wave.Cold = options.DevDirectory != ""
			}
			if options.Wave.WriterClients, err = targetFlags.connectWithProfile(command.Context(), target, *writerProfile); err != nil {
				return err
			}
			if options.ImporterClients, err = targetFlags.connectWithProfile(command.Context(), target, *importProfile); err != nil {
				return err
			}
			options.ConnectWithKey = func(accessKey, secretKey string) ([]*s3client.Client, error) {
				return targetFlags.connectWithKey(command.Context(), s3client.Config{AccessKey: accessKey, SecretKey: secretKey})
			}
			options.RunCeiling = func(spec bench.CeilingSpec, options bench.WaveOptions) (*bench.Result, error) {
				return runLocalCeiling(command, spec, options)
			}
			report, err := scenario.Run(command.Context(), target, options)
			if len(report.Results) == 0 {
				return err
			}
			return errors.Join(err, outputFlags.writeReport(command, report))
		}})
	}
	return command
}
