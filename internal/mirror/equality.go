package mirror

import (
	"bytes"
	"time"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/state"
	"shardwalk/internal/mirror/storage"
)

// equality decides, without I/O, what an object of the source needs. No time ever makes two objects equal: it can only
// ask for a comparison.
type equality struct {
	// hasDirectory means that a side is a directory, whose ETags say nothing about content.
	hasDirectory    bool
	comparesHeaders bool
	ignoresExisting bool
	// stateCreatedAt is zero in a first sync.
	stateCreatedAt time.Time
}

func isDirectoryName(name []byte) bool { return len(name) == 0 || name[len(name)-1] == '/' }

// selectAction takes a nil destination if that lacks the name. hasRecord with the zero record says that the source was written.
func (e equality) selectAction(name []byte, source, destination *inventory.Entry, record state.Record, hasRecord bool) action {
	switch {
	case destination == nil:
		return actionAdd
	case e.hasDirectory && source.Size == 0 && string(destination.ETag) == storage.ETagOfPlainDirectory && storage.IsMarkerETag(string(source.ETag)):
		return actionAdd
	case e.ignoresExisting || e.hasDirectory && isDirectoryName(name) && source.Size == 0 && destination.Size <= 0:
		return actionNone
	case source.Size != destination.Size:
		return actionReplace
	case record.Matches(source, destination):
		// An older version with the same content may have other headers.
		if e.comparesHeaders || !e.hasDirectory && record.IsNewerThan(destination) {
			return actionCompare
		}
		return actionNone
	case e.hasDirectory:
		return actionCompare
	case len(source.ETag) == 0 || !bytes.Equal(source.ETag, destination.ETag) && !bytes.EqualFold(source.ETag, destination.ETag):
		return actionReplace
	case hasRecord:
		// One of them was written again. An ETag of another form need not have changed with the content.
		if _, isDigest := storage.ParseETag(string(source.ETag)); !isDigest {
			return actionReplace
		}
		return actionCompare
	case e.comparesHeaders || e.mayHaveLostRecord(source, destination):
		return actionCompare
	}
	return actionRecord
}

// mayHaveLostRecord reports whether a sync that was killed may have made the copy, and the source was written since.
func (e equality) mayHaveLostRecord(source, destination *inventory.Entry) bool {
	copySeconds := destination.ModifiedMillis / 1000
	return !e.stateCreatedAt.IsZero() && copySeconds >= e.stateCreatedAt.Unix() && source.ModifiedMillis/1000 >= copySeconds
}
