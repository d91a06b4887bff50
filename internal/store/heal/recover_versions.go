package heal

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/record"
)

// A promotion or a failed write leaves a version both as its key's head and as a hidden entry, and the two may have other
// parities. The version is lost only if both are. This file relates the lost records of a versioned bucket to their keys (I26).

// separateHiddenEntries moves the lost entries that no client can read out of report.Lost, and marks the lost heads whose own entry is intact.
func (r *pageReader) separateHiddenEntries(ctx context.Context, report *RecoveryReport) error {
	keys, isLost := keySet{}, map[record.Version]bool{}
	for _, lost := range report.Lost {
		isLost[lost.change.Record.Version] = true
		for _, key := range record.ListTwinKeys(lost.change.Key, &lost.change.Record.Summary) {
			keys[key] = struct{}{}
		}
	}
	objects, err := r.lookUpObjects(ctx, keys)
	records := make(map[record.Key]*record.Record, len(objects))
	for index := range objects {
		records[objects[index].Key] = &objects[index].Record
	}
	var visible []LostObject
	for _, lost := range report.Lost {
		// The times of a key's versions rise strictly.
		if head := records[record.GetHeadKey(lost.change.Key)]; head != nil && lost.change.Record.ModifiedMillis >= head.ModifiedMillis {
			report.hiddenEntries = append(report.hiddenEntries, lost)
			continue
		}
		lost.HasIntactCopy = lost.VersionID == "" && slices.ContainsFunc(record.ListTwinKeys(lost.change.Key, &lost.change.Record.Summary), func(key record.Key) bool {
			entry := records[key]
			return entry != nil && entry.Summary == lost.change.Record.Summary && !isLost[entry.Version]
		})
		visible = append(visible, lost)
	}
	report.Lost, report.HiddenCount = visible, len(report.hiddenEntries)
	return err
}

// addMissingMarkers follows the deletion of the lost records. It adds a delete marker to each key whose newest entry is a version although
// it has no head, because lifecycle rules and undelete would pass over it.
// It scans the set, so that it also finishes an interrupted recovery, or one of release 0.4.0.
func (s *Service) addMissingMarkers(ctx context.Context, client setClient, report *RecoveryReport) error {
	statuses, err := client.inspectDisks(ctx, client.layout.AllDisks(), client.layout.SetSize(), nil)
	if err != nil {
		return err
	}
	reader := client.newPinnedReader(statuses, statuses.disks)
	var previousHead record.Key
	return reader.scanFrom(ctx, "", func(scanned *page) error {
		entries, err := scanned.listObjects()
		if err != nil {
			return err
		}
		unmarked := keySet{}
		for _, entry := range entries {
			_, id, _ := record.ParseEntryName(entry.Key.Name())
			head := record.GetHeadKey(entry.Key)
			if head != "" && head != previousHead && !id.IsMarker && report.BucketNames[head.Bucket()] != "" {
				unmarked[head] = struct{}{}
			}
			previousHead = head
		}
		heads, err := reader.lookUpObjects(ctx, unmarked)
		if err != nil {
			return err
		}
		for _, head := range heads {
			delete(unmarked, head.Key)
		}
		var writes errgroup.Group
		writes.SetLimit(recoveryConcurrency)
		for head := range unmarked {
			writes.Go(func() error {
				_, err := s.options.Payloads.AddMissingMarker(ctx, report.BucketNames[head.Bucket()], head.Name())
				return wrapKeyError(report.BucketNames[head.Bucket()], head.Name(), err)
			})
		}
		return writes.Wait()
	})
}

// replaceLostHeads promotes the intact copy of each lost head that has one. A head whose promotion fails stays, so that a repetition finds it.
func (s *Service) replaceLostHeads(ctx context.Context, report *RecoveryReport) error {
	var writes errgroup.Group
	writes.SetLimit(recoveryConcurrency)
	for _, lost := range report.Lost {
		if lost.HasIntactCopy && !lost.HasReadErrors {
			writes.Go(func() error {
				bucketName := report.BucketNames[lost.BucketID]
				return wrapKeyError(bucketName, lost.Name, s.options.Payloads.ReplaceLostHead(ctx, bucketName, lost.Name, lost.change.Record.Version))
			})
		}
	}
	return writes.Wait()
}

func wrapKeyError(bucketName, key string, err error) error {
	if err != nil {
		return fmt.Errorf("bucket %s, key %q: %w", bucketName, key, err)
	}
	return nil
}
