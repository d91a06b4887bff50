package salvage

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/record"
)

// This file finds the payloads of format version 2, which have no frame, without their index. It relies on how
// release 0.2.0 encoded an inline object, so it must not follow later changes in the packages object and erasure.
//
// A header's checksum is XORed with 32 bits of a hash of its write id: its fingerprint. A salvage lists everything
// that parses as a header under that fingerprint. A lookup accepts such a candidate only if a shard follows whose
// 64-bit checksum matches the write id. A payload without a shard is not found; any other disk has its header.

const (
	unframedHeaderFormat = 1
	// candidateTag starts the key of a candidate in keyspace.Payload. No write id has such a time.
	candidateTag        = "\xff\xff"
	candidatePrefixSize = len(candidateTag) + 4
)

func encodeCandidatePrefix(fingerprint uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte(candidateTag), fingerprint)
}

// parseUnframedHeader returns the candidate that content starts with, which is at the file and offset of location.
func (r *Reader) parseUnframedHeader(content []byte, location payloadlog.Location) (found payloadlog.Entry, isHeader bool) {
	const dictionarySize, firstAlgorithm, lastAlgorithm, maxHeaderSize, checksumSize = 19, 12, 16, 32 << 10, 4
	if len(content) < 2 || content[0] != unframedHeaderFormat {
		return found, false
	}
	if cluster, dataShards := r.Layout, int(content[1]); dataShards > cluster.Quorum() || dataShards < cluster.Quorum()-cluster.Parity() {
		return found, false
	}
	content = content[:min(len(content), maxHeaderSize)]
	fields := keyspace.Reader{Remaining: content[2:]}
	skipString := func() (code uint64) {
		code = fields.ReadNumber()
		fields.ReadBytes(max(code, dictionarySize) - dictionarySize)
		return code
	}
	for range fields.ReadNumber() {
		if name, _ := skipString(), skipString(); name == 0 {
			return found, false
		}
	}
	algorithm, value := skipString(), skipString()
	body := content[:len(content)-len(fields.Remaining)]
	checksum := fields.ReadBytes(checksumSize)
	if fields.Err != nil || algorithm+value != 0 && (algorithm < firstAlgorithm || algorithm > lastAlgorithm) {
		return found, false
	}
	key := encodeCandidatePrefix(binary.LittleEndian.Uint32(checksum) ^ uint32(xxh3.Hash(body)))
	copy(found.ID[:], keyspace.AppendNumbers(key, location.Offset, location.FileNumber))
	found.Location, found.Location.HeaderSize = location, uint64(len(body)+checksumSize)
	return found, true
}

// findShardSize returns the size from minSize to maxSize at which the candidate's shard has a valid checksum, or zero.
func (r *Reader) findShardSize(location payloadlog.Location, seed, minSize, maxSize uint64) (_ uint64, readErr error) {
	const checksumSize = 8
	content := make([]byte, location.HeaderSize+maxSize)
	readErr = r.ReadIntactSectors(r.Log.GetReaders(), location.FileNumber, content, location.Offset)
	address := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, seed), 0)
	addressHash := xxh3.Hash(append(address, byte(r.DiskIndex), content[1], byte(r.Layout.SetSize())))
	shard, hasher, hashedSize := content[location.HeaderSize:], xxh3.New(), uint64(0)
	for blockSize := max(minSize, checksumSize+1) - checksumSize; blockSize+checksumSize <= maxSize; blockSize++ {
		_, _ = hasher.Write(shard[hashedSize:blockSize]) // It never fails.
		if hashedSize = blockSize; hasher.Sum64()^addressHash == binary.LittleEndian.Uint64(shard[blockSize:]) {
			return blockSize + checksumSize, nil
		}
	}
	return 0, readErr
}

// GetCandidatePrefix returns the start of the keys, in keyspace.Payload, of the candidates for the payload of write id.
func GetCandidatePrefix(id record.WriteID) []byte {
	return encodeCandidatePrefix(uint32(xxh3.HashSeed(id[:], 0)))
}

// ResolveCandidate returns the value of keyspace.Payload for the candidate at location if that is the payload of write id,
// which sets isVerified, or if it is unreadable. Otherwise value is nil.
func (r *Reader) ResolveCandidate(id record.WriteID, location payloadlog.Location) (value []byte, isVerified bool) {
	seed := xxh3.HashSeed(id[:], 0)
	// The shard ends at the next candidate, unless that one is spurious or the next header is damaged.
	const maxShardSize = 256<<10 + 8 // The limit of release 0.2.0, not diskapi.MaxInlineSize.
	maxSize := min(maxShardSize, r.Log.GetSealedSize(location.FileNumber)-location.Offset-location.HeaderSize)
	for _, sizes := range [][2]uint64{{location.ShardSize, min(location.ShardSize, maxSize)}, {0, maxSize}} {
		shardSize, readErr := r.findShardSize(location, seed, sizes[0], sizes[1])
		if shardSize != 0 {
			location.ShardSize = shardSize
			return location.AppendTo(nil), true
		} else if readErr != nil {
			value = location.AppendTo(nil)
		}
	}
	return value, false
}
