package rawsocket

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
)

// The bufio.Writer reuses its buffer, as that of net/http does, and the large pieces exceed the socket's buffer.
func TestGatherSendsEveryWriteInOrder(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var pieces [][]byte
	for index := range 40 {
		pieces = append(pieces, make([]byte, []int{10, 3000, 0, 3000, 1 << 20}[index%5]))
		_, _ = rand.Read(pieces[index]) // It never returns an error.
	}
	go func() {
		accepted, err := Listener{listener}.Accept()
		if err != nil {
			return
		}
		defer accepted.Close()
		writer := bufio.NewWriter(accepted)
		for _, stable := range [][][]byte{pieces[:4], pieces[4:]} {
			_ = accepted.(*Connection).Gather(stable, func() error { // A failure shows in what the client receives.
				for _, piece := range stable {
					_, _ = writer.Write(piece)
				}
				return writer.Flush()
			})
		}
	}()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, bytes.Join(pieces, nil)) {
		t.Fatalf("received %d bytes that differ from those sent, error %v", len(actual), err)
	}
}
