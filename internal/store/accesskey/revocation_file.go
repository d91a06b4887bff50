package accesskey

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"shardwalk/internal/system/atomicfile"
	"shardwalk/internal/system/timing"
)

// A restore from a backup loses the later revocations and rotations. Each node therefore also keeps those that it has
// read in a file outside its drives, and stores them again if the records fall behind that file.

const (
	// The record of a key and its entry in the file keep this many replaced secrets.
	maxStoredSecretHashes, maxSavedSecretHashes = 16, 400
	reapplyRetryDelay                           = time.Second
	// saveTimeout bounds the wait of a read for the file, whose volume may hang. Its keys are valid for only MaxStaleness.
	saveTimeout = time.Second
)

// revocation says which secrets of a key can never be valid again. Rotations are not ordered, because they may be concurrent.
type revocation struct {
	IsRevoked       bool     `json:"revoked,omitempty"`
	ReplacedSecrets []uint64 `json:"replaced_secrets,omitempty"`
	// LastSecret is the hash of the last secret that the node has read and that was not replaced then, or zero.
	LastSecret uint64 `json:"last_secret,omitempty"`
}

// hasReplaced reports whether the record of key is older than what r knows. One that names no replaced secret was
// never rotated, or only by a release before 0.3.0, and so cannot follow another secret.
func (r revocation) hasReplaced(key *Key) bool {
	current := hashSecret(key.Secret)
	return slices.Contains(r.ReplacedSecrets, current) || len(key.replacedSecrets) == 0 && r.LastSecret != 0 && r.LastSecret != current
}

type revocationFile struct {
	// path is empty if nothing is saved.
	path string

	// replaceFile is atomicfile.Replace, except in tests.
	replaceFile func(path string, content []byte, mode fs.FileMode) error

	mutex sync.Mutex // guards the fields below
	// byID and its values are immutable.
	byID map[string]revocation
	// isDirty is set while byID has a change that no write has taken, or whose write has failed. hasFailed is set in the second case.
	isDirty, hasFailed bool
	// written is nil unless writeChanges runs, which closes it.
	written chan struct{}
}

func hashSecret(secret string) uint64 {
	digest := sha256.Sum256([]byte(secret))
	return binary.BigEndian.Uint64(digest[:])
}

// appendBounded returns the last maxCount of hashes and added. It does not modify hashes.
func appendBounded(hashes []uint64, added uint64, maxCount int) []uint64 {
	return append(slices.Clip(hashes[max(len(hashes)+1-maxCount, 0):]), added)
}

// OpenRevocationFile makes the store keep the revocations and rotations in the file at path. It must precede any other call.
func (s *Store) OpenRevocationFile(path string) {
	s.revocations.path, s.revocations.replaceFile = path, atomicfile.Replace
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &s.revocations.byID)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("ignoring the saved revocations of access keys", "path", path, "error", err)
	}
}

// ReapplyRevocations returns once the records and the file each have what the other has, or ctx has ended.
func (s *Store) ReapplyRevocations(ctx context.Context) {
	for {
		if _, isCurrent, err := s.readAndRepairKeys(ctx); err == nil && isCurrent || !timing.Sleep(ctx, reapplyRetryDelay) {
			return
		}
	}
}

func (f *revocationFile) getAll() map[string]revocation {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.byID
}

// readAndRepairKeys is readKeys. isCurrent is false if the records still lack a revocation or rotation that keys reflects.
func (s *Store) readAndRepairKeys(ctx context.Context) (keys map[string]*Key, isCurrent bool, _ error) {
	saved := s.revocations.getAll() // A concurrent read may add a rotation that is later than this one's values.
	values, err := s.records.ReadValues(ctx)
	if err != nil {
		return nil, false, err
	}
	keys, isCurrent = s.decodeKeys(values), true
	if written := s.saveRevocations(values, keys, saved); written != nil {
		select {
		case <-written:
		case <-time.After(saveTimeout):
			s.logger.Warn("the revocations of access keys are not saved yet", "path", s.revocations.path, "timeout", saveTimeout.String())
		}
	}
	for id, key := range keys {
		name := id + disabledSuffix
		if saved[id].IsRevoked {
			name = id + revocationSuffix
			delete(keys, id)
		} else if key.IsDisabled || !saved[id].hasReplaced(key) {
			continue
		}
		key.IsDisabled = true
		err := s.records.WriteValue(ctx, name, []byte{formatVersion})
		isCurrent = isCurrent && err == nil
		s.logger.Warn("refusing an access key whose revocation or rotation the cluster has lost", "id", id, "error", err)
	}
	return keys, isCurrent, nil
}

// saveRevocations takes the result of a read, and in earlier the file's content from before that read began.
// If the read has changed that content, it returns a channel that is closed after the write.
func (s *Store) saveRevocations(values map[string][]byte, keys map[string]*Key, earlier map[string]revocation) (written <-chan struct{}) {
	file := &s.revocations
	file.mutex.Lock()
	defer file.mutex.Unlock()
	merged, isChanged := map[string]revocation{}, false
	maps.Copy(merged, file.byID)
	for name := range values {
		if id, isRevocation := strings.CutSuffix(name, revocationSuffix); isRevocation && !merged[id].IsRevoked {
			merged[id], isChanged = revocation{IsRevoked: true}, true
		}
	}
	for id, key := range keys {
		saved, current, replaced := merged[id], hashSecret(key.Secret), key.replacedSecrets
		if saved.IsRevoked {
			continue
		}
		// A rotation after a restore replaces the backup's secret, so no record names the one that the restore has lost.
		if !slices.Contains(saved.ReplacedSecrets, current) && !earlier[id].hasReplaced(key) {
			if last := earlier[id].LastSecret; last != 0 && last != current {
				replaced = append(slices.Clip(replaced), last)
			}
			saved.LastSecret, isChanged = current, isChanged || saved.LastSecret != current
		}
		for _, hash := range replaced {
			if !slices.Contains(saved.ReplacedSecrets, hash) {
				saved.ReplacedSecrets, isChanged = appendBounded(saved.ReplacedSecrets, hash, maxSavedSecretHashes), true
			}
		}
		merged[id] = saved
	}
	if file.path == "" {
		return nil
	}
	if file.byID, file.isDirty = merged, file.isDirty || isChanged; file.isDirty && file.written == nil {
		file.written = make(chan struct{})
		go file.writeChanges(s.logger)
	}
	if !isChanged {
		return nil
	}
	return file.written
}

// writeChanges writes the file until it is current. After a failure, the next read starts it again.
func (f *revocationFile) writeChanges(logger *slog.Logger) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for err := error(nil); f.isDirty && err == nil; {
		byID := f.byID
		f.isDirty = false
		f.mutex.Unlock()
		content, _ := json.Marshal(byID) // No field can fail to encode.
		err = errors.Join(os.MkdirAll(filepath.Dir(f.path), 0o700), f.replaceFile(f.path, content, 0o600))
		f.mutex.Lock()
		if err != nil && !f.hasFailed {
			logger.Warn("cannot save the revocations of access keys, so a restore from a backup could undo them", "path", f.path, "error", err)
		}
		f.isDirty, f.hasFailed = f.isDirty || err != nil, err != nil
	}
	close(f.written)
	f.written = nil
}
