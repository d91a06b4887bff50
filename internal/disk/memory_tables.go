package disk

import (
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/indexfs"
)

const maxMemTableSize = 4 << 20

// memTableCount is the number of memtables that a database usually holds. Pebble charges them to the block cache.
const memTableCount = 2

// computeMemTableSize saves memory on a node with a small cache, and compactions on the others.
func computeMemTableSize(cacheBytes int64, diskCount int) int64 {
	return min(max(cacheBytes/int64(max(diskCount, 1))/4, indexfs.MinMemTableSize), maxMemTableSize)
}

// staggerSize gives each disk of a set another size. They receive the same writes, so with equal sizes
// they would all flush and compact at once, and no quorum could avoid the busy ones.
// The index of an added node's root directory is the number of its drive, which can exceed setSize.
func staggerSize(size uint64, index layout.DiskIndex, setSize int) uint64 {
	return size - size/4*uint64(int(index)%setSize)/uint64(setSize)
}

func (d *Disk) getMemTableSize() uint64 {
	return staggerSize(d.host.memTableSize, d.id.Index, d.options.Layout.SetSize())
}
