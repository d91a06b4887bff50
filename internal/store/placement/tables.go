package placement

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/consensus"
)

// This file encodes, decides and adopts placement tables.

const tableFormatVersion = 2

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

func decodeTable(cluster *layout.Layout, encoded []byte) (*layout.Table, error) {
	reader, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return nil, fmt.Errorf("decode the placement table: %w", err)
	}
	var saved savedTable
	content, err := io.ReadAll(reader)
	if err = errors.Join(err, json.Unmarshal(content, &saved)); err != nil {
		return nil, fmt.Errorf("decode the placement table: %w", err)
	}
	if saved.FormatVersion < 1 || saved.FormatVersion > tableFormatVersion {
		return nil, fmt.Errorf("the placement table has format version %d, and this program supports versions 1 to %d", saved.FormatVersion, tableFormatVersion)
	}
	if len(saved.Branches) == 0 && !awaitsIncarnation(&saved.Table) {
		saved.Branches = []layout.Branch{{}} // the default incarnation
	}
	if saved.Version == 0 {
		saved.Nodes = cluster.GetInitialPlacement().Nodes // The gateways in the cluster file may have changed.
	}
	return &saved.Table, cluster.ValidateTable(&saved.Table)
}

func getLineageID(table *layout.Table) uint64 {
	if awaitsIncarnation(table) {
		return formattedLineageID
	}
	return table.GetLineageID()
}

// getSequence returns the decided tables of the lineage of table. They are in the set with hash 0, and move with it
// like any other keys. Each recovery has its own keys, because its survivors may hold decisions and
// ballots that no node has adopted.
func (s *Service) getSequence(table *layout.Table) consensus.Sequence {
	var scope record.BucketID
	if branch := table.GetBranch(); branch.FirstVersion > 0 {
		scope = record.BucketID(branch.ID)
	}
	return consensus.Sequence{
		Client: s.options.Client, Walker: s.options.Walker, Set: s.layout.GetPlacement().LocateHash(0),
		Decisions: record.NewKey(record.SpaceTable, scope, "d"), Proposals: record.NewKey(record.SpaceTable, scope, "p"),
	}
}

// FetchDecidedTable adopts the newest decided table, and returns the placement afterwards. It also finds a
// table whose proposer failed before it told any node.
func (s *Service) FetchDecidedTable(ctx context.Context) (*layout.Placement, error) {
	table, encoded := s.getEncodedTable()
	sequence := s.getSequence(table)
	latest, err := sequence.ReadLatest(ctx)
	if len(latest.Entries) > 0 && latest.Entries[0].Key <= consensus.NewDecisionKey(sequence.Decisions, table.GetSlot()) {
		err = s.adoptDecidedTable(ctx, latest.Entries[0].Record.Value, s.peers.announceAtStart)
	} else if err == nil && table.GetSlot() > 0 {
		// The set was recovered beyond its parity. A node with emptied drives must find the table there again.
		_, err = sequence.Decide(ctx, table.GetSlot(), rand.Uint64(), encoded)
	}
	return s.layout.GetPlacement(), err
}

// ProposeTable proposes the successor of a decided table, adopts whichever successor is decided, and reports whether that is next.
func (s *Service) ProposeTable(ctx context.Context, next *layout.Table) (isApplied bool, err error) {
	return s.proposeAndAnnounce(ctx, next, s.peers.announceOffer)
}

func (s *Service) proposeAndAnnounce(ctx context.Context, next *layout.Table, announce func(*offerMessage)) (isApplied bool, err error) {
	encoded, err := encodeTable(next)
	if err = errors.Join(err, s.layout.ValidateTable(next)); err != nil {
		return false, err
	}
	decided, err := s.getSequence(next).Decide(ctx, next.GetSlot(), rand.Uint64(), encoded)
	if err != nil {
		return false, fmt.Errorf("decide version %d of the placement table: %w", next.Version, err)
	}
	err = s.adoptDecidedTable(ctx, decided, announce)
	// A recovery may have ended the lineage of next meanwhile.
	current := s.layout.GetPlacement()
	return bytes.Equal(decided, encoded) && !next.ConflictsWith(current.Lineage) && !current.YieldsTo(next.Lineage), err
}

// adoptTable saves a decided table and then makes it the node's placement, if the node's own precedes it.
//
// The order matters for the set that holds the tables: once its disks are sealed, nobody can read the table that
// replaced it, so every node that seals must be able to tell its peers after a crash.
//
// isHeld says that a node or drive has adopted table. A tentative branch yields only then, so that it cannot once all nodes have it.
func (s *Service) adoptTable(ctx context.Context, table *layout.Table, encoded []byte, isHeld bool) error {
	select {
	case s.adoptionSlot <- struct{}{}:
		defer func() { <-s.adoptionSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if own, _ := s.getEncodedTable(); !own.Precedes(table.Lineage) || own.YieldsTo(table.Lineage) && !isHeld {
		return nil
	}
	if err := s.saveTable(table, encoded); err != nil {
		// The node has no working drive, so it seals nothing, and it must go on as a gateway.
		s.logger.Warn("cannot save the placement table", "version", table.Version, "error", err)
	}
	s.logger.Info("adopted a placement table", "version", table.Version, "history", getLineageID(table),
		"sets", len(table.Sets), "moves", len(table.Moves), "handoffs", len(table.Handoffs))
	if previous := s.layout.GetPlacement(); slices.ContainsFunc(table.Sets, func(set layout.Set) bool { return !previous.IsServing(set.ID) }) {
		s.switchTime.Store(new(time.Now()))
	}
	s.publishTable(table, encoded)
	return nil
}

// publishTable takes a result of decodeTable. A superseded node only passes it on, and keeps its placement.
func (s *Service) publishTable(table *layout.Table, encoded []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.encodedTable != nil && !s.newestTable.Precedes(table.Lineage) && !s.isSuperseded() {
		return
	}
	if table.Version > s.newestTable.Version+1 {
		s.unconfirmedVersion.Store(table.Version)
	}
	s.newestTable, s.encodedTable = table, encoded
	if !s.isSuperseded() {
		_ = s.layout.AdoptTable(table) // The table is valid.
		if id := getLineageID(table); s.options.LineageTransport.lineageID.Swap(id) != id {
			s.restart.needsRestartRecord.Store(false)
		}
	}
}

func (s *Service) getEncodedTable() (*layout.Table, []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newestTable, s.encodedTable
}

func (s *Service) isSuperseded() bool { return s.options.LineageTransport.checkCurrent() != nil }

// abandonLineage takes the node out of service, also across restarts, because successor supersedes its table.
func (s *Service) abandonLineage(successor *layout.Table, encoded []byte) {
	s.adoptionSlot <- struct{}{}
	defer func() { <-s.adoptionSlot }()
	own, reason := s.layout.GetPlacement(), "a recovery has superseded its placement history"
	if own.Branches[0] != successor.Branches[0] {
		reason = "it belongs to another incarnation of the cluster"
	} else if own.GetBranch() == successor.GetBranch() {
		reason = "it has run from a backup, and the cluster has removed the nodes of that backup"
	}
	s.options.LineageTransport.markSuperseded(reason)
	s.publishTable(successor, encoded)
	s.logger.Error("the node stops voting, and keeps its data", "version", own.Version, "history", own.Branches,
		"current_version", successor.Version, "current_history", successor.Branches, "error", errors.Join(s.options.LineageTransport.CheckOpen(), s.saveTable(successor, encoded)))
}

// maxProposalCount bounds the attempts of UpdateTable, whose table may keep losing to those of the coordinator of the moves.
const maxProposalCount = 8

// UpdateTable decides a successor of the newest table, which edit has changed.
func (s *Service) UpdateTable(ctx context.Context, edit func(next *layout.Table) error) error {
	for range maxProposalCount {
		placement, err := s.FetchDecidedTable(ctx)
		if err != nil {
			return err
		}
		next := placement.NewSuccessor()
		if err := edit(next); err != nil {
			return err
		}
		if isApplied, err := s.ProposeTable(ctx, next); isApplied || err != nil {
			return err
		}
	}
	return errors.New("the placement table keeps changing: run the command again")
}
