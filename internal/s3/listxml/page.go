// Package listxml renders listing pages as XML. It runs for every entry of every page, so it writes fixed
// templates into a reused buffer and allocates nothing.
package listxml

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/block"
	"shardwalk/internal/record"
)

// Format selects the variant of a page.
type Format struct {
	// IsURLEncoded percent-encodes keys and prefixes.
	IsURLEncoded bool
	// HasOwner adds an Owner to each object.
	HasOwner bool
	// IsCompressed prepares the page for a Compressor.
	IsCompressed bool
}

const (
	// OwnerName is the ID and the display name of the single owner of everything.
	OwnerName = "shardwalk"
	// OwnerFields is the content of an element that names that owner.
	OwnerFields = `<ID>` + OwnerName + `</ID><DisplayName>` + OwnerName + `</DisplayName>`
	// headroom is left before the entries for the elements that are known only after them. It holds two tokens, a
	// prefix and a marker of the longest keys. Finish must copy a page whose elements exceed it (journal/decisions/listing/long-keys.md).
	headroom = 8 << 10
	// bodyCapacity holds a full page of typical keys.
	bodyCapacity = 320 << 10
	// smallBodyCapacity holds a page without its entries.
	smallBodyCapacity = headroom + 1<<10
	// A full page has fullPageCount objects, each with about objectMarkupBytes besides its key.
	fullPageCount, objectMarkupBytes = 1000, 220
	// maxPooledSize keeps rare pages of long, escaped keys out of the pool.
	maxPooledSize = 1400 << 10

	// template follows each key. The time and the ETag are written into a copy of it.
	template   = `</Key><LastModified>0000-00-00T00:00:00.000Z</LastModified><ETag>"00000000000000000000000000000000`
	timeOffset = len(`</Key><LastModified>`)
	etagOffset = len(template) - 32

	contentsStart = `<Contents><Key>`
	beforeSize    = `"</ETag><Size>`
	afterSize     = `</Size><StorageClass>STANDARD</StorageClass>`
	contentsEnd   = afterSize + `</Contents>`
	ownerElement  = `<Owner>` + OwnerFields + `</Owner>`
)

// Page accumulates one page. It implements page.Sink and page.VersionSink.
type Page struct {
	objectRenderer
	// body holds headroom and the objects. S3 lists common prefixes after them, and the other elements before.
	body, prefixes, header []byte
	// pooledBody is nil, and body too, until the first object or Finish.
	pooledBody *[]byte
	// smallBody replaces pooledBody in a page whose entries all come from a Rendering.
	smallBody []byte
	iterator  block.Iterator
	// cuts are the offsets in body at which a Compressor starts a chunk.
	cuts       []int
	compressed bytes.Buffer
	// insertions are in ascending order, and pieces is the result of FinishPieces.
	insertions []insertion
	pieces     [][]byte
	// cache is nil unless UseCache has set it. The page holds a reference to each of cachedRenderings.
	cache            *RenderingCache
	cachedRenderings []*cachedRendering
	// admitSize is nil unless LimitSize has set it. discardedBytes counts the entries that it has refused.
	admitSize      func(size int) bool
	discardedBytes int
}

// objectRenderer renders objects in one format.
type objectRenderer struct {
	format Format
	dates  dateCache
}

var (
	pagePool = sync.Pool{New: func() any { return new(Page) }}
	// bodyPool is separate so that a request that waits for its first block holds no body.
	bodyPool = sync.Pool{New: func() any { return new(make([]byte, headroom, bodyCapacity)) }}
)

// NewPage returns an empty page. The caller must Release it.
func NewPage(format Format) *Page {
	page := pagePool.Get().(*Page)
	page.format = format
	return page
}

// LimitSize makes the page call admitSize with its size before each entry that may not fit into a pooled buffer. Once
// that returns false, entries are only counted by GetDiscardedSize, and the caller must not send the page.
func (p *Page) LimitSize(admitSize func(size int) bool) { p.admitSize = admitSize }

// GetDiscardedSize returns the bytes that the page lacks because of LimitSize.
func (p *Page) GetDiscardedSize() int { return p.discardedBytes }

func (p *Page) applySizeLimit() {
	if size := max(len(p.body)-headroom, 0) + len(p.prefixes); size > bodyCapacity-headroom-maxObjectBytes && p.admitSize != nil && (p.discardedBytes > 0 || !p.admitSize(size)) {
		p.discardedBytes += size
		p.body, p.prefixes, p.cuts, p.insertions = p.body[:min(len(p.body), headroom)], p.prefixes[:0], p.cuts[:0], slices.Delete(p.insertions, 0, len(p.insertions))
	}
}

// Release makes the page, and the result of Finish, invalid.
func (p *Page) Release() {
	p.Reset()
	if p.admitSize, p.cache = nil, nil; cap(p.prefixes) <= maxPooledSize {
		pagePool.Put(p)
	}
}

// Reset discards the entries and elements.
func (p *Page) Reset() {
	if p.pooledBody != nil && cap(p.body) <= maxPooledSize {
		*p.pooledBody = p.body[:headroom]
		bodyPool.Put(p.pooledBody)
	}
	p.pooledBody, p.body, p.prefixes, p.header, p.cuts = nil, nil, p.prefixes[:0], p.header[:0], p.cuts[:0]
	for _, entry := range p.cachedRenderings {
		p.cache.release(entry)
	}
	clear(p.cachedRenderings)
	p.cachedRenderings = p.cachedRenderings[:0]
	clear(p.insertions)
	clear(p.pieces)
	p.insertions, p.pieces, p.discardedBytes = p.insertions[:0], p.pieces[:0], 0
}

// GetMemorySize returns the bytes that the page retains, or will once it is finished.
func (p *Page) GetMemorySize() int64 {
	if p.usesSmallBody() {
		return int64(smallBodyCapacity + cap(p.prefixes))
	}
	return int64(max(cap(p.body), bodyCapacity) + cap(p.prefixes))
}

func (p *Page) usesSmallBody() bool {
	return p.body == nil && len(p.insertions) > 0 && len(p.prefixes) == 0
}

func (p *Page) acquireBody() {
	p.pooledBody = bodyPool.Get().(*[]byte)
	p.body = *p.pooledBody
}

// AddObjects appends count entries of source, from the entry at firstIndex on.
func (p *Page) AddObjects(source *block.Block, firstIndex, count int) {
	if p.cache != nil && p.addCached(source, firstIndex, count) {
		return
	}
	for p.iterator.SeekIndex(source, firstIndex); count > 0; count-- {
		p.AddObject(&p.iterator)
		p.iterator.Next()
	}
	p.iterator = block.Iterator{Name: p.iterator.Name} // The page must not keep source in memory.
}

// AddObject appends the current entry of source.
func (p *Page) AddObject(source *block.Iterator) {
	if p.body == nil {
		p.acquireBody()
	}
	p.applySizeLimit()
	if p.format.IsCompressed && xxh3.Hash(source.Name)%cutSpacing == 0 {
		p.cuts = append(p.cuts, len(p.body))
	}
	if cap(p.body)-len(p.body) < maxObjectBytes {
		// append alone would allocate five times the size of a page of long keys.
		objectBytes := len(source.Name) + objectMarkupBytes
		if p.format.HasOwner {
			objectBytes += len(ownerElement)
		}
		p.body = slices.Grow(p.body, max(maxObjectBytes, fullPageCount*objectBytes-len(p.body)))
	}
	p.body = p.appendObject(p.body, source)
}

func (r *objectRenderer) appendObject(body []byte, source *block.Iterator) []byte {
	body = append(body, contentsStart...)
	switch {
	case r.format.IsURLEncoded && source.NeedsURLEscape():
		body = appendURLEncoded(body, source.Name)
	case source.NeedsXMLEscape():
		body = AppendEscaped(body, source.Name)
	default:
		body = append(body, source.Name...)
	}
	body = append(body, template...)
	fields, etag := (*[len(template)]byte)(body[len(body)-len(template):]), source.ETag()
	r.dates.putTime((*[23]byte)(fields[timeOffset:]), source.ModifiedMillis())
	record.PutHex((*[8]byte)(fields[etagOffset:]), (*[4]byte)(etag[:]))
	record.PutHex((*[8]byte)(fields[etagOffset+8:]), (*[4]byte)(etag[4:]))
	record.PutHex((*[8]byte)(fields[etagOffset+16:]), (*[4]byte)(etag[8:]))
	record.PutHex((*[8]byte)(fields[etagOffset+24:]), (*[4]byte)(etag[12:]))
	if partCount := source.PartCount(); partCount != 0 {
		body = appendDecimal(append(body, '-'), uint64(partCount))
	}
	body = appendDecimal(append(body, beforeSize...), uint64(source.Size()))
	if r.format.HasOwner {
		return append(body, afterSize+ownerElement+`</Contents>`...)
	}
	return append(body, contentsEnd...)
}

// AddCommonPrefix appends a common prefix.
func (p *Page) AddCommonPrefix(prefix []byte) {
	p.applySizeLimit()
	p.prefixes = append(p.prefixes, `<CommonPrefixes><Prefix>`...)
	if p.format.IsURLEncoded {
		p.prefixes = appendURLEncoded(p.prefixes, prefix)
	} else {
		p.prefixes = AppendEscaped(p.prefixes, prefix)
	}
	p.prefixes = append(p.prefixes, `</Prefix></CommonPrefixes>`...)
}

// AddElement adds an element before the entries. Its value is never percent-encoded, and bytes that are
// not UTF-8 become U+FFFD, because a parser would reject the whole page for them.
func (p *Page) AddElement(name, value string) {
	if !utf8.ValidString(value) { // It is much faster than ToValidUTF8.
		value = strings.ToValidUTF8(value, "\uFFFD")
	}
	p.header = append(append(append(p.header, '<'), name...), '>')
	p.header = append(append(append(AppendEscaped(p.header, value), "</"...), name...), '>')
}

// AddKeyElement is AddElement for a value that is encoded as keys are.
func (p *Page) AddKeyElement(name, value string) {
	if p.format.IsURLEncoded {
		value = string(appendURLEncoded(nil, value))
	}
	p.AddElement(name, value)
}

// AppendDocumentStart appends the XML declaration and the start tag of root, with which the result of Finish begins.
func AppendDocumentStart(buffer []byte, root string) []byte {
	buffer = append(append(buffer, `<?xml version="1.0" encoding="UTF-8"?>`+"\n<"...), root...)
	return append(buffer, ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`...)
}

// Finish returns the document with the given root element.
func (p *Page) Finish(root string) []byte {
	if p.usesSmallBody() {
		p.smallBody = slices.Grow(p.smallBody[:0], smallBodyCapacity)
		p.body = p.smallBody[:headroom]
	} else if p.body == nil {
		p.acquireBody()
	}
	p.body = append(append(append(append(p.body, p.prefixes...), "</"...), root...), '>')
	start := append(AppendDocumentStart(p.prefixes[:0], root), p.header...)
	p.prefixes = start
	if len(start) > headroom {
		return append(start, p.body[headroom:]...)
	}
	document := p.body[headroom-len(start):]
	copy(document, start)
	return document
}
