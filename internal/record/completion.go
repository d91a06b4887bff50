package record

import "encoding/binary"

// completionSuffixSize covers a counter, and the part of a write id that the retry of a commit keeps.
const completionSuffixSize = 8 + 8

// GetCompletionKey returns the key of the completion marker of a multipart object's version. A disk stores that marker
// in the step in which it accepts the version, so it shows that the upload may have taken effect, whatever has replaced the object since.
func GetCompletionKey(objectKey Key, version Version) Key {
	return Key(SpaceCompletion) + objectKey[1:] + Key(append(binary.BigEndian.AppendUint64(nil, version.Counter), version.WriteID[:8]...))
}
