package rawsocket

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestUnsentLimitBoundsTheSendQueue(t *testing.T) {
	t.Parallel()
	_, server := openLoopbackPair(t)
	server.SetUnsentLimit(32 << 10)
	_ = server.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
	_, err := server.Write(make([]byte, 64<<20))
	var unsentBytes uint32
	_ = server.raw.Control(func(descriptor uintptr) { unsentBytes = getTCPInfo(descriptor).Notsent_bytes })
	if !errors.Is(err, os.ErrDeadlineExceeded) || unsentBytes > 256<<10 {
		t.Fatalf("the write returned %v with %d unsent bytes", err, unsentBytes)
	}
}
