package listing_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// nameList is one name, or a template and a count.
type nameList []string

func (n *nameList) UnmarshalJSON(data []byte) error {
	var single string
	if json.Unmarshal(data, &single) == nil {
		*n = nameList{single}
		return nil
	}
	var series struct {
		Template string
		Count    int
	}
	err := json.Unmarshal(data, &series)
	for index := range series.Count {
		*n = append(*n, fmt.Sprintf(series.Template, index))
	}
	return err
}

type listingCase struct {
	Name           string
	Put, Delete    []nameList
	PutAfterDelete []nameList `json:"put_after_delete"`
	Request        struct {
		APIVersions       []int `json:"api_versions"`
		Prefix, Delimiter string
		StartAfter        string `json:"start_after"`
		MaxKeys           *int   `json:"max_keys"`
		EncodingType      string `json:"encoding_type"`
		ContinuationToken string `json:"continuation_token"`
	}
	Expected      []struct{ Key, Prefix nameList }
	ExpectedError *struct {
		Status int
		Code   string
	} `json:"expected_error"`
	BetweenPages struct {
		DeletesListedKeys bool `json:"delete_listed_keys"`
	} `json:"between_pages"`
}

type cacheMode struct {
	configure func(*config.ListingSettings)
	evicts    bool
}

var cacheModes = map[string]cacheMode{
	"on":      {},
	"off":     {configure: func(settings *config.ListingSettings) { settings.ForceWalk = true }},
	"evicted": {evicts: true},
	"tiny":    {configure: func(settings *config.ListingSettings) { settings.MemoryCacheBytes, settings.DiskCacheBytes = 1, 4096 }},
	"rewalk":  {configure: func(settings *config.ListingSettings) { settings.Rewalk = true }},
}

func TestListingCases(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	content, err := os.ReadFile("testdata/cases.json")
	requireNoError(t, err)
	var file struct{ Cases []listingCase }
	requireNoError(t, json.Unmarshal(content, &file))
	if len(file.Cases) == 0 {
		t.Fatal("testdata/cases.json has no cases")
	}
	for modeName, mode := range cacheModes {
		t.Run(modeName, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := newTestCluster(t, mode.configure)
				for _, testCase := range file.Cases {
					t.Log("case", testCase.Name)
					runCase(t, cluster, mode, &testCase)
				}
			})
		})
	}
}

func runCase(t *testing.T, cluster *testCluster, mode cacheMode, testCase *listingCase) {
	reference := cluster.newReference()
	pageSizes := []int{0, 1, 3, 400}
	if testCase.Request.MaxKeys != nil {
		pageSizes[0] = *testCase.Request.MaxKeys
	}
	for _, apiVersion := range testCase.Request.APIVersions {
		for _, pageSize := range pageSizes {
			if len(reference.objects) == 0 || testCase.BetweenPages.DeletesListedKeys {
				applyCaseWrites(reference, testCase)
			}
			if testCase.ExpectedError != nil || testCase.Request.MaxKeys != nil && *testCase.Request.MaxKeys == 0 {
				checkSingleRequest(t, cluster, testCase, apiVersion)
			} else if len(reference.objects) < 100 || pageSize > 100 {
				checkCasePass(t, reference, mode, testCase, s3client.ListRequest{
					Prefix: testCase.Request.Prefix, Delimiter: testCase.Request.Delimiter, StartAfter: testCase.Request.StartAfter,
					MaxKeys: pageSize, V1: apiVersion == 1, EncodeURL: testCase.Request.EncodingType == "url",
				})
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(reference.objects)) {
		reference.remove(key)
	}
}

func applyCaseWrites(reference *referenceBucket, testCase *listingCase) {
	for _, key := range slices.Concat(testCase.Put...) {
		reference.put(key)
	}
	reference.requireExactPass(s3client.ListRequest{MaxKeys: 1 + len(reference.objects)/3}, selectFirstNode)
	for _, key := range slices.Concat(testCase.Delete...) {
		reference.remove(key)
	}
	for _, key := range slices.Concat(testCase.PutAfterDelete...) {
		reference.put(key)
	}
}

func checkCasePass(t *testing.T, reference *referenceBucket, mode cacheMode, testCase *listingCase, request s3client.ListRequest) {
	var expected []listedEntry
	for _, entry := range testCase.Expected {
		for _, key := range entry.Key {
			expected = append(expected, reference.objects[key])
		}
		for _, prefix := range entry.Prefix {
			expected = append(expected, listedEntry{Name: prefix, IsPrefix: true})
		}
	}
	pass, deletedCount := reference.cluster.newPass(request), 0
	actual := pass.finish(func() int {
		if mode.evicts {
			reference.cluster.dropCaches()
		}
		for ; testCase.BetweenPages.DeletesListedKeys && deletedCount < len(pass.entries); deletedCount++ {
			reference.remove(pass.entries[deletedCount].Name)
		}
		return 0
	})
	requireEntries(t, expected, actual, request)
}

// checkSingleRequest covers the requests that a client's pagination cannot express.
func checkSingleRequest(t *testing.T, cluster *testCluster, testCase *listingCase, apiVersion int) {
	query := url.Values{}
	if apiVersion == 2 {
		query.Set("list-type", "2")
	}
	if testCase.Request.MaxKeys != nil {
		query.Set("max-keys", strconv.Itoa(*testCase.Request.MaxKeys))
	}
	if testCase.Request.ContinuationToken != "" {
		query.Set("continuation-token", testCase.Request.ContinuationToken)
	}
	body, err := cluster.nodes[0].client.Fetch(t.Context(), s3client.Request{Method: http.MethodGet, Bucket: testBucket, Query: query})
	if expected := testCase.ExpectedError; expected != nil {
		if s3client.GetStatusCode(err) != expected.Status || s3client.GetErrorCode(err) != expected.Code {
			t.Fatalf("expected %+v, actual %v", expected, err)
		}
		return
	}
	requireNoError(t, err)
	var page s3client.ListPage
	requireNoError(t, page.Parse(body))
	if page.IsTruncated || len(getPageEntries(t, &page)) != 0 {
		t.Fatalf("expected an empty, complete page, actual %s", body)
	}
}
