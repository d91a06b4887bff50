package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/salvage"
	"shardwalk/internal/record"
)

// A salvage gives a new index the locations of the payloads that a quarantined index had (I18). It creates no
// record: a salvaged payload is served only to a caller that has its write id from a surviving record or prepare (I6).
// It counts as missing until a rebuild stores the same bytes, which then take no space.

// The stages of a salvage. Their values are part of the disk format.
const (
	salvageFinished = iota
	// salvageScanning means that the index may lack the location of a payload that the log has.
	salvageScanning
	// salvageAwaitingRecords means that the disk does not know yet which of the payloads are garbage.
	salvageAwaitingRecords
	// salvageRetryingReads means that the scan has failed to read some bytes. The index stores it as salvageScanning.
	salvageRetryingReads
)

const (
	salvageStageName = "salvage"
	// salvageBatchCount locations, of about salvagedEntrySize bytes each, change in one batch.
	salvageBatchCount, salvagedEntrySize = 256, 40
	// salvageOpenTimeout is how long an open waits for the scan, which then continues in the background.
	salvageOpenTimeout   = 2 * time.Second
	salvageRetryInterval = time.Minute
)

// salvager runs the salvage of one boot, and answers for the payloads that the index may still lack.
type salvager struct {
	disk  *Disk
	files salvage.Reader
	// stage is the synced value of salvageStageName.
	stage atomic.Uint32
	// wasUsed is set if the index has ever had salvaged payloads.
	wasUsed atomic.Bool
}

func newSalvager(d *Disk) *salvager {
	s := &salvager{disk: d}
	s.files = salvage.Reader{
		FS: d.fileSystem, Path: d.path, Layout: d.options.Layout, DiskIndex: d.id.Index,
		Log: d.payloads, Guard: d.guard, Space: d.space, BadSectors: &d.directory.badSectors, CountReadError: d.countReadError,
		VerifyOpeningStamp: d.verifyOpeningStamp, CheckRead: s.checkSalvageRead, CheckInaccessibleEntry: s.checkInaccessibleEntry,
	}
	return s
}

// isFinished reports whether the index has the location of every payload, and of no garbage.
func (s *salvager) isFinished() bool { return s.stage.Load() == salvageFinished }

// checkScanFinished returns a refusal while a payload that the index lacks must not be taken for lost.
func (s *salvager) checkScanFinished() error {
	if s.stage.Load() == salvageScanning {
		return fmt.Errorf("%w: %s is scanning the payload log of its discarded index", diskapi.ErrNotVoting, s.disk.id)
	}
	return nil
}

// getAbsenceRefusal returns nil if a payload that the index lacks is absent.
func (s *salvager) getAbsenceRefusal() error {
	if err := s.checkScanFinished(); err != nil {
		return err
	} else if s.stage.Load() == salvageRetryingReads {
		return diskapi.ErrReadFailed
	}
	return nil
}

// resumeStages continues the salvage that the index records, if any.
func (s *salvager) resumeStages() error {
	stage, err := s.disk.getMetadata(salvageStageName)
	if s.wasUsed.Store(len(stage) > 0); len(stage) == 0 || stage[0] == salvageFinished {
		return err
	}
	s.stage.Store(uint32(stage[0]))
	scanned := make(chan struct{})
	s.disk.users.Go(func() { _ = s.disk.containError(s.runStages(scanned)) }) // Every error ends the boot, and the next one resumes.
	select {
	case <-scanned:
	case <-time.After(salvageOpenTimeout):
	}
	return nil
}

// runStages runs the remaining stages, and closes scanned after the first scan.
func (s *salvager) runStages(scanned chan<- struct{}) (err error) {
	scan := payloadScan{salvage: s, minAvailableBytes: s.disk.space.RefreshUsage().AvailableBytes / 2}
	if files := s.disk.payloads.ListFiles(); s.stage.Load() == salvageScanning {
		scan.files = files[:len(files)-1]
		err = scan.scanFiles()
	}
	if close(scanned); scan.readErr != nil {
		s.disk.logger.Warn("the payload log has unreadable files, and frees no space until its missing payloads are rebuilt or their objects deleted", "error", scan.readErr)
	}
	for scannedAt := time.Now(); err == nil && s.disk.host.waitForTick(s.disk.guard.Context().Done(), healthCheckInterval); {
		current := s.disk.view.Load()
		// An unreadable file may have the last shards of an object. One with a wrong owner or mode is intact, so only repairs may take its space.
		needsSpace := s.disk.space.HasLostReserve() || s.disk.space.IsFull() && !errors.Is(scan.readErr, fs.ErrPermission)
		keepsFiles := scan.readErr != nil && current.missingPayloadCount > 0 && !needsSpace
		// By then the disk has every record and every prepare that can still win (I4).
		if current.isVoting && !current.state.HasLostState && !keepsFiles {
			return s.dropUnreferencedPayloads()
		}
		if scan.readErr != nil && time.Since(scannedAt) >= salvageRetryInterval {
			err, scannedAt = scan.scanFiles(), time.Now()
		}
	}
	return err
}

// mutateWithRetry runs apply, which changes up to count locations, as soon as the index has room.
func (s *salvager) mutateWithRetry(count int, apply func(*batch) error) error {
	for {
		_, err := s.disk.waitForMutation(s.disk.guard.Context(), count*salvagedEntrySize, apply)
		if !diskapi.IsRefusal(err) || !s.disk.guard.SleepFor(healthCheckInterval) {
			return err
		}
	}
}

func (s *salvager) setStage(stage byte) error {
	err := s.mutateWithRetry(0, func(b *batch) error { b.setMetadata(salvageStageName, []byte{stage}); return nil })
	if err == nil {
		s.stage.Store(uint32(stage))
	}
	return err
}

// storeSalvagedLocations stores each location unless the index has one that is not salvaged. The later of two copies
// wins, because it may be the rebuild of the earlier.
func (s *salvager) storeSalvagedLocations(found []payloadlog.Entry) error {
	for chunk := range slices.Chunk(found, salvageBatchCount) {
		err := s.mutateWithRetry(len(chunk), func(b *batch) error {
			for _, salvaged := range chunk {
				key := keyspace.Payload.EncodeWriteID(salvaged.ID)
				if value, err := b.get(key); err != nil {
					return err
				} else if (value == nil || payloadlog.IsSalvaged(value)) && !slices.Contains(b.changedPayloads, salvaged.ID) {
					salvaged.Location.IsSalvaged = true
					b.set(key, salvaged.Location.AppendTo(nil))
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// dropUnreferencedPayloads ends a salvage. It keeps the salvaged payloads of the records that await a rebuild.
func (s *salvager) dropUnreferencedPayloads() error {
	if err := s.disk.visitWriteIDs(keyspace.Missing, func([]byte) bool { return true }, s.resolveCandidates); err != nil {
		return err
	}
	err := s.disk.visitWriteIDs(keyspace.Payload, payloadlog.IsSalvaged, func(ids []record.WriteID) error {
		return s.mutateWithRetry(len(ids), func(b *batch) error { return b.dropSalvagedPayloads(ids) })
	})
	if err != nil {
		return err
	}
	return s.setStage(salvageFinished)
}

// resolveCandidates stores the unframed payloads of ids under their write ids.
func (s *salvager) resolveCandidates(ids []record.WriteID) error {
	var found []payloadlog.Entry
	for _, id := range ids {
		value, err := s.findUnframedPayload(id)
		if err != nil {
			return err
		}
		if location, err := payloadlog.DecodeLocation(value); err == nil {
			found = append(found, payloadlog.Entry{ID: id, Location: location})
		}
	}
	return s.storeSalvagedLocations(found)
}

func (b *batch) dropSalvagedPayloads(ids []record.WriteID) error {
	changedEarlier := b.changedPayloads
	for _, id := range ids {
		isMissing, missingErr := b.isPayloadMissing(id)
		value, err := b.get(b.encodeWriteID(keyspace.Payload, id))
		if err = errors.Join(err, missingErr); err == nil && !isMissing && payloadlog.IsSalvaged(value) && !slices.Contains(changedEarlier, id) {
			err = errors.Join(b.countGarbage(id), b.dropPayload(id))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitWriteIDs calls visit with batches of the keys of space whose values isSelected accepts. No iterator is open meanwhile.
func (d *Disk) visitWriteIDs(space keyspace.Prefix, isSelected func(value []byte) bool, visit func([]record.WriteID) error) error {
	for start := []byte(nil); ; {
		var ids []record.WriteID
		err := d.scanKeyspace(space, start, func(id, value []byte) bool {
			if isSelected(value) {
				ids = append(ids, record.WriteID(id))
			}
			return len(ids) < salvageBatchCount && d.guard.Context().Err() == nil
		})
		if err != nil || len(ids) == 0 {
			return err
		}
		if err := visit(ids); err != nil {
			return err
		}
		start = slices.Concat(ids[len(ids)-1][:], []byte{0})
	}
}

// reuseSalvagedPayload makes a salvaged copy the payload of write id if its bytes equal payload, and reports whether it did.
func (b *batch) reuseSalvagedPayload(id record.WriteID, payload diskapi.Payload) (bool, error) {
	value, err := b.get(b.encodeWriteID(keyspace.Payload, id))
	if value == nil && err == nil {
		value, err = b.disk.salvage.findUnframedPayload(id)
	}
	if !payloadlog.IsSalvaged(value) || slices.Contains(b.changedPayloads, id) {
		return false, err
	}
	location, err := payloadlog.DecodeLocation(value)
	compared := b.comparedPayload
	if compared.Entry != (payloadlog.Entry{ID: id, Location: location}) {
		compared = b.disk.salvage.comparePayload(payloadlog.Entry{ID: id, Location: location}, payload)
	}
	if !compared.isEqual {
		return false, err
	}
	location.IsSalvaged = false
	// The payload is not among changedPayloads, because a relocation in the same batch must still move it.
	b.setTracked(b.encodeWriteID(keyspace.Payload, id), location.AppendTo(nil))
	return true, err
}

// payloadComparison says whether a salvaged copy has the bytes of a rebuilt payload.
type payloadComparison struct {
	payloadlog.Entry
	isEqual bool
}

func (s *salvager) comparePayload(salvaged payloadlog.Entry, rebuilt diskapi.Payload) payloadComparison {
	stored, err := s.disk.payloads.Read(salvaged.Location)
	if err != nil {
		s.disk.countReadError(err)
	}
	return payloadComparison{salvaged, err == nil && slices.Equal(stored.Header, rebuilt.Header) && slices.Equal(stored.Shard, rebuilt.Shard)}
}

// compareSalvagedPayload does the read of reuseSalvagedPayload off the committer. It returns the zero value if there is no salvaged copy.
func (s *salvager) compareSalvagedPayload(request *diskapi.PrepareRequest) payloadComparison {
	value, _ := s.disk.getLatestValue(nil, keyspace.Payload.EncodeWriteID(request.WriteID)) // The committer repeats the lookup, and reports its error.
	if location, err := payloadlog.DecodeLocation(value); payloadlog.IsSalvaged(value) && err == nil {
		return s.comparePayload(payloadlog.Entry{ID: request.WriteID, Location: location}, request.Payload)
	}
	return payloadComparison{}
}

// findUnframedPayload returns the value of keyspace.Payload for the candidate that is the payload of write id, or else
// for one that is unreadable, or else nil.
func (s *salvager) findUnframedPayload(id record.WriteID) (value []byte, _ error) {
	if s.isFinished() {
		return nil, nil
	}
	prefix := salvage.GetCandidatePrefix(id)
	err := s.disk.scanLocations(prefix, func(key record.WriteID, location payloadlog.Location) bool {
		if !bytes.HasPrefix(key[:], prefix) {
			return false
		}
		resolved, isVerified := s.files.ResolveCandidate(id, location)
		if resolved != nil {
			value = resolved
		}
		return !isVerified
	})
	return value, err
}
