package listing_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/inventory"
	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// passHooks run once each, in the middle of a pass.
type passHooks struct {
	// beforeWatch runs before the request that opens the watch.
	beforeWatch func()
	// afterFirstBlock runs after a node has answered for the lowest keys, and before the client has that answer.
	afterFirstBlock func()
	// afterFinalInstant runs before the first request for the final changes.
	afterFinalInstant func()
}

// hookedTransport runs passHooks.
type hookedTransport struct {
	http.RoundTripper
	passHooks
}

func newHookedTransport(inner http.RoundTripper, hooks passHooks) *hookedTransport {
	return &hookedTransport{inner, passHooks{newSingleRun(hooks.beforeWatch), newSingleRun(hooks.afterFirstBlock), newSingleRun(hooks.afterFinalInstant)}}
}

// newSingleRun is sync.OnceFunc with a wait that lets the virtual clock advance. hook may be nil.
func newSingleRun(hook func()) func() {
	isDone := make(chan struct{})
	start := sync.OnceFunc(func() {
		go func() {
			defer close(isDone)
			if hook != nil {
				hook()
			}
		}()
	})
	return func() {
		start()
		<-isDone
	}
}

func (h *hookedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body == nil {
		return h.RoundTripper.RoundTrip(request)
	}
	frame, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	request.Body = io.NopCloser(bytes.NewReader(frame))
	var blockRequest blockapi.RangeRequest
	var watchRequest blockapi.WatchRequest
	switch operation := blockapi.Operation(request.URL.Query().Get(blockapi.OperationParameter)); {
	case operation == blockapi.OperationWatch && blockapi.DecodeFrame(frame, &watchRequest) == nil && watchRequest.ReportsRemoved:
		h.afterFinalInstant()
	case operation == blockapi.OperationWatch:
		h.beforeWatch()
	case operation == blockapi.OperationBlock && blockapi.DecodeFrame(frame, &blockRequest) == nil && blockRequest.Start == request.URL.Query().Get("prefix"):
		defer h.afterFirstBlock()
	}
	return h.RoundTripper.RoundTrip(request)
}

func (f *proxyFixture) newSourceThrough(transport http.RoundTripper, endpoints []string) *inventory.Source {
	clients, err := s3client.NewClients(s3client.Config{AccessKey: adminKey, SecretKey: testSecret, Transport: transport}, endpoints)
	requireNoError(f.cluster.t, err)
	source := &inventory.Source{Location: inventory.Location{Bucket: testBucket}, Endpoints: s3client.NewEndpointGroup(clients), Concurrency: 2, TracksChanges: true}
	source.Endpoints.AttemptTimeout = 5 * time.Minute
	return source
}

func (f *proxyFixture) newHookedSource(hooks passHooks) *inventory.Source {
	return f.newSourceThrough(newHookedTransport(f.frontend, hooks), f.frontend.endpoints)
}

func (f *proxyFixture) writeManifest(source *inventory.Source, format inventory.Format) *inventory.ManifestFile {
	path := filepath.Join(f.cluster.t.TempDir(), "manifest")
	_, err := inventory.WriteFile(f.cluster.t.Context(), source, format, path, false)
	requireNoError(f.cluster.t, err)
	return &inventory.ManifestFile{Path: path}
}

func (f *proxyFixture) rename(oldKey, newKey string) {
	f.put(newKey)
	f.remove(oldKey)
}

func requireDiff(t *testing.T, older, newer inventory.Listing, expected ...string) {
	t.Helper()
	var actual []string
	requireNoError(t, inventory.Diff(t.Context(), older, newer, inventory.DiffOptions{}, func(change inventory.Change, name []byte) error {
		actual = append(actual, fmt.Sprintf("%s %s", change, name))
		return nil
	}))
	if !slices.Equal(actual, expected) {
		t.Errorf("expected %q, actual %q (%s)", expected, actual, newer.GetPassEnd().Reason)
	}
}

// readFinalState scans source. It returns the ETag of each key with the changes applied, and which changed keys are undecided.
func readFinalState(t *testing.T, source *inventory.Source) (etags map[string]string, isUndecided map[string]bool, err error) {
	etags, isUndecided = map[string]string{}, map[string]bool{}
	if err := source.VisitEntries(t.Context(), func(entry *inventory.Entry) error {
		etags[string(entry.Key)] = string(entry.ETag)
		return nil
	}); err != nil {
		return nil, nil, err
	}
	for change, err := range source.GetPassEnd().Changes() {
		if err != nil {
			return nil, nil, err
		}
		key := string(change.Key)
		if isUndecided[key] = change.IsUndecided; change.State == inventory.KeyPresent {
			etags[key] = string(change.ETag)
		} else if change.State == inventory.KeyAbsent {
			delete(etags, key)
		}
	}
	return etags, isUndecided, nil
}

// requirePassEnd requires that a scan of source ends with the present objects, or not exact.
func (f *proxyFixture) requirePassEnd(source *inventory.Source, expectsExact bool) {
	t := f.cluster.t
	t.Helper()
	etags, _, err := readFinalState(t, source)
	requireNoError(t, err)
	if end := source.GetPassEnd(); end.IsExact != expectsExact || end.IsExact != (end.Reason == "") {
		t.Fatalf("expected IsExact=%t, actual %t with the reason %q", expectsExact, end.IsExact, end.Reason)
	}
	if expectsExact && !maps.EqualFunc(etags, f.objects, func(etag string, object listedEntry) bool { return etag == object.ETag }) {
		t.Errorf("the final state has %d keys, and is not that of the %d objects", len(etags), len(f.objects))
	}
}

// changeBehindThePass makes every kind of change to keys that the pass has read. The first key is d0/k0000.
func (f *proxyFixture) changeBehindThePass() {
	f.rename("d6/k0006", "a-renamed")
	f.remove("d0/k0000")
	f.put("a-overwritten")
	f.put("a-transient")
	f.remove("a-transient")
	f.remove("a-never-written")
}

var changesBehindThePass = []string{"changed a-overwritten", "added a-renamed", "deleted d0/k0000", "deleted d6/k0006"}

func TestDiffReportsAnObjectThatIsRenamedDuringItsPassUnderBothNames(t *testing.T) {
	for _, route := range []string{"direct", "proxied"} {
		t.Run(route, func(t *testing.T) {
			runProxyTest(t, func(t *testing.T, f *proxyFixture) {
				f.put("a-overwritten")
				older, hooks := f.writeManifest(f.newHookedSource(passHooks{}), inventory.Text), passHooks{afterFirstBlock: f.changeBehindThePass}
				source := f.newHookedSource(hooks)
				if route == "proxied" {
					source = f.newSourceThrough(newHookedTransport(f.proxy, hooks), []string{"http://127.0.0.1:8900"})
				}
				requireDiff(t, older, source, changesBehindThePass...)
			})
		})
	}
}

func TestManifestCountsAsOfTheEndOfItsPassOnEitherSide(t *testing.T) {
	for _, format := range []inventory.Format{inventory.Text, inventory.CSV, inventory.JSONLines, inventory.Parquet} {
		t.Run(string(format), func(t *testing.T) {
			runProxyTest(t, func(t *testing.T, f *proxyFixture) {
				f.put("a-overwritten")
				older := f.writeManifest(f.newHookedSource(passHooks{}), format)
				newer := f.writeManifest(f.newHookedSource(passHooks{afterFirstBlock: f.changeBehindThePass}), format)
				requireDiff(t, older, newer, changesBehindThePass...)
				requireDiff(t, newer, f.newHookedSource(passHooks{}))
				requireDiff(t, newer, &inventory.ManifestFile{Path: newer.Path})
				f.remove("a-renamed")
				requireDiff(t, newer, f.newHookedSource(passHooks{}), "deleted a-renamed")
				if format != inventory.Parquet {
					return
				}
				rows, err := parquet.ReadFile[struct {
					Key string `parquet:"key"`
				}](newer.Path)
				if err != nil || len(rows) < proxyObjectCount {
					t.Errorf("another reader found %d rows, expected at least %d (%v)", len(rows), proxyObjectCount, err)
				}
			})
		})
	}
}

func TestManifestWithoutRowsKeepsItsChanges(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		for _, format := range []inventory.Format{inventory.Text, inventory.CSV, inventory.JSONLines, inventory.Parquet} {
			prefix := string(format) + "/"
			idle, written := f.newHookedSource(passHooks{}), f.newHookedSource(passHooks{afterFirstBlock: func() { f.put(prefix + "key") }})
			idle.Prefix, written.Prefix = prefix, prefix
			requireDiff(t, f.writeManifest(idle, format), f.writeManifest(written, format), "added "+prefix+"key")
		}
	})
}

// After "mv current previous", the scope file of "previous" is that of an earlier pass over the same keys.
func TestChangesOfAnotherPassAreNotApplied(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		previous := f.writeManifest(f.newHookedSource(passHooks{afterFirstBlock: func() { f.put("d0/k0000") }}), inventory.Text)
		f.put("d0/k0000")
		requireNoError(t, os.Rename(f.writeManifest(f.newHookedSource(passHooks{}), inventory.Text).Path, previous.Path))
		requireDiff(t, previous, f.newHookedSource(passHooks{}))
		if !previous.HasLostChanges() {
			t.Error("the manifest does not report that its changes were ignored")
		}
	})
}

func TestKeysThatAreWrittenAroundTheFinalInstantAreKept(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		f.remove("d1/k0001")
		etags, isUndecided, err := readFinalState(t, f.newHookedSource(passHooks{
			afterFirstBlock: func() { f.rename("d6/k0006", "a-first") },
			afterFinalInstant: func() {
				f.rename("a-first", "a-second")
				f.rename("a-second", "a-third")
				f.remove("d0/k0000")
				f.remove("d1/k0001")
				f.remove("d6/k0006")
				f.putBusyKeys()
			},
		}))
		requireNoError(t, err)
		maps.DeleteFunc(isUndecided, isBusyKey)
		if expected := (map[string]bool{"a-first": true, "a-second": true, "a-third": true, "d0/k0000": true, "d1/k0001": true, "d6/k0006": false}); !maps.Equal(isUndecided, expected) {
			t.Errorf("expected the changed keys %v, actual %v", expected, isUndecided)
		}
		for key := range isUndecided {
			if _, isPresent := etags[key]; isPresent != (key < "d1") {
				t.Errorf("key %s: isPresent=%t", key, isPresent)
			}
		}
	})
}

func TestChangesObeyThePrefixAndTheFilter(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		source := f.newHookedSource(passHooks{afterFirstBlock: func() {
			for _, key := range []string{"c", "d0/a.bam", "d0/a.txt", "e"} {
				f.put(key)
			}
		}})
		source.Prefix, source.Filter.Exclude = "d", []string{"*.txt"}
		_, isUndecided, err := readFinalState(t, source)
		if err != nil || !maps.Equal(isUndecided, map[string]bool{"d0/a.bam": false}) {
			t.Errorf("expected one changed key, actual %v (%v)", isUndecided, err)
		}
	})
}

// getFeedNodes returns the nodes of the last group: its feed server, its standby, and the others. None is node 0.
func (c *testCluster) getFeedNodes() []layout.NodeIndex {
	group := c.layout.GetPlacement().Groups()[1]
	return layout.RankNodes(group.Nodes, group.ID, len(group.Nodes))
}

func (f *proxyFixture) restartFeedNodes(ranks ...int) {
	for _, rank := range ranks {
		f.cluster.stopNode(int(f.cluster.getFeedNodes()[rank]))
	}
	for _, rank := range ranks {
		f.cluster.startNode(int(f.cluster.getFeedNodes()[rank]))
	}
	time.Sleep(10 * time.Second)
}

// newFirstGroupSource uses only endpoints that restartFeedNodes leaves alone.
func (f *proxyFixture) newFirstGroupSource(hooks passHooks) *inventory.Source {
	return f.newSourceThrough(newHookedTransport(f.frontend, hooks), f.frontend.endpoints[:nodeCount/2])
}

// With more than 8 groups, a gateway opens a watch through an intermediary.
func TestExactPassThroughIntermediaries(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterOfSize(t, 40, nil)
		f := &proxyFixture{referenceBucket: cluster.newReference(), frontend: cluster.newFrontend()}
		f.putNumbered(50)
		f.requirePassEnd(f.newHookedSource(passHooks{afterFirstBlock: f.changeBehindThePass}), true)
	})
}

// The other pass leaves blocks that are fresh enough for the first grant.
func TestExactPassHasAWriteThatPrecedesItsWatch(t *testing.T) {
	runProxyTest(t, func(_ *testing.T, f *proxyFixture) {
		f.requirePassEnd(f.newHookedSource(passHooks{beforeWatch: func() {
			f.requirePassEnd(f.newHookedSource(passHooks{}), true)
			f.put("d0/k0000")
		}}), true)
	})
}

// keepWritesUnstable makes one disk miss the writes and another the polls, so no write of their set becomes stable by itself.
func (c *testCluster) keepWritesUnstable(missedWrites ...rpc.MethodID) {
	nodes := c.getFeedNodes()
	c.network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
		if message.To == nodes[2] && slices.Contains(missedWrites, message.Method) || message.To == nodes[3] && message.Method == diskapi.Changes.ID {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
}

func TestExactPassSettlesUnstableKeys(t *testing.T) {
	runProxyTest(t, func(_ *testing.T, f *proxyFixture) {
		f.requirePassEnd(f.newFirstGroupSource(passHooks{afterFirstBlock: func() {
			f.cluster.keepWritesUnstable(diskapi.Commit.ID)
			for index := range 12 {
				f.put(fmt.Sprint("a", index))
				f.remove(fmt.Sprintf("d0/k%04d", 7*index))
			}
		}}), true)
	})
}

// The call that opens the watch names the keys as unstable, and the next one settles them.
func TestExactPassLacksUnstableKeysThatWereDeletedBeforeIt(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		readPrefix := func(prefix string) map[string]string {
			source := f.newFirstGroupSource(passHooks{})
			source.Prefix = prefix
			etags, _, err := readFinalState(t, source)
			if err != nil || !source.GetPassEnd().IsExact {
				t.Fatalf("expected an exact pass of prefix %q, actual error %v", prefix, err)
			}
			return etags
		}
		// The passes of another prefix make the feed poll the disks, and settle none of the keys.
		readPrefix("d6/")
		f.cluster.keepWritesUnstable(diskapi.Commit.ID, diskapi.WriteBack.ID)
		for index := range 12 {
			f.put(fmt.Sprint("a", index))
		}
		readPrefix("d6/")
		for index := range 12 {
			f.remove(fmt.Sprint("a", index))
		}
		if etags := readPrefix("a"); len(etags) != 0 {
			t.Errorf("expected no key, actual %v", etags)
		}
	})
}

func TestPassStaysExactThroughARollingRestart(t *testing.T) {
	runProxyTest(t, func(_ *testing.T, f *proxyFixture) {
		f.requirePassEnd(f.newFirstGroupSource(passHooks{afterFirstBlock: func() {
			for rank := range nodeCount / 2 {
				for index := range 8 {
					f.put(fmt.Sprint("a", rank, index))
				}
				f.restartFeedNodes(rank)
			}
		}}), true)
	})
}

func TestPassStaysExactIfTheFeedServerStopsAtItsEnd(t *testing.T) {
	runProxyTest(t, func(_ *testing.T, f *proxyFixture) {
		f.requirePassEnd(f.newFirstGroupSource(passHooks{afterFirstBlock: f.changeBehindThePass, afterFinalInstant: func() {
			f.cluster.stopNode(int(f.cluster.getFeedNodes()[0]))
		}}), true)
	})
}

func TestPassSucceedsButIsNotExactWithoutItsFeed(t *testing.T) {
	slowtest.SkipIfShort(t)
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		source, readCount := f.newSourceThatLosesWatches(math.MaxInt, func(int) {})
		manifest := f.writeManifest(source, inventory.Text)
		if readCount.Load() != 3 {
			t.Errorf("expected 3 reads of the prefix, actual %d", readCount.Load())
		}
		record, err := os.ReadFile(filepath.Join(filepath.Dir(manifest.Path), ".manifest.scope"))
		if err != nil || !strings.Contains(string(record), `"exact":false,"reason":"the change feed has a gap`) {
			t.Errorf("the scope record is %s (%v)", record, err)
		}
		requireDiff(t, manifest, f.newFirstGroupSource(passHooks{}))

		f.requirePassEnd(f.newFirstGroupSource(passHooks{afterFirstBlock: func() { f.cluster.dropRequests(changefeed.ChangesMethod.ID) }}), false)
		f.requirePassEnd(f.newFirstGroupSource(passHooks{}), false)
	})
}

func TestWatchRevealsNothingOutsideThePermittedPrefix(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		ctx, client, scope := t.Context(), f.frontend.newBlockClient(prefixKey), wholeBucket
		scope.Prefix = readablePrefix
		grant, err := client.TakeEpoch(ctx, scope)
		requireNoError(t, err)
		request := blockapi.WatchRequest{Bucket: uint64(grant.Bucket), ReportsRemoved: true}
		_, err = client.FetchWatch(ctx, wholeBucket, &request)
		requireStatus(t, "wider prefix", http.StatusForbidden, err)
		foreign, err := f.frontend.newBlockClient(adminKey).FetchWatch(ctx, wholeBucket, &request)
		requireNoError(t, err)
		opened, err := client.FetchWatch(ctx, scope, &request)
		requireNoError(t, err)
		f.put("d2/hidden")
		f.put("d3/visible")
		altered := slices.Clone(opened.Cursor.Renewal)
		altered[0]++
		for _, request.Cursor = range []blockapi.WatchCursor{foreign.Cursor, {SignedPosition: opened.Cursor.SignedPosition, Renewal: altered}, {SignedPosition: altered, Renewal: opened.Cursor.Renewal}} {
			_, err = client.FetchWatch(ctx, scope, &request)
			requireStatus(t, "foreign or altered cursor", http.StatusBadRequest, err)
		}
		time.Sleep(time.Second)
		request.Cursor = opened.Cursor
		request.Cursor.Unstable = []string{"d2/hidden"}
		if reply, err := client.FetchWatch(ctx, scope, &request); err != nil || len(reply.Changes) != 1 || reply.Changes[0].Name != "d3/visible" {
			t.Errorf("expected one change, actual %+v (%v)", reply, err)
		}
	})
}
