package record

// Promise is a disk's commitment to a rewrite that skips counters, or to a conditional write: the disk confirms no version of the key that the
// write would replace, except its source. To confirm a version is to count toward its acknowledgement, or toward a
// read or listing that returns it. docs/design/write-order.md has the protocol.
//
// A promise is stored as the version of a tombstone under GetPromiseKey, so catch-up, healing and moves carry it, and
// the purge that decides the write removes it. Counter is that of the write. WriteID is that of its source or,
// for a reproposal, whose source is not confirmed, its own. The zero value excludes nothing.
type Promise Version

// GetCutoff returns the highest counter for which the disk makes no further promise. Copies of one source may share a counter, and reproposals may not.
func (p Promise) GetCutoff() uint64 {
	if p.Counter == 0 || IsReproposalCounter(p.Counter) {
		return p.Counter
	}
	return p.Counter - 1
}

// Excludes reports whether version, which is zero for an absent key, must not be confirmed.
func (p Promise) Excludes(version Version) bool {
	return version.Counter < p.Counter && version.WriteID != p.WriteID
}

// GetPromiseKey returns the key of the promise of an object's key.
func GetPromiseKey(objectKey Key) Key { return Key(SpacePromise) + objectKey[1:] }

// GetPromisedKey is the inverse of GetPromiseKey.
func GetPromisedKey(promiseKey Key) Key { return Key(SpaceObject) + promiseKey[1:] }
