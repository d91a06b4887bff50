package accesskey

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"shardwalk/internal/system/atomicfile"
	"shardwalk/internal/system/timing"
)

// A restore from a backup loses the later revocations and rotations. Each node therefore also keeps those that it has
// read in a file outside its drives, and stores them again if the records fall behind that file.

const (
	// revokedSerial exceeds every Key.serial.
	revokedSerial     = math.MaxInt64
	reapplyRetryDelay = time.Second
)

type revocationFile struct {
	// path is empty if nothing is saved.
	path string

	mutex sync.Mutex // guards minSerials and the file
	// minSerials has the lowest valid Key.serial by id. The map is immutable.
	minSerials map[string]int64
}

// OpenRevocationFile makes the store keep the revocations and rotations in the file at path. It must precede any other call.
func (s *Store) OpenRevocationFile(path string) {
	s.revocations.path = path
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &s.revocations.minSerials)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("ignoring the saved revocations of access keys", "path", path, "error", err)
	}
}

// ReapplyRevocations returns once the records have everything that the file has, or ctx has ended.
func (s *Store) ReapplyRevocations(ctx context.Context) {
	for len(s.revocations.getMinSerials()) > 0 {
		if _, isCurrent, err := s.readAndRepairKeys(ctx); err == nil && isCurrent || !timing.Sleep(ctx, reapplyRetryDelay) {
			return
		}
	}
}

func (f *revocationFile) getMinSerials() map[string]int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.minSerials
}

// readAndRepairKeys is readKeys. isCurrent is false if the records still lack a revocation or rotation that keys reflects.
func (s *Store) readAndRepairKeys(ctx context.Context) (keys map[string]*Key, isCurrent bool, _ error) {
	minSerials := s.revocations.getMinSerials() // A concurrent read may add a serial that is later than this one's values.
	values, err := s.records.ReadValues(ctx)
	if err != nil {
		return nil, false, err
	}
	keys, isCurrent = s.decodeKeys(values), true
	s.saveRevocations(values, keys)
	for id, key := range keys {
		name := id + disabledSuffix
		if minSerials[id] == revokedSerial {
			name = id + revocationSuffix
			delete(keys, id)
		} else if key.IsDisabled || key.serial >= minSerials[id] {
			continue
		}
		key.IsDisabled = true
		err := s.records.WriteValue(ctx, name, []byte{formatVersion})
		isCurrent = isCurrent && err == nil
		s.logger.Warn("refusing an access key whose revocation or rotation the cluster has lost", "id", id, "error", err)
	}
	return keys, isCurrent, nil
}

func (s *Store) saveRevocations(values map[string][]byte, keys map[string]*Key) {
	file := &s.revocations
	file.mutex.Lock()
	defer file.mutex.Unlock()
	raised := map[string]int64{}
	maps.Copy(raised, file.minSerials)
	for name := range values {
		if id, isRevocation := strings.CutSuffix(name, revocationSuffix); isRevocation {
			raised[id] = revokedSerial
		} else if key := keys[name]; key != nil && key.serial > raised[name] {
			raised[name] = key.serial
		}
	}
	if file.path == "" || maps.Equal(raised, file.minSerials) {
		return
	}
	file.minSerials = raised
	content, _ := json.Marshal(raised) // A map of integers always encodes.
	if err := errors.Join(os.MkdirAll(filepath.Dir(file.path), 0o700), atomicfile.Replace(file.path, content, 0o600)); err != nil {
		s.logger.Warn("cannot save the revocations of access keys, so a restore from a backup could undo them", "path", file.path, "error", err)
	}
}
