package rawsocket

import (
	"io"
	"net"
	"testing"
	"time"

	"shardwalk/internal/cluster/liveness"
)

func openLoopbackPair(t *testing.T) (client net.Conn, server *Connection) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	accepted, err := Listener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	return client, accepted.(*Connection)
}

// transferByte sends a byte, and reads it after readDelay.
func transferByte(t *testing.T, client, server net.Conn, readDelay time.Duration) {
	t.Helper()
	if _, err := client.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(readDelay)
	if _, err := io.ReadFull(server, make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
}

func TestCloseIsObservedBehindUnreadData(t *testing.T) {
	client, server := openLoopbackPair(t)
	if _, err := client.Write([]byte("unread")); err != nil || server.Observe().IsClosed {
		t.Fatalf("expected an open connection, write error: %v", err)
	}
	_ = client.Close()
	for deadline := time.Now().Add(time.Minute); !server.Observe().IsClosed; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the close was not observed")
		}
	}
}

func TestClientWaitTimeCountsOnlyDelaysThatHideTheClient(t *testing.T) {
	const delay = liveness.MinClientTimeout + 200*time.Millisecond
	for name, test := range map[string]struct {
		readDelay, sendDelay      time.Duration
		endsRequest, expectsDelay bool
	}{
		"unread data":                       {readDelay: delay, expectsDelay: true},
		"unread data of an earlier request": {readDelay: delay, endsRequest: true},
		"slow client":                       {sendDelay: delay},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, server := openLoopbackPair(t)
			transferByte(t, client, server, test.readDelay)
			if server.BeginRequest(); test.endsRequest {
				server.EndRequest()
			}
			time.Sleep(test.sendDelay)
			lastSendTime := time.Now()
			transferByte(t, client, server, 0)
			waitTime := server.Observe().ClientWaitTime
			if test.expectsDelay && waitTime < liveness.MinClientTimeout || !test.expectsDelay && waitTime > time.Since(lastSendTime)+delay/2 {
				t.Fatalf("clientWaitTime=%v, expectsDelay=%t", waitTime, test.expectsDelay)
			}
		})
	}
}

// The single byte stands for a TLS handshake that the server answered late.
func TestLateHandshakeCountsOnlyForARequestThatWaitedForIt(t *testing.T) {
	t.Parallel()
	const delay = liveness.MinClientTimeout + 200*time.Millisecond
	for _, idleTime := range []time.Duration{0, delay} {
		client, server := openLoopbackPair(t)
		startTime := time.Now()
		transferByte(t, client, server, delay)
		sendTime := time.Now().Add(idleTime)
		time.AfterFunc(idleTime, func() { _, _ = client.Write(make([]byte, 400)) })
		if _, err := io.ReadFull(server, make([]byte, 400)); err != nil {
			t.Fatal(err)
		}
		server.BeginRequest()
		waitTime, hasWaited := server.Observe().ClientWaitTime, time.Since(startTime) < delay+liveness.MinClientTimeout
		if hasWaited && waitTime < liveness.MinClientTimeout || idleTime > 0 && waitTime > time.Since(sendTime)+delay/2 {
			t.Errorf("idleTime=%v: unexpected clientWaitTime=%v", idleTime, waitTime)
		}
	}
}

// The server reads the first message of a TLS handshake after readDelay, and is then paused before its reply.
// A load balancer has held the request all that time.
func TestPauseWithinAHandshakeCountsForTheRequestThatWaited(t *testing.T) {
	t.Parallel()
	const delay = liveness.MinClientTimeout + 200*time.Millisecond
	for _, readDelay := range []time.Duration{0, delay} {
		client, server := openLoopbackPair(t)
		transferByte(t, client, server, readDelay)
		time.Sleep(delay)
		replyTime := time.Now()
		time.AfterFunc(20*time.Millisecond, func() { _, _ = client.Write(make([]byte, 400)) })
		if _, err := io.ReadFull(server, make([]byte, 400)); err != nil {
			t.Fatal(err)
		}
		server.BeginRequest()
		waitTime := server.Observe().ClientWaitTime
		if time.Since(replyTime) < liveness.MinClientTimeout && waitTime < readDelay+liveness.MinClientTimeout {
			t.Errorf("readDelay=%v: clientWaitTime=%v omits the handshake", readDelay, waitTime)
		}
	}
}
