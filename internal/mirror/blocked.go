package mirror

import (
	"errors"
	"strings"

	"shardwalk/internal/listing/inventory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/storage"
)

// maxBlockerCount bounds the memory of blockedCopies. Further blocked copies fail.
const maxBlockerCount = 500_000

// blockedCopies are the copies that wait for a delete, as when a file of the source has become a directory.
type blockedCopies struct {
	// tasks have the message of their error as the ETag of other.
	tasks sorted.Table
	// paths has the folded paths of the entries that are in the way.
	paths map[string]struct{}
	// isClosed makes further blocked copies fail.
	isClosed bool
}

func (b *blockedCopies) hasRoom() bool { return !b.isClosed && len(b.paths) < maxBlockerCount }

func (b *blockedCopies) add(blocked task, cause *storage.BlockedError) error {
	if b.paths == nil {
		b.paths = map[string]struct{}{}
	}
	b.paths[storage.FoldName(cause.Path)] = struct{}{}
	return b.tasks.Put([]byte(blocked.object.Name), appendTask(nil, blocked.action, toEntry(blocked.object), &inventory.Entry{ETag: []byte(cause.Error())}))
}

// isBlocker reports whether name is an entry that is in the way, or lies under one.
func (b *blockedCopies) isBlocker(name []byte) bool {
	if len(b.paths) == 0 {
		return false
	}
	for path := storage.FoldName(string(name)); path != ""; path = path[:max(strings.LastIndexByte(path, '/'), 0)] {
		if _, isFound := b.paths[path]; isFound {
			return true
		}
	}
	return false
}

func (b *blockedCopies) reset() {
	b.tasks.Close()
	*b = blockedCopies{}
}

// failBlockedCopies reports those that no delete has made room for.
func (r *run) failBlockedCopies() error {
	return sorted.Visit(r.blocked.tasks.Iterate(), func(name, encoded []byte) error {
		r.fail(string(name), errors.New(decodeTask(name, encoded).other.ETag))
		return nil
	})
}
