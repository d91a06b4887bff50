package mirror

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/storage"
)

// A log that has grown between its copy and its rotation has neither the size nor the digest of that copy, and its own
// copy is skipped if it still grows. Its first bytes identify it.

const (
	startBytes = 64 << 10
	// A file may still grow, or move again, if it was written within maxGrowingAge.
	maxGrowingAge = time.Minute
	// A listing considers up to maxGrowingCount such files, and up to maxSiblingCount others in each of maxGrowingCount directories.
	maxGrowingCount = 1000
	maxSiblingCount = 100
)

// growingFile is a file of the source that needs a copy or a comparison.
type growingFile struct {
	storage.Object
	// hashStart returns the hash of its first startBytes, or zero if they cannot be read.
	hashStart func() uint64
}

// growingFiles are read without a lock, after noteIfGrowing has added all.
type growingFiles struct {
	recent []growingFile
	// siblings has the older files by their directory. They are read only for a replacement in it.
	siblings map[string][]growingFile
}

func (r *run) hashSourceStart(name string) uint64 {
	if start := make([]byte, startBytes); r.source.(*directory.Directory).ReadStart(name, start) == nil {
		return xxh3.Hash(start)
	}
	return 0
}

// noteIfGrowing precedes the copies of a listing.
func (r *run) noteIfGrowing(object storage.Object) {
	if !r.source.IsDirectory() || object.Size < startBytes {
		return
	}
	files, parent := &r.replacements.growingFiles, getParentName(object.Name)
	file := growingFile{object, sync.OnceValue(func() uint64 { return r.hashSourceStart(object.Name) })}
	if time.Since(time.UnixMilli(object.ModifiedMillis)) <= maxGrowingAge && len(files.recent) < maxGrowingCount {
		file.hashStart()
		files.recent = append(files.recent, file)
	} else if siblings := files.siblings[parent]; len(siblings) < maxSiblingCount && (siblings != nil || len(files.siblings) < maxGrowingCount) {
		if files.siblings == nil {
			files.siblings = map[string][]growingFile{}
		}
		files.siblings[parent] = append(siblings, file)
	}
}

// findGrownFiles returns the files of other names that start like old, an object of the destination, and have no
// copy yet. It returns none if the file of old's own name starts so too.
func (r *run) findGrownFiles(ctx context.Context, old storage.Object) []growingFile {
	guard := r.replacements
	if old.Size < startBytes {
		return nil
	}
	files := slices.DeleteFunc(slices.Concat(guard.growingFiles.recent, guard.growingFiles.siblings[getParentName(old.Name)]), func(file growingFile) bool {
		return file.Name == old.Name || file.Size < old.Size || guard.copiedNames.contains(xxh3.HashString(file.Name))
	})
	if len(files) == 0 {
		return nil
	}
	start := make([]byte, startBytes)
	err := r.retrier.Do(ctx, func() error { return readStart(ctx, r.destination, old, start) })
	startHash := xxh3.Hash(start)
	if err != nil || r.hashSourceStart(old.Name) == startHash { // The access key may only write and list.
		return nil
	}
	return slices.DeleteFunc(files, func(file growingFile) bool { return file.hashStart() != startHash })
}

func readStart(ctx context.Context, side storage.Side, object storage.Object, buffer []byte) error {
	content, _, err := side.Open(ctx, object, 0, int64(len(buffer)))
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.ReadFull(content, buffer)
	return err
}
