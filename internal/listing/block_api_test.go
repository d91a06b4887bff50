package listing_test

import (
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/config"
	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/listing/page"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

var (
	wholeBucket = blockclient.Scope{BucketName: testBucket}
	wholeRange  = blockclient.Range{End: block.EndOfBucket}
)

func listBlock(source *block.Block) (entries []listedEntry, _ error) {
	var iterator block.Iterator
	for hasEntry := iterator.Seek(source, ""); hasEntry; hasEntry = iterator.Next() {
		entries = append(entries, listedEntry{Name: string(iterator.Name), Size: iterator.Size(), ETag: hex.EncodeToString(iterator.ETag()[:])})
	}
	return entries, nil
}

func requireStatus(t *testing.T, description string, expected int, err error) {
	t.Helper()
	if s3client.GetStatusCode(err) != expected {
		t.Errorf("%s: expected status %d, actual %v", description, expected, err)
	}
}

func TestScanAndSumMatchReference(t *testing.T) {
	slowtest.SkipIfShort(t)
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		client := f.frontend.newBlockClient(adminKey)
		for _, request := range []s3client.ListRequest{{}, {Prefix: "d3/"}, {Prefix: "d", StartAfter: "d4/k0102"}, {Prefix: "absent"}, {Prefix: "d1", StartAfter: "e"}} {
			f.putNumbered(len(f.objects) + 30) // New samples move boundaries, so held blocks and ranges disagree.
			pass, err := client.OpenPass(t.Context(), testBucket, request.Prefix)
			requireNoError(t, err)
			var scanned []listedEntry
			requireNoError(t, blockclient.Scan(t.Context(), pass, request.StartAfter, listBlock, func(entries []listedEntry) error {
				scanned = append(scanned, entries...)
				return nil
			}))
			requireEntries(t, f.computeListing(request), scanned, request)

			differences := map[string][2]int64{}
			for _, entry := range f.computeListing(s3client.ListRequest{Prefix: request.Prefix}) {
				directory := entry.Name[:len("d0/")]
				differences[directory] = [2]int64{differences[directory][0] + 1, differences[directory][1] + entry.Size}
			}
			requireNoError(t, pass.Sum(t.Context(), 1, func(sums []block.Usage) error {
				for _, sum := range sums {
					differences[sum.Prefix] = [2]int64{differences[sum.Prefix][0] - sum.ObjectCount, differences[sum.Prefix][1] - sum.ByteCount}
				}
				return nil
			}))
			for directory, difference := range differences {
				if difference != [2]int64{} {
					t.Errorf("prefix %q: the objects and bytes of %q differ by %v", request.Prefix, directory, difference)
				}
			}
		}
	})
}

func TestAlteredGrantsAndSignedPositionsAreRefusedAndHarmNoListing(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		ctx, client := t.Context(), f.frontend.newBlockClient(adminKey)
		requireNoError(t, f.cluster.nodes[0].client.CreateBucket(ctx, "other"))
		otherBucket := blockclient.Scope{BucketName: "other"}
		grant, err := client.TakeEpoch(ctx, wholeBucket)
		requireNoError(t, err)
		otherGrant, err := client.TakeEpoch(ctx, otherBucket)
		requireNoError(t, err)
		for name, altered := range map[string]token.Grant{
			"raised epoch":         {GrantID: token.GrantID{Bucket: grant.Bucket, Epoch: grant.Epoch + 1<<40}, Key: grant.Key},
			"no key":               {GrantID: grant.GrantID},
			"other bucket's grant": otherGrant,
			"other bucket's epoch": {GrantID: token.GrantID{Bucket: grant.Bucket, Epoch: otherGrant.Epoch}, Key: otherGrant.Key},
		} {
			for range 2 * nodeCount {
				_, err := client.FetchBlock(ctx, wholeBucket, altered, wholeRange)
				requireStatus(t, name, http.StatusBadRequest, err)
			}
			listing := token.Listing{BucketName: testBucket}
			_, err := client.FetchGrant(ctx, listing, altered.Encode(listing, token.Token{}, f.cluster.nodes[0].core.Client.Now()))
			requireStatus(t, "token with "+name, http.StatusBadRequest, err)
		}

		held, err := client.FetchBlock(ctx, wholeBucket, grant, wholeRange)
		requireNoError(t, err)
		fetchChanges := func(scope blockclient.Scope, bucket token.Grant, query blockapi.ChangesQuery) error {
			_, err := client.FetchChanges(ctx, scope, &blockapi.ChangesRequest{Bucket: uint64(bucket.Bucket), Queries: []blockapi.ChangesQuery{query}})
			return err
		}
		valid := blockapi.ChangesQuery{End: held.End, SignedPosition: held.SignedPosition}
		requireNoError(t, fetchChanges(wholeBucket, grant, valid))
		requireStatus(t, "signed position of another bucket", http.StatusBadRequest, fetchChanges(otherBucket, otherGrant, valid))
		queries := []blockapi.ChangesQuery{{End: block.EndOfBucket, SignedPosition: held.SignedPosition}, {Start: "a", End: held.End, SignedPosition: held.SignedPosition}, {End: held.End}}
		for index := range held.SignedPosition {
			queries = append(queries, blockapi.ChangesQuery{End: held.End, SignedPosition: slices.Clone(held.SignedPosition)})
			queries[len(queries)-1].SignedPosition[index]++
		}
		for _, query := range queries {
			requireStatus(t, "altered signed position or range", http.StatusBadRequest, fetchChanges(wholeBucket, grant, query))
		}

		f.requireExactPass(s3client.ListRequest{MaxKeys: 2}, selectFirstNode)
		f.put("d0/k0035")
		f.requireExactPass(s3client.ListRequest{MaxKeys: 2}, selectFirstNode)
	})
}

func TestRangesOfAClientDoNotBecomeSharedBlocks(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		ctx, client := t.Context(), f.frontend.newBlockClient(adminKey)
		grant, err := client.TakeEpoch(ctx, wholeBucket)
		requireNoError(t, err)
		ranges, err := client.FetchRanges(ctx, wholeBucket, grant, "", block.EndOfBucket)
		requireNoError(t, err)
		for key := range f.objects {
			_, err := client.FetchBlock(ctx, wholeBucket, grant, blockclient.Range{Start: key, End: key + "0"})
			requireNoError(t, err)
		}
		if actual := f.cluster.sumMetric("shardwalk_list_block_walks_total"); actual > len(ranges) {
			t.Errorf("%d blocks were walked %d times", len(ranges), actual)
		}
	})
}

func TestBlockAPIRevealsNothingOutsideThePermittedPrefix(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		ctx, client := t.Context(), f.frontend.newBlockClient(prefixKey)
		scope, end := blockclient.Scope{BucketName: testBucket, Prefix: readablePrefix}, page.GetPrefixEnd(readablePrefix)
		grant, err := client.TakeEpoch(ctx, scope)
		requireNoError(t, err)
		_, err = client.FetchBlock(ctx, wholeBucket, grant, wholeRange)
		requireStatus(t, "wider prefix", http.StatusForbidden, err)
		for _, outside := range []blockclient.Range{wholeRange, {Start: "d2", End: end}, {Start: readablePrefix, End: "d5"}, {Start: end, End: readablePrefix}} {
			_, err = client.FetchBlock(ctx, scope, grant, outside)
			requireStatus(t, "range outside the prefix", http.StatusBadRequest, err)
		}
		foreign, err := f.frontend.newBlockClient(adminKey).FetchBlock(ctx, wholeBucket, grant, wholeRange)
		requireNoError(t, err)
		request := &blockapi.ChangesRequest{Bucket: uint64(grant.Bucket), Queries: []blockapi.ChangesQuery{{End: foreign.End, SignedPosition: foreign.SignedPosition}}}
		_, err = client.FetchChanges(ctx, scope, request)
		requireStatus(t, "another key's signed position", http.StatusBadRequest, err)

		ranges, err := client.FetchRanges(ctx, scope, grant, readablePrefix, end)
		requireNoError(t, err)
		for _, listed := range ranges {
			if !strings.HasPrefix(listed.Start, readablePrefix) || listed.End > end {
				t.Errorf("the range %+v is not under the prefix", listed)
			}
		}
	})
}

func TestBlockAPIRefusesUnknownVersionsAndMalformedMessages(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		for _, test := range []struct {
			version, operation, body string
			expected                 int
		}{
			{"2", "block", "", http.StatusNotImplemented}, {"1", "unknown", "", http.StatusBadRequest},
			{"1", "block", "SWB1 without a checksum", http.StatusBadRequest}, {"1", "changes", "", http.StatusBadRequest},
		} {
			_, err := f.frontend.newClients(adminKey)[0].Fetch(t.Context(), s3client.Request{
				Method: http.MethodPost, Bucket: testBucket, Body: []byte(test.body),
				Query: url.Values{blockapi.VersionParameter: {test.version}, blockapi.OperationParameter: {test.operation}},
			})
			requireStatus(t, test.operation, test.expected, err)
		}
	})
}

func TestForcedWalksDisableTheBlockAPI(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, func(settings *config.ListingSettings) { settings.ForceWalk = true })
		if _, err := cluster.newFrontend().newBlockClient(adminKey).OpenPass(t.Context(), testBucket, ""); !errors.Is(err, blockclient.ErrUnsupported) {
			t.Fatalf("expected ErrUnsupported, actual %v", err)
		}
	})
}

// A proxy from before 0.4.0 sends a report without a body, and with a lease would answer ListObjectVersions from the current objects.
func TestOutdatedProxyGetsNoReportOfAVersionedBucket(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		client, blocks := f.frontend.newClients(adminKey)[0], f.frontend.newBlockClient(adminKey)
		query := url.Values{blockapi.VersionParameter: {blockapi.Version}, blockapi.OperationParameter: {string(blockapi.OperationReport)}}
		outdated := s3client.Request{Method: http.MethodGet, Bucket: testBucket, Query: query}
		_, err := client.Fetch(t.Context(), outdated)
		requireNoError(t, err)
		requireNoError(t, client.EnableVersioning(t.Context(), testBucket))
		_, err = client.Fetch(t.Context(), outdated)
		requireStatus(t, "report without a body", http.StatusNotImplemented, err)
		_, err = blocks.FetchReport(t.Context(), testBucket, nil)
		requireNoError(t, errors.Join(err, blocks.ConfirmQuorum(t.Context(), testBucket)))
	})
}

// The holder of a grant signs its own tokens, so the MAC does not vouch for a token's position.
func TestTokenWithAPositionBeforeItsPrefixIsRefused(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		report, err := f.frontend.newBlockClient(prefixKey).FetchReport(t.Context(), testBucket, nil)
		requireNoError(t, err)
		grant, listing := report.Grant.Decode(), token.Listing{BucketName: testBucket, Prefix: readablePrefix}
		text := grant.Encode(listing, token.Token{Position: ""}, f.cluster.nodes[0].core.Client.Now())
		listed, err := f.frontend.newClients(prefixKey)[0].ListObjects(t.Context(), s3client.ListRequest{Bucket: testBucket, Prefix: readablePrefix, ContinuationToken: text})
		if err == nil {
			t.Fatalf("a key that may read only %q has listed %q", readablePrefix, listed.Objects[0].Key)
		}
		requireStatus(t, "position before the prefix", http.StatusBadRequest, err)
	})
}

func TestCachedBlocksAreRefusedWithoutAQuorum(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		client := blockclient.New(s3client.NewEndpointGroup(f.frontend.newClients(adminKey)[:1]))
		grant, err := client.TakeEpoch(t.Context(), wholeBucket)
		requireNoError(t, err)
		_, err = client.FetchBlock(t.Context(), wholeBucket, grant, wholeRange)
		requireNoError(t, err)
		for index := 1; index < nodeCount; index++ {
			f.cluster.stopNode(index)
		}
		time.Sleep(2 * time.Second)
		_, err = client.FetchBlock(t.Context(), wholeBucket, grant, wholeRange)
		requireStatus(t, "cached block", http.StatusServiceUnavailable, err)
	})
}
