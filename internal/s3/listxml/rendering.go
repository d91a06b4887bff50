package listxml

import (
	"sort"
	"sync"

	"shardwalk/internal/block"
	"shardwalk/internal/system/sendmemory"
)

const (
	// maxObjectBytes exceeds the XML of an object whose key has 1,024 control characters.
	maxObjectBytes = 7 << 10
	// maxRenderingBytes bounds the slabs of one block.
	maxRenderingBytes = 16 << 20
	// minReaderCount is the least number of readers that a Rendering assumes.
	minReaderCount = 4
)

// Rendering is the XML of the objects of one block, for all the pages that contain them. It renders only as
// far as a page has needed, so that the first of several listers delays the others by one page and not by a
// block. It is safe for concurrent use.
type Rendering struct {
	// ReaderCount, if it is set before the first use, is the number of listers that are expected to read the XML.
	ReaderCount int

	source       *block.Block
	reserveBytes func(byteCount int64) bool

	mutex    sync.Mutex // guards the fields below
	renderer objectRenderer
	// iterator is at the first object that has not been rendered.
	iterator block.Iterator
	slabs    []slab
	// slabBytes is the capacity of slabs.
	slabBytes int
	// ends has, for each rendered object, the offset of its end in its slab.
	ends []uint32
}

// slab is a buffer, from sendmemory or else from bodyPool, with the XML of consecutive objects. What it holds never moves or changes.
type slab struct {
	buffer     *[]byte
	firstIndex int
}

// NewRendering returns a rendering of source, which grows only if reserveBytes agrees. The caller must Release it.
func NewRendering(source *block.Block, format Format, reserveBytes func(byteCount int64) bool) *Rendering {
	rendering := &Rendering{source: source, reserveBytes: reserveBytes, renderer: objectRenderer{format: format}, ends: make([]uint32, 0, source.Count())}
	rendering.iterator.Seek(source, "")
	return rendering
}

// Release makes the rendering, and every page that it was added to, invalid.
func (r *Rendering) Release() {
	for _, held := range r.slabs {
		releaseSlab(held.buffer)
	}
	r.slabs = nil
}

// estimateXMLSize returns about the bytes of objectCount objects of source.
func estimateXMLSize(source *block.Block, objectCount int) int64 {
	return int64(objectCount) * int64(source.EstimateNameSize()+objectMarkupBytes)
}

// addSlabLocked reports whether there is memory for another slab.
func (r *Rendering) addSlabLocked() bool {
	var buffer *[]byte
	// The kernel first fills a buffer of sendmemory with zeros, which must be cheaper than a copy for each reader.
	if estimateXMLSize(r.source, r.source.Count()-len(r.ends))*int64(max(r.ReaderCount, minReaderCount)) >= sendmemory.BufferBytes {
		buffer = new(sendmemory.Allocate())
	}
	if buffer == nil || *buffer == nil {
		buffer = bodyPool.Get().(*[]byte)
	}
	if r.slabBytes+cap(*buffer) > maxRenderingBytes || !r.reserveBytes(int64(cap(*buffer))) {
		releaseSlab(buffer)
		return false
	}
	*buffer, r.slabs, r.slabBytes = (*buffer)[:0], append(r.slabs, slab{buffer, len(r.ends)}), r.slabBytes+cap(*buffer)
	return true
}

func releaseSlab(buffer *[]byte) {
	if sendmemory.Contains(*buffer) {
		sendmemory.Free(*buffer)
		return
	}
	*buffer = (*buffer)[:headroom]
	bodyPool.Put(buffer)
}

// renderLocked renders the objects before endIndex, and reports whether they fit.
func (r *Rendering) renderLocked(endIndex int) bool {
	hasRoom := func(text []byte) bool { return cap(text)-len(text) >= maxObjectBytes }
	for len(r.ends) < endIndex {
		if (len(r.slabs) == 0 || !hasRoom(*r.slabs[len(r.slabs)-1].buffer)) && !r.addSlabLocked() {
			return false
		}
		buffer := r.slabs[len(r.slabs)-1].buffer
		text := *buffer
		for ; len(r.ends) < endIndex && hasRoom(text); r.iterator.Next() {
			text = r.renderer.appendObject(text, &r.iterator)
			r.ends = append(r.ends, uint32(len(text)))
		}
		*buffer = text
	}
	return true
}

// AddRendered is AddObjects for the block of source, which has the page's format, without a copy. The page
// must be finished with FinishPieces. It adds nothing, and returns false, if the block's XML is too large to keep.
func (p *Page) AddRendered(source *Rendering, firstIndex, count int) bool {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	endIndex := firstIndex + count
	if !source.renderLocked(endIndex) {
		return false
	}
	slabs := source.slabs
	slabs = slabs[sort.Search(len(slabs), func(index int) bool { return slabs[index].firstIndex > firstIndex })-1:]
	for ; firstIndex < endIndex; slabs = slabs[1:] {
		var startOffset uint32
		if firstIndex > slabs[0].firstIndex {
			startOffset = source.ends[firstIndex-1]
		}
		if firstIndex = endIndex; len(slabs) > 1 {
			firstIndex = min(endIndex, slabs[1].firstIndex)
		}
		p.insertions = append(p.insertions, insertion{max(len(p.body), headroom), (*slabs[0].buffer)[startOffset:source.ends[firstIndex-1]]})
	}
	return true
}

// insertion is XML of a Rendering that belongs at an offset of a page's body.
type insertion struct {
	offset int
	text   []byte
}

// FinishPieces is Finish for a page with rendered objects. The document is the concatenation of the result.
func (p *Page) FinishPieces(root string) [][]byte {
	document := p.Finish(root)
	// The document and the body end together.
	start, shift := 0, len(document)-len(p.body)
	for _, inserted := range p.insertions {
		if end := inserted.offset + shift; start < end {
			p.pieces, start = append(p.pieces, document[start:end]), end
		}
		p.pieces = append(p.pieces, inserted.text)
	}
	p.pieces = append(p.pieces, document[start:])
	return p.pieces
}
