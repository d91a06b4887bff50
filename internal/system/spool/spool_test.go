package spool

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func TestFileReturnsWhatWasWritten(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	for _, size := range []int{0, 10, bufferBytes + 5000} {
		expected := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		var file File
		for chunk := range slices.Chunk(expected, 999) {
			if _, err := file.Write(chunk); err != nil {
				t.Fatal(err)
			}
		}
		var actual bytes.Buffer
		if _, err := actual.ReadFrom(iotest.HalfReader(file.NewReader())); err != nil || !bytes.Equal(actual.Bytes(), expected) {
			t.Errorf("size=%d: read %d other bytes (%v)", size, actual.Len(), err)
		}
		if names, err := os.ReadDir(directory); err != nil || len(names) > 0 {
			t.Errorf("size=%d: TMPDIR has %v (%v)", size, names, err)
		}
		file.Close()
	}
}

func TestOnlyAFullBufferNeedsTheTemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	var file File
	if _, err := file.Write(make([]byte, bufferBytes)); err != nil {
		t.Fatal(err)
	}
	if _, err := file.Write([]byte{1}); err == nil || !strings.Contains(err.Error(), "TMPDIR") || file.Size() != bufferBytes {
		t.Errorf("expected an error that names TMPDIR and an unchanged size, actual %v and %d", err, file.Size())
	}
}
