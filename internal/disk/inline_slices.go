package disk

import (
	"github.com/cockroachdb/pebble/v2"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/record"
)

// selectPayload returns what request asks for of the payload of object. The result is empty if the disk lacks it.
func (d *Disk) selectPayload(iterator *pebble.Iterator, request *diskapi.ReadRequest, object *record.Record, pooled *diskapi.Block) (diskapi.Payload, error) {
	detail, detailWithoutShard := request.Detail, diskapi.DetailPayloadHeader
	if detail == diskapi.DetailInlineShard {
		detail, detailWithoutShard = diskapi.DetailShard, diskapi.DetailRecord
	}
	span, isSliced := request.Range.ResolveInline(object.Size)
	findSlice := func(shardSize int) (diskapi.Slice, bool) {
		return span.FindSlice(int(request.Disk.Index), shardSize-diskapi.ChecksumSize)
	}
	if request.Detail == diskapi.DetailInlineShard && object.Size > diskapi.MaxInlineSize {
		detail = diskapi.DetailRecord
	} else if detail == diskapi.DetailShard && isSliced {
		value, err := keyspace.LookUp(iterator, keyspace.Payload.EncodeWriteID(object.Version.WriteID))
		if err != nil {
			return diskapi.Payload{}, err
		}
		if location, err := payloadlog.DecodeLocation(value); payloadlog.IsLocation(value) && err == nil {
			if _, exists := findSlice(int(location.ShardSize)); !exists {
				detail = detailWithoutShard
			}
		}
	}
	if detail == diskapi.DetailRecord {
		return diskapi.Payload{}, nil
	}
	payload, _, err := d.lookUpPayload(iterator, object.Version.WriteID, detail, pooled)
	if slice, exists := findSlice(len(payload.Shard)); isSliced && exists {
		payload.Shard = slice.Cut(payload.Shard)
	} else if isSliced {
		payload.Shard = nil
	}
	return payload, err
}
