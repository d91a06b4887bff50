// Package state remembers which objects a sync has found or made equal.
//
// The records are in immutable sorted runs, of which later ones override earlier ones. A sync reads them in order beside
// its listings, and writes only what has changed. Any run may be lost: the state can be recomputed.
package state

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"shardwalk/internal/mirror/sorted"
)

const (
	lockName    = "lock"
	partialName = "partial"
	// runNameFormat has the format's version, so that a program ignores the runs of another.
	runNameFormat = "v1-%016d.run"
	// flushInterval bounds the records that a kill loses.
	flushInterval = 5 * time.Second
	// mergedRunCount runs of similar size become one.
	mergedRunCount = 16
	writeBytes     = 256 << 10
)

// ErrLocked means that another sync has opened the state for writing.
var ErrLocked = errors.New("another sync is running with the same state")

// Options configure a Store.
type Options struct {
	// IsReadOnly discards all changes, and takes no lock.
	IsReadOnly bool
	// BeforeFlush, if set, makes durable what the records are about to describe.
	BeforeFlush func() error
	// OnDamage receives the error of the first run that cannot be read. The remaining records of such a run count as absent.
	OnDamage func(error)
}

// Store is the state of one destination. It is not safe for concurrent use. The zero value is empty and read-only.
type Store struct {
	options Options
	root    *os.Root
	// lock is nil if the store is read-only. Nothing writes it, so its time is that of the first sync.
	lock      *os.File
	createdAt time.Time
	// runs are oldest first.
	runs []runFile
	// replacedRuns are deleted, but a cursor may still read them. No cursor reads a sequence number from cursorEnd on.
	replacedRuns []runFile
	cursorEnd    int64
	pending      sorted.Buffer
	flushedAt    time.Time
	isDamaged    bool
	// err is the first failure to write. Nothing is written after it.
	err error
}

type runFile struct {
	file           *os.File
	sequence, size int64
}

// Open reads the state in root, which must stay open until Release.
func Open(root *os.Root, options Options) (_ *Store, err error) {
	store := &Store{options: options, root: root, flushedAt: time.Now()}
	defer func() {
		if err != nil {
			store.Release()
		}
	}()
	if info, err := root.Stat(lockName); err == nil {
		store.createdAt = info.ModTime()
	}
	if !options.IsReadOnly {
		if store.lock, err = root.OpenFile(lockName, os.O_RDWR|os.O_CREATE, 0o666); err != nil {
			return nil, err
		}
		if err := syscall.Flock(int(store.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, ErrLocked
		} else if err != nil {
			return nil, fmt.Errorf("lock %s: %w", store.lock.Name(), err)
		}
	}
	return store, store.openRuns()
}

// IsFileName reports whether a store can have a file of this name.
func IsFileName(name string) bool {
	_, err := fmt.Sscanf(name, runNameFormat, new(int64))
	return err == nil || name == lockName || name == partialName
}

func (s *Store) openRuns() error {
	entries, err := fs.ReadDir(s.root.FS(), ".")
	for _, entry := range entries {
		var sequence int64
		if _, err := fmt.Sscanf(entry.Name(), runNameFormat, &sequence); err != nil {
			continue
		}
		// Only a reader misses a run, which the writer has just merged.
		if err := s.openRun(sequence); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return err
}

func (s *Store) openRun(sequence int64) error {
	file, err := s.root.Open(fmt.Sprintf(runNameFormat, sequence))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.runs = append(s.runs, runFile{file, sequence, info.Size()})
	return nil
}

// GetCreationTime returns when an earlier sync first opened the state, or the zero time if none has.
func (s *Store) GetCreationTime() time.Time { return s.createdAt }

// Put replaces the record of name. Save reports a failure.
func (s *Store) Put(name []byte, record Record) {
	encoded := record.encode()
	s.putValue(name, encoded[:])
}

// Delete removes the record of name.
func (s *Store) Delete(name []byte) { s.putValue(name, nil) }

func (s *Store) putValue(name, value []byte) {
	if s.lock == nil || s.err != nil {
		return
	}
	if s.pending.Put(name, value); s.pending.GetSize() >= sorted.FullBufferBytes {
		s.flush()
	}
}

// FlushIfDue writes the pending records, unless it has recently.
func (s *Store) FlushIfDue() {
	if time.Since(s.flushedAt) >= flushInterval {
		s.flush()
	}
}

func (s *Store) flush() {
	if s.pending.GetSize() == 0 {
		return
	}
	if s.options.BeforeFlush != nil {
		s.err = s.options.BeforeFlush()
	}
	if s.err == nil {
		s.err = s.writeRun(s.pending.Iterate())
	}
	s.pending.Reset()
	s.flushedAt = time.Now()
	// Each record is rewritten once for each factor of mergedRunCount in size, and reads merge few runs.
	for s.err == nil {
		start := s.findSimilarRuns()
		if start < 0 {
			return
		}
		s.err = s.mergeRuns(start)
	}
}

// findSimilarRuns returns the index from which the runs should be merged, or -1.
func (s *Store) findSimilarRuns() int {
	if len(s.runs) < mergedRunCount {
		return -1
	}
	start := len(s.runs) - mergedRunCount
	// The first of them must not dwarf the others, and their number must stay bounded even if it always does.
	if s.runs[start].size <= sumSizes(s.runs[start+1:])/2 || len(s.runs) >= 4*mergedRunCount {
		return start
	}
	return -1
}

func sumSizes(runs []runFile) (size int64) {
	for _, run := range runs {
		size += run.size
	}
	return size
}

func (s *Store) getNextSequence() int64 {
	if len(s.runs) == 0 {
		return 0
	}
	return s.runs[len(s.runs)-1].sequence + 1
}

func (s *Store) writeRun(records sorted.Iterator) error {
	file, err := s.root.Create(partialName)
	if err != nil {
		return err
	}
	sequence := s.getNextSequence()
	output := bufio.NewWriterSize(file, writeBytes)
	if err = cmp.Or(sorted.WriteRun(output, records), output.Flush(), file.Sync(), file.Close()); err == nil {
		err = s.root.Rename(partialName, fmt.Sprintf(runNameFormat, sequence))
	}
	if err != nil {
		return errors.Join(err, s.root.Remove(partialName))
	}
	return s.openRun(sequence)
}

// mergeRuns replaces the runs from start on by one.
func (s *Store) mergeRuns(start int) error {
	end := len(s.runs)
	err := s.writeRun(sorted.Filter(s.readRuns(s.runs[start:]), func(_, value []byte) bool { return start > 0 || len(value) > 0 }))
	if err != nil {
		return err
	}
	for _, run := range s.runs[start:end] {
		err = errors.Join(err, s.root.Remove(fmt.Sprintf(runNameFormat, run.sequence)))
		if run.sequence < s.cursorEnd {
			s.replacedRuns = append(s.replacedRuns, run)
		} else {
			_ = run.file.Close() // It is read-only.
		}
	}
	s.runs = slices.Delete(s.runs, start, end)
	return err
}

func (s *Store) readRuns(runs []runFile) sorted.Iterator {
	layers := make([]sorted.Iterator, len(runs))
	for index, run := range runs {
		layers[index] = &tolerantIterator{sorted.ReadRun(io.NewSectionReader(run.file, 0, run.size)), s, run.file.Name()}
	}
	return sorted.Overlay(layers...)
}

// tolerantIterator ends at damage without an error.
type tolerantIterator struct {
	sorted.Iterator
	store *Store
	path  string
}

func (i *tolerantIterator) Next() (key, value []byte, hasRecord bool) {
	if key, value, hasRecord = i.Iterator.Next(); !hasRecord && !i.store.isDamaged && i.Iterator.Err() != nil {
		i.store.isDamaged = true
		i.store.options.OnDamage(fmt.Errorf("read %s: %w", i.path, i.Iterator.Err()))
	}
	return key, value, hasRecord
}

func (i *tolerantIterator) Err() error { return nil }

// Save writes the pending records, and returns the first failure to write any.
func (s *Store) Save() error {
	s.flush()
	// Overridden records take at most about a third of the space.
	if s.lock != nil && s.err == nil && len(s.runs) > 0 && (s.isDamaged || sumSizes(s.runs[1:]) > s.runs[0].size/2) {
		s.err = s.mergeRuns(0)
	}
	return s.err
}

// Release closes the files and the lock, and saves nothing.
func (s *Store) Release() {
	for _, run := range slices.Concat(s.runs, s.replacedRuns) {
		_ = run.file.Close() // It is read-only.
	}
	_ = s.lock.Close() // Close accepts nil.
}
