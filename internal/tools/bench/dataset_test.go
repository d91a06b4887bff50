package bench

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

func buildDataset(t testing.TB, seed uint64, objectCount int) *Dataset {
	t.Helper()
	dataset, err := NewDataset(seed, objectCount)
	if err != nil {
		t.Fatal(err)
	}
	return dataset
}

func TestDatasetHasTheWorkloadsShape(t *testing.T) {
	for _, objectCount := range []int{1, 19, 201, 5000, 200_000} {
		dataset := buildDataset(t, 7, objectCount)
		previousKey, keyCount, keyBytes := "", 0, 0
		for cursor := dataset.newCursor(0); len(cursor.key) > 0; cursor.advance() {
			key := string(cursor.key)
			if key <= previousKey || strings.Count(key, "/") != 5 || cursor.size < minObjectBytes || cursor.size > maxObjectBytes {
				t.Fatalf("objectCount=%d: key %q of size %d follows %q", objectCount, key, cursor.size, previousKey)
			}
			if keyCount%97 == 0 && (dataset.getKey(keyCount) != key || dataset.findIndex(key) != keyCount) {
				t.Fatalf("objectCount=%d: random access disagrees with the cursor at index %d", objectCount, keyCount)
			}
			previousKey, keyCount, keyBytes = key, keyCount+1, keyBytes+len(key)
		}
		if meanLength := keyBytes / keyCount; keyCount != objectCount || meanLength < 90 || meanLength > 110 {
			t.Errorf("objectCount=%d: generated %d keys of mean length %d", objectCount, keyCount, meanLength)
		}
		for _, directory := range dataset.leaves {
			if directory.fileCount > maxLeafFiles || directory.fileCount < min(minLeafFiles, objectCount) {
				t.Fatalf("objectCount=%d: leaf %s has %d files", objectCount, directory.directory, directory.fileCount)
			}
		}
	}
}

func TestProjectSizesFollowZipfsLaw(t *testing.T) {
	dataset := buildDataset(t, 7, 200_000)
	largest, smallest := 0, dataset.ObjectCount
	for _, project := range dataset.listProjects() {
		keys := dataset.findRange(project)
		largest, smallest = max(largest, keys.end-keys.start), min(smallest, keys.end-keys.start)
	}
	if largest/smallest != maxProjectCount {
		t.Fatalf("expected the largest project to be %d times the smallest, actual %d and %d keys", maxProjectCount, largest, smallest)
	}
}

// A change to the generator must change the version in contentHeader, or loaded buckets would fail their checks.
func TestDatasetIsReproducible(t *testing.T) {
	dataset, digest := buildDataset(t, 1, 10_000), sha256.New()
	for cursor := dataset.newCursor(0); len(cursor.key) > 0; cursor.advance() {
		fmt.Fprintf(digest, "%s %s\n", cursor.key, dataset.contents.getETag(cursor.content))
	}
	const expected = "bae4ed2480e0fa7c"
	if actual := fmt.Sprintf("%.8x", digest.Sum(nil)); actual != expected {
		t.Fatalf("expected digest %s, actual %s", expected, actual)
	}
}

func TestEveryObjectHasItsOwnETag(t *testing.T) {
	dataset, etags := buildDataset(t, 1, 20_000), map[etagText]bool{}
	for cursor := dataset.newCursor(0); len(cursor.key) > 0; cursor.advance() {
		body, etag := dataset.contents.getBody(cursor.content), dataset.contents.getETag(cursor.content)
		if len(body) != cursor.size || etag.String() != fmt.Sprintf("%x", md5.Sum(body)) || etags[etag] {
			t.Fatalf("key %q has %d bytes and the wrong or repeated ETag %s", cursor.key, len(body), etag)
		}
		etags[etag] = true
	}
}

func TestLoadOrderCoversEveryKeyOnce(t *testing.T) {
	dataset := buildDataset(t, 1, 1003)
	seen, requestCount := map[int]bool{}, 0
	for clientIndex := range 3 {
		order := newLoadOrder(dataset, ClientShare{Index: clientIndex, Count: 3})
		for index := range order.count {
			if keyIndex := order.getKeyIndex(index); keyIndex < dataset.ObjectCount {
				seen[keyIndex] = true
			}
			requestCount++
		}
	}
	if len(seen) != dataset.ObjectCount || requestCount != dataset.ObjectCount {
		t.Fatalf("%d requests cover %d of %d keys", requestCount, len(seen), dataset.ObjectCount)
	}
}

func BenchmarkNewDataset40Million(b *testing.B) {
	for b.Loop() {
		buildDataset(b, 1, 40_000_000)
	}
}
