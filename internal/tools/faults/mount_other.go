//go:build !linux

package faults

import "fmt"

func mountTmpfs(path string, _ int64, _ bool) error {
	return fmt.Errorf("%w: a tmpfs on %s needs Linux", ErrUnsupported, path)
}

func unmount(path string) error {
	return fmt.Errorf("%w: unmounting %s needs Linux", ErrUnsupported, path)
}
