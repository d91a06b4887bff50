package journal

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// The entries of a segment form a stream of bytes. Each write is a frame: a range of that stream in consecutive blocks.
// Every block of a file starts with an intact header at all times, even before its first use, so a block
// without one is damaged, and cannot pass for the end of the log.

// These values are part of the disk format (docs/reference/formats.md).
const (
	// blockSize is that of a physical sector, all of which a power loss during a write can destroy.
	blockSize = 4096
	// sectorSize aligns the size of each write, so that it can bypass the page cache.
	sectorSize      = 512
	blockHeaderSize = 36
	blockDataSize   = blockSize - blockHeaderSize
	// streamStart is the offset of a segment's first entry. An entry is the size of its body (4), and the body.
	streamStart     = 512
	entryHeaderSize = 4
	// linkMarker is the size field of a link: an entry without a body, which says that the next segment exists.
	linkMarker = math.MaxUint32
)

// blockHeader describes the frame to which a block belongs. It is zero in a block that was never used.
type blockHeader struct {
	// seed is that of the segment, and checksum covers the frame's data.
	seed, checksum uint64
	firstBlock     int
	// The frame holds the stream from start to end. When it was written, the stream was synced up to syncedEnd.
	start, syncedEnd, end int
}

func alignUp(size, alignment int) int { return (size + alignment - 1) &^ (alignment - 1) }

// countBlocks returns the number of blocks of a frame with dataSize bytes.
func countBlocks(dataSize int) int { return max(1, (dataSize+blockDataSize-1)/blockDataSize) }

func (h blockHeader) getNextBlock() int { return h.firstBlock + countBlocks(h.end-h.start) }

func computeHeaderChecksum(block []byte, blockIndex int) uint32 {
	return uint32(xxh3.HashSeed(block[4:blockHeaderSize], uint64(blockIndex)))
}

func (h blockHeader) encode(block []byte, blockIndex int) {
	binary.LittleEndian.PutUint64(block[4:], h.seed)
	binary.LittleEndian.PutUint64(block[12:], h.checksum)
	for index, field := range [...]int{h.firstBlock, h.start, h.syncedEnd, h.end} {
		binary.LittleEndian.PutUint32(block[20+4*index:], uint32(field))
	}
	binary.LittleEndian.PutUint32(block, computeHeaderChecksum(block, blockIndex))
}

func decodeBlockHeader(content []byte, blockIndex int) (header blockHeader, isIntact bool) {
	block := content[blockIndex*blockSize:]
	header = blockHeader{seed: binary.LittleEndian.Uint64(block[4:]), checksum: binary.LittleEndian.Uint64(block[12:])}
	for index, field := range [...]*int{&header.firstBlock, &header.start, &header.syncedEnd, &header.end} {
		*field = int(binary.LittleEndian.Uint32(block[20+4*index:]))
	}
	return header, binary.LittleEndian.Uint32(block) == computeHeaderChecksum(block, blockIndex)
}

// encodeFrame returns the sectors of a frame, in buffer if they fit.
func encodeFrame(buffer []byte, header blockHeader, data []byte) []byte {
	blockCount := countBlocks(len(data))
	size := alignUp(len(data)+blockCount*blockHeaderSize, sectorSize)
	if size > len(buffer) {
		buffer = newAlignedBuffer(size)
	}
	clear(buffer[size-sectorSize : size])
	header.checksum = xxh3.Hash(data)
	for index := range blockCount {
		block := buffer[index*blockSize : min((index+1)*blockSize, size)]
		header.encode(block, header.firstBlock+index)
		data = data[copy(block[blockHeaderSize:], data):]
	}
	return buffer[:size]
}

// decodeFrame appends the data of a frame to buffer[:0].
func decodeFrame(buffer, content []byte, header blockHeader) (data []byte, isIntact bool) {
	data = buffer[:0]
	for block := range slices.Chunk(content[header.firstBlock*blockSize:min(header.getNextBlock()*blockSize, len(content))], blockSize) {
		data = append(data, block[blockHeaderSize:]...)
	}
	data = data[:min(len(data), header.end-header.start)]
	return data, xxh3.Hash(data) == header.checksum
}

// RemoveBlockHeaders returns the content of a journal file, however damaged, with each entry's body contiguous.
func RemoveBlockHeaders(content []byte) (data []byte) {
	for index := 0; index*blockSize+blockHeaderSize <= len(content); index++ {
		block := content[index*blockSize : min((index+1)*blockSize, len(content))]
		if _, isIntact := decodeBlockHeader(content, index); isIntact {
			block = block[blockHeaderSize:]
		}
		data = append(data, block...)
	}
	return data
}

// newUnusedBlocks returns the initial content of blockCount blocks.
func newUnusedBlocks(firstBlock, blockCount int) []byte {
	content := newAlignedBuffer(blockCount * blockSize)
	for index := range blockCount {
		blockHeader{}.encode(content[index*blockSize:], firstBlock+index)
	}
	return content
}

// scanFrames finds the entries from start on in the content of a segment's file.
func scanFrames(content []byte, seed uint64, start Position) scanResult {
	result := scanResult{end: start}
	stream := make([]byte, start.Offset)
	var data []byte
	// isRepetition is set if the last intact frame repeats earlier entries.
	var isRepetition bool
	// incomplete is the frame after the end, if one of its headers is intact.
	var incomplete blockHeader
	var incompleteBlocks []int
	for index := start.BlockIndex; index*blockSize < len(content); index++ {
		header, isIntact := decodeBlockHeader(content, index)
		if result.isUsed = result.isUsed || header.seed == seed; !isIntact {
			result.damagedBlocks = append(result.damagedBlocks, index)
		} else if header.seed == seed && header.firstBlock == index && header.start <= len(stream) && len(stream) < header.end {
			if data, isIntact = decodeFrame(data, content, header); isIntact {
				stream, result.end.BlockIndex = append(stream[:header.start], data...), header.getNextBlock()
				isRepetition = header.start < header.syncedEnd
			}
		}
	}
	for index := start.BlockIndex; index*blockSize < len(content); index++ {
		if header, isIntact := decodeBlockHeader(content, index); isIntact && header.seed == seed && header.end > len(stream) {
			incomplete, incompleteBlocks = header, append(incompleteBlocks, index)
			if header.syncedEnd <= len(stream) {
				continue
			}
			result.hasLostEntries, result.lossProofBlocks = true, append(result.lossProofBlocks, index)
			result.hasLaterFrame = result.hasLaterFrame || len(stream) < header.start && header.start < header.end
		}
	}
	// One write after the end may be torn. If the block after it is damaged too, that may have held a second write,
	// which would prove that the first was synced.
	if len(incompleteBlocks) > 0 {
		result.hasLostEntries = result.hasLostEntries || slices.Contains(result.damagedBlocks, incomplete.getNextBlock())
	} else {
		result.hasLostEntries = slices.Contains(result.damagedBlocks, result.end.BlockIndex) && slices.Contains(result.damagedBlocks, result.end.BlockIndex+1)
	}
	// That write starts at the end, or repeats the last frame in the block before it.
	for index := result.end.BlockIndex; index < max(result.end.BlockIndex+1, incomplete.getNextBlock()); index++ {
		result.nextWriteBlocks = append(result.nextWriteBlocks, index)
	}
	if isRepetition {
		result.nextWriteBlocks = append(result.nextWriteBlocks, result.end.BlockIndex-2)
	}
	result.end.Offset, result.damagedBlocks = len(stream), append(result.damagedBlocks, incompleteBlocks...)
	for rest := stream[start.Offset:]; len(rest) > 0 && !result.isLinked; {
		size := binary.LittleEndian.Uint32(rest)
		if result.isLinked = size == linkMarker; !result.isLinked {
			result.entries, rest = append(result.entries, Entry{stream, rest[entryHeaderSize:][:size]}), rest[entryHeaderSize+size:]
		}
	}
	return result
}
