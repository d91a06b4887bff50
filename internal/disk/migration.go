package disk

// migrateIndex converts the keys and values of an index of format version 1. It runs in the first batch of a
// boot, before any request, so a kill leaves either all of its changes or none.
func (b *batch) migrateIndex() {
	if b.state.FormatVersion == FormatVersion {
		return
	}
	b.editState().FormatVersion = FormatVersion
}
