package disk

import (
	"errors"
	"syscall"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

// A batch with a payload of minSyncedPayloadSize, or with minSyncedBatchSize of payloads, syncs the payload log
// instead of copying them to the journal. That costs a second sync, and about two blocks of metadata.
const (
	minSyncedPayloadSize = 12 << 10
	minSyncedBatchSize   = 128 << 10
)

// writePayload stores the payload of request and the list of its shard files.
func (b *batch) writePayload(request *diskapi.PrepareRequest, mayExist bool) (err error) {
	var isReused bool
	if mayExist || !b.disk.salvage.isFinished() {
		isReused, err = b.reuseSalvagedPayload(request.WriteID, request.Payload)
	}
	if mayExist && !isReused {
		err = errors.Join(err, b.countGarbage(request.WriteID))
	}
	if mayExist {
		err = errors.Join(err, b.releaseSegments(request.WriteID))
	}
	if !isReused {
		b.setPayload(request.WriteID, request.Payload)
	}
	if len(request.Segments) > 0 {
		// The shard collector looks for the prepare in the index.
		b.indexPrepare(request.WriteID)
		b.hasSegments = true
		b.setTracked(b.encodeWriteID(keyspace.Segments, request.WriteID), keyspace.EncodeSegments(request.Segments))
	}
	return err
}

// setPayload appends a payload to the payload log, and stores its location.
func (b *batch) setPayload(id record.WriteID, payload diskapi.Payload) {
	location := b.disk.payloads.AppendPayload(id, payload)
	b.appendedBytes, b.maxPayloadBytes = b.appendedBytes+location.GetSize(), max(b.maxPayloadBytes, location.GetSize())
	b.setPayloadLocation(id, location)
}

func (b *batch) setPayloadLocation(id record.WriteID, location payloadlog.Location) {
	b.valueBuffer, b.changedPayloads = location.AppendTo(b.valueBuffer[:0]), append(b.changedPayloads, id)
	b.set(b.encodeWriteID(keyspace.Payload, id), b.valueBuffer)
}

// checkPayloadSpace returns diskapi.ErrFull while the payload log cannot take more.
func (b *batch) checkPayloadSpace() error {
	if b.isPayloadLogFull {
		return space.ConvertError(syscall.ENOSPC)
	}
	return nil
}

// sealPayloads makes the batch's payloads durable no later than its journal entry.
func (b *batch) sealPayloads() (err error) {
	log := b.disk.payloads
	active := log.GetActiveFile()
	switch {
	case b.appendedBytes > 0 && active.Size >= log.GetTargetFileSize():
		err = b.rotatePayloadLog(0)
	case b.maxPayloadBytes >= minSyncedPayloadSize || b.appendedBytes >= minSyncedBatchSize:
		err = b.syncPayloadLog()
	}
	if err != nil && !drive.IsOutOfSpace(err) {
		return err
	}
	if b.appendedBytes > 0 {
		b.keyBuffer = payloadlog.Location{FileNumber: active.Number, Offset: active.Size - b.appendedBytes}.AppendTo(b.keyBuffer[:0])
		b.addOperation(operationAppendPayloads, b.keyBuffer, log.GetBuffer()[uint64(len(log.GetBuffer()))-b.appendedBytes:])
		b.appendedBytes, b.maxPayloadBytes = 0, 0
	}
	if err == nil && (len(log.GetBuffer()) >= payloadlog.WriteSize || b.isHeartbeat || b.isPayloadLogFull || b.disk.space.IsFull()) {
		err = log.Flush()
	}
	if b.isPayloadLogFull = drive.IsOutOfSpace(err); b.isPayloadLogFull {
		return nil
	}
	return err
}

// syncPayloadLog makes the batch's payloads so far durable without the journal.
func (b *batch) syncPayloadLog() error {
	if err := b.disk.payloads.Sync(); err != nil {
		return err
	}
	b.appendedBytes, b.maxPayloadBytes = 0, 0
	if active := b.disk.payloads.GetActiveFile(); active.Number != 0 {
		// Until the next checkpoint an open gets the tail from the journal, so it need not fill the memtable.
		b.addOperation(operationSet, active.EncodeKey(), b.disk.payloads.EncodeActiveValue())
		_ = b.writes.Set(active.EncodeKey(), active.EncodeValue(), nil)
	}
	return nil
}

// rotatePayloadLog seals the active file, and lists the next one. reusedNumber is that of payloadlog.Log.rotate.
func (b *batch) rotatePayloadLog(reusedNumber uint64) error {
	return b.rotatePayloadLogTo(b.disk.payloads.GetActiveFile().Number+1, reusedNumber)
}

func (b *batch) rotatePayloadLogTo(number, reusedNumber uint64) error {
	if err := b.syncPayloadLog(); err != nil {
		return err
	}
	if err := b.disk.payloads.Rotate(number, reusedNumber); err != nil {
		return err
	}
	return b.syncPayloadLog()
}

// estimatePayloadSize saves a lookup for each overwrite and delete. It omits metadata, which no record tells. The collector corrects the sum.
func (b *batch) estimatePayloadSize(object *record.Record) uint64 {
	const headerSize = payloadlog.MaxFramePrefixSize + 32
	cluster := b.disk.options.Layout
	if object.Size > diskapi.MaxInlineSize {
		return headerSize
	}
	return headerSize + uint64(max(object.Size, 0))/uint64(max(cluster.SetSize()-2*cluster.Parity(), 1))
}

// countGarbage precedes the drop or replacement of a payload whose record does not tell its size.
func (b *batch) countGarbage(id record.WriteID) error {
	value, err := b.get(b.encodeWriteID(keyspace.Payload, id))
	if !payloadlog.IsLocation(value) {
		return err
	}
	location, err := payloadlog.DecodeLocation(value)
	b.garbageBytes += location.GetSize()
	return err
}

func (b *batch) dropPayload(id record.WriteID) error {
	b.changedPayloads = append(b.changedPayloads, id)
	b.remove(b.encodeWriteID(keyspace.Payload, id))
	b.disk.droppedPayloads.Add(1)
	return b.releaseSegments(id)
}

// releaseSegments removes a payload's list of shard files. Files that are not listed again are deleted after a grace period.
func (b *batch) releaseSegments(id record.WriteID) error {
	if !b.hasSegments {
		return nil
	}
	value, err := b.get(b.encodeWriteID(keyspace.Segments, id))
	if value == nil || err != nil {
		return err
	}
	segments, err := keyspace.DecodeSegments(value)
	b.disk.shards.Pin(id, segments)
	b.pinned = append(b.pinned, id)
	b.setTracked(b.encodeWriteID(keyspace.Segments, id), nil)
	return err
}

// holdPrepare records an uncommitted prepare.
func (b *batch) holdPrepare(key record.Key, id record.WriteID, lacksSegments bool) {
	previous, _ := b.takePrepare(id)
	b.needsLogEntry, b.prepareSequence = true, b.sequence+1
	prepared := preparedWrite{key: key, preparedAt: time.Now(), lacksSegments: lacksSegments}
	indexKey := b.encodeWriteID(keyspace.Prepare, id)
	b.beginOperation(operationSet, indexKey)
	prepared.indexKeyPosition = b.locateEntrySuffix(len(indexKey))
	b.entry = keyspace.AppendField(b.entry, b.encodePrepare(&prepared))
	prepared.keyPosition = b.locateEntrySuffix(len(key))
	if b.prepares[id] = prepared; previous.isIndexed {
		b.indexPrepare(id)
	}
}

// encodePrepare returns a value of keyspace.Prepare, which ends with the record key.
func (b *batch) encodePrepare(prepared *preparedWrite) []byte {
	b.valueBuffer = append(append(b.valueBuffer[:0], 0), prepared.key...)
	if prepared.lacksSegments {
		b.valueBuffer[0] = 1
	}
	return b.valueBuffer
}

// indexPrepare copies a prepare, if the disk holds it, from the journal to the index.
func (b *batch) indexPrepare(id record.WriteID) {
	if prepared, isHeld := b.prepares[id]; isHeld && !prepared.isIndexed {
		prepared.isIndexed = true
		b.prepares[id] = prepared
		_ = b.writes.Set(b.encodeWriteID(keyspace.Prepare, id), b.encodePrepare(&prepared), nil)
	}
}

// takePrepare ends an uncommitted prepare, if the disk holds it, and keeps its payload.
func (b *batch) takePrepare(id record.WriteID) (preparedWrite, bool) {
	prepared, isHeld := b.prepares[id]
	if isHeld {
		delete(b.prepares, id)
		indexKey := b.encodeWriteID(keyspace.Prepare, id)
		b.addOperationWithKeyAt(prepared.indexKeyPosition, operationDelete, indexKey, nil)
		if prepared.isIndexed {
			_ = b.writes.Delete(indexKey, nil)
		}
	}
	return prepared, isHeld
}

// dropPrepare removes an uncommitted prepare and its payload, if the disk holds it.
func (b *batch) dropPrepare(id record.WriteID) error {
	if _, isHeld := b.takePrepare(id); !isHeld {
		return nil
	}
	return errors.Join(b.countGarbage(id), b.dropPayload(id))
}
