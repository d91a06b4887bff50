package rawsocket

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const finFlag, ackFlag = 0x01, 0x10

// dropSegments drops the segments for socket that have one of the TCP flags.
func dropSegments(t *testing.T, socket syscall.Conn, flags uint32) {
	t.Helper()
	const flagsOffset = 13
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: flags, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestProbeLeavesTheResponseUnchanged(t *testing.T) {
	const expected = "HTTP/1.1 200 OK"
	client, server := openLoopbackPair(t)
	for range 2 {
		transferByte(t, client, server, 0)
		// The second part follows the start of the response, so its probe must send nothing.
		for _, part := range []string{expected[:8], expected[8:]} {
			for range 2 {
				if _, isOpen := server.ProbeClient(t.Context()); !isOpen {
					t.Fatal("the probe of an open connection failed")
				}
			}
			if size, err := server.Write([]byte(part)); size != len(part) || err != nil {
				t.Fatalf("size=%d, error=%v", size, err)
			}
		}
		actual := make([]byte, len(expected))
		if _, err := io.ReadFull(client, actual); err != nil || string(actual) != expected {
			t.Fatalf("expected %q, actual %q, error=%v", expected, actual, err)
		}
	}
}

func TestProbeDetectsACloseThatHasNotArrived(t *testing.T) {
	// Without acknowledgements, the server cannot tell whether the client has closed.
	for _, droppedFlags := range []uint32{finFlag, ackFlag} {
		client, server := openLoopbackPair(t)
		transferByte(t, client, server, 0)
		if dropSegments(t, server, droppedFlags); droppedFlags == finFlag {
			_ = client.Close()
		}
		isClosed := server.Observe().IsClosed
		if _, isOpen := server.ProbeClient(t.Context()); isClosed || isOpen {
			t.Errorf("droppedFlags=%#x: isClosed=%t before the probe and isOpen=%t after it, expected neither", droppedFlags, isClosed, isOpen)
		}
	}
}

func TestUnconfirmedTimeStartsAtThePreviousResponse(t *testing.T) {
	client, server := openLoopbackPair(t)
	transferByte(t, client, server, 50*time.Millisecond)
	beforeResponse := time.Now()
	transferByte(t, server, client, 0)
	afterResponse := time.Now()
	transferByte(t, client, server, 50*time.Millisecond)
	server.BeginRequest()
	if minimum, actual, maximum := time.Since(afterResponse), server.Observe().UnconfirmedTime, time.Since(beforeResponse); actual < minimum || actual > maximum {
		t.Errorf("expected %v to %v, actual %v", minimum, maximum, actual)
	}
}

func TestUnconfirmedTimeIncludesADelayedHandshake(t *testing.T) {
	// The server retransmits its part of the handshake after a second.
	for _, delay := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			dropSegments(t, listener.(*net.TCPListener), ackFlag)
			client, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			if _, err := client.Write([]byte("request")); err != nil {
				t.Fatal(err)
			}
			time.Sleep(delay)
			dropSegments(t, listener.(*net.TCPListener), 0)
			server, err := Listener{listener}.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer server.Close()
			if actual := server.(*Connection).Observe().UnconfirmedTime; actual < delay-kernelClockResolution {
				t.Errorf("expected at least %v, actual %v", delay, actual)
			}
		})
	}
}
