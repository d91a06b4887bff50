package rawsocket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func connectPair(t *testing.T) (server *Connection, client *net.TCPConn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := Listener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return accepted.(*Connection), dialed.(*net.TCPConn)
}

func TestWritesBeyondTheSocketBufferArriveInOrder(t *testing.T) {
	server, client := connectPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.Read(expected)
	writeResult := make(chan error, 1)
	go func() {
		_, firstErr := server.Write(expected[:100])
		_, secondErr := server.Write(expected[100:])
		writeResult <- errors.Join(firstErr, secondErr, server.Close())
	}()
	actual, err := io.ReadAll(client)
	if err = errors.Join(err, <-writeResult); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("received %d bytes that differ from the %d sent, error=%v", len(actual), len(expected), err)
	}
}

func TestReadReportsWhyTheStreamEnded(t *testing.T) {
	for expected, endStream := range map[error]func(*Connection, *net.TCPConn) error{
		io.EOF: func(_ *Connection, client *net.TCPConn) error { return client.Close() },
		syscall.ECONNRESET: func(_ *Connection, client *net.TCPConn) error {
			return errors.Join(client.SetLinger(0), client.Close())
		},
		os.ErrDeadlineExceeded: func(server *Connection, _ *net.TCPConn) error {
			return server.SetReadDeadline(time.Now().Add(time.Millisecond))
		},
		net.ErrClosed: func(server *Connection, _ *net.TCPConn) error { return server.Close() },
	} {
		server, client := connectPair(t)
		buffer := make([]byte, 1)
		_, writeErr := client.Write([]byte{7})
		_, readErr := server.Read(buffer)
		if err := errors.Join(writeErr, readErr, endStream(server, client)); err != nil || buffer[0] != 7 {
			t.Fatalf("buffer=%v, error=%v", buffer, err)
		}
		if size, err := server.Read(buffer); size != 0 || !errors.Is(err, expected) {
			t.Errorf("expected %v, actual size=%d, error=%v", expected, size, err)
		}
	}
}

func TestWriteToStalledReaderTimesOut(t *testing.T) {
	server, _ := connectPair(t)
	if err := server.SetWriteDeadline(time.Now().Add(50 * time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if _, err := server.Write(make([]byte, 256<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("expected a timeout, actual %v", err)
	}
}
