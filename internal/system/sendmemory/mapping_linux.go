package sendmemory

import "golang.org/x/sys/unix"

// mapMemory returns nil after a failure.
func mapMemory(size int) []byte {
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Ordinary pages work too.
	return mapping
}

func unmapMemory(mapping []byte) {
	_ = unix.Munmap(mapping) // A failure leaks the mapping, which is then never written again.
}

// mapPopulatedMemory returns ordinary pages that take no page faults, or nil after a failure.
func mapPopulatedMemory(size int) []byte {
	mapping, _ := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	return mapping
}
