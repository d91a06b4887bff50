package rawsocket

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"shardwalk/internal/testkit/slowtest"
)

func TestWriteTimesOutOnlyAfterThePeerStopsReading(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const timeout = 2 * time.Second
	client, server := openLoopbackPair(t)
	stopTime := time.Now().Add(timeout * 3 / 2)
	go func() {
		for ; time.Now().Before(stopTime); time.Sleep(10 * time.Millisecond) {
			_, _ = io.CopyN(io.Discard, client, 32<<10)
		}
	}()
	_ = server.SetWriteDeadline(time.Now().Add(timeout))
	if _, err := server.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(stopTime) {
		t.Fatalf("the write returned %v, %v before the peer stopped reading", err, time.Until(stopTime))
	}
}
