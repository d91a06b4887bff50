package bench

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
)

const (
	// MaxObjectCount keeps a key index within the 32 bits of a keyPosition.
	MaxObjectCount = 2_000_000_000

	maxProjectCount = 100
	leafDepth       = 5
	minLeafFiles    = 20
	maxLeafFiles    = 200
	// paddedKeyBytes leaves room for the suffix of a written key.
	paddedKeyBytes = 1000

	// fileNameTemplate holds the file's ordinal and 8 pseudo-random hex digits.
	fileNameTemplate = "reads-000-00000000"
	ordinalOffset    = len("reads-")
	hashOffset       = len("reads-000-")
)

var (
	projectNames   = []string{"exome", "rnaseq", "oncology", "microbiome", "methylation", "rare-disease"}
	fileExtensions = []string{".bam", ".vcf.gz", ".fastq.gz", ".metrics.json"}
)

// Dataset is a sorted list of keys with their contents, reproducible from a
// seed and a count. It stores directories only, about 1 byte for each key. A
// key has six levels and about 100 bytes:
//
//	p007-oncology-3fa9/cohort-00002/run-03-9c1d02aa/sample-04-7e3a9b10/lane-1/reads-017-0a1b2c3d.fastq.gz
type Dataset struct {
	Seed        uint64
	ObjectCount int
	Shape       DatasetShape

	leaves   []leaf // In key order.
	contents *contentTable

	fingerprintsOnce sync.Once
	fingerprints     []uint32
}

// leaf is a directory that holds files.
type leaf struct {
	directory  string
	seed       uint64
	firstIndex int
	fileCount  int
}

// NewSeed returns a random seed that is short enough to type.
func NewSeed() uint64 {
	return uint64(rand.Uint32())
}

// DatasetShape varies a dataset. Its zero value is the dataset of the wave.
type DatasetShape struct {
	// IsTiny gives the objects about 64 bytes, so that a small drive holds many records.
	IsTiny bool
	// IsFlat replaces each slash by an underscore, so that the bucket is one directory.
	IsFlat bool
	// HasLongKeys pads each key to paddedKeyBytes with pseudo-random hex digits.
	HasLongKeys bool
}

// NewDataset generates the dataset of objectCount keys for seed.
func NewDataset(seed uint64, objectCount int) (*Dataset, error) {
	return NewShapedDataset(seed, objectCount, DatasetShape{})
}

// NewShapedDataset is NewDataset for any shape.
func NewShapedDataset(seed uint64, objectCount int, shape DatasetShape) (*Dataset, error) {
	if objectCount < 1 || objectCount > MaxObjectCount {
		return nil, fmt.Errorf("object count %d must be between 1 and %d", objectCount, MaxObjectCount)
	}
	dataset := &Dataset{Seed: seed, Shape: shape, contents: newContentTable(seed, objectCount, shape)}
	random := rand.New(rand.NewPCG(seed, uint64(objectCount)))
	for projectIndex, fileCount := range computeProjectSizes(random, objectCount) {
		dataset.appendProject(random, projectIndex, fileCount)
	}
	return dataset, nil
}

// computeProjectSizes divides objectCount by Zipf's law, in shuffled order.
func computeProjectSizes(random *rand.Rand, objectCount int) []int {
	const scale = 1 << 30 // Integer weights give the same sizes on every platform.
	sizes := make([]int, min(maxProjectCount, max(1, objectCount/1000)))
	totalWeight := 0
	for rank := range sizes {
		totalWeight += scale / (rank + 1)
	}
	sizes[0] = objectCount
	for rank := 1; rank < len(sizes); rank++ {
		sizes[rank] = objectCount * (scale / (rank + 1)) / totalWeight
		sizes[0] -= sizes[rank]
	}
	random.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	return sizes
}

func (d *Dataset) appendProject(random *rand.Rand, projectIndex, remaining int) {
	project := fmt.Sprintf("p%03d-%s-%04x/", projectIndex, projectNames[random.IntN(len(projectNames))], random.IntN(1<<16))
	for cohortIndex := 0; ; cohortIndex++ {
		for runIndex := range 2 + random.IntN(11) {
			run := fmt.Sprintf("%scohort-%05d/run-%02d-%08x/", project, cohortIndex, runIndex, random.Uint32())
			for sampleIndex := range 4 + random.IntN(13) {
				sample := fmt.Sprintf("%ssample-%02d-%08x/", run, sampleIndex, random.Uint32())
				for laneIndex := range 1 + random.IntN(4) {
					fileCount := remaining
					if remaining > maxLeafFiles {
						fileCount = min(minLeafFiles+random.IntN(maxLeafFiles-minLeafFiles+1), remaining-minLeafFiles)
					}
					directory := strings.ReplaceAll(fmt.Sprintf("%slane-%d/", sample, laneIndex), "/", d.getSeparator())
					d.appendLeaf(leaf{directory: directory, seed: random.Uint64(), fileCount: fileCount})
					if remaining -= fileCount; remaining == 0 {
						return
					}
				}
			}
		}
	}
}

// getSeparator returns the end of each level of a key.
func (d *Dataset) getSeparator() string {
	if d.Shape.IsFlat {
		return "_"
	}
	return "/"
}

func (d *Dataset) appendLeaf(next leaf) {
	next.firstIndex = d.ObjectCount
	d.leaves = append(d.leaves, next)
	d.ObjectCount += next.fileCount
}

// selectLeaves returns the dataset that consists of leaves, which are in key order.
func (d *Dataset) selectLeaves(leaves []leaf) *Dataset {
	subset := &Dataset{Seed: d.Seed, Shape: d.Shape, contents: d.contents}
	for _, selected := range leaves {
		subset.appendLeaf(selected)
	}
	return subset
}

// Objects yields each key with its body, in ascending order. A key is valid until the next one.
func (d *Dataset) Objects() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, body []byte) bool) {
		for cursor := d.newCursor(0); len(cursor.key) > 0 && yield(cursor.key, d.contents.getBody(cursor.content)); {
			cursor.advance()
		}
	}
}

// getKey returns the key at index.
func (d *Dataset) getKey(index int) string {
	cursor := d.newCursor(index)
	return string(cursor.key)
}

// findIndex returns the index of the first key that is not less than key.
func (d *Dataset) findIndex(key string) int {
	cursor := d.newCursor(0)
	return sort.Search(d.ObjectCount, func(index int) bool {
		cursor.seek(index)
		return string(cursor.key) >= key
	})
}

// indexRange is the key indexes from start up to but excluding end.
type indexRange struct{ start, end int }

// findRange returns the indexes of the keys under prefix.
func (d *Dataset) findRange(prefix string) indexRange {
	return indexRange{d.findIndex(prefix), d.findIndex(prefix + "\xff")}
}

// getDirectory returns the first depth levels of the key at index, with the final separator.
func (d *Dataset) getDirectory(index, depth int) string {
	return strings.Join(strings.SplitAfter(d.getKey(index), d.getSeparator())[:depth], "")
}

// listProjects returns the top-level directories in key order.
func (d *Dataset) listProjects() []string {
	return d.listDirectories(1)
}

// listDirectories returns the directories at depth in key order.
func (d *Dataset) listDirectories(depth int) []string {
	var directories []string
	for index := 0; index < d.ObjectCount; index = d.findRange(directories[len(directories)-1]).end {
		directories = append(directories, d.getDirectory(index, depth))
	}
	return directories
}

// pickDisjointPrefixes returns count directories of the lowest depth that has as many, evenly spaced.
func (d *Dataset) pickDisjointPrefixes(count int) ([]string, error) {
	for depth := 1; depth <= leafDepth; depth++ {
		if directories := d.listDirectories(depth); len(directories) >= count {
			for index := range count {
				directories[index] = directories[index*len(directories)/count]
			}
			return directories[:count], nil
		}
	}
	return nil, fmt.Errorf("%d listers need a directory each, but the dataset has only %d", count, len(d.leaves))
}

// keyCursor generates consecutive keys by rewriting 11 bytes of one buffer.
type keyCursor struct {
	dataset *Dataset
	index   int
	// key is empty once index is past the last key.
	key []byte
	content

	leafIndex int
	leaf      leaf
	// unpaddedSize is the size of key without the padding of a long key.
	unpaddedSize int
}

func (d *Dataset) newCursor(index int) keyCursor {
	cursor := keyCursor{dataset: d, key: make([]byte, 0, 128)}
	cursor.seek(index)
	return cursor
}

func (c *keyCursor) seek(index int) {
	c.index = index
	leafIndex, _ := slices.BinarySearchFunc(c.dataset.leaves, index, func(candidate leaf, index int) int {
		return candidate.firstIndex + candidate.fileCount - 1 - index
	})
	c.enterLeaf(leafIndex)
}

func (c *keyCursor) advance() {
	if c.index++; c.index < c.leaf.firstIndex+c.leaf.fileCount {
		c.generateFileName()
	} else {
		c.enterLeaf(c.leafIndex + 1)
	}
}

func (c *keyCursor) enterLeaf(leafIndex int) {
	c.leafIndex, c.key = leafIndex, c.key[:0]
	if leafIndex >= len(c.dataset.leaves) {
		return
	}
	c.leaf = c.dataset.leaves[leafIndex]
	c.key = append(append(c.key, c.leaf.directory...), fileNameTemplate...)
	c.key = append(c.key, fileExtensions[c.leaf.seed%uint64(len(fileExtensions))]...)
	if c.unpaddedSize = len(c.key); c.dataset.Shape.HasLongKeys {
		c.key = append(c.key, make([]byte, paddedKeyBytes+8-len(c.key))...)[:paddedKeyBytes]
	}
	c.generateFileName()
}

func (c *keyCursor) generateFileName() {
	ordinal := uint(c.index - c.leaf.firstIndex)
	hash := mixBits(c.leaf.seed + uint64(ordinal))
	name := (*[len(fileNameTemplate)]byte)(c.key[len(c.leaf.directory):])
	name[ordinalOffset], name[ordinalOffset+1], name[ordinalOffset+2] = byte('0'+ordinal/100), byte('0'+ordinal/10%10), byte('0'+ordinal%10)
	binary.LittleEndian.PutUint64(name[hashOffset:], formatNibbles(hash))
	for offset := c.unpaddedSize; offset < len(c.key); offset += 8 {
		binary.LittleEndian.PutUint64(c.key[offset:offset+8], formatNibbles(mixBits(hash+uint64(offset))))
	}
	c.content = content{size: cmp.Or(c.dataset.contents.tinySize, minObjectBytes+int((hash>>32)*contentCount>>32)), id: hash}
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// formatNibbles replaces each byte of value with the hex digit of its low 4 bits.
func formatNibbles(value uint64) uint64 {
	const eachByte = 0x0101010101010101
	nibbles := value & (0x0f * eachByte)
	isLetter := (nibbles + 6*eachByte) >> 4 & eachByte
	return nibbles + '0'*eachByte + isLetter*('a'-'0'-10)
}
