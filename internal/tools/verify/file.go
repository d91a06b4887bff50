package verify

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"

	"shardwalk/internal/system/atomicfile"
	"shardwalk/internal/tools/history"
)

const fileFormatVersion = 1

// historyFile is the JSON document in a saved history, which is compressed with gzip.
type historyFile struct {
	FormatVersion int              `json:"format_version"`
	Name          string           `json:"name"`
	Seed          uint64           `json:"seed"`
	Error         string           `json:"error,omitempty"`
	SkipReason    string           `json:"skip_reason,omitempty"`
	History       *history.History `json:"history"`
}

// SaveHistory writes the history of r to path.
func (r *Result) SaveHistory(path string) error {
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	err := json.NewEncoder(compressor).Encode(historyFile{fileFormatVersion, r.Name, r.Seed, r.Error, r.SkipReason, r.History})
	if err := errors.Join(err, compressor.Close()); err != nil {
		return err
	}
	return atomicfile.Replace(path, content.Bytes(), 0o644)
}

// CheckFile checks a history that SaveHistory wrote.
func CheckFile(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	result, err := decodeResult(file)
	if err == nil {
		err = result.checkHistory()
	}
	if err != nil {
		return nil, fmt.Errorf("history file %s: %w", path, err)
	}
	return result, nil
}

func decodeResult(compressed io.Reader) (*Result, error) {
	decompressor, err := gzip.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(decompressor)
	if err != nil {
		return nil, err
	}
	var saved historyFile
	if err := json.Unmarshal(content, &saved); err != nil {
		return nil, err
	}
	if saved.FormatVersion != fileFormatVersion || saved.History == nil {
		return nil, fmt.Errorf("format_version is %d, expected %d and a history", saved.FormatVersion, fileFormatVersion)
	}
	return &Result{Name: saved.Name, Seed: saved.Seed, Error: saved.Error, SkipReason: saved.SkipReason, History: saved.History}, nil
}
