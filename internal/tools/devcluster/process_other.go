//go:build !linux

package devcluster

import "syscall"

func getProcessAttributes() *syscall.SysProcAttr { return nil }
