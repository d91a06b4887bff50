package disk

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/testkit/slowtest"
)

// countIntactKeys scans and looks up the keys of an index, and reports whether the index noticed any damage.
func countIntactKeys(path string, keyCount int) (intactCount int, isDetected bool) {
	guard := indexfs.NewGuard(vfs.Default)
	options := indexfs.NewPebbleOptions(guard, slog.New(slog.DiscardHandler))
	options.ReadOnly = true
	database, err := pebble.Open(path, options)
	if err != nil {
		return 0, true
	}
	defer database.Close()
	iterator, err := database.NewIter(keyspace.NewLookupOptions())
	if err != nil {
		return 0, true
	}
	var keys []string
	for valid := iterator.First(); valid; valid = iterator.Next() {
		keys = append(keys, string(iterator.Key()))
	}
	err = iterator.Error()
	for index := 0; index < min(len(keys), keyCount) && err == nil; index++ {
		var value []byte
		if value, err = keyspace.LookUp(iterator, []byte(keys[index])); keys[index] == fmt.Sprintf("r%02d", index) && string(value) == fmt.Sprint(index) {
			intactCount++
		}
	}
	return intactCount, iterator.Close() != nil || err != nil || guard.GetFailure() != nil
}

// A real file system gets row blocks, which the tests on vfs.MemFS never see, and their footer has no checksum.
func TestDamagedRowTableIsDetectedOrHarmless(t *testing.T) {
	slowtest.SkipIfShort(t)
	const keyCount, footerSize = 20, 53
	path := t.TempDir()
	f := &hostFixture{TB: t}
	database, err := pebble.Open(path, indexfs.NewPebbleOptions(indexfs.NewGuard(vfs.Default), slog.New(slog.DiscardHandler)))
	f.requireSuccess(err)
	for index := range keyCount {
		f.requireSuccess(database.Set(fmt.Appendf(nil, "r%02d", index), fmt.Append(nil, index), pebble.NoSync))
	}
	f.requireSuccess(database.Flush())
	f.requireSuccess(database.Close())
	tables, err := filepath.Glob(filepath.Join(path, "*.sst"))
	f.requireSuccess(err)
	requireEqual(t, "table count", len(tables), 1)
	original, err := os.ReadFile(tables[0])
	f.requireSuccess(err)
	intactCount, isDetected := countIntactKeys(path, keyCount)
	requireEqual(t, "the undamaged index is intact", intactCount == keyCount && !isDetected, true)
	for bit := range 8 * len(original) {
		if bit/8 < len(original)-footerSize && bit%61 != 0 {
			continue
		}
		damaged := slices.Clone(original)
		damaged[bit/8] ^= 1 << (bit % 8)
		f.requireSuccess(os.WriteFile(tables[0], damaged, 0o600))
		if intactCount, isDetected := countIntactKeys(path, keyCount); intactCount != keyCount && !isDetected {
			t.Errorf("bit %d of byte %d of %d: expected an error or %d keys, actual %d keys", bit%8, bit/8, len(original), keyCount, intactCount)
		}
	}
}
