package block

import (
	"encoding/binary"
	"sort"
)

// FindIndex returns the index of the first entry whose name is at least name, or Count if there is none.
func (b *Block) FindIndex(name string) int {
	if b.count == 0 {
		return 0
	}
	found := &b.chunks[b.findChunk(name)]
	// matchedSize is the size of the prefix that name shares with the previous entry, which is less than name.
	// An entry that shares more than that with the previous one differs from name at the same byte, so it is less too.
	index, matchedSize := found.firstIndex, 0
	for data := found.data; len(data) > 0; index++ {
		shared, suffixSize := int(binary.LittleEndian.Uint16(data[offsetShared:])), int(binary.LittleEndian.Uint16(data[offsetSuffixSize:]))
		if shared <= matchedSize {
			suffix, rest := data[entryHeaderSize:][:suffixSize], name[shared:]
			if string(suffix) >= rest {
				break
			}
			for matchedSize = shared; matchedSize-shared < len(suffix) && suffix[matchedSize-shared] == name[matchedSize]; {
				matchedSize++
			}
		}
		data = data[entryHeaderSize+suffixSize:]
	}
	return index
}

// SeekIndex moves to the entry of source at index, which must be less than source.Count.
func (it *Iterator) SeekIndex(source *Block, index int) {
	chunks := source.chunks
	chunks = chunks[sort.Search(len(chunks), func(candidate int) bool { return chunks[candidate].firstIndex > index })-1:]
	it.remaining, it.following = nil, chunks
	for range index - chunks[0].firstIndex + 1 {
		it.Next()
	}
}
