//go:build !linux

package rawsocket

import "syscall"

// ConfigureLoopback does nothing.
func ConfigureLoopback(_, _ string, _ syscall.RawConn) error { return nil }
