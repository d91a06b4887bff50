package sendmemory

import (
	"bytes"
	"testing"
)

func TestBuffersAreBoundedAndNeverReused(t *testing.T) {
	if Allocate() != nil {
		t.Fatal("Allocate returned a buffer before SetLimit")
	}
	SetLimit(2*BufferBytes + 1)
	defer SetLimit(0)
	for range 3 {
		buffers := [][]byte{Allocate(), Allocate()}
		if Allocate() != nil {
			t.Fatal("Allocate exceeded the limit of 2 buffers")
		}
		for _, buffer := range buffers {
			whole := buffer[:BufferBytes]
			if len(buffer) != 0 || bytes.Count(whole, []byte{0}) != BufferBytes {
				t.Fatalf("a new buffer has the length %d, or earlier content", len(buffer))
			}
			if !Contains(buffer) || !Contains(whole[BufferBytes-1:]) || Contains(bytes.Clone(whole)) {
				t.Fatal("Contains does not tell a buffer from its copy")
			}
			copy(whole, "content")
			if Free(buffer); Contains(buffer) {
				t.Fatal("Contains accepts a freed buffer")
			}
		}
	}
}
