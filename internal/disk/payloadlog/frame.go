package payloadlog

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// A frame is a payload with a prefix that identifies it without the index (I18): a marker, a checksum of the rest
// of the frame, the write id, and the sizes of the header and the shard.
const (
	frameMarker      = "\xf3\x9d"
	frameChecksumEnd = len(frameMarker) + 4
	frameWriteIDEnd  = frameChecksumEnd + len(record.WriteID{})
	// MaxFramePrefixSize bounds the bytes that precede a payload's header.
	MaxFramePrefixSize = uint64(frameWriteIDEnd + 6)
	// MaxFrameSize exceeds the largest header, whose 10,000 parts have SHA-512 checksums, and any inline shard with its header.
	MaxFrameSize = 1 << 20
)

// computeFrameSeed binds frames to a disk index of a cluster, so that an object with a copy of other frames cannot imitate one.
func computeFrameSeed(clusterID [16]byte, index layout.DiskIndex) uint32 {
	return uint32(xxh3.HashSeed(clusterID[:], uint64(index)))
}

// AppendFrame appends the frame of a payload to buffer, and does not change the log.
func (l *Log) AppendFrame(buffer []byte, id record.WriteID, payload diskapi.Payload) []byte {
	start := len(buffer)
	buffer = append(append(buffer, frameMarker+"\x00\x00\x00\x00"...), id[:]...)
	buffer = keyspace.AppendNumbers(buffer, uint64(len(payload.Header)), uint64(len(payload.Shard)))
	buffer = append(append(buffer, payload.Header...), payload.Shard...)
	binary.LittleEndian.PutUint32(buffer[start+len(frameMarker):], l.frameSeed^uint32(xxh3.Hash(buffer[start+frameChecksumEnd:])))
	return buffer
}

// ParseFrame returns the write id and the sizes of the intact frame at the start of content.
func (l *Log) ParseFrame(content []byte) (found Entry, isIntact bool) {
	if len(content) < frameWriteIDEnd || string(content[:len(frameMarker)]) != frameMarker {
		return found, false
	}
	content = content[:min(len(content), MaxFrameSize)]
	fields := keyspace.Reader{Remaining: content[frameWriteIDEnd:]}
	sizes := Location{HeaderSize: fields.ReadNumber(), ShardSize: fields.ReadNumber()}
	sizes.PrefixSize = uint64(len(content) - len(fields.Remaining))
	if _, _ = fields.ReadBytes(sizes.HeaderSize), fields.ReadBytes(sizes.ShardSize); fields.Err != nil {
		return found, false
	}
	checksum := l.frameSeed ^ uint32(xxh3.Hash(content[frameChecksumEnd:sizes.GetSize()]))
	return Entry{record.WriteID(content[frameChecksumEnd:]), sizes}, checksum == binary.LittleEndian.Uint32(content[len(frameMarker):])
}
