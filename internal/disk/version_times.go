package disk

import (
	"github.com/cockroachdb/pebble/v2"

	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// readNewestVersionMillis returns diskapi.InspectKeyReply.NewestVersionMillis for the key head.
func (d *Disk) readNewestVersionMillis(head record.Key) (newestMillis int64, err error) {
	entryPrefix := record.GetEntryPrefix(head)
	err = d.readIndex(&pebble.IterOptions{}, func(index reader) error {
		for _, prefix := range []record.Key{record.GetRetiredIDKey(entryPrefix), entryPrefix} {
			index.SetBounds(keyspace.Record.EncodeKey(prefix), keyspace.Record.EncodeKey(record.PrefixEnd(prefix)))
			if index.First() {
				_, id, _ := record.ParseEntryName(record.Key(index.Key()[1:]).Name())
				newestMillis = max(newestMillis, id.Millis)
			} else if err := index.Error(); err != nil {
				return err
			}
		}
		return nil
	})
	return newestMillis, err
}
