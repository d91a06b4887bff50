package disk

import (
	"io/fs"
	"syscall"
	"time"
)

// getChangeTime returns a file's ctime, or its modification time on a file system without one.
func getChangeTime(info fs.FileInfo) time.Time {
	if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return time.Unix(status.Ctim.Unix())
	}
	return info.ModTime()
}
