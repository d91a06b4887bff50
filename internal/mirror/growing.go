package mirror

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/storage"
)

// A log that a program still appends to after its rotation has neither the size nor the digest of its copy under the former
// name, and its own copy is likely to be skipped. Its first bytes identify it.

const (
	startBytes = 64 << 10
	// A file may be growing if it was written within maxGrowingAge. A listing considers up to maxGrowingCount.
	maxGrowingAge   = time.Minute
	maxGrowingCount = 1000
)

// growingFile is a listed file of the source, with the hash of its first startBytes.
type growingFile struct {
	storage.Object
	startHash uint64
}

// noteIfGrowing precedes the copies of a listing. A file that cannot be read is left to its copy.
func (r *run) noteIfGrowing(file storage.Object) {
	source, isDirectory := r.source.(*directory.Directory)
	guard := r.replacements
	if !isDirectory || file.Size < startBytes || time.Since(time.UnixMilli(file.ModifiedMillis)) > maxGrowingAge || len(guard.growingFiles) == maxGrowingCount {
		return
	}
	if start := make([]byte, startBytes); source.ReadStart(file.Name, start) == nil {
		guard.growingFiles = append(guard.growingFiles, growingFile{file, xxh3.Hash(start)})
	}
}

// findGrownFiles returns the growing files of other names that start like old, an object of the destination, and have no
// copy yet. It returns none if the file of old's own name starts so too.
func (r *run) findGrownFiles(ctx context.Context, old storage.Object) (grown []growingFile) {
	guard := r.replacements
	isCandidate := func(file growingFile) bool {
		return file.Name != old.Name && file.Size >= old.Size && !guard.copiedNames.contains(xxh3.HashString(file.Name))
	}
	if old.Size < startBytes || !slices.ContainsFunc(guard.growingFiles, isCandidate) {
		return nil
	}
	oldStart, ownStart := make([]byte, startBytes), make([]byte, startBytes)
	err := r.retrier.Do(ctx, func() error { return readStart(ctx, r.destination, old, oldStart) })
	if err != nil || r.source.(*directory.Directory).ReadStart(old.Name, ownStart) == nil && slices.Equal(oldStart, ownStart) {
		return nil // The access key may only write and list.
	}
	startHash := xxh3.Hash(oldStart)
	for _, file := range guard.growingFiles {
		if file.startHash == startHash && isCandidate(file) {
			grown = append(grown, file)
		}
	}
	return grown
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
