package indexfs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/keyspace"
)

// Pebble appends to its MANIFEST inside the sector of earlier edits, whose obsolete tables and journal segments are
// gone by then. A power loss can destroy that whole sector, so each sync also stores a copy of it (I18). Whichever
// of the two writes is torn, the other file has every edit on which Pebble has acted.

const (
	// ManifestTailSize is constant, so that rewriting the copy allocates nothing.
	ManifestTailSize = 2 * drive.SectorSize
)

// manifestFile is a MANIFEST that is open for writing.
type manifestFile struct {
	vfs.File
	guard *Guard
	path  string
	// tail has the bytes from tailOffset on, which is the start of a sector.
	tail       []byte
	tailOffset int
	// hasher covers all bytes.
	hasher xxh3.Hasher
}

// ManifestDigest describes the synced part of a MANIFEST.
type ManifestDigest struct {
	Path     string
	size     int
	checksum uint64
}

func (g *Guard) getManifestTailPath(manifestPath string) string {
	return g.PathJoin(g.PathDir(manifestPath), ManifestTailName)
}

func (m *manifestFile) Write(data []byte) (int, error) {
	_, _ = m.hasher.Write(data) // It never fails.
	m.tail = append(m.tail, data...)
	finishedSize := len(m.tail) - len(m.tail)%drive.SectorSize
	m.tail, m.tailOffset = m.tail[finishedSize:], m.tailOffset+finishedSize
	return m.File.Write(data)
}

func (m *manifestFile) Sync() error {
	if err := m.File.Sync(); err != nil {
		return err
	}
	if m.guard.GetFailure() == nil {
		m.guard.syncedManifest.Store(&ManifestDigest{m.path, m.tailOffset + len(m.tail), m.hasher.Sum64()})
	}
	content := make([]byte, ManifestTailSize)
	copy(content[8:], keyspace.AppendField(keyspace.AppendField(keyspace.AppendNumbers(nil, uint64(m.tailOffset)), []byte(m.guard.PathBase(m.path))), m.tail))
	binary.LittleEndian.PutUint64(content, xxh3.Hash(content[8:]))
	file, err := m.guard.OpenReadWrite(m.guard.getManifestTailPath(m.path), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.SyncData(), file.Close())
}

// ReadManifestTail returns the copy in the index directory, and the name of its MANIFEST. That is empty if the copy is missing or damaged.
func (g *Guard) ReadManifestTail(directory string) (tailOffset int, name string, tail []byte) {
	stored, _ := g.ReadUnguarded(g.PathJoin(directory, ManifestTailName), ManifestTailSize) // The next sync replaces a damaged copy.
	if len(stored) != ManifestTailSize || binary.LittleEndian.Uint64(stored) != xxh3.Hash(stored[8:]) {
		return 0, "", nil
	}
	fields := keyspace.Reader{Remaining: stored[8:]}
	return int(fields.ReadNumber()), string(fields.ReadField()), fields.ReadField()
}

// restoreManifest returns the synced content of the MANIFEST at path if its tail is damaged and has an intact copy, and otherwise nil.
func (g *Guard) restoreManifest(path string) []byte {
	tailOffset, name, tail := g.ReadManifestTail(g.PathDir(path))
	if name == "" {
		return nil
	}
	content, readErr := g.ReadUnguarded(path, math.MaxInt)
	if name != g.PathBase(path) || readErr == nil && bytes.HasPrefix(content[min(tailOffset, len(content)):], tail) {
		return nil
	}
	content, err := g.ReadUnguarded(path, tailOffset)
	if err != nil || len(content) < tailOffset {
		return nil
	}
	g.manifestDamage = cmp.Or(readErr, fmt.Errorf("%s is damaged after offset %d", path, tailOffset))
	return append(content, tail...)
}

// GetManifestDamage returns nil unless pebble.Open has got a MANIFEST whose tail was restored.
func (g *Guard) GetManifestDamage() error { return g.manifestDamage }

// GetSyncedManifest describes the MANIFEST at its last sync, and is nil before the first.
func (g *Guard) GetSyncedManifest() *ManifestDigest { return g.syncedManifest.Load() }

// VerifyManifest compares a MANIFEST on the device with what Pebble has synced. Pebble itself reads it only at an open.
func (g *Guard) VerifyManifest(synced *ManifestDigest) (damage, err error) {
	content, err := g.ReadUnguarded(synced.Path, synced.size)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, err
	case err == nil && xxh3.Hash(content) != synced.checksum:
		return errors.New("its content is not what was written"), nil
	}
	return err, nil
}

// ReadUnguarded returns at most limit bytes of a file, from the device. An error does not fail the guard.
func (g *Guard) ReadUnguarded(path string, limit int) ([]byte, error) {
	file, err := g.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	drive.EvictCachedPages(file)
	return io.ReadAll(io.LimitReader(file, int64(limit)))
}
