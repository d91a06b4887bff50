package verify

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

const (
	lifecycleKeyCount, lifecycleTimeout = 50, time.Minute
	clockJump                           = 400 * 24 * time.Hour
	// Everything under "due/" expires at once, and nothing under "young/" within a day.
	dueRule   = "<Rule><Status>Enabled</Status><Prefix>due/</Prefix><Expiration><Date>2000-01-01T00:00:00Z</Date></Expiration></Rule>"
	youngRule = "<Rule><Status>Enabled</Status><Prefix>young/</Prefix><Expiration><Days>1</Days></Expiration></Rule>"
)

func getLifecycleScenarios() []Scenario {
	return []Scenario{{
		Name: "lifecycle", Description: "expiry with a slow clock, a fast clock, a killed node, and a rule that is removed while a node is paused", run: runLifecycle,
		settings: config.Overrides{"maintenance.lifecycle_interval": "200ms"},
	}}
}

// lifecycleRun has a bucket of its own beside the load.
type lifecycleRun struct {
	*scenarioRun
	bucket string
}

func runLifecycle(base *scenarioRun) {
	r := lifecycleRun{base, base.load.GetBucket() + "-lifecycle"}
	// The first node has the first disk of a set, and so scans it.
	faulty, client := []int{0}, r.Clients[1]
	r.skewedClocks = true
	r.Abort(client.CreateBucket(r.ctx, r.bucket))
	r.putRules(client, dueRule+youngRule)

	r.beginPhase("write with a slow clock", history.Available)
	r.SetClockOffset(faulty, -clockJump)
	r.putKeys(r.Clients[0], "young/")
	r.beginPhase("scan with a fast clock", history.Available)
	r.SetClockOffset(faulty, clockJump)
	r.expectExpiry(client)
	r.SetClockOffset(faulty, 0)

	r.holdFault("kill", faulty, r.Kill)
	r.expectExpiry(client)
	r.recoverNodes(faulty, r.Start)

	r.putKeys(client, "due/")
	r.holdFault("pause", faulty, r.Pause)
	r.putRules(client, youngRule)
	r.putKeys(client, "due/")
	r.recoverNodes(faulty, r.Resume)
	for _, prefix := range []string{"due/", "young/"} {
		keys := r.listKeys(client, prefix)
		r.require(len(keys) == lifecycleKeyCount, "I28: %d objects remain under %s, expected %d", len(keys), prefix, lifecycleKeyCount)
		for _, key := range keys {
			r.Abort(client.DeleteObject(r.ctx, r.bucket, key))
		}
	}
	r.Abort(client.DeleteBucket(r.ctx, r.bucket))
}

func (r lifecycleRun) putRules(client *s3client.Client, rules string) {
	_, err := client.Fetch(r.ctx, s3client.Request{
		Method: http.MethodPut, Bucket: r.bucket, Query: url.Values{"lifecycle": {""}}, Body: []byte("<LifecycleConfiguration>" + rules + "</LifecycleConfiguration>"),
	})
	r.Abort(err)
}

func (r lifecycleRun) putKeys(client *s3client.Client, prefix string) {
	for index := 0; index < lifecycleKeyCount && r.ctx.Err() == nil; index++ {
		_, err := client.PutObject(r.ctx, r.bucket, fmt.Sprint(prefix, index), []byte(prefix))
		r.Abort(err)
	}
}

func (r lifecycleRun) listKeys(client *s3client.Client, prefix string) (keys []string) {
	r.Abort(client.VisitPages(r.ctx, s3client.ListRequest{Bucket: r.bucket, Prefix: prefix}, func(page *s3client.ListPage) error {
		for _, listed := range page.Objects {
			keys = append(keys, string(listed.Key))
		}
		return nil
	}))
	return keys
}

// expectExpiry writes objects that are due, and waits until they are gone.
func (r lifecycleRun) expectExpiry(client *s3client.Client) {
	r.putKeys(client, "due/")
	for deadline := time.Now().Add(lifecycleTimeout); len(r.listKeys(client, "due/")) > 0; r.sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Abort(errors.New("I28: objects that are due remain after " + lifecycleTimeout.String()))
		}
	}
}
