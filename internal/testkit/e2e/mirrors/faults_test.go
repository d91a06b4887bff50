//go:build linux

package mirrors

import (
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/system/timing"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/mounttest"
)

// expectNothingPartial requires each object to have its content of before or of after the sync.
func expectNothingPartial(t *testing.T, before, after, actual digests) {
	t.Helper()
	for name, digest := range actual {
		if digest != before[name] && digest != after[name] {
			t.Fatalf("%q has the MD5 %s, which is neither its old nor its new one", name, digest)
		}
	}
	expectContentsKept(t, before, after, actual)
}

// expectContentsKept requires each content that is in both before and after to exist under some name.
func expectContentsKept(t *testing.T, before, after, actual digests) {
	t.Helper()
	toSet := func(objects digests) map[string]bool {
		set := map[string]bool{}
		for _, digest := range objects {
			set[digest] = true
		}
		return set
	}
	remaining, present := toSet(after), toSet(actual)
	for name, digest := range before {
		if remaining[digest] && !present[digest] {
			t.Fatalf("the content of %q is under no name in the destination", name)
		}
	}
}

// startKiller returns the URL of a proxy that calls kill when a node has answered the request with the index in countdown.
func startKiller(t *testing.T, target string, countdown *atomic.Int64, kill func()) string {
	targetURL, err := url.Parse(target)
	requireSuccess(t, err)
	proxy := httputil.NewSingleHostReverseProxy(targetURL)
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	proxy.Transport = &http.Transport{DisableCompression: true, DisableKeepAlives: true}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(*http.Response) error {
		if countdown.Add(-1) == 0 {
			kill()
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestKillAtAnyPoint(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "results", "mirror")
	operator, path := newUser(cluster), t.TempDir()
	cluster.putObjects("z", 40)
	cluster.putVariedObjects(1)
	var countdown atomic.Int64
	var process atomic.Pointer[os.Process]
	kill := func() { _ = process.Load().Kill() } // It may have exited.
	routes := []struct {
		arguments []string
		read      func() digests
	}{
		{[]string{"s3://results", path}, func() digests { return readDirectory(t, path) }},
		{[]string{"s3://results", "s3://mirror", "--destination-endpoints", startKiller(t, cluster.urls[1], &countdown, kill)}, func() digests { return cluster.readDigests("mirror") }},
	}
	sourceURL, before := startKiller(t, cluster.urls[0], &countdown, kill), cluster.readDigests("results")
	for _, route := range routes {
		operator.runSync(0, route.arguments...)
	}
	cluster.putVariedObjects(2)
	cluster.putObjects("a", 40)
	for key := range before {
		if strings.HasPrefix(key, "z") {
			requireSuccess(t, cluster.tryDelete(key))
		}
	}
	after := cluster.readDigests("results")
	for _, route := range routes {
		for requestCount, isKilled := int64(1), true; isKilled; requestCount += 1 + requestCount/8 {
			command := operator.newSync(slices.Concat(route.arguments, []string{"--delete", "--concurrency=4", "--source-endpoints", sourceURL})...)
			countdown.Store(0)
			requireSuccess(t, command.Start())
			process.Store(command.Process)
			countdown.Store(requestCount)
			err := command.Wait()
			if isKilled = command.ProcessState.Sys().(syscall.WaitStatus).Signaled(); !isKilled {
				requireSuccess(t, err)
			}
			expectNothingPartial(t, before, after, route.read())
		}
		expectDigests(t, after, route.read())
	}
	if uploads, err := cluster.endpoints.Clients[0].ListUploads(t.Context(), "mirror", ""); err != nil || len(uploads) > 0 {
		t.Fatalf("the uploads %v remain open, with the error %v", uploads, err)
	}
	if _, err := os.Stat(path + "/.shardwalk/staging"); err == nil {
		t.Fatal("the staged files remain")
	}
}

func TestFullDisk(t *testing.T) {
	devtest.BuildExecutable(t)
	mounttest.RunInNamespace(t, func(t *testing.T) {
		cluster, path := startCluster(t, "results"), t.TempDir()
		operator := newUser(cluster)
		mounttest.MountTmpfs(t, path, 64<<20, 1000)
		cluster.putObjects("z", 20)
		cluster.putVariedObjects(1)
		operator.runSync(0, "s3://results", path)
		before := readDirectory(t, path)
		cluster.putVariedObjects(2)
		cluster.putObjects("a", 300)
		requireSuccess(t, cluster.tryDelete("z00/00000"))
		after := cluster.readDigests("results")
		// The limits rise from too few inodes for the sync's own directories to too few bytes for the largest object.
		for _, limits := range []string{"size=31m,nr_inodes=52", "size=31m,nr_inodes=70", "size=30m,nr_inodes=1000", "size=40m"} {
			mounttest.Mount(t, path, "-o", "remount,"+limits)
			operator.runSync(1, "s3://results", path, "--delete")
			actual := readDirectory(t, path)
			if expectNothingPartial(t, before, after, actual); actual["z00/00000"] == "" {
				t.Fatalf("%s: a failed run has deleted", limits)
			}
		}
		mounttest.Mount(t, path, "-o", "remount,size=64m")
		if summary := operator.runSync(0, "s3://results", path, "--delete"); summary.CopiedCount > 2 {
			t.Fatalf("the run has not continued the earlier ones: %+v", summary)
		}
		expectDigests(t, after, readDirectory(t, path))
	})
}

// movingObject is renamed to random names all over the bucket.
type movingObject struct {
	cluster   *store
	kind, key string
	content   []byte
}

func (o *movingObject) rename() error {
	oldKey := o.key
	o.key = fmt.Sprintf("%02d/%s-%d", rand.IntN(17), o.kind, rand.Uint64())
	if err := o.cluster.tryPut(o.key, o.content, nil); err != nil || oldKey == "" {
		return err
	}
	return o.cluster.tryDelete(oldKey)
}

func putMovingObjects(cluster *store, kind string, count, minSize int) (objects []*movingObject) {
	for index := range count {
		objects = append(objects, &movingObject{cluster: cluster, kind: kind, content: generateContent(minSize+index, 0)})
		requireSuccess(cluster.T, objects[index].rename())
	}
	return objects
}

func selectNames(objects digests, part string) digests {
	selected := maps.Clone(objects)
	maps.DeleteFunc(selected, func(name, _ string) bool { return !strings.Contains(name, part) })
	return selected
}

// failNodes kills and restarts one node at a time, until ctx ends.
func failNodes(ctx context.Context, cluster *store, faultCount *atomic.Int64) error {
	for ctx.Err() == nil {
		index := int(faultCount.Add(1)) % len(cluster.urls)
		cluster.cluster.StopNode(index, syscall.SIGKILL)
		timing.Sleep(ctx, 500*time.Millisecond)
		if err := cluster.cluster.StartNode(index); err != nil {
			return err
		}
		if err := cluster.cluster.WaitUntilReady(cluster.Context()); err != nil {
			return err
		}
	}
	return nil
}

// Cold objects are renamed once during each run, and must never leave the destination. Hot ones are renamed all the
// time, and must not if the run was exact.
func TestRenamesWhileNodesFail(t *testing.T) {
	t.Parallel()
	const minFaultCount, quietRunCount = 4, 3
	cluster := startCluster(t, "results", "mirror")
	operator, path := newUser(cluster), t.TempDir()
	cluster.putObjects("", 3000)
	stable := cluster.readDigests("results")
	coldObjects, hotObjects := putMovingObjects(cluster, "moving-cold", 32, 10_000), putMovingObjects(cluster, "moving-hot", 8, 20_000)
	initial, previous := cluster.readDigests("results"), map[string]digests{}
	routes := map[string]func() digests{path: func() digests { return readDirectory(t, path) }, "s3://mirror": func() digests { return cluster.readDigests("mirror") }}
	runSync := func(destination string) outputLine {
		return operator.runSync(0, "s3://results", destination, "--delete", "--max-delete=100%", "--endpoints", strings.Join(cluster.urls, ","))
	}
	for destination, read := range routes { // The other objects are copied under faults.
		operator.runSync(0, "s3://results", destination, "--include", "moving-*")
		previous[destination] = read()
	}

	var load, coldRenames errgroup.Group
	loadCtx, stopLoad := context.WithCancel(t.Context())
	faultCtx, stopFaults := context.WithCancel(loadCtx)
	defer func() {
		stopFaults()
		stopLoad()
		_, _ = load.Wait(), coldRenames.Wait() // The test has failed, or has checked them.
	}()
	for _, object := range hotObjects {
		load.Go(func() (err error) {
			for err == nil && timing.Sleep(loadCtx, rand.N(20*time.Millisecond)) {
				err = object.rename()
			}
			return err
		})
	}
	var faultCount atomic.Int64
	load.Go(func() error {
		defer faultCount.Add(minFaultCount)
		return failNodes(faultCtx, cluster, &faultCount)
	})
	for remainingCount := quietRunCount; remainingCount > 0; {
		for destination, read := range routes {
			for _, object := range coldObjects {
				coldRenames.Go(func() error {
					time.Sleep(rand.N(200 * time.Millisecond))
					return object.rename()
				})
			}
			summary := runSync(destination)
			requireSuccess(t, coldRenames.Wait())
			actual, keptKind := read(), "moving-cold"
			if summary.IsExact {
				keptKind = "moving"
			}
			expectContentsKept(t, selectNames(previous[destination], keptKind), initial, actual)
			previous[destination] = maps.Clone(actual)
			maps.DeleteFunc(actual, func(name, _ string) bool { return strings.Contains(name, "moving") })
			expectDigests(t, stable, actual)
		}
		if faultCount.Load() > minFaultCount {
			stopFaults()
			remainingCount--
		}
	}
	stopLoad()
	requireSuccess(t, load.Wait())
	for destination, read := range routes {
		runSync(destination)
		expectDigests(t, cluster.readDigests("results"), read())
	}
}
