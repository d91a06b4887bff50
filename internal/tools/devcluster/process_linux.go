package devcluster

import "syscall"

// getProcessAttributes makes a node stop when its supervisor is killed.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
}
