package mirror

import (
	"encoding/binary"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/storage"
)

// action is what a name needs.
type action byte

const (
	// actionNone is for objects that are known to be equal, and actionRecord for those that the state does not yet know as such.
	actionNone action = iota
	actionRecord
	actionAdd
	actionReplace
	// actionCompare hashes a file, or compares headers.
	actionCompare
	// actionRefuse is for a name that other names of the source need as a directory.
	actionRefuse
	// actionDelete makes the name a candidate for deletion.
	actionDelete
	// actionLookUp and actionLookUpDeleted are for a name that changed during the listing, and that the destination may have.
	actionLookUp
	actionLookUpDeleted
)

// task is a name of the plan. object is the source's, except with actionDelete. other is the destination's,
// for actionCompare and actionReplace, and the expected one for a lookup.
type task struct {
	action        action
	object, other storage.Object
	// otherContent has the MD5 of other as its ETag, once findOtherDigest has looked for it.
	otherContent storage.Object
}

// getDestination takes a task of the join. It returns nil if the destination's listing lacked the name.
func (t task) getDestination() *storage.Object {
	switch t.action {
	case actionDelete:
		return &t.object
	case actionCompare, actionReplace:
		return &t.other
	}
	return nil
}

func toEntry(object storage.Object) *inventory.Entry {
	return &inventory.Entry{Size: object.Size, ETag: []byte(object.ETag), ModifiedMillis: object.ModifiedMillis}
}

// appendTask encodes a task without its name. entries are its object, other and otherContent, as far as it has them.
func appendTask(encoded []byte, action action, entries ...*inventory.Entry) []byte {
	encoded = append(encoded, byte(action))
	for _, entry := range entries {
		for _, number := range [...]int64{entry.Size, entry.ModifiedMillis, int64(len(entry.ETag))} {
			encoded = binary.AppendVarint(encoded, number)
		}
		encoded = append(encoded, entry.ETag...)
	}
	return encoded
}

// decodeTask takes the result of appendTask in this process.
func decodeTask(name, encoded []byte) task {
	decoded := task{action: action(encoded[0]), object: storage.Object{Name: string(name)}}
	decoded.other.Name, encoded = decoded.object.Name, encoded[1:]
	readNumber := func() int64 {
		number, byteCount := binary.Varint(encoded)
		encoded = encoded[byteCount:]
		return number
	}
	for _, object := range [...]*storage.Object{&decoded.object, &decoded.other, &decoded.otherContent} {
		if len(encoded) > 0 {
			object.Size, object.ModifiedMillis = readNumber(), readNumber()
			etagBytes := readNumber()
			object.ETag, encoded = string(encoded[:etagBytes]), encoded[etagBytes:]
		}
	}
	return decoded
}

func (t task) encode() []byte { return appendTask(nil, t.action, toEntry(t.object)) }
