package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/s3/s3client"
)

// defaultScenarioDuration applies to each timed run of a scenario when WaveOptions.Duration is not set.
const defaultScenarioDuration = 20 * time.Second

// ScenarioOptions are the inputs of every scenario; each uses those that apply to it.
type ScenarioOptions struct {
	// Wave is the scenario's reference wave, which it varies.
	Wave WaveOptions
	// Import is the scenario's reference import. ImporterClients, if set, have another access key than the listers.
	Import          ImportOptions
	ImporterClients []*s3client.Client
	// ConnectWithKey returns clients for the target's endpoints. It is needed with DevDirectory.
	ConnectWithKey func(accessKey, secretKey string) ([]*s3client.Client, error)
	// CurvePath is the CSV file that load-curve writes.
	CurvePath string
	// DevDirectory is the data directory of a local cluster, which fault scenarios need.
	DevDirectory string
	// Concurrency is the number of requests in flight in closed loops.
	Concurrency int
	// ObjectCount is the size of a scenario's temporary bucket.
	ObjectCount      int
	LargeObjectBytes int64
	// PurgeWait is how long the store is given to purge tombstones.
	PurgeWait time.Duration
	// FailingNode is the name of the node that node-failure afflicts. If it is empty, the node is random.
	FailingNode string
	// RunCeiling measures a ceiling server that holds the pages of spec.
	RunCeiling func(spec CeilingSpec, options WaveOptions) (*Result, error)
}

// Scenario is a fixed sequence of runs that answers one question.
type Scenario struct {
	Name, Summary string
	// needsDataset is set if the scenario lists the bucket that Load filled.
	needsDataset bool
	run          func(ctx context.Context, run *scenarioRun) error
}

// ListScenarios returns every scenario.
func ListScenarios() []Scenario {
	return []Scenario{
		{"cold-start", "the wave with simultaneous and with staggered starts, each beside the ceiling", true, runColdStart},
		{"single-lister", "one lister beside the ceiling", true, runSingleLister},
		{"own-prefixes", "each lister on a directory of its own, so that there is nothing to share", true, runOwnPrefixes},
		{"night", "listers that pause after each page and start at random times, on three buckets", true, runNight},
		{"rotate", "listers that change node on every page, beside listers that stay", true, runRotate},
		{"markers", "V1 markers and start-after beside V2 tokens", true, runMarkers},
		{"small-cache", "the looped wave with the caches capped at a quarter of the listing (restarts the nodes of --dev-dir)", true, runSmallCache},
		{"slow-disk", "one disk 10 times slower in one set, then in every set (needs --dev-dir)", true, runSlowDisk},
		{"node-failure", "a node slowed, paused and killed in mid-wave (needs --dev-dir)", true, runNodeFailure},
		{"import", "the wave beside an import into another bucket and into the listed one, under the same access key and another", true, withOverloadReferences(runImportScenario)},
		{"burst", "the wave during and after open loops of 1.3 and 3 times the write capacity", true, withOverloadReferences(runBurstScenario)},
		{"load-curve", "writes and pages against the load offered, from 0.25 to 4 times the write capacity, as CSV", true, withOverloadReferences(runLoadCurve)},
		{"lockout", "the wave at a proxy that also forwards 1.5 times the write capacity, beside the wave at another proxy (needs --route proxied)", true, runLockout},
		{"catch-up", "the wave while as many nodes as the parity are down, and while they catch up (needs --dev-dir)", true, withQuietWave(runCatchUp)},
		{"rebuild", "the rebuild of an emptied node, on an idle cluster and beside the wave (needs --dev-dir)", true, withQuietWave(runRebuild)},
		{"move", "the wave while the cluster grows by half (adds nodes to --dev-dir for good)", true, withQuietWave(runMove)},
		{"churn", "pages, disk use and memory under writes at 0.4 of the capacity, for 30 minutes by default (needs --dev-dir)", true, runChurn},
		{"amplification", "the cost of a page beside a bucket a tenth the size, and of the last page beside the first", true, runAmplification},
		{"directories", "a directory-by-directory walk and max-keys=1 listings, under writes", true, runDirectories},
		{"root-listing", "listings of the top level beside a bucket a tenth the size", true, runRootListing},
		{"after-delete", "a pass before and after deleting 90% of a temporary bucket, and after the purge", false, runAfterDelete},
		{"queue", "max-keys=10 polls of 1,000 keys behind recent deletes, beside the same without deletes", false, runQueue},
		{"small-buckets", "simultaneous listings of 2,000 temporary buckets on one node", false, runSmallBuckets},
		{"long-keys", "one pass by each lister over a temporary bucket of 1,024-byte keys", false, runLongKeys},
		{"many-directories", "passes with a delimiter over a temporary bucket with 50 keys in each directory", false, runManyDirectories},
		{"small-pages", "listings that stop after two pages with max-keys=1, in a temporary bucket", false, runSmallPages},
		{"small-objects", "PUT, GET, HEAD and DELETE of small objects in a temporary bucket", false, runSmallObjects},
		{"multipart-listings", "ListParts of 1,000 parts, and ListMultipartUploads of 10 directories, in a temporary bucket", false, runMultipartListings},
		{"versions", "writes and waves in a temporary bucket with ten old versions and a marker for each key, beside a plain one", false, runVersions},
		{"large-object", "PUT and GET of one large object in a temporary bucket", false, runLargeObject},
		{"ranged-reads", "ranges of one multipart object, and PUT, GET and ranges of 257 to 513 KiB, in a temporary bucket", false, runRangedReads},
		{"memory", "resident memory over a looped wave, 30 minutes by default", true, runMemory},
	}
}

// scenarioRun collects the runs of one scenario.
type scenarioRun struct {
	ScenarioOptions
	target  *Target
	dataset *Dataset
	report  *Report
}

// Run runs the scenario. After an error the report holds the runs that finished.
func (s Scenario) Run(ctx context.Context, target *Target, options ScenarioOptions) (report *Report, err error) {
	run := &scenarioRun{ScenarioOptions: options, target: target, report: NewReport(ClientShare{})}
	if err = options.Wave.Validate(); err == nil && s.needsDataset {
		run.dataset, err = DiscoverDataset(ctx, target)
	}
	if err == nil {
		err = s.run(ctx, run)
	}
	return run.report, err
}

func (r *scenarioRun) getDuration() time.Duration {
	return cmp.Or(r.Wave.Duration, defaultScenarioDuration)
}

// addResult takes the return values of a run and adds its result to the report.
func (r *scenarioRun) addResult(result *Result, err error) (*Result, error) {
	if err == nil {
		r.report.Results = append(r.report.Results, result)
	}
	return result, err
}

// runWave runs the reference wave under name, after change, which may be nil.
func (r *scenarioRun) runWave(ctx context.Context, name string, change func(*WaveOptions)) (*Result, error) {
	options := r.Wave
	options.Name = name
	if change != nil {
		change(&options)
	}
	return r.addResult(RunWave(ctx, r.target, r.dataset, options))
}

// withDataset returns the run for another bucket, which adds to the same report.
func (r *scenarioRun) withDataset(bucketSuffix string, dataset *Dataset) *scenarioRun {
	other, target := *r, *r.target
	target.Bucket += "-" + bucketSuffix
	other.target, other.dataset = &target, dataset
	return &other
}

// useTemporaryBucket calls use with a new, empty bucket for a dataset of
// objectCount keys, and deletes the bucket afterwards.
func (r *scenarioRun) useTemporaryBucket(ctx context.Context, objectCount int, use func(*scenarioRun) error) error {
	dataset, err := NewDataset(NewSeed(), objectCount)
	if err != nil {
		return err
	}
	temporary := r.withDataset(fmt.Sprintf("temporary-%d", dataset.Seed), dataset)
	if err := prepareBucket(ctx, temporary.target, dataset); err != nil {
		return err
	}
	err = use(temporary)
	if removeErr := removeBucket(ctx, temporary.target); removeErr != nil {
		err = errors.Join(err, fmt.Errorf("temporary bucket %q remains: %w", temporary.target.Bucket, removeErr))
	}
	return err
}

// load writes the run's dataset without adding a result to the report.
func (r *scenarioRun) load(ctx context.Context) error {
	result, err := Load(ctx, r.target, r.dataset, LoadOptions{Concurrency: r.Concurrency})
	if err != nil {
		return err
	}
	return result.Validate()
}

// deletePrefix deletes every key under prefix, and holds at most about maxListedDeleteCount of them in memory.
func deletePrefix(ctx context.Context, target *Target, prefix string) error {
	var keys []string
	deleteListedKeys := func() error {
		defer func() { keys = keys[:0] }()
		return deleteKeys(ctx, target, len(keys), func(index int) string { return keys[index] })
	}
	err := target.Clients[0].VisitPages(ctx, s3client.ListRequest{Bucket: target.Bucket, Prefix: prefix}, func(page *s3client.ListPage) error {
		for _, entry := range page.Objects {
			keys = append(keys, string(entry.Key))
		}
		if len(keys) < maxListedDeleteCount {
			return nil
		}
		return deleteListedKeys()
	})
	if err != nil {
		return err
	}
	return deleteListedKeys()
}

func removeBucket(ctx context.Context, target *Target) error {
	if err := deletePrefix(ctx, target, ""); err != nil {
		return err
	}
	return target.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
		return client.DeleteBucket(ctx, target.Bucket)
	})
}
