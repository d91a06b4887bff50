package object

import (
	"context"
	"encoding/binary"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

// As on S3, an object has the time at which its upload began. A sync would otherwise take a file that changed during
// its upload for unchanged. But the time also exceeds that of the replaced object, whose cached copies would otherwise
// pass If-Modified-Since. Clients see whole seconds. The order of writes does not depend on any of this.
const (
	millisPerSecond = 1000
	// A time has the fraction sharedSecondMillis if another version of its key may have the same second.
	sharedSecondMillis = millisPerSecond - 1
	// A time that is further ahead than maxInheritedSkew comes from a wrong clock, and does not pass to the next version.
	maxInheritedSkew = 15 * time.Minute
	// With correct clocks, no time is raised beyond the end of the next second. maxRaisedSkew adds a margin to that.
	maxRaisedSkew = 2500 * time.Millisecond
	// priorTimeTimeout lets a write replace an object that cannot be read.
	priorTimeTimeout = 2 * time.Second
	// copyTimeTag follows the name of an upload in record.SpaceUploadDecision. maxNotedUploads bounds those records for one copy.
	copyTimeTag     = "t"
	maxNotedUploads = 100
)

// chooseModifiedMillis returns the time of a write that began at startMillis, and replaces an object of priorMillis.
func chooseModifiedMillis(startMillis, priorMillis, nowMillis int64, keyIdleTime time.Duration) int64 {
	nextSecond, skewMillis := (priorMillis/millisPerSecond+1)*millisPerSecond, priorMillis-nowMillis
	isRaised := priorMillis%millisPerSecond == 0 || priorMillis%millisPerSecond == sharedSecondMillis
	switch {
	case skewMillis > maxInheritedSkew.Milliseconds():
		return startMillis
	// A time that was raised rises no faster than the clock, so a series of overwrites does not run further ahead.
	case skewMillis >= millisPerSecond && !isRaised || keyIdleTime >= time.Second && isRaised:
		return max(startMillis, nextSecond)
	}
	return max(startMillis, priorMillis, min(nextSecond, nowMillis))
}

// raiseModifiedTime is called between the phases of write. The time of summary is that at which the write began.
func (s *Store) raiseModifiedTime(summary *record.Summary, write *quorum.Write) {
	priorMillis, mayChange := write.GetPriorModifiedMillis()
	if !mayChange {
		return
	}
	nowMillis, keyIdleTime := max(s.client.Now().UnixMilli(), write.GetSetClockMillis()), write.GetKeyIdleTime()
	// Slow writes that end together must not each add a second, or the object would be newer than a later enabling of versioning.
	if priorMillis-nowMillis < maxRaisedSkew.Milliseconds() {
		keyIdleTime = write.GetKeyQuietTime()
	}
	chosen := chooseModifiedMillis(summary.ModifiedMillis, priorMillis, nowMillis, keyIdleTime)
	fraction, leadSeconds := chosen%millisPerSecond, chosen/millisPerSecond-priorMillis/millisPerSecond
	// The disks learn a raised time only at its commit. So both the raised write and one that overlaps it may share the next second.
	if leadSeconds == 0 || chosen != summary.ModifiedMillis || leadSeconds == 1 && write.HasPendingPredecessor() {
		chosen += sharedSecondMillis - fraction
	} else if fraction == sharedSecondMillis && leadSeconds != 1 { // With a lead of one second, an earlier attempt may have raised it.
		chosen--
	}
	summary.ModifiedMillis = chosen
}

// HasUniqueDate reports whether the second of the object's time tells it from the earlier versions of its key.
func (i *Info) HasUniqueDate() bool {
	if !i.VersionID.IsNull() {
		return i.ModifiedMillis%2 == 0 && i.EndMillis == 0 // See chooseVersionMillis and promoteEntry.
	}
	return i.ModifiedMillis%millisPerSecond != sharedSecondMillis
}

// readModifiedMillis is chooseModifiedMillis for a write that has lasted for so long that the disks may have forgotten the key.
// endMillis is the value of Info.EndMillis.
func (s *Store) readModifiedMillis(ctx context.Context, target quorum.Target, startMillis int64) (modifiedMillis, endMillis int64) {
	nowMillis := s.client.Now().UnixMilli()
	if target.Key.Space() != record.SpaceObject || nowMillis/millisPerSecond <= startMillis/millisPerSecond {
		return startMillis, 0
	}
	ctx, cancel := context.WithTimeout(ctx, priorTimeTimeout)
	defer cancel()
	current, err := s.client.Read(ctx, target.Set, target.Key, diskapi.DetailRecord)
	// A purge may have removed the last trace of an object that was written and deleted meanwhile.
	if err != nil || current.MayBePurgedSince(time.UnixMilli(startMillis)) {
		return startMillis, nowMillis
	}
	priorMillis := current.Record.ModifiedMillis
	if deleteMillis := current.Record.Version.WriteID.GetUnixMillis(); current.Record.Kind == record.KindTombstone && deleteMillis > startMillis {
		priorMillis = min(deleteMillis, nowMillis)
	}
	return chooseModifiedMillis(startMillis, priorMillis, s.client.Now().UnixMilli(), 0), 0
}

// backdateStaleCopy returns startMillis, or a second before the source's present time if that is earlier and the source has
// been replaced during the copy. The upload that replaced it may have begun first, and a sync must copy it again.
func (s *Store) backdateStaleCopy(ctx context.Context, request *CopyRequest, copied *Info, startMillis int64) int64 {
	ctx, cancel := context.WithTimeout(ctx, priorTimeTimeout)
	defer cancel()
	current, err := s.Head(ctx, request.SourceBucket, request.SourceKey)
	if err != nil || current.Summary == copied.Summary {
		return startMillis
	}
	return min(startMillis, current.ModifiedMillis-millisPerSecond)
}

// noteCopy makes an upload in progress that replaces source newer than its copy, so that a sync copies it again. After
// an error, that upload has the time that S3 would give it.
func (s *Store) noteCopy(ctx context.Context, source *Reader) {
	if record.IsEntryName(source.key.Name()) {
		return
	}
	id, name, nowMillis := source.key.Bucket(), source.key.Name(), s.client.Now().UnixMilli()
	set := record.LocateObject(s.layout, id, name)
	// A PUT keeps its key in the memory of the disks. A multipart upload needs a record.
	_ = s.client.NoteCopy(ctx, quorum.Target{Set: set, Key: source.key}, nowMillis)
	prefix := newUploadKey(id, name) + record.NameTerminator
	uploads, _ := s.options.Walker.ScanSet(ctx, set, prefix, record.PrefixEnd(prefix), maxNotedUploads)
	_ = runForParts(ctx, len(uploads.Entries), func(ctx context.Context, index int) error {
		target := quorum.Target{Set: set, Key: getDecisionPrefix(uploads.Entries[index].Key) + copyTimeTag}
		_, err := s.client.WriteRecord(ctx, target, record.KindValue, binary.BigEndian.AppendUint64(nil, uint64(nowMillis)))
		return err
	})
}

// readUploadStartMillis returns when an upload began, or the time after the last noteCopy during it.
func (s *Store) readUploadStartMillis(ctx context.Context, upload quorum.Target, initiated time.Time) (int64, error) {
	copied, err := s.client.Read(ctx, upload.Set, getDecisionPrefix(upload.Key)+copyTimeTag, diskapi.DetailRecord)
	nowMillis := s.client.Now().UnixMilli()
	startMillis := min(initiated.UnixMilli(), nowMillis)
	if err != nil || len(copied.Record.Value) != 8 {
		return startMillis, err
	}
	return chooseModifiedMillis(startMillis, int64(binary.BigEndian.Uint64(copied.Record.Value)), nowMillis, 0), nil
}
