package inventory

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unicode/utf8"
)

func readManifestKeys(t *testing.T, content []byte) (keys []string, err error) {
	manifest := ManifestFile{Path: filepath.Join(t.TempDir(), "manifest")}
	if err := os.WriteFile(manifest.Path, content, fileMode); err != nil {
		t.Fatal(err)
	}
	err = manifest.VisitEntries(t.Context(), func(entry *Entry) error {
		keys = append(keys, string(entry.Key))
		return nil
	})
	return keys, err
}

func (s *lineSyntax) formatManifest(key string) []byte {
	return append([]byte(s.header), *s.formatEntries(slices.Values([]*Entry{{Key: []byte(key), ETag: []byte("0a"), ModifiedMillis: 1000}}))...)
}

func FuzzManifestPreservesAnyKey(f *testing.F) {
	for _, key := range []string{"a/b", " ", "\"", "'\"", "=1", "{", "a\r\nb", "\t", "\ufeff", "PAR1\x15", "\U000e0001"} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		if key == "" || len(key) > 1024 || !utf8.ValidString(key) {
			return
		}
		for format, syntax := range lineSyntaxes {
			if actual, err := readManifestKeys(t, syntax.formatManifest(key)); err != nil || !slices.Equal(actual, []string{key}) {
				t.Errorf("%s: expected %q, actual %q, %v", format, key, actual, err)
			}
		}
	})
}

func newParquetManifest(t testing.TB) []byte {
	var content bytes.Buffer
	writer := newParquetWriter(&content)
	if _, err := writer.Write([]parquetRow{{Key: "a"}, {Key: "ab"}}); err != nil || writer.Close() != nil {
		t.Fatal("cannot write the manifest:", err)
	}
	return content.Bytes()
}

func FuzzReadManifest(f *testing.F) {
	for _, syntax := range lineSyntaxes {
		f.Add(syntax.formatManifest("a\tb"))
	}
	f.Add(newParquetManifest(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		if keys, _ := readManifestKeys(t, content); !slices.IsSorted(keys) {
			t.Errorf("the keys %q do not ascend", keys)
		}
	})
}

func TestParquetManifestWithADamagedSchemaIsRefusedOrWhole(t *testing.T) {
	const trailerSize, damagedSize = 8, 32
	content := newParquetManifest(t)
	footerOffset := len(content) - trailerSize - int(binary.LittleEndian.Uint32(content[len(content)-trailerSize:]))
	for offset := range damagedSize {
		damaged := bytes.Clone(content)
		damaged[footerOffset+offset] ^= 1
		if keys, err := readManifestKeys(t, damaged); err == nil && !slices.Equal(keys, []string{"a", "ab"}) {
			t.Errorf("offset=%d: the manifest was read as %q", offset, keys)
		}
	}
}
