//go:build !linux

package sendmemory

// mapMemory returns nil, because only Linux sends without a copy.
func mapMemory(int) []byte { return nil }

func unmapMemory([]byte) {}

func mapPopulatedMemory(int) []byte { return nil }
