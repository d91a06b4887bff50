package block

import "bytes"

// Usage is the total of some objects under a prefix.
type Usage struct {
	Prefix      string `json:"prefix"`
	ObjectCount int64  `json:"objects"`
	ByteCount   int64  `json:"bytes"`
}

// AddUsage adds an object to the last of sums, or to a new element if it has another directory. Its directory
// is at most depth levels below the first prefixSize bytes of key.
func AddUsage(sums []Usage, key []byte, size int64, prefixSize, depth int) []Usage {
	directorySize := prefixSize
	for range depth {
		slashIndex := bytes.IndexByte(key[directorySize:], '/')
		if slashIndex < 0 {
			break
		}
		directorySize += slashIndex + 1
	}
	if len(sums) == 0 || sums[len(sums)-1].Prefix != string(key[:directorySize]) {
		sums = append(sums, Usage{Prefix: string(key[:directorySize])})
	}
	sums[len(sums)-1].ObjectCount++
	sums[len(sums)-1].ByteCount += size
	return sums
}

// SumUsage applies AddUsage to the entries in [start, end), whose names have at least prefixSize bytes.
func (b *Block) SumUsage(start, end string, prefixSize, depth int) (sums []Usage) {
	var iterator Iterator
	iterator.Seek(b, start)
	for range b.FindIndex(end) - b.FindIndex(start) {
		sums = AddUsage(sums, iterator.Name, iterator.Size(), prefixSize, depth)
		iterator.Next()
	}
	return sums
}
