//go:build !linux

package rawsocket

// writeBuffers writes nothing, which leaves all of the buffers to package net.
func writeBuffers(uintptr, [][]byte) (size int) { return 0 }
