package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
)

// runDelayedProxyScript runs body with a proxy whose requests reach the nodes only after body has returned. Its client
// gives up well within liveness.MinClientTimeout, and the proxy is slow to pass on that close.
func runDelayedProxyScript(t *testing.T, body func(s *script, abandoning *client, delayRequests func()), check func(*script)) {
	settings := newQuietScenario(topology3Plus1)
	settings.proxyCount, settings.cancelDelay = 1, 10*time.Second
	runScript(t, settings, func(s *script) {
		proxy := s.proxies[0]
		abandoning := s.newClient(1, proxy)
		abandoning.timeout = 100 * time.Millisecond
		body(s, abandoning, proxy.uplink.close)
		proxy.uplink.open()
		time.Sleep(5 * time.Second)
		check(s)
	})
}

func TestWriteAbandonedAtAProxyStaysBelowLaterWrite(t *testing.T) {
	t.Parallel()
	for name, write := range listAbandonedWrites() {
		t.Run(name, func(t *testing.T) {
			runDelayedProxyScript(t, func(s *script, abandoning *client, delayRequests func()) {
				write(abandoning, delayRequests)
				s.strict.putContent(scriptKey, []byte("later"))
			}, (*script).readFromEveryQuorum)
		})
	}
}

// The client neither closes nor is heard again. The key has another bucket id by then, so only the bucket's check can refuse the PUT.
func TestProxiedPutStaysOutOfABucketThatWasCreatedAgain(t *testing.T) {
	t.Parallel()
	const bucketName = "recreated"
	ctx := context.Background()
	runDelayedProxyScript(t, func(s *script, _ *client, delayRequests func()) {
		direct, proxied := s.getProcess(0).s3, s.proxies[0].process.Load().s3
		s.requireNoError(direct.CreateBucket(ctx, bucketName))
		delayRequests()
		go func() { _, _ = proxied.PutObject(ctx, bucketName, scriptKey, []byte("abandoned")) }() // The check below shows its outcome.
		time.Sleep(2 * time.Second)
		s.requireNoError(direct.DeleteBucket(ctx, bucketName))
		s.requireNoError(direct.CreateBucket(ctx, bucketName))
	}, func(s *script) {
		if err := s.getProcess(0).s3.DeleteBucket(ctx, bucketName); s3client.GetErrorCode(err) == "BucketNotEmpty" {
			s.test.Error("the abandoned PUT is in the new bucket")
		} else {
			s.requireNoError(err)
		}
	})
}

func TestProxiedWriteOutlastsAPausedNode(t *testing.T) {
	t.Parallel()
	settings := newQuietScenario(topology3Plus1)
	settings.proxyCount = 1
	runScript(t, settings, func(s *script) {
		s.newStrictClient(s.proxies[0]).putObject(scriptKey)
		for _, m := range s.getStorageMachines() {
			s.pause(m)
			for index := range 20 {
				startTime := time.Now()
				if _, err := s.proxies[0].process.Load().s3.PutObject(context.Background(), copyBucket, fmt.Sprint(index), []byte("text")); err != nil {
					t.Errorf("with one paused node, a PUT failed after %v: %v", time.Since(startTime), err)
				}
			}
			s.resume(m)
			time.Sleep(10 * time.Second)
		}
	})
}
