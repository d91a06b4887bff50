package rawsocket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/system/sendmemory"
)

func connectOverLoopback(t *testing.T) (sender *Connection, receiver net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if receiver, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Close() })
	accepted, err := Listener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	deadline := time.Now().Add(time.Minute)
	_, _ = receiver.SetDeadline(deadline), accepted.SetDeadline(deadline)
	return accepted.(*Connection), receiver
}

// allocateRandom returns size random bytes in a buffer of sendmemory, and a copy of them.
func allocateRandom(t *testing.T, size int, seed byte) (buffer, expected []byte) {
	t.Helper()
	sendmemory.SetLimit(sendmemory.BufferBytes)
	t.Cleanup(func() { sendmemory.SetLimit(0) })
	expected = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(expected)
	if buffer = append(sendmemory.Allocate(), expected...); !canSplice(buffer) {
		t.Fatalf("a buffer of %d bytes from sendmemory cannot be spliced", size)
	}
	return buffer, expected
}

func gatherPieces(sender *Connection, pieces ...[]byte) error {
	return sender.Gather(pieces, func() error {
		for _, piece := range pieces {
			if _, err := sender.Write(piece); err != nil {
				return err
			}
		}
		return nil
	})
}

func expectReceived(t *testing.T, receiver io.Reader, expected ...[]byte) {
	t.Helper()
	joined := bytes.Join(expected, nil)
	actual := make([]byte, len(joined))
	if size, err := io.ReadFull(receiver, actual); err != nil || !bytes.Equal(actual, joined) {
		t.Fatalf("received %d bytes that differ from the %d expected ones: error=%v", size, len(joined), err)
	}
}

// The receiver's socket refers to the pages of a spliced buffer until it reads them.
func TestSplicedBytesOutlastTheirBuffers(t *testing.T) {
	sender, receiver := connectOverLoopback(t)
	buffer, expected := allocateRandom(t, minSplicedBytes, 0)
	header := []byte("header")
	if err := gatherPieces(sender, header, buffer); err != nil {
		t.Fatal(err)
	}
	clear(header)
	for seed := range byte(8) {
		sendmemory.Free(buffer)
		buffer, _ = allocateRandom(t, sendmemory.BufferBytes, seed+1)
	}
	sendmemory.Free(buffer)
	expectReceived(t, receiver, []byte("header"), expected)
}

func TestSpliceThatExceedsPipeOrSocketSendsEachByteOnce(t *testing.T) {
	buffer, expected := allocateRandom(t, sendmemory.BufferBytes, 0)
	defer sendmemory.Free(buffer)
	// Each connection would also receive what an earlier one has left in a pipe.
	for _, socketBytes := range []int{16 << 10, 4 << 20, 64 << 10} {
		for _, size := range []int{minSplicedBytes, pipeBytes - 1, pipeBytes, sendmemory.BufferBytes - 1} {
			sender, receiver := connectOverLoopback(t)
			_ = sender.SetWriteBuffer(socketBytes)
			result := make(chan error, 1)
			go func() {
				result <- gatherPieces(sender, []byte("start"), buffer[1:][:size], []byte("middle"), buffer[:minSplicedBytes], []byte("end"))
			}()
			expectReceived(t, receiver, []byte("start"), expected[1:][:size], []byte("middle"), expected[:minSplicedBytes], []byte("end"))
			if err := <-result; err != nil {
				t.Fatalf("socketBytes=%d, size=%d: %v", socketBytes, size, err)
			}
		}
	}
}

func TestFailedSpliceLeavesNothingForAnotherConnection(t *testing.T) {
	buffer, expected := allocateRandom(t, minSplicedBytes, 0)
	defer sendmemory.Free(buffer)
	closed, _ := connectOverLoopback(t)
	if err := closed.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	_ = closed.raw.Control(func(descriptor uintptr) {
		if size := spliceBuffers(descriptor, [][]byte{[]byte("secret"), buffer}); size != 0 {
			t.Errorf("a closed socket accepted %d bytes", size)
		}
	})
	for range cap(idlePipes) {
		sender, receiver := connectOverLoopback(t)
		if err := gatherPieces(sender, buffer); err != nil {
			t.Fatal(err)
		}
		expectReceived(t, receiver, expected)
	}
}

func TestStalledSocketsSuspendSplicing(t *testing.T) {
	buffer, expected := allocateRandom(t, pipeBytes, 0)
	defer sendmemory.Free(buffer)
	var stalledCount atomic.Int32
	// The receiver's window is smaller than what the sender's socket accepts.
	spliceToNewSocket := func() (sender *Connection, receiver net.Conn, size int) {
		sender, receiver = connectOverLoopback(t)
		sender.spliced.stalledCount = &stalledCount
		_, _ = sender.SetWriteBuffer(pipeBytes), receiver.(*net.TCPConn).SetReadBuffer(32<<10)
		_ = sender.raw.Control(func(descriptor uintptr) { size, _ = sender.trySplice(descriptor, [][]byte{buffer}) })
		return sender, receiver, size
	}
	waitForCount := func(step string, expectedCount int32) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); stalledCount.Load() != expectedCount; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("after %s, %d sockets are stalled, expected %d", step, stalledCount.Load(), expectedCount)
			}
		}
	}
	for range maxStalledCount - 3 {
		spliceToNewSocket()
	}
	_, slowReceiver, slowSize := spliceToNewSocket()
	_, resetReceiver, _ := spliceToNewSocket()
	closedSender, _, _ := spliceToNewSocket()
	_ = closedSender.Close()
	waitForCount("the splices", maxStalledCount)
	if _, _, size := spliceToNewSocket(); size != 0 {
		t.Errorf("%d bytes were spliced while %d sockets were stalled", size, maxStalledCount)
	}
	expectReceived(t, slowReceiver, expected[:slowSize])
	waitForCount("a read", maxStalledCount-1)
	_ = resetReceiver.Close()
	waitForCount("a reset", maxStalledCount-2)
	if _, _, size := spliceToNewSocket(); size == 0 {
		t.Error("nothing was spliced after the stalls had ended")
	}
}

// The receivers read only after each pipe has replaced its sendmemory.CopyBuffer several times.
func TestUnreadHeadersOutlastLaterResponses(t *testing.T) {
	buffer, expected := allocateRandom(t, minSplicedBytes, 0)
	defer sendmemory.Free(buffer)
	header := make([]byte, minSplicedBytes-1)
	receivers := make([]net.Conn, 3*max(len(idlePipes), 1)*sendmemory.CopyBufferBytes/len(header))
	for index := range receivers {
		var sender *Connection
		sender, receivers[index] = connectOverLoopback(t)
		copy(header, bytes.Repeat([]byte{byte(index)}, len(header)))
		if err := gatherPieces(sender, header, buffer, header[:1]); err != nil {
			t.Fatal(err)
		}
		if sender.spliced.endOffset < uint64(len(header)+len(buffer)) {
			t.Fatalf("response %d was not spliced: endOffset=%d", index, sender.spliced.endOffset)
		}
	}
	for index, receiver := range receivers {
		expectReceived(t, receiver, bytes.Repeat([]byte{byte(index)}, len(header)), expected, []byte{byte(index)})
	}
}

func TestLargeOrdinaryBuffersBetweenSplicedOnesArriveInOrder(t *testing.T) {
	buffer, expected := allocateRandom(t, minSplicedBytes, 0)
	defer sendmemory.Free(buffer)
	ordinary := bytes.Repeat([]byte("ordinary"), minSplicedBytes/8)
	large := bytes.Repeat(ordinary, 2)
	for _, pieces := range [][][]byte{{large, buffer}, {expected[:1], buffer, large, buffer}, append(slices.Repeat([][]byte{ordinary}, 2*maxVectorCount), buffer)} {
		sender, receiver := connectOverLoopback(t)
		result := make(chan error, 1)
		go func() { result <- gatherPieces(sender, pieces...) }()
		expectReceived(t, receiver, pieces...)
		if err := <-result; err != nil {
			t.Fatal(err)
		}
	}
}
