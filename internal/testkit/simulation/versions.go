package simulation

import (
	"context"
	"slices"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/versionload"
)

// versionBucket receives the requests that name versions.
const versionBucket = "versions"

// addVersions enables versioning on mainBucket, and makes most requests those of package versionload.
func (s *scenario) addVersions() {
	s.isVersioned = true
	kind := requestKind{"versions", func(c *client) { c.newVersionClient().SendRandomRequest() }}
	s.requests = append(s.requests, slices.Repeat([]requestKind{kind}, 2*len(s.requests))...)
}

func (c *client) newVersionClient() *versionload.Client {
	return &versionload.Client{Load: &c.versions, Random: c.random, NewContent: c.newContent,
		Send: func(description string, execute func(context.Context, *s3client.Client) error) (history.Request, error) {
			return c.send(c.drawGateway(), description, func(ctx context.Context, gateway *process) error { return execute(ctx, gateway.s3) })
		},
	}
}

// enableVersioning leaves versionBucket with one object whose version is "null".
func (w *workload) enableVersioning() {
	gateway := w.cluster.machines[0].process.Load()
	w.cluster.requireNoError(gateway.s3.CreateBucket(gateway.lifetime, versionBucket))
	w.versions.Bucket, w.versions.Recorder, w.versions.Keys = versionBucket, &w.recorder, []string{scriptKey, "key\x00/b"}[:min(w.cluster.scenario.hotKeyCount, 2)]
	loader := w.newStrictClient(w.cluster.machines...).newVersionClient()
	loader.Put(scriptKey, loader.NewContent(), "")
	for _, name := range []string{mainBucket, versionBucket} {
		w.cluster.requireNoError(gateway.Objects.EnableVersioning(gateway.lifetime, name))
	}
}

// checkVersions requires every acknowledged object of mainBucket to be a version, and empties and deletes versionBucket.
func (c *client) checkVersions() {
	if !c.cluster.scenario.isVersioned {
		return
	}
	type keyValue struct {
		key   string
		value history.Value
	}
	isListed, versions := map[keyValue]bool{}, c.newVersionClient()
	// The listing of mainBucket has no keys to record.
	main := *versions
	main.Load = &versionload.Load{Bucket: mainBucket}
	for key, listed := range main.List() {
		for _, version := range listed {
			isListed[keyValue{key, c.resolveValue(version.Value.ETag, version.Value.Size)}] = true
		}
	}
	for _, operation := range c.recorder.Snapshot().Operations {
		isConfirmed := operation.Succeeded() && operation.Rejection == 0 && !operation.Value.IsAbsent()
		if isConfirmed && operation.Bucket == mainBucket && !isListed[keyValue{operation.Key, operation.Value}] {
			c.cluster.test.Errorf("I26: %s of %q at %v has confirmed %v, which is no version", operation.Method, operation.Key, operation.Call, operation.Value)
		}
	}
	versions.ReadAndRemoveAll()
	_, _ = c.send(c.drawGateway(), "delete the emptied bucket", func(ctx context.Context, gateway *process) error {
		return gateway.s3.DeleteBucket(ctx, versionBucket)
	})
}

// addVersionCounts adds the outcomes of a schedule's requests for versions to its coverage.
func addVersionCounts(counts map[string]int, report *history.Report) {
	if report.VersionOperationCount > 0 {
		counts["version-requests"] = report.VersionOperationCount
	}
}
