package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
)

const pageSize, maxConcurrentDeletions = 1000, 16

// errNoSpaceForMarkers skips the remaining current objects of a scan, which would all fail before any version frees space.
var errNoSpaceForMarkers = errors.New("the set has no space for delete markers")

// scannedActions has the actions that apply to each kind of record.
var scannedActions = [...][]action{
	object.ExaminedObject: {expireCurrent}, object.ExaminedEntry: {removeNoncurrent, removeMarker}, object.ExaminedUpload: {abortUpload},
}

// bucketScan applies the rules of one generation of a bucket to one set.
type bucketScan struct {
	*Service
	bucket bucket.Bucket
	rules  Rules
	set    layout.SetIndex

	hasFailedDeletion atomic.Bool
}

// scanBucket starts again if the rules change meanwhile.
func (s *Service) scanBucket(ctx context.Context, name string, set layout.SetIndex) (hasFailedDeletion bool, _ error) {
	ctx = background.MarkContext(ctx)
	err := s.options.Buckets.WithBucket(ctx, name, func(current bucket.Bucket) (err error) {
		scan := bucketScan{Service: s, bucket: current, set: set}
		document := current.Settings.Get(bucket.SettingLifecycle)
		if err := scan.confirmRules(ctx); err != nil || document == "" {
			return err
		} else if scan.rules, err = ParseRules([]byte(document)); err != nil {
			return err
		}
		for index, actions := range scannedActions {
			kind := object.ExaminedKind(index)
			if kind == object.ExaminedEntry && !current.IsVersioned() {
				continue
			}
			for _, prefix := range scan.rules.listPrefixes(actions...) {
				if err := scan.scanPrefix(ctx, kind, prefix); errors.Is(err, errNoSpaceForMarkers) {
					break
				} else if err != nil {
					return err
				}
			}
		}
		hasFailedDeletion = scan.hasFailedDeletion.Load()
		return nil
	})
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return hasFailedDeletion, err
}

// confirmRules reads the bucket again. A change that has failed may have taken effect without its fences.
func (s *bucketScan) confirmRules(ctx context.Context) error {
	latest, err := s.options.Buckets.Get(ctx, s.bucket.Name)
	if err == nil && (latest.ID != s.bucket.ID || latest.Generation != s.bucket.Generation) {
		return diskapi.ErrBucketFenced
	}
	return err
}

func (s *bucketScan) startStep(ctx context.Context) (background.Step, error) {
	return s.options.Background.StartStep(ctx, background.Work{Class: background.ClassReclaim})
}

func (s *bucketScan) scanPrefix(ctx context.Context, kind object.ExaminedKind, prefix string) error {
	// visitedKey keeps a history that spans several pages from being read for each.
	var visitedKey string
	for cursor := record.Key(""); ; {
		step, err := s.startStep(ctx)
		if err != nil {
			return err
		}
		page, next, err := s.options.Objects.ScanForExpiry(ctx, s.bucket, s.set, kind, prefix, cursor, pageSize)
		if step.Finish(); err != nil || len(page) == 0 && next == "" {
			return err
		}
		s.examinedCount.Add(float64(len(page)))
		if err := s.expirePage(ctx, kind, page, &visitedKey); err != nil || next == "" {
			return err
		}
		cursor = next
	}
}

// batch has what the deletions of one page share.
type batch struct {
	*bucketScan
	now time.Time
}

func (s *bucketScan) expirePage(ctx context.Context, kind object.ExaminedKind, page []object.Examined, visitedKey *string) error {
	now, err := s.readClock(ctx, s.set)
	if err != nil {
		return err
	}
	current := batch{s, now}
	var deletions []func() error
	for _, examined := range page {
		subject := newCandidate(scannedActions[kind][0], examined)
		if kind == object.ExaminedEntry {
			if examined.Key != *visitedKey && current.mayBeDue(examined) {
				*visitedKey = examined.Key
				deletions = append(deletions, func() error { return current.expireHistory(ctx, examined.Key) })
			}
		} else if rule := s.rules.findDueRule(subject, now); rule != nil {
			deletions = append(deletions, func() error {
				_, err := current.expireRecord(ctx, subject.action, rule, examined, nil)
				return err
			})
		}
	}
	if len(deletions) == 0 {
		return nil
	}
	// A recovery pauses expiry before it can bring back earlier rules, so the pause is read last.
	if err := s.confirmRules(ctx); err != nil {
		return err
	} else if isPaused, err := s.options.Tables.ReadLifecyclePause(ctx); err != nil {
		return err
	} else if isPaused {
		return ErrPaused
	}
	// A failure starts no further deletion, but cancels none, because its outcome would be unknown.
	tasks, startContext := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentDeletions)
	for index := 0; index < len(deletions) && startContext.Err() == nil; index++ {
		tasks.Go(deletions[index])
	}
	return cmp.Or(tasks.Wait(), ctx.Err())
}

func newCandidate(kind action, examined object.Examined) candidate {
	subject := candidate{action: kind, key: examined.Key, size: examined.Size, startMillis: examined.StoredMillis}
	if examined.VersionID.IsMarker || kind == abortUpload {
		subject.size = noSize
	}
	return subject
}

// mayBeDue is false if entry is not due, whatever the other versions of its key are.
func (b *batch) mayBeDue(entry object.Examined) bool {
	subject := newCandidate(removeNoncurrent, entry)
	subject.newerVersionCount = maxNewerVersionCount
	return b.rules.findDueRule(subject, b.now) != nil || entry.VersionID.IsMarker && b.rules.findDueRule(newCandidate(removeMarker, entry), b.now) != nil
}

// expireHistory reads the versions of key from the newest on, so no page boundary separates a version from its successor.
func (b *batch) expireHistory(ctx context.Context, key string) (err error) {
	step, err := b.startStep(ctx)
	if err != nil {
		return err
	}
	finishStep := sync.OnceFunc(step.Finish)
	defer finishStep()
	// successor is the last version that was kept, and newerVersions has the first noncurrent ones, without markers.
	var newest, successor object.Examined
	var newerVersions []object.Examined
	keptCount := 0
	readErr := b.options.Objects.VisitHistory(ctx, b.bucket, key, func(version object.Examined) bool {
		if keptCount == 0 {
			newest, successor, keptCount = version, version, 1
			return true
		}
		subject := newCandidate(removeNoncurrent, version)
		subject.startMillis, subject.newerVersionCount = getNoncurrentMillis(version, successor), len(newerVersions)
		if rule := b.rules.findDueRule(subject, b.now); rule != nil {
			finishStep()
			witnesses := append([]object.Examined{successor}, newerVersions[:rule.Noncurrent.NewerVersionCount]...)
			if isExpired, failure := b.expireRecord(ctx, removeNoncurrent, rule, version, witnesses); isExpired || failure != nil {
				err = failure
				return err == nil
			}
		}
		if successor, keptCount = version, keptCount+1; !version.VersionID.IsMarker && len(newerVersions) < maxNewerVersionCount {
			newerVersions = append(newerVersions, version)
		}
		return true
	})
	if finishStep(); err != nil || readErr != nil {
		return errors.Join(err, readErr)
	}
	if rule := b.rules.findDueRule(newCandidate(removeMarker, newest), b.now); rule != nil && keptCount == 1 && newest.VersionID.IsMarker {
		_, err = b.expireRecord(ctx, removeMarker, rule, newest, nil)
	}
	return err
}

// getNoncurrentMillis returns a time since which version has been noncurrent. The time of successor alone is too early
// if its upload was long, or if it was left by a failed request. An object's entry is written when it is replaced.
func getNoncurrentMillis(version, successor object.Examined) int64 {
	if version.VersionID.IsMarker {
		return max(version.StoredMillis, successor.StoredMillis)
	}
	return max(version.StoredMillis, successor.VersionID.Millis)
}

// expireRecord deletes examined and logs that. It returns an error only if the scan must end.
func (b *batch) expireRecord(ctx context.Context, kind action, rule *Rule, examined object.Examined, witnesses []object.Examined) (isExpired bool, err error) {
	step, err := b.startStep(ctx)
	if err != nil {
		return false, err
	}
	defer step.Finish()
	if b.options.Layout.GetPlacement().IsLifecyclePaused {
		return false, ErrPaused
	}
	attributes := []any{"action", string(kind), "bucket", b.bucket.Name, "key", examined.Key, "rule", rule.ID}
	switch kind {
	case abortUpload:
		attributes, err = append(attributes, "upload_id", examined.UploadID), b.options.Objects.ExpireUpload(ctx, b.bucket, examined)
	case expireCurrent:
		err = b.options.Objects.ExpireObject(ctx, b.bucket, examined)
	default:
		err = b.options.Objects.ExpireVersion(ctx, b.bucket, examined, witnesses)
	}
	if kind != abortUpload {
		attributes = append(attributes, "version_id", examined.VersionID.String(), "size", examined.Size)
	}
	switch {
	case err == nil:
		b.expiredCounts.WithLabelValues(string(kind)).Inc()
		b.expiredBytes.WithLabelValues(string(kind)).Add(float64(examined.Size))
		b.logDeletion(ctx, slog.LevelInfo, "lifecycle expired", attributes)
		return true, nil
	case errors.Is(err, object.ErrNotExpired):
		return false, nil
	case !errors.Is(err, diskapi.ErrBucketFenced) || errors.Is(err, quorum.ErrNoQuorum):
		b.failureCount.Inc()
		b.hasFailedDeletion.Store(true)
		b.logDeletion(ctx, slog.LevelWarn, "lifecycle deletion failed, and may still take effect", append(attributes, "error", err))
	}
	if errors.Is(err, diskapi.ErrBucketFenced) {
		return false, err
	} else if errors.Is(err, diskapi.ErrFull) && kind == expireCurrent && b.bucket.IsVersioned() {
		return false, errNoSpaceForMarkers
	}
	return false, ctx.Err()
}

// logDeletion ignores the configured log level, so that the log has every key that expiry may have deleted.
func (s *Service) logDeletion(ctx context.Context, level slog.Level, message string, attributes []any) {
	line := slog.NewRecord(time.Now(), level, message, 0)
	line.Add(attributes...)
	_ = s.options.Logger.Handler().Handle(ctx, line) // Nothing could report the failure of the log.
}
