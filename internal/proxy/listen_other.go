//go:build !linux

package proxy

import "syscall"

func configureListener(_, _ string, _ syscall.RawConn) error { return nil }
