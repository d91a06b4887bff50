package walk

import (
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

// setScan holds the answers of one set's disks for the same key range. At first only one disk, the source,
// is asked for its run, and the others for a digest. A digest counts as an answer once some disk has sent
// the run that it stands for, so the merge sees exactly what each disk read.
type setScan struct {
	set    layout.SetIndex
	source layout.DiskIndex
	// isSourceSlow is set if the source has not answered in time and no other disk is left to send a run.
	isSourceSlow bool
	// hasUnmatched is set once a digest has matched no run.
	hasUnmatched bool
	// results are the answers whose run is known, and boots tallies them.
	results [layout.MaxSetSize]*diskapi.ScanResult
	boots   quorum.BootTally
	// asked includes failed. batched are the disks that were asked in one call with other disks.
	asked, failed, batched layout.DiskMask
	// cause is the error of one of the failed disks.
	cause error
	// moving are the disks that answered diskapi.ErrMoving. isWatchingHandoff is set once only those are lacking.
	moving            layout.DiskMask
	isWatchingHandoff bool
	// digested are the disks whose answers, in digestResults, wait for a run.
	digested      layout.DiskMask
	digestResults [layout.MaxSetSize]*diskapi.ScanResult
	runs          []digestedRun
	// results are frozen once hasQuorum is set. medianElapsed is set once the disks are rated.
	hasQuorum, isRated bool
	medianElapsed      time.Duration
}

type digestedRun struct {
	digest, rangeDigest string
	run                 record.Run
}

func (s *setScan) addResult(index layout.DiskIndex, result *diskapi.ScanResult) {
	s.failed = s.failed.Without(index)
	if result.Digest == "" {
		s.runs = append(s.runs, digestedRun{record.Run(result.Run).ComputeDigest(), result.RangeDigest, result.Run})
		s.acceptResult(index, result)
	} else if s.results[index] == nil {
		s.digested, s.digestResults[index] = s.digested.With(index), result
	}
	for disk := range s.digested.All() {
		waiting := s.digestResults[disk]
		if match := slices.IndexFunc(s.runs, func(known digestedRun) bool {
			return known.digest == waiting.Digest || known.rangeDigest == waiting.Digest
		}); match >= 0 {
			waiting.Run = s.runs[match].run
			s.acceptResult(disk, waiting)
		}
	}
}

func (s *setScan) acceptResult(index layout.DiskIndex, result *diskapi.ScanResult) {
	s.results[index], s.digested = result, s.digested.Without(index)
	s.boots.Add(index, &result.State)
}

// takeUnmatched returns the disks that must be asked for their runs, and discards their digests.
// It returns none while the first run is still expected.
func (s *setScan) takeUnmatched() (unmatched layout.DiskMask) {
	if len(s.runs) > 0 || s.failed.Has(s.source) || s.isSourceSlow {
		unmatched, s.digested = s.digested, 0
		s.hasUnmatched = s.hasUnmatched || unmatched != 0
	}
	return unmatched
}

// getPending returns the disks that may yet be added to results.
func (s *setScan) getPending() layout.DiskMask {
	pending := s.asked &^ s.failed
	for index := range pending.All() {
		if s.results[index] != nil {
			pending = pending.Without(index)
		}
	}
	return pending
}

// appendElapsed appends the service times of the current results that were read from an index.
func (s *setScan) appendElapsed(durations []time.Duration) []time.Duration {
	for disk := range s.boots.GetCurrent().All() {
		if result := s.results[disk]; !result.IsFromMemory {
			durations = append(durations, result.Elapsed)
		}
	}
	return durations
}
