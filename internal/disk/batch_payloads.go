package disk

import (
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
)

// isPayloadMissing reports whether the stored record with this write id is in need of healing.
func (b *batch) isPayloadMissing(id record.WriteID) (bool, error) {
	if b.missingPayloadCount == 0 {
		return false, nil
	}
	value, err := b.get(b.encodeWriteID(keyspaceMissing, id))
	return value != nil, err
}

// setPayloadMissing records whether key's current record, whose write id is id, is in need of healing.
func (b *batch) setPayloadMissing(key record.Key, id record.WriteID, isMissing bool) error {
	wasMissing, err := b.isPayloadMissing(id)
	switch {
	case err != nil || wasMissing == isMissing:
	case isMissing:
		b.missingPayloadCount++
		b.setTracked(b.encodeWriteID(keyspaceMissing, id), []byte(key))
	default:
		b.missingPayloadCount--
		b.setTracked(b.encodeWriteID(keyspaceMissing, id), nil)
	}
	b.needsLogEntry = b.needsLogEntry || wasMissing != isMissing
	return err
}

// writePayload stores the payload of request and the list of its shard files.
func (b *batch) writePayload(request *diskapi.PrepareRequest, mayExist bool) error {
	if mayExist {
		if err := b.releaseSegments(request.WriteID); err != nil {
			return err
		}
	}
	b.valueBuffer = appendPayload(b.valueBuffer[:0], request.Payload)
	b.set(b.encodeWriteID(keyspacePayload, request.WriteID), b.valueBuffer)
	if len(request.Segments) > 0 {
		b.hasSegments = true
		b.setTracked(b.encodeWriteID(keyspaceSegments, request.WriteID), encodeSegments(request.Segments))
	}
	return nil
}

func (b *batch) dropPayload(id record.WriteID) error {
	b.remove(b.encodeWriteID(keyspacePayload, id))
	b.disk.droppedPayloads.Add(1)
	return b.releaseSegments(id)
}

// releaseSegments removes a payload's list of shard files. Files that are not listed again are deleted after a grace period.
func (b *batch) releaseSegments(id record.WriteID) error {
	if !b.hasSegments {
		return nil
	}
	value, err := b.get(b.encodeWriteID(keyspaceSegments, id))
	if value == nil || err != nil {
		return err
	}
	segments, err := decodeSegments(value)
	b.disk.shards.pin(id, segments)
	b.pinned = append(b.pinned, id)
	b.setTracked(b.encodeWriteID(keyspaceSegments, id), nil)
	return err
}

// holdPrepare records an uncommitted prepare.
func (b *batch) holdPrepare(key record.Key, id record.WriteID, lacksSegments bool) {
	b.takePrepare(id)
	b.prepares[id] = preparedWrite{key: key, preparedAt: time.Now(), lacksSegments: lacksSegments}
	b.valueBuffer = append(append(b.valueBuffer[:0], 0), key...)
	if lacksSegments {
		b.valueBuffer[0] = 1
	}
	b.set(b.encodeWriteID(keyspacePrepare, id), b.valueBuffer)
}

// takePrepare ends an uncommitted prepare, if the disk holds it, and keeps its payload.
func (b *batch) takePrepare(id record.WriteID) (preparedWrite, bool) {
	prepared, isHeld := b.prepares[id]
	if isHeld {
		delete(b.prepares, id)
		// Sets and deletes of the key alternate, as SingleDelete requires. The pair vanishes in the memtable's flush.
		_ = b.writes.SingleDelete(b.encodeWriteID(keyspacePrepare, id), nil)
	}
	return prepared, isHeld
}

// dropPrepare removes an uncommitted prepare and its payload, if the disk holds it.
func (b *batch) dropPrepare(id record.WriteID) error {
	if _, isHeld := b.takePrepare(id); !isHeld {
		return nil
	}
	return b.dropPayload(id)
}
