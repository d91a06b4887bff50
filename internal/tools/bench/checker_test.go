package bench

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"shardwalk/internal/s3/s3client"
)

func TestLedgerAllowsExactlyThePossibleStates(t *testing.T) {
	type write struct {
		size           int
		isAcknowledged bool
	}
	for name, testCase := range map[string]struct {
		beforePass, duringPass []write
		allowedSizes           []int
	}{
		"never written":                      {nil, nil, []int{absentSize}},
		"created before":                     {[]write{{300, true}}, nil, []int{300}},
		"created during":                     {nil, []write{{300, true}}, []int{absentSize, 300}},
		"overwritten before":                 {[]write{{300, true}, {400, true}}, nil, []int{400}},
		"overwritten during":                 {[]write{{300, true}}, []write{{400, true}}, []int{300, 400}},
		"deleted before":                     {[]write{{300, true}, {absentSize, true}}, nil, []int{absentSize}},
		"deleted during":                     {[]write{{300, true}}, []write{{absentSize, true}}, []int{absentSize, 300}},
		"failed delete":                      {[]write{{300, true}, {absentSize, false}}, nil, []int{absentSize, 300}},
		"failed write that is applied later": {[]write{{300, false}, {400, true}}, nil, []int{300, 400}},
	} {
		ledger := newLedger(buildDataset(t, 1, 1))
		key := ledger.addKey(0)
		record := func(writes []write) int64 {
			for _, next := range writes {
				_ = ledger.recordWrite(key, next.size, func() error {
					if next.isAcknowledged {
						return nil
					}
					return errors.New("timeout")
				})
			}
			return ledger.getTime()
		}
		passStart := record(testCase.beforePass)
		record(testCase.duringPass)
		actual := slices.DeleteFunc([]int{absentSize, 300, 400}, func(size int) bool { return !key.allowsSize(size, passStart) })
		if !slices.Equal(actual, testCase.allowedSizes) {
			t.Errorf("%s: expected sizes %v, actual %v", name, testCase.allowedSizes, actual)
		}
	}
}

// Removing, repeating or swapping any one entry must be noticed, wherever the page boundary falls.
func TestCheckerDetectsEverySingleEntryChange(t *testing.T) {
	dataset := buildDataset(t, 1, 6)
	ledger := newLedger(dataset)
	var entries []s3client.ListEntry
	appendEntry := func(key string, object content) {
		entries = append(entries, s3client.ListEntry{Key: []byte(key), Size: int64(object.size), ETag: []byte(dataset.contents.getETag(object).String())})
	}
	for index, transientCount := range []int{1, 0, 2, 0, 0, 2} {
		appendEntry(dataset.getKey(index), dataset.newCursor(index).content)
		for range transientCount {
			key := ledger.addKey(index)
			_ = ledger.recordWrite(key, 300, func() error { return nil })
			appendEntry(ledger.formatKey(key.position), key.getContent(300))
		}
	}
	countViolations := func(listing []s3client.ListEntry, boundary int) (count int) {
		checker := newPassChecker(ledger, 0, func(*ViolationError) { count++ })
		checker.begin()
		if checker.checkPage(listing[:boundary]) && checker.checkPage(listing[boundary:]) {
			checker.finish()
		}
		return count
	}
	for boundary := range entries {
		if count := countViolations(entries, boundary); count != 0 {
			t.Fatalf("boundary=%d: a correct listing has %d violations", boundary, count)
		}
		for index := range entries {
			swapped, resized := slices.Clone(entries), slices.Clone(entries)
			nextIndex := (index + 1) % len(entries)
			swapped[index], swapped[nextIndex] = swapped[nextIndex], swapped[index]
			resized[index].Size++
			for change, listing := range map[string][]s3client.ListEntry{
				"removed":  slices.Delete(slices.Clone(entries), index, index+1),
				"repeated": slices.Insert(slices.Clone(entries), index, entries[index]),
				"swapped":  swapped,
				"resized":  resized,
			} {
				if countViolations(listing, boundary) == 0 {
					t.Errorf("boundary=%d: entry %d %s was not detected", boundary, index, change)
				}
			}
		}
	}
}

func TestCheckerDetectsEveryChangedETagDigit(t *testing.T) {
	dataset := buildDataset(t, 1, 50)
	for cursor := dataset.newCursor(0); len(cursor.key) > 0; cursor.advance() {
		for digitIndex := range len(etagText{}) {
			etag, violationCount := dataset.contents.getETag(cursor.content), 0
			etag[digitIndex] ^= 1
			checker := newPassChecker(newLedger(dataset), cursor.index, func(*ViolationError) { violationCount++ })
			checker.checkPage([]s3client.ListEntry{{Key: bytes.Clone(cursor.key), Size: int64(cursor.size), ETag: etag[:]}})
			if violationCount != 1 {
				t.Fatalf("key %d with a changed digit %d gave %d violations, expected 1", cursor.index, digitIndex, violationCount)
			}
		}
	}
}

func BenchmarkParseAndCheckPage(b *testing.B) {
	dataset := buildDataset(b, 1, keysPerPage)
	ledger, document := newLedger(dataset), renderPage(dataset, 0)
	var page s3client.ListPage
	for b.Loop() {
		checker := newPassChecker(ledger, 0, func(violation *ViolationError) { b.Fatal(violation) })
		if err := page.Parse(document); err != nil {
			b.Fatal(err)
		}
		checker.checkPage(page.Objects)
	}
}
