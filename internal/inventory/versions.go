package inventory

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"shardwalk/internal/block"
	"shardwalk/internal/s3/s3client"
)

// A key may have many versions, and a range that outgrows its buffer is not listed in parallel. So these ranges are shorter.
const joinedVersionRangeCount, maxVersionRangeConcurrency = 2, 16

// ScanVersions passes the versions and delete markers that the source's filter selects to consume, page by page: by
// ascending key, and newest first within a key. It reads ListObjectVersions, so it has the guarantees of one pass of that.
func ScanVersions(ctx context.Context, source *Source, consume func([]s3client.Version) error) error {
	if source.Concurrency < 1 {
		return fmt.Errorf("concurrency %d must be at least 1", source.Concurrency)
	}
	ranges, err := source.getScanRanges(ctx, joinedVersionRangeCount)
	if err != nil {
		return err
	}
	return scanRanges(ctx, source, ranges, min(source.Concurrency, maxVersionRangeConcurrency), source.listVersionRange,
		func(run convertedRun[[]s3client.Version]) error { return consume(run.value) })
}

func (s *Source) listVersionRange(ctx context.Context, rangeIndex int, keys KeyRange, deliver func(convertedRun[[]s3client.Version])) error {
	request, previousKey := s3client.VersionsRequest{Bucket: s.Bucket, Prefix: s.Prefix, KeyMarker: keys.StartAfter}, keys.StartAfter
	for endpointIndex := rangeIndex; ; {
		var page *s3client.VersionsPage
		last := s.Endpoints.Send(ctx, endpointIndex, func(ctx context.Context, client *s3client.Client) (err error) {
			page, err = client.ListVersions(ctx, request)
			return err
		}, s3client.IsTransient, func(s3client.Attempt) {})
		if last.Err != nil {
			return fmt.Errorf("list the versions of %s after key %q: %w", s.Location, request.KeyMarker, last.Err)
		}
		inside := page.Versions
		for index, version := range page.Versions {
			if version.Key < previousKey || version.Key == keys.StartAfter || !strings.HasPrefix(version.Key, s.Prefix) {
				return fmt.Errorf("the store returned a version of key %q after %q, out of order or outside the prefix", version.Key, previousKey)
			}
			if previousKey = version.Key; keys.LastKey != "" && version.Key > keys.LastKey {
				inside, page.IsTruncated = inside[:index], false
				break
			}
		}
		deliver(convertedRun[[]s3client.Version]{listedCount: len(inside), value: slices.DeleteFunc(inside, func(version s3client.Version) bool {
			return !s.Filter.selectsEntry(&Entry{Key: []byte(version.Key), Size: version.Size, ModifiedMillis: version.LastModified.UnixMilli()})
		})})
		if !page.IsTruncated {
			return nil
		}
		endpointIndex = last.EndpointIndex
		request.Advance(page)
	}
}

// versionSyntax is what a list of versions adds to a lineSyntax. beforeID ends the column last_modified.
type versionSyntax struct{ header, beforeID, beforeIsLatest, beforeIsDeleteMarker, end string }

var versionSyntaxes = map[Format]versionSyntax{
	Text:      {"", "\t", "\t", "\t", "\n"},
	CSV:       {"key,size,etag,last_modified,version_id,is_latest,is_delete_marker\n", ",", ",", ",", "\n"},
	JSONLines: {"", `","version_id":`, `,"is_latest":`, `,"is_delete_marker":`, "}\n"},
}

// WriteVersions writes a line for each version and delete marker, and returns their number. format must not be binary.
// After an error the output is incomplete.
func WriteVersions(ctx context.Context, source *Source, format Format, output io.Writer) (lineCount int, err error) {
	syntax, added := lineSyntaxes[format], versionSyntaxes[format]
	if _, err := io.WriteString(output, added.header); err != nil {
		return 0, err
	}
	var lines []byte
	err = ScanVersions(ctx, source, func(versions []s3client.Version) error {
		lines, lineCount = lines[:0], lineCount+len(versions)
		for _, version := range versions {
			lines = syntax.appendColumns(lines, &Entry{[]byte(version.Key), []byte(version.ETag), version.Size, version.LastModified.UnixMilli()})
			lines = syntax.appendString(append(lines, added.beforeID...), []byte(version.ID))
			lines = strconv.AppendBool(append(lines, added.beforeIsLatest...), version.IsLatest)
			lines = strconv.AppendBool(append(lines, added.beforeIsDeleteMarker...), version.IsDeleteMarker)
			lines = append(lines, added.end...)
		}
		_, err := output.Write(lines)
		return err
	})
	return lineCount, err
}

// WriteVersionsFile is WriteVersions into path, which appears or changes only once the list is complete and synced.
func WriteVersionsFile(ctx context.Context, source *Source, format Format, path string) (lineCount int, err error) {
	file, err := OpenPartialFile(path)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Discard() }()
	// The checkpoint of an interrupted manifest must not describe these lines, nor its scope record the result.
	if err = file.removeCheckpoint(); err == nil {
		err = file.Truncate(0)
	}
	if err == nil {
		lineCount, err = WriteVersions(ctx, source, format, file)
	}
	if err == nil {
		err = removeScopeFile(file.finalPath)
	}
	if err != nil {
		return 0, err
	}
	return lineCount, file.Publish()
}

// SumVersionUsage is SumUsage over all versions. It does not count delete markers.
func SumVersionUsage(ctx context.Context, source *Source, depth int, report func(Usage) error) error {
	totals := usageStack{open: []Usage{{Prefix: source.Prefix}}, report: report}
	if err := ScanVersions(ctx, source, func(versions []s3client.Version) error {
		var sums []Usage
		for _, version := range versions {
			if !version.IsDeleteMarker {
				sums = block.AddUsage(sums, []byte(version.Key), version.Size, len(source.Prefix), depth)
			}
		}
		return totals.addAll(sums)
	}); err != nil {
		return err
	}
	return totals.closeAll()
}
