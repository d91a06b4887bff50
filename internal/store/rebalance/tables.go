package rebalance

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/consensus"
)

// This file decides, encodes and saves placement tables.

const (
	tableFormatVersion = 1
	// saveTimeout is how long an adoption waits for the first of the node's drives.
	saveTimeout = 5 * time.Second
)

// savedTable is the format of a table, as JSON under gzip, which adds a checksum.
type savedTable struct {
	FormatVersion int `json:"format_version"`
	layout.Table
}

func encodeTable(table *layout.Table) ([]byte, error) {
	var encoded bytes.Buffer
	writer := gzip.NewWriter(&encoded)
	err := errors.Join(json.NewEncoder(writer).Encode(savedTable{tableFormatVersion, *table}), writer.Close())
	return encoded.Bytes(), err
}

func (s *Service) decodeTable(encoded []byte) (*layout.Table, error) {
	reader, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return nil, fmt.Errorf("decode the placement table: %w", err)
	}
	var saved savedTable
	content, err := io.ReadAll(reader)
	if err = errors.Join(err, json.Unmarshal(content, &saved)); err != nil {
		return nil, fmt.Errorf("decode the placement table: %w", err)
	}
	if saved.FormatVersion != tableFormatVersion {
		return nil, fmt.Errorf("the placement table has format version %d, and this program supports version %d", saved.FormatVersion, tableFormatVersion)
	}
	return &saved.Table, s.layout.ValidateTable(&saved.Table)
}

// getSequence returns the decided tables. They are in the set with hash 0, and move with it like any other keys.
func (s *Service) getSequence() consensus.Sequence {
	return consensus.Sequence{
		Client: s.options.Client, Walker: s.options.Walker, Set: s.layout.GetPlacement().LocateHash(0),
		Decisions: record.NewKey(record.SpaceTable, 0, "d"), Proposals: record.NewKey(record.SpaceTable, 0, "p"),
	}
}

// fetchDecidedTable adopts the newest decided table, and returns the placement afterwards. It also finds a
// table whose proposer failed before it told any node.
func (s *Service) fetchDecidedTable(ctx context.Context) (*layout.Placement, error) {
	sequence := s.getSequence()
	version, encoded := s.getEncodedTable()
	latest, err := sequence.ReadLatest(ctx)
	if len(latest.Entries) > 0 && latest.Entries[0].Key <= consensus.NewDecisionKey(sequence.Decisions, version) {
		err = s.adoptAndAnnounce(ctx, latest.Entries[0].Record.Value)
	} else if err == nil && version > 0 {
		// The set was recovered beyond its parity. A node with emptied drives must find the table there again.
		_, err = sequence.Decide(ctx, version, rand.Uint64(), encoded)
	}
	return s.layout.GetPlacement(), err
}

// proposeTable proposes the successor of a decided table, adopts whichever successor is decided, and reports whether that is next.
func (s *Service) proposeTable(ctx context.Context, next *layout.Table) (isApplied bool, err error) {
	encoded, err := encodeTable(next)
	if err = errors.Join(err, s.layout.ValidateTable(next)); err != nil {
		return false, err
	}
	decided, err := s.getSequence().Decide(ctx, next.Version, rand.Uint64(), encoded)
	if err != nil {
		return false, fmt.Errorf("decide version %d of the placement table: %w", next.Version, err)
	}
	return bytes.Equal(decided, encoded), s.adoptAndAnnounce(ctx, decided)
}

// adoptTable saves a decided table and then makes it the node's placement, unless the node has a later one.
//
// The order matters for the set that holds the tables: once its disks are sealed, nobody can read the table that
// replaced it, so every node that seals must be able to tell its peers after a crash.
func (s *Service) adoptTable(ctx context.Context, table *layout.Table, encoded []byte) error {
	select {
	case s.adoptionSlot <- struct{}{}:
		defer func() { <-s.adoptionSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if table.Version <= s.layout.GetPlacement().Version {
		return nil
	}
	if err := s.saveTable(encoded); err != nil {
		// The node has no working drive, so it seals nothing, and it must go on as a gateway.
		s.logger.Warn("cannot save the placement table", "version", table.Version, "error", err)
	}
	s.logger.Info("adopted a placement table", "version", table.Version, "sets", len(table.Sets), "moves", len(table.Moves), "handoffs", len(table.Handoffs))
	return s.publishTable(table, encoded)
}

func (s *Service) adoptEncodedTable(ctx context.Context, encoded []byte) error {
	table, err := s.decodeTable(encoded)
	if err != nil {
		return err
	}
	return s.adoptTable(ctx, table, encoded)
}

func (s *Service) publishTable(table *layout.Table, encoded []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if table.Version > s.encodedVersion {
		s.encodedTable, s.encodedVersion = encoded, table.Version
	}
	return s.layout.AdoptTable(table)
}

func (s *Service) getEncodedTable() (version uint64, encoded []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.encodedVersion, s.encodedTable
}

// saveTable writes the table to every drive, and returns once one has synced it. maintainDrive repeats the writes that fail.
func (s *Service) saveTable(encoded []byte) (err error) {
	driveCount := s.options.Disks.DriveCount()
	if driveCount == 0 {
		return s.writeCacheFile(encoded)
	}
	ctx, cancel := context.WithTimeout(context.Background(), saveTimeout)
	defer cancel()
	results := make(chan error, driveCount)
	for drive := range driveCount {
		go func() {
			root, err := s.options.Disks.GetRootDisk(drive)
			if err == nil {
				err = root.StoreTable(ctx, encoded)
			}
			results <- err
		}()
	}
	for range driveCount {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

// loadSavedTables adopts the newest table on the drives that are online, or in the cache directory.
func (s *Service) loadSavedTables() {
	candidates := [][]byte{s.readCacheFile()}
	for drive := range s.options.Disks.DriveCount() {
		if root, err := s.options.Disks.GetRootDisk(drive); err == nil {
			encoded, _ := root.LoadTable() // After an error the drive reopens, and maintainDrive reads it again.
			candidates = append(candidates, encoded)
		}
	}
	for _, encoded := range candidates {
		if len(encoded) == 0 {
			continue
		}
		table, err := s.decodeTable(encoded)
		if err == nil {
			err = s.publishTable(table, encoded)
		}
		if err != nil {
			s.logger.Warn("ignoring a saved placement table", "error", err)
		}
	}
}

func (s *Service) getCachePath() string {
	return s.options.FileSystem.PathJoin(s.options.CacheDirectory, fmt.Sprintf("placement-%x.json.gz", s.options.ClusterID))
}

// readCacheFile returns nil if the file cannot be read. The node then fetches the table from its peers.
func (s *Service) readCacheFile() []byte {
	if s.options.CacheDirectory == "" {
		return nil
	}
	file, err := s.options.FileSystem.Open(s.getCachePath())
	if err != nil {
		return nil
	}
	defer file.Close()
	encoded, _ := io.ReadAll(file)
	return encoded
}

func (s *Service) writeCacheFile(encoded []byte) error {
	fileSystem, temporaryPath := s.options.FileSystem, s.getCachePath()+".tmp"
	if s.options.CacheDirectory == "" {
		return nil
	}
	if err := fileSystem.MkdirAll(s.options.CacheDirectory, 0o700); err != nil {
		return err
	}
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return fileSystem.Rename(temporaryPath, s.getCachePath())
}
