package listing_test

import (
	"crypto/md5"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/inventory"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// versionReference writes to the cluster and to a map of each key's versions, newest first, without their times.
type versionReference struct {
	cluster     *testCluster
	histories   map[string][]s3client.Version
	writeCount  int
	isVersioned bool
}

func (r *versionReference) enableVersioning() {
	requireNoError(r.cluster.t, r.cluster.nodes[0].client.EnableVersioning(r.cluster.t.Context(), testBucket))
	r.isVersioned = true
}

func (r *versionReference) addVersion(key string, isMarker bool) {
	r.writeCount++
	request, version := s3client.Request{Method: http.MethodDelete, Bucket: testBucket, Key: key}, s3client.Version{Key: key, IsDeleteMarker: isMarker}
	if !isMarker {
		request.Method, request.Body = http.MethodPut, fmt.Append(nil, r.writeCount)
		version.ETag, version.Size = fmt.Sprintf("%x", md5.Sum(request.Body)), int64(len(request.Body))
	}
	response, err := r.cluster.nodes[0].client.Do(r.cluster.t.Context(), request)
	requireNoError(r.cluster.t, err)
	requireNoError(r.cluster.t, response.Body.Close())
	if version.ID = response.Header.Get("X-Amz-Version-Id"); !r.isVersioned {
		version.ID, r.histories[key] = "null", nil
	}
	r.histories[key] = slices.Insert(r.histories[key], 0, version)
}

func (r *versionReference) removeVersion(key, id string) {
	requireNoError(r.cluster.t, r.cluster.nodes[0].client.DeleteVersion(r.cluster.t.Context(), testBucket, key, id))
	r.histories[key] = slices.DeleteFunc(r.histories[key], func(version s3client.Version) bool { return version.ID == id })
}

// listExpected gives a common prefix as a version without an id.
func (r *versionReference) listExpected(request s3client.VersionsRequest) (expected []s3client.Version) {
	for _, key := range slices.Sorted(maps.Keys(r.histories)) {
		rest, hasPrefix := strings.CutPrefix(key, request.Prefix)
		for index, version := range r.histories[key] {
			version.IsLatest = index == 0
			if segment, _, isNested := strings.Cut(rest, request.Delimiter); isNested && request.Delimiter != "" {
				version = s3client.Version{Key: request.Prefix + segment + request.Delimiter}
			}
			if hasPrefix && version.Key > request.KeyMarker {
				expected = append(expected, version)
			}
		}
	}
	return slices.Compact(expected)
}

// requireExactPass calls selectNode before each page, with its markers.
func (r *versionReference) requireExactPass(request s3client.VersionsRequest, selectNode func(s3client.VersionsRequest) int) {
	t := r.cluster.t
	t.Helper()
	request.Bucket = testBucket
	start, listedCount := request, 0
	for isTruncated := true; isTruncated; {
		countBefore := len(r.listExpected(start))
		nodeIndex := selectNode(request)
		expected := r.listExpected(start)
		listedCount -= countBefore - len(expected) // selectNode may remove only versions that were listed.
		expected = expected[listedCount:]
		page, err := r.cluster.nodes[nodeIndex].client.ListVersions(t.Context(), request)
		requireNoError(t, err)
		actual := page.Versions
		for _, prefix := range page.CommonPrefixes {
			actual = append(actual, s3client.Version{Key: prefix})
		}
		slices.SortStableFunc(actual, func(a, b s3client.Version) int { return strings.Compare(a.Key, b.Key) })
		for index := range actual {
			actual[index].LastModified = time.Time{}
		}
		isTruncated = len(expected) > request.MaxKeys
		if expected = expected[:min(len(expected), request.MaxKeys)]; page.IsTruncated != isTruncated || !slices.Equal(actual, expected) {
			t.Fatalf("request=%#v:\nexpected isTruncated=%t %#v\nactual isTruncated=%t %#v", request, isTruncated, expected, page.IsTruncated, actual)
		}
		listedCount += len(actual)
		request.Advance(page)
	}
}

func generateVersionedName(random *rand.Rand, maxSegments int) (name string) {
	segments := []string{"a", "v", "/", "/", "é", "<", "\x00", "\x01"}
	for range random.IntN(maxSegments + 1) {
		name += segments[random.IntN(len(segments))]
	}
	return name
}

// One disk of each set misses writes in turn. The longest keys double in size as the names of entries.
func TestRandomVersionHistoriesMatchSortedMap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeededHistories(t, 7, func(t *testing.T, random *rand.Rand, mode cacheMode) {
		cluster := newTestCluster(t, mode.configure)
		reference := &versionReference{cluster: cluster, histories: map[string][]s3client.Version{}}
		keys := []string{strings.Repeat("\x00", 1024), strings.Repeat("a", 1024), strings.Repeat("a", 1023) + "\x00"}
		for range 40 {
			keys = append(keys, generateVersionedName(random, 3)+"a"[:random.IntN(2)])
		}
		keys = slices.DeleteFunc(keys, func(key string) bool { return key == "" })
		for round := range 4 {
			if round == 1 {
				reference.enableVersioning()
			}
			cluster.network.Block(0, layout.NodeIndex(1+random.IntN(3)))
			cluster.network.Block(0, layout.NodeIndex(4+random.IntN(4)))
			for range 50 {
				key, choice := keys[random.IntN(len(keys))], random.IntN(8)
				if history := reference.histories[key]; choice == 0 && len(history) > 0 {
					reference.removeVersion(key, history[random.IntN(len(history))].ID)
				} else {
					reference.addVersion(key, choice < 3 && reference.isVersioned)
				}
			}
			cluster.network.Heal()
			for range 6 {
				request := s3client.VersionsRequest{
					Prefix: generateVersionedName(random, random.IntN(2)), KeyMarker: generateVersionedName(random, random.IntN(2)),
					Delimiter: []string{"", "", "/", "/", "a", "v", "\x00", "\x01"}[random.IntN(8)], MaxKeys: []int{1, 3, 10, 1000}[random.IntN(4)],
				}
				gateway, rotates := 1+random.IntN(2), random.IntN(3) == 0
				reference.requireExactPass(request, func(next s3client.VersionsRequest) int {
					if mode.evicts && random.IntN(4) == 0 {
						cluster.dropCaches()
					}
					if next.VersionIDMarker != "" && random.IntN(10) == 0 {
						reference.removeVersion(next.KeyMarker, next.VersionIDMarker)
					}
					if rotates {
						gateway = 1 + random.IntN(nodeCount-1)
					}
					return gateway
				})
			}
			time.Sleep(time.Duration(1+random.IntN(3)) * time.Second)
		}
	})
}

func TestRepeatedVersionPassesUseSharedBlocks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// A second pass, on another node and after a write, is compared with the same pass without blocks.
	countScannedRecords := func(mode cacheMode) (count int) {
		synctest.Test(t, func(t *testing.T) {
			cluster := newTestCluster(t, mode.configure)
			reference := &versionReference{cluster: cluster, histories: map[string][]s3client.Version{}}
			reference.enableVersioning()
			for index := range 300 {
				reference.addVersion(fmt.Sprintf("key-%03d", index/3), index%6 == 2)
			}
			for nodeIndex := range 2 {
				reference.addVersion("key-050", true)
				countBefore := cluster.sumMetric("shardwalk_disk_scanned_records_total")
				reference.requireExactPass(s3client.VersionsRequest{MaxKeys: 10}, func(s3client.VersionsRequest) int { return nodeIndex })
				count = cluster.sumMetric("shardwalk_disk_scanned_records_total") - countBefore
			}
		})
		return count
	}
	cachedCount, walkedCount := countScannedRecords(cacheModes["on"]), countScannedRecords(cacheModes["off"])
	if t.Logf("cachedCount=%d walkedCount=%d", cachedCount, walkedCount); 3*cachedCount >= walkedCount {
		t.Errorf("expected a pass over blocks to scan under a third of the %d records of walks, actual %d", walkedCount, cachedCount)
	}
}

// Many ranges begin or end inside a run of deleted keys, which have no split points.
func TestParallelVersionScanMatchesOnePass(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, nil)
		reference := &versionReference{cluster: cluster, histories: map[string][]s3client.Version{}}
		reference.enableVersioning()
		for index := range 180 {
			reference.addVersion(fmt.Sprintf("key-%03d", index/3), index%9 == 2)
		}
		source := &inventory.Source{Location: inventory.Location{Bucket: testBucket}, Concurrency: 3, Endpoints: s3client.NewEndpointGroup([]*s3client.Client{cluster.nodes[0].client, cluster.nodes[1].client})}
		var actual []s3client.Version
		pageCount := 0
		requireNoError(t, inventory.ScanVersions(t.Context(), source, func(versions []s3client.Version) error {
			for _, version := range versions {
				version.LastModified = time.Time{}
				actual = append(actual, version)
			}
			pageCount++
			return nil
		}))
		if expected := reference.listExpected(s3client.VersionsRequest{}); pageCount < 2 || !slices.Equal(actual, expected) {
			t.Fatalf("expected several ranges with %+v, actual %d with %+v", expected, pageCount, actual)
		}

		cluster.stopNode(6)
		cluster.stopNode(7)
		if page, err := cluster.nodes[0].client.ListVersions(t.Context(), s3client.VersionsRequest{Bucket: testBucket, MaxKeys: 5}); s3client.GetStatusCode(err) != http.StatusServiceUnavailable {
			t.Errorf("expected 503 beyond parity, actual %+v, error %v", page, err)
		}
	})
}
