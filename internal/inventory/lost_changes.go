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
)

// readChangedSummaries returns the summary of the rows that need the changes of the scope file at path, and that of the rows
// which needed those of the file that it has replaced. Each is zero if there are none, or if the file cannot be read.
func readChangedSummaries(path string) (own, replaced keySummary) {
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
	} else if record.ChangeCount > 0 && !record.AreChangesApplied {
		own = record.keySummary
	}
	return own, record.Replaced
}

// CheckChanges fails, once the manifest has been read, if keys changed during its pass that it can no longer name. A manifest
// without a record may be of another tool, so that needs a record of the same rows beside it, or beside newerPath.
// newerPath is the manifest that it is compared with, or empty.
func (m *ManifestFile) CheckChanges(newerPath string) error {
	if m.HasLostChanges() && m.HasScope() && !m.scope.AreChangesApplied {
		return fmt.Errorf("manifest %s lacks the keys that changed during its pass: %s", m.Path, m.end.Reason)
	} else if m.HasScope() || m.keys == (keySummary{}) {
		return nil
	}
	for _, directory := range slices.Compact([]string{filepath.Dir(m.Path), filepath.Dir(cmp.Or(newerPath, m.Path))}) {
		entries, _ := os.ReadDir(directory) // A directory that cannot be read gives no evidence.
		for _, entry := range entries {
			if !entry.Type().IsRegular() || !strings.HasPrefix(entry.Name(), ".") || !strings.HasSuffix(entry.Name(), ".scope") {
				continue
			}
			path := filepath.Join(directory, entry.Name())
			switch own, replaced := readChangedSummaries(path); {
			case own == m.keys && path != filepath.Clean(getScopePath(newerPath)): // A later pass may have the same rows.
				return fmt.Errorf("manifest %s lacks the keys that changed during its pass, which %s has; copy that file to %s", m.Path, path, getScopePath(m.Path))
			case replaced == m.keys:
				return fmt.Errorf("manifest %s lacks the keys that changed during its pass, which %s had before it was replaced; "+
					"copy and rename a manifest NAME together with .NAME.scope", m.Path, path)
			}
		}
	}
	return nil
}
