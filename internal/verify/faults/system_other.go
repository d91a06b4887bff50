//go:build !linux

package faults

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
)

// readCommandLine returns the arguments of pid, separated by spaces.
func readCommandLine(pid int) (string, error) {
	output, err := exec.Command("ps", "-ww", "-o", "command=", "-p", strconv.Itoa(pid)).Output()
	return strings.TrimSpace(string(output)), err
}

func mountTmpfs(path string, _ int64, _ bool) error {
	return fmt.Errorf("%w: a tmpfs on %s needs Linux", ErrUnsupported, path)
}

func unmount(path string) error {
	return fmt.Errorf("%w: unmounting %s needs Linux", ErrUnsupported, path)
}
