package disk

import "shardwalk/internal/record"

// markCompletion stores the marker of record.GetCompletionKey if incoming completes a multipart upload. The end of the
// upload deletes it under a higher version, which is purged only once the floor has passed incoming too.
func (b *batch) markCompletion(key record.Key, incoming *record.Record) error {
	version := incoming.Version
	if incoming.PartCount == 0 || key.Space() != record.SpaceObject || version.Counter <= b.state.Floor || record.IsReproposalCounter(version.Counter) ||
		record.IsEntryName(key.Name()) {
		return nil
	}
	return b.storeIfNewer(record.GetCompletionKey(key, version), record.Record{Kind: record.KindValue, Version: version})
}
