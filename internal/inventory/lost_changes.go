package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// passSummary identifies a pass whose rows need its changes.
type passSummary struct {
	keySummary
	StartedAt   time.Time `json:"started_at"`
	ChangeCount int       `json:"changed_keys"`
}

// readChangedSummaries returns the summary of the rows that need the changes of the scope file at path, and that of the rows
// which needed those of the file that it has replaced. Each is zero if there are none, or if the file cannot be read.
func readChangedSummaries(path string) (own, replaced passSummary) {
	file, err := os.Open(path)
	if err != nil {
		return own, replaced
	}
	defer file.Close()
	line, _ := bufio.NewReader(io.LimitReader(file, maxScopeRecordBytes)).ReadBytes('\n')
	if members, hasChanges := bytes.CutSuffix(line, []byte(changesStart)); hasChanges {
		line = slices.Concat(members, []byte("}"))
	}
	var record scopeRecord
	if json.Unmarshal(line, &record) != nil {
		return own, replaced
	} else if record.NeedsChanges {
		own = passSummary{record.keySummary, record.StartedAt, record.ChangeCount}
	}
	return own, record.Replaced
}

// CheckChanges fails, once the manifest has been read, if keys changed during its pass that it can no longer name. A manifest
// without a record may be of another tool, and one with a matching record may be of that record's pass. So both need the
// record of another pass with the same rows beside the manifest, or beside newerPath.
// newerPath is the manifest that it is compared with, or empty.
func (m *ManifestFile) CheckChanges(newerPath string) error {
	if m.HasLostChanges() && m.HasScope() && m.scope.NeedsChanges {
		return fmt.Errorf("manifest %s lacks the keys that changed during its pass: %s", m.Path, m.end.Reason)
	} else if m.HasScope() && !m.mayHaveStaleScope() || m.keys == (keySummary{}) {
		return nil
	}
	for _, directory := range slices.Compact([]string{filepath.Dir(m.Path), filepath.Dir(cmp.Or(newerPath, m.Path))}) {
		entries, _ := os.ReadDir(directory) // A directory that cannot be read gives no evidence.
		for _, entry := range entries {
			if !entry.Type().IsRegular() || !strings.HasPrefix(entry.Name(), ".") || !strings.HasSuffix(entry.Name(), ".scope") {
				continue
			}
			path := filepath.Join(directory, entry.Name())
			if m.HasScope() && isSameFile(path, m.scopeOrigin) {
				continue // The pass that it has replaced is an earlier one.
			}
			switch own, replaced := readChangedSummaries(path); {
			case m.mayBeOfPass(own) && !isSameFile(path, getScopePath(newerPath)): // A later pass may have the same rows.
				return m.newLostChangesError(path + " describes")
			case m.mayBeOfPass(replaced):
				return m.newLostChangesError(path + " described before it was replaced")
			}
		}
	}
	return nil
}

// newLostChangesError recommends no scope file, because several passes can have the same rows, and a wrong record gives a wrong answer.
func (m *ManifestFile) newLostChangesError(evidence string) error {
	return fmt.Errorf("manifest %s may lack the keys that changed during its pass: its scope file is absent, invalid or older, and it has the rows of a pass with changes "+
		"that %s; other passes can have those rows too, so use the manifest NAME with the .NAME.scope that was written with it, as mv and cp -p keep them", m.Path, evidence)
}

// isSameFile is false unless both paths exist.
func isSameFile(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// mayHaveStaleScope reports whether the rows were written after their scope file, which then may have outlived an earlier
// manifest with the same keys. A listing writes its scope file last, often within the same tick of the file system's clock.
// The record of Parquet is in no such file.
func (m *ManifestFile) mayHaveStaleScope() bool {
	info, err := os.Stat(m.Path)
	scopeInfo, scopeErr := os.Stat(m.scopeOrigin)
	return err == nil && scopeErr == nil && info.ModTime().After(scopeInfo.ModTime())
}

// mayBeOfPass reports whether other has the manifest's rows, and is neither the pass of its record nor an earlier one.
func (m *ManifestFile) mayBeOfPass(other passSummary) bool {
	scope := m.getScope()
	// Start times are whole seconds.
	return other.keySummary == m.keys &&
		(scope == nil || other.StartedAt.After(scope.StartedAt) || other.StartedAt.Equal(scope.StartedAt) && other.ChangeCount != scope.ChangeCount)
}
