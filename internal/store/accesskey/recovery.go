package accesskey

import (
	"slices"
	"strings"

	"shardwalk/internal/record"
)

// disabledSuffix follows the id in the name of the record that disables a key until its next rotation.
const disabledSuffix = "/disabled"

// NewDisablingKey returns the key of the record that disables an access key. Any value will do. The recovery of the
// keys' set writes it, because the lost disks may have held the only record of a revocation or a rotation.
func NewDisablingKey(id string) record.Key {
	return record.NewKey(record.SpaceAccessKey, 0, id+disabledSuffix)
}

// SelectIDs returns, in order, the ids of the access keys that the live records with the given names do not revoke,
// and those of them that they disable.
func SelectIDs[Value any](records map[string]Value) (unrevoked, disabled []string) {
	for id := range records {
		if _, isRevoked := records[id+revocationSuffix]; isRevoked || strings.Contains(id, "/") {
			continue
		}
		unrevoked = append(unrevoked, id)
		if _, isDisabled := records[id+disabledSuffix]; isDisabled {
			disabled = append(disabled, id)
		}
	}
	slices.Sort(unrevoked)
	slices.Sort(disabled)
	return unrevoked, disabled
}
