package bench

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3/s3client"
)

// The clock is synctest's, so the durations are exact.
func TestPacerDelaysOnlyNewConnections(t *testing.T) {
	clients, err := s3client.NewClients(s3client.Config{}, []string{"https://127.0.0.1:1"}) // It is never dialed.
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		connectionCount := tlsDialsPerCoreSecond * runtime.GOMAXPROCS(0)
		pacer, start := startConnectionPacer(ctx, clients, connectionCount), time.Now()
		for range connectionCount {
			pacer.acquire(0)
		}
		for range 10 * connectionCount {
			pacer.release(0)
			pacer.acquire(0)
		}
		if elapsed := time.Since(start); elapsed.Round(100*time.Millisecond) != time.Second {
			t.Fatalf("expected %d new connections and their reuse to take 1 s, actual %s", connectionCount, elapsed)
		}
	})
}
