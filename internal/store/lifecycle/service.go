package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/record"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/object"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/system/timing"
)

// maxPollInterval bounds the time until the next scan after a start, a failure, a pause, or a change of rules or sets.
const maxPollInterval = time.Hour

// ErrPaused means that a restore or a recovery has paused expiry.
var ErrPaused = errors.New("lifecycle expiry is paused")

// Options configure a Service. Background and Registerer may be nil.
type Options struct {
	Layout     *layout.Layout
	Buckets    *bucket.Store
	Objects    *object.Store
	Heal       *heal.Service
	Tables     *placement.Service
	Background *background.Scheduler
	Interval   time.Duration
	// ListSets returns the sets that this node scans. It is harmless if two nodes scan the same set.
	ListSets   func() []layout.SetIndex
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service applies the rules of all buckets to the sets of one node. It is safe for concurrent use.
type Service struct {
	options                     Options
	expiredCounts, expiredBytes *prometheus.CounterVec
	examinedCount, failureCount prometheus.Counter
	lastScanTime                prometheus.Gauge
}

// New returns a service. It starts no goroutines.
func New(options Options) *Service {
	const prefix = "shardwalk_lifecycle_"
	factory := promauto.With(options.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "paused", Help: "1 from a restore or a recovery until an operator resumes expiry."}, func() float64 {
		if options.Layout.GetPlacement().IsLifecyclePaused {
			return 1
		}
		return 0
	})
	return &Service{
		options:       options,
		expiredCounts: factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "expired_total", Help: "Objects, versions, markers and uploads that rules have expired."}, []string{"action"}),
		expiredBytes:  factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "expired_bytes_total", Help: "Size of the objects and versions that rules have expired."}, []string{"action"}),
		examinedCount: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "examined_total", Help: "Records that lifecycle scans have read."}),
		failureCount:  factory.NewCounter(prometheus.CounterOpts{Name: prefix + "failures_total", Help: "Lifecycle scans and deletions that have failed."}),
		lastScanTime:  factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "last_scan_timestamp_seconds", Help: "Last time at which the node had finished every lifecycle scan that was due, or 0."}),
	}
}

func (s *Service) getPollInterval() time.Duration { return min(s.options.Interval, maxPollInterval) }

// Run scans until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for recent := (RecentScans{}); timing.Sleep(ctx, s.getPollInterval()); {
		// A node without sets may be assigned some soon, by a move or the failure of another.
		if sets := s.options.ListSets(); len(sets) == 0 {
			continue
		} else if err := s.ScanSets(ctx, sets, recent); err == nil {
			s.lastScanTime.SetToCurrentTime()
		} else if ctx.Err() == nil && !errors.Is(err, ErrPaused) {
			s.failureCount.Inc()
			s.options.Logger.Warn("lifecycle scan failed", "retry_delay", s.getPollInterval(), "error", err)
		}
	}
}

// RecentScans has the start times of scans in which nothing has failed. It is not safe for concurrent use.
type RecentScans map[scanKey]time.Time

// scanKey changes with the rules of its bucket, because they start a new generation.
type scanKey struct {
	bucket     record.BucketID
	generation uint64
	set        layout.SetIndex
}

// ScanSets expires what is due in sets, and updates recent. It skips a scan of recent whose interval lasts until the next poll.
// It carries on after an error, and returns the first. The failure of a single deletion is only logged.
func (s *Service) ScanSets(ctx context.Context, sets []layout.SetIndex, recent RecentScans) (firstErr error) {
	if s.options.Layout.GetPlacement().IsLifecyclePaused {
		return ErrPaused
	}
	listed, err := s.options.Buckets.List(ctx, bucket.Query{})
	if err != nil {
		return err
	}
	maps.DeleteFunc(recent, func(_ scanKey, startTime time.Time) bool {
		return time.Since(startTime)+s.getPollInterval() >= s.options.Interval
	})
	for _, current := range listed.Buckets {
		if current.Settings.Get(bucket.SettingLifecycle) == "" {
			continue
		}
		for _, set := range sets {
			key, startTime := scanKey{current.ID, current.Generation, set}, time.Now()
			if _, isRecent := recent[key]; isRecent {
				continue
			}
			if hasFailedDeletion, err := s.scanBucket(ctx, current.Name, set); err != nil {
				firstErr = cmp.Or(firstErr, fmt.Errorf("bucket %q, set %d: %w", current.Name, set, err))
			} else if !hasFailedDeletion {
				recent[key] = startTime
			}
		}
	}
	return firstErr
}

// CheckClockCount fails with ErrUnsupported if some set is on a single node, whose clock nothing could contradict (I13).
func (s *Service) CheckClockCount() error {
	for _, set := range s.options.Layout.GetPlacement().Sets {
		if !slices.ContainsFunc(set.Disks, func(disk layout.Location) bool { return disk.Node != set.Disks[0].Node }) {
			return fmt.Errorf("%w: set %d is on 1 node, and expiry needs the clocks of at least 2", ErrUnsupported, set.ID)
		}
	}
	return nil
}

// readClock returns a time that at least two nodes of set have reached, and at least half of those that answer.
func (s *Service) readClock(ctx context.Context, set layout.SetIndex) (time.Time, error) {
	if err := s.CheckClockCount(); err != nil {
		return time.Time{}, err
	}
	lower, _, err := s.options.Heal.ReadClockMedians(ctx, set)
	if err == nil && lower.IsZero() {
		err = errors.New("only 1 node has reported its clock, expected at least 2")
	}
	return lower, err
}
