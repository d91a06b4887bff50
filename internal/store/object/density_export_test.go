//go:build density

package object

import (
	"bytes"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/store/erasure"
)

// NewPayloadEncoder returns a function that returns the payloads of a small object, one for each disk of its set.
func NewPayloadEncoder(cluster *layout.Layout) func(id record.WriteID, body []byte) []diskapi.Payload {
	store := &Store{layout: cluster, codec: erasure.NewCodec(cluster.SetSize())}
	return func(id record.WriteID, body []byte) []diskapi.Payload {
		getPayload := store.encodeInline(id, &payloadHeader{inlineDataShards: store.getMinDataShards()}, bytes.NewBuffer(body))
		payloads := make([]diskapi.Payload, cluster.SetSize())
		for index := range cluster.AllDisks().All() {
			payloads[index], _ = getPayload(index)
			payloads[index].Shard = bytes.Clone(payloads[index].Shard) // The next call overwrites it.
		}
		return payloads
	}
}
