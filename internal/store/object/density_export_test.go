//go:build density

package object

import (
	"bytes"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/store/erasure"
)

// NewPayloadEncoder returns a function that returns the payload of a small object on one disk.
func NewPayloadEncoder(cluster *layout.Layout, index layout.DiskIndex) func(id record.WriteID, body []byte) diskapi.Payload {
	store := &Store{layout: cluster, codec: erasure.NewCodec(cluster.SetSize())}
	return func(id record.WriteID, body []byte) diskapi.Payload {
		payload, _ := store.encodeInline(id, &payloadHeader{inlineDataShards: store.getMinDataShards()}, bytes.NewBuffer(body))(index)
		return payload
	}
}
