package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/s3/s3client"
)

const (
	journalPattern = "upload-*"
	// maxCreationSkew bounds the difference between a record's time and the store's time of its upload.
	maxCreationSkew = time.Minute
)

// uploadRecord describes an upload that a kill would leave open. ID is empty until the store has answered.
type uploadRecord struct {
	Key  string    `json:"key"`
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
}

// SetJournal makes the bucket record its open uploads in root, for AbortRecordedUploads.
func (b *Bucket) SetJournal(root *os.Root) { b.journal = root }

// recordUpload durably adds a line to the file with this name, or to a new one, and returns the name.
func (b *Bucket) recordUpload(name, key, id string) (string, error) {
	if b.journal == nil {
		return "", nil
	}
	isNew := name == ""
	if isNew {
		name = "upload-" + rand.Text()
	}
	file, err := b.journal.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err == nil {
		err = cmp.Or(json.NewEncoder(file).Encode(uploadRecord{key, id, time.Now()}), file.Sync(), file.Close())
	}
	if err == nil && isNew {
		err = drive.SyncDirectory(vfs.Default, b.journal.Name())
	}
	if err != nil {
		return name, fmt.Errorf("record the upload in the state %s: %w", b.journal.Name(), err)
	}
	return name, nil
}

func (b *Bucket) forgetUpload(name string) {
	if b.journal != nil {
		_ = b.journal.Remove(name) // The next sync finds the upload ended.
	}
}

// AbortRecordedUploads ends the uploads that this or an earlier sync left open. None may be in progress.
func (b *Bucket) AbortRecordedUploads(ctx context.Context) error {
	if b.journal == nil {
		return nil
	}
	names, err := fs.Glob(b.journal.FS(), journalPattern)
	for _, name := range names {
		record, err := b.readRecord(name)
		if err == nil && record.Key != "" {
			err = b.location.Endpoints.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error { return b.abortRecorded(ctx, client, record) })
		}
		if err != nil && s3client.IsTransient(err) {
			return err
		}
		if b.forgetUpload(name); err != nil {
			return err
		}
	}
	return err
}

// readRecord returns the last complete line.
func (b *Bucket) readRecord(name string) (record uploadRecord, err error) {
	file, err := b.journal.Open(name)
	if err != nil {
		return record, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.Decode(&record) == nil; {
		continue
	}
	return record, nil
}

// abortRecorded finds an upload whose id is unknown by its key and time, and by having no parts.
func (b *Bucket) abortRecorded(ctx context.Context, client *s3client.Client, record uploadRecord) error {
	upload := s3client.Upload{Bucket: b.location.Bucket, Key: record.Key, ID: record.ID}
	if upload.ID != "" {
		return b.abortUpload(ctx, upload)
	}
	openUploads, err := client.ListUploads(ctx, upload.Bucket, upload.Key)
	for _, open := range openUploads {
		if upload.ID = open.ID; open.Key == record.Key && open.Initiated.Sub(record.Time).Abs() < maxCreationSkew {
			hasParts, partsErr := client.HasParts(ctx, upload)
			if partsErr == nil && !hasParts {
				partsErr = b.abortUpload(ctx, upload)
			}
			err = errors.Join(err, partsErr)
		}
	}
	return err
}
