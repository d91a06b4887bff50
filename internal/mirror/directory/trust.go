package directory

import (
	"bytes"
	"sync"

	"golang.org/x/sys/unix"
)

// trustMap says which listed files are on a file system that satisfies isTrustedType. It is safe for concurrent use.
type trustMap struct {
	// byDevice maps a device number to a bool.
	byDevice sync.Map

	mutex sync.RWMutex
	// byName has only the files and directories that differ from their parent. Without an entry, the top is trusted.
	byName map[string]bool
}

func (t *trustMap) findTrust(name []byte) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for len(t.byName) > 0 {
		if isTrusted, isFound := t.byName[string(name)]; isFound {
			return isTrusted
		} else if len(name) == 0 {
			break
		}
		name = name[:bytes.LastIndexByte(name[:len(name)-1], '/')+1]
	}
	return true
}

func (t *trustMap) setTrust(name string, isTrusted bool) {
	if t.findTrust([]byte(name)) == isTrusted {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byName == nil {
		t.byName = map[string]bool{}
	}
	t.byName[name] = isTrusted
}

// HasTrustedTimes reports whether every write gives a file another ETag once it has been settled. A listing must have visited name.
func (d *Directory) HasTrustedTimes(name []byte) bool { return d.trust.findTrust(name) }

func (d *Directory) isTrusted(descriptor int) bool {
	return isTrustedType(d.system.GetFileSystemType(descriptor))
}

// recordTrust calls probe only for the first name of a device, or if device is zero.
func (d *Directory) recordTrust(name string, device uint64, probe func() (isTrusted, isKnown bool)) {
	cached, isCached := d.trust.byDevice.Load(device)
	isTrusted, _ := cached.(bool)
	if !isCached {
		var isKnown bool
		if isTrusted, isKnown = probe(); isKnown && device != 0 {
			d.trust.byDevice.Store(device, isTrusted)
		}
	}
	d.trust.setTrust(name, isTrusted)
}

// recordDirectoryTrust precedes the entries of the directory. It returns its device, or zero after a failure.
func (d *Directory) recordDirectoryTrust(descriptor int, name string) (device uint64) {
	var stat unix.Stat_t
	if d.system.StatOpen(descriptor, &stat) == nil {
		device = getDevice(&stat)
	}
	d.recordTrust(name, device, func() (bool, bool) { return d.isTrusted(descriptor), true })
	return device
}

// recordFileTrust takes a file that has another device than its directory, as a bind mount does.
func (d *Directory) recordFileTrust(batch *statBatch, base string, device uint64) {
	d.recordTrust(batch.parentName+base, device, func() (bool, bool) {
		descriptor, err := d.system.Open(batch.parent, base, unix.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil {
			return false, false
		}
		defer func() { _ = d.system.Close(descriptor) }() // It is read-only.
		return d.isTrusted(descriptor), true
	})
}
