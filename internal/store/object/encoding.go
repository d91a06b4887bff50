package object

import (
	"encoding/binary"
	"slices"
)

// dictionary lists the strings that are encoded as one byte. It is part of the disk format.
var dictionary = [...]string{
	"", "content-type", "content-encoding", "content-disposition", "content-language", "cache-control", "expires",
	"application/octet-stream", "binary/octet-stream", "application/json", "text/plain", "text/plain; charset=utf-8",
	"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256", "x-amz-meta-mtime", "x-amz-meta-s3cmd-attrs",
}

func appendString(buffer []byte, text string) []byte {
	if index := slices.Index(dictionary[:], text); index >= 0 {
		return append(buffer, byte(index))
	}
	return append(binary.AppendUvarint(buffer, uint64(len(dictionary)+len(text))), text...)
}

func appendMetadata(buffer []byte, metadata Metadata) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(metadata)))
	for _, header := range metadata {
		buffer = appendString(appendString(buffer, header.Name), header.Value)
	}
	return buffer
}

// decoder reads the fields of a payload header or an upload record. Past the end, it returns zero values.
type decoder struct {
	remaining   []byte
	isTruncated bool
}

// isComplete reports whether the fields so far were exactly the input.
func (d *decoder) isComplete() bool { return !d.isTruncated && len(d.remaining) == 0 }

func (d *decoder) readBytes(size uint64) []byte {
	if size > uint64(len(d.remaining)) {
		*d = decoder{isTruncated: true}
		return nil
	}
	field := d.remaining[:size]
	d.remaining = d.remaining[size:]
	return field
}

func (d *decoder) readByte() byte {
	if field := d.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (d *decoder) readUint64() uint64 {
	if field := d.readBytes(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		*d = decoder{isTruncated: true}
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

// readCount reads the length of a list whose elements take at least one byte each.
func (d *decoder) readCount() int {
	count := d.readUvarint()
	if count > uint64(len(d.remaining)) {
		*d = decoder{isTruncated: true}
		return 0
	}
	return int(count)
}

func (d *decoder) readString() string {
	code := d.readUvarint()
	if code < uint64(len(dictionary)) {
		return dictionary[code]
	}
	return string(d.readBytes(code - uint64(len(dictionary))))
}

func (d *decoder) readMetadata() Metadata {
	count := d.readCount()
	if count == 0 {
		return nil
	}
	metadata := make(Metadata, count)
	for index := range metadata {
		metadata[index] = Header{Name: d.readString(), Value: d.readString()}
	}
	return metadata
}
