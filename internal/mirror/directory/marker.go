package directory

import (
	"errors"

	"shardwalk/internal/mirror/storage"
)

// markerAttribute tells the copy of an empty object "a/" from a directory that only holds "a/b". It moves with the
// directory, and survives the removal of the state.
const markerAttribute = "user.shardwalk.marker"

// getDirectoryETag takes a file system that fails to read attributes for one that has none.
func (d *Directory) getDirectoryETag(descriptor int) string {
	switch isMarker, err := d.system.GetAttribute(descriptor, markerAttribute); {
	case err != nil:
		return ""
	case isMarker:
		return storage.ETagOfMarker
	}
	return storage.ETagOfPlainDirectory
}

func (d *Directory) setMarker(descriptor int, name string) error {
	if err := d.system.SetAttribute(descriptor, markerAttribute, true); !errors.Is(err, errors.ErrUnsupported) {
		return d.wrapError("set "+markerAttribute+" on", name, err)
	}
	return nil
}

// removeMarker returns notEmptyErr, the failure to remove the directory base in parent, unless that is a marker.
func (d *Directory) removeMarker(parent int, base string, notEmptyErr error) error {
	descriptor, err := d.openDirectory(parent, base)
	if err != nil {
		return err
	}
	defer d.closeDirectory(descriptor)
	if d.getDirectoryETag(descriptor) != storage.ETagOfMarker {
		return notEmptyErr
	}
	return d.system.SetAttribute(descriptor, markerAttribute, false)
}
