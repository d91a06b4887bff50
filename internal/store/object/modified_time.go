package object

import (
	"context"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/quorum"
)

// As on S3, an object has the time at which its upload began. A sync would otherwise take a file that changed during
// its upload for unchanged. But the time also exceeds that of the replaced object, whose cached copies would otherwise
// pass If-Modified-Since. Clients see whole seconds. The order of writes does not depend on any of this.
const (
	millisPerSecond = 1000
	// A time that is further ahead than maxInheritedSkew comes from a wrong clock, and does not pass to the next version.
	maxInheritedSkew = 15 * time.Minute
	// priorTimeTimeout lets a write replace an object that cannot be read.
	priorTimeTimeout = 2 * time.Second
)

// chooseModifiedMillis returns the time of a write that began at startMillis, and replaces an object of priorMillis.
func chooseModifiedMillis(startMillis, priorMillis, nowMillis int64) int64 {
	nextSecond, skewMillis := (priorMillis/millisPerSecond+1)*millisPerSecond, priorMillis-nowMillis
	switch {
	case skewMillis > maxInheritedSkew.Milliseconds():
		return startMillis
	// A time that was raised is a whole second, so a series of overwrites does not run further ahead.
	case skewMillis >= millisPerSecond && priorMillis%millisPerSecond != 0:
		return max(startMillis, nextSecond)
	}
	return max(startMillis, priorMillis, min(nextSecond, nowMillis))
}

// raiseModifiedTime is called between the phases of write. The time of summary is that at which the write began.
func (s *Store) raiseModifiedTime(summary *record.Summary, write *quorum.Write) {
	if priorMillis, mayChange := write.GetPriorModifiedMillis(); mayChange {
		summary.ModifiedMillis = chooseModifiedMillis(summary.ModifiedMillis, priorMillis, s.client.Now().UnixMilli())
	}
}

// readModifiedMillis is chooseModifiedMillis for a write that has lasted for so long that the disks may have forgotten the key.
func (s *Store) readModifiedMillis(ctx context.Context, target quorum.Target, startMillis int64) int64 {
	nowMillis := s.client.Now().UnixMilli()
	if target.Key.Space() != record.SpaceObject || nowMillis/millisPerSecond <= startMillis/millisPerSecond {
		return startMillis
	}
	ctx, cancel := context.WithTimeout(ctx, priorTimeTimeout)
	defer cancel()
	current, err := s.client.Read(ctx, target.Set, target.Key, diskapi.DetailRecord)
	if err != nil {
		return startMillis
	}
	return chooseModifiedMillis(startMillis, current.Record.ModifiedMillis, s.client.Now().UnixMilli())
}

// backdateStaleCopy returns startMillis, or a second before the source's present time if that is earlier and the source has
// been replaced during the copy. The upload that replaced it may have begun first, and a sync must copy it again.
func (s *Store) backdateStaleCopy(ctx context.Context, request *Copy, copied *Info, startMillis int64) int64 {
	ctx, cancel := context.WithTimeout(ctx, priorTimeTimeout)
	defer cancel()
	current, err := s.Head(ctx, request.SourceBucket, request.SourceKey)
	if err != nil || current.Summary == copied.Summary {
		return startMillis
	}
	return min(startMillis, current.ModifiedMillis-millisPerSecond)
}

// noteCopy makes an upload in progress that replaces source newer than its copy, so that a sync copies it again.
func (s *Store) noteCopy(ctx context.Context, source *Reader) {
	target := quorum.Target{Set: record.LocateObject(s.layout, source.key.Bucket(), source.key.Name()), Key: source.key}
	_ = s.client.NoteCopy(ctx, target, s.client.Now().UnixMilli()) // Without it, that upload has the time that S3 would give it.
}
