// Package realpath resolves paths as the kernel does. filepath.Abs does not: it takes "link/.." for ".".
package realpath

import (
	"os"
	"path/filepath"
)

// MakeAbsolute prefixes a relative path with the working directory, and does not clean it.
func MakeAbsolute(path string) (string, error) {
	if filepath.IsAbs(path) {
		return path, nil
	}
	workingDirectory, err := os.Getwd()
	return workingDirectory + "/" + path, err
}
