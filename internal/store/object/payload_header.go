package object

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// A header has the lowest format that holds its fields. Each format includes those of the lower ones.
	headerFormat, provenanceFormat, partDigestsFormat = 1, 2, 3
	headerChecksumSize                                = 4
)

// payloadHeader is the part of a payload that is the same on every disk. A write id has exactly one header.
type payloadHeader struct {
	metadata Metadata
	checksum Checksum
	// inlineDataShards is k of an inline object, or zero if the data is in segments.
	inlineDataShards int
	// uploadID is set for a multipart object, so that a repeated completion recognizes it.
	uploadID string
	// segments has one element for each PUT or part. The position of an element is the index of its file.
	segments []segment
	// partDigests is set for a multipart object with a checksum.
	partDigests partDigests
	// origin is set for a part that was copied from the key of its own upload.
	origin     *partOrigin
	provenance provenance
}

// segment is data that is stored as one shard file on each disk. An empty segment has no files.
type segment struct {
	size       int64
	dataShards int
	// seed comes from the file that was first written, and stays the same for its hard links.
	seed uint64
}

// computeSeed returns the checksum seed of a new file. Index zero also serves the header and an inline shard.
func computeSeed(file diskapi.SegmentID) uint64 {
	return xxh3.HashSeed(file.WriteID[:], uint64(file.Index))
}

func computeHeaderChecksum(encoded []byte, writeID record.WriteID) uint32 {
	return uint32(xxh3.Hash(encoded) ^ computeSeed(diskapi.SegmentID{WriteID: writeID}))
}

func (m *payloadHeader) encode(writeID record.WriteID) []byte {
	buffer := append(make([]byte, 0, 64), headerFormat)
	if m.partDigests != "" {
		buffer = appendString(m.provenance.append(append(buffer[:0], partDigestsFormat)), string(m.partDigests))
	} else if m.provenance != (provenance{}) {
		buffer = m.provenance.append(append(buffer[:0], provenanceFormat))
	}
	buffer = appendMetadata(append(buffer, byte(m.inlineDataShards)), m.metadata)
	buffer = appendString(appendString(buffer, m.checksum.Algorithm), m.checksum.Value)
	if m.inlineDataShards == 0 {
		buffer = binary.AppendUvarint(appendString(buffer, m.uploadID), uint64(len(m.segments)))
		for _, segment := range m.segments {
			buffer = append(binary.AppendUvarint(buffer, uint64(segment.size)), byte(segment.dataShards))
			buffer = binary.LittleEndian.AppendUint64(buffer, segment.seed)
		}
	}
	if m.origin != nil {
		buffer = m.origin.append(buffer)
	}
	return appendHeaderChecksum(buffer, writeID)
}

func appendHeaderChecksum(encoded []byte, writeID record.WriteID) []byte {
	return binary.LittleEndian.AppendUint32(encoded, computeHeaderChecksum(encoded, writeID))
}

// decodeHeader decodes the header of stored and checks it against the record and the set size.
func decodeHeader(encoded []byte, stored *record.Record, setSize int) (payloadHeader, error) {
	m, err := parseHeader(encoded, stored.Version.WriteID, setSize)
	if err != nil {
		return payloadHeader{}, err
	}
	isConsistent := stored.Size >= 0 && stored.Size <= MaxInlineSize
	if m.inlineDataShards == 0 {
		var totalSize int64
		for _, segment := range m.segments {
			totalSize += segment.size
		}
		isConsistent = totalSize == stored.Size && len(m.segments) == max(int(stored.PartCount), 1)
	}
	if !isConsistent {
		return payloadHeader{}, fmt.Errorf("%w: payload header of write %v does not match its record", record.ErrMalformed, stored.Version.WriteID)
	}
	return m, nil
}

// parseHeader is decodeHeader without the check against a record.
func parseHeader(encoded []byte, writeID record.WriteID, setSize int) (payloadHeader, error) {
	bodySize := len(encoded) - headerChecksumSize
	if bodySize < 0 || binary.LittleEndian.Uint32(encoded[bodySize:]) != computeHeaderChecksum(encoded[:bodySize], writeID) {
		return payloadHeader{}, fmt.Errorf("%w: payload header of write %v has a wrong checksum", record.ErrMalformed, writeID)
	}
	fields := decoder{remaining: encoded[:bodySize]}
	var m payloadHeader
	format := fields.readByte()
	if format < headerFormat || format > partDigestsFormat {
		return payloadHeader{}, fmt.Errorf("%w: payload header format %d, expected %d to %d", record.ErrMalformed, format, headerFormat, partDigestsFormat)
	}
	if format >= provenanceFormat {
		m.provenance = fields.readProvenance()
	}
	if format >= partDigestsFormat {
		m.partDigests = partDigests(fields.readString())
	}
	m.inlineDataShards, m.metadata = int(fields.readByte()), fields.readMetadata()
	m.checksum = Checksum{Algorithm: fields.readString(), Value: fields.readString()}
	isValid := m.inlineDataShards <= setSize
	if m.inlineDataShards == 0 {
		m.uploadID, m.segments = fields.readString(), make([]segment, fields.readCount())
		for index := range m.segments {
			size, dataShards := fields.readUvarint(), int(fields.readByte())
			m.segments[index] = segment{size: int64(size), dataShards: dataShards, seed: fields.readUint64()}
			isValid = isValid && size <= MaxPutSize && dataShards >= 1 && dataShards <= setSize
		}
	}
	if len(fields.remaining) > 0 && m.inlineDataShards == 0 {
		m.origin = fields.readPartOrigin()
	}
	if !fields.isComplete() || !isValid {
		return payloadHeader{}, fmt.Errorf("%w: payload header of write %v is invalid for set size %d", record.ErrMalformed, writeID, setSize)
	}
	return m, nil
}

func newInfo(summary record.Summary, m *payloadHeader) *Info {
	return &Info{Summary: summary, Metadata: m.metadata, Checksum: m.checksum, EndMillis: m.provenance.endMillis, segments: m.segments, partDigests: m.partDigests}
}

// GetPartRange returns the range of a part by its position, from 1. An object from Put has one part.
// The error is ErrInvalidPart.
func (i *Info) GetPartRange(number int) (Range, error) {
	if partCount := max(int(i.PartCount), 1); number < 1 || number > partCount {
		return Range{}, fmt.Errorf("%w: number %d is outside the object's parts 1 to %d", ErrInvalidPart, number, partCount)
	}
	if i.PartCount == 0 {
		return Range{Length: i.Size}, nil
	}
	part := Range{Length: i.segments[number-1].size}
	for _, earlier := range i.segments[:number-1] {
		part.Offset += earlier.size
	}
	return part, nil
}
