//go:build !linux

package rawsocket

type spliceTracker struct{}

// writeBuffers writes nothing, which leaves all of the buffers to package net.
func (*Connection) writeBuffers(uintptr, [][]byte) (size int) { return 0 }
