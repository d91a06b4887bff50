package record

// A promotion or a failed write leaves a version in two records, its twins: the key's head, and a hidden entry.

// GetHeadKey returns the key of the head that an entry belongs to, or "" for any other key.
func GetHeadKey(key Key) Key {
	if name, _, isEntry := ParseEntryName(key.Name()); isEntry && key.Space() == SpaceObject {
		return NewKey(SpaceObject, GetEntryBucket(key.Bucket()), name)
	}
	return ""
}

// ListTwinKeys returns the other keys that may hold the version which key holds with summary. A twin has the same summary.
func ListTwinKeys(key Key, summary *Summary) []Key {
	if key.Space() != SpaceObject {
		return nil
	} else if head := GetHeadKey(key); head != "" {
		return []Key{head}
	}
	return []Key{GetEntryKey(key, GetVersionID(summary, 0)), GetEntryKey(key, VersionID{})}
}
