package directory

import "shardwalk/internal/mirror/storage"

// markerAttribute tells the copy of an empty object "a/" from a directory that only holds "a/b". It moves with the
// directory, and survives the removal of the state.
const markerAttribute = "user.shardwalk.marker"

// supportAttribute is on OwnName if this destination can keep markers. A mount may read attributes, but refuse to write them.
const supportAttribute = "user.shardwalk.keeps-markers"

// accessSupportAttribute tries to set it if isWriter, and reports whether it is set.
func (d *Directory) accessSupportAttribute(isWriter bool) bool {
	descriptor, err := d.openDirectory(d.top, OwnName)
	if err != nil {
		return false
	}
	defer d.closeDirectory(descriptor)
	if isSet, _ := d.system.GetAttribute(descriptor, supportAttribute); isSet || !isWriter {
		return isSet
	}
	return d.system.SetAttribute(descriptor, supportAttribute, true) == nil && d.accessSupportAttribute(false)
}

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
	if !d.keepsMarkers {
		return nil
	}
	return d.wrapError("set "+markerAttribute+" on", name, d.system.SetAttribute(descriptor, markerAttribute, true))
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
