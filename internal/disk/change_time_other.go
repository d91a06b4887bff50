//go:build !linux

package disk

import (
	"io/fs"
	"time"
)

func getChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }
