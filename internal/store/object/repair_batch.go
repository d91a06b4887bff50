package object

import (
	"context"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/walk"
)

// PayloadCopies has, by disk index, what the disks of a set returned of one payload, or nil. The copies are not verified.
type PayloadCopies = []*diskapi.Payload

// FetchPayloads reads small payloads for their rebuilds on target, with one call to each of the set's other disks. It
// waits for as many disks as a small object needs, and never for the last P (I7). The result, one for each of writeIDs,
// affects only speed: RebuildPayload fetches whatever is lacking.
func (s *Store) FetchPayloads(ctx context.Context, target layout.DiskID, writeIDs []record.WriteID) []PayloadCopies {
	type result struct {
		disk  layout.DiskIndex
		reply *diskapi.ReadPayloadHeadersReply
		err   error
	}
	sources := s.layout.AllDisks().Without(target.Index)
	results := make(chan result, sources.Count())
	for index := range sources.All() {
		request := &diskapi.ReadPayloadHeadersRequest{Disk: layout.DiskID{Set: target.Set, Index: index}, WriteIDs: writeIDs, IncludesShards: true}
		diskapi.ReadPayloadHeaders.Start(s.client.Transport, s.layout.GetNode(request.Disk), request, func(reply *diskapi.ReadPayloadHeadersReply, err error) {
			results <- result{index, reply, err}
		})
	}
	copies := make([]PayloadCopies, len(writeIDs))
	for position := range copies {
		copies[position] = make(PayloadCopies, s.layout.SetSize())
	}
	missingCount := s.layout.SetSize() - 2*s.layout.Parity()
	for pendingCount := s.layout.Quorum() - 1; pendingCount > 0 && missingCount > 0; pendingCount-- {
		select {
		case received := <-results:
			// A disk that is being rebuilt too has few of the payloads.
			if received.err == nil && 2*addCopies(copies, received.disk, received.reply) > len(copies) {
				missingCount--
			}
		case <-ctx.Done():
			return copies
		}
	}
	return copies
}

// fetchHeader tries to get the header of a payload without inline shards from one disk other than targets, which saves
// a call to each of the others.
func (p *payload) fetchHeader(ctx context.Context, targets layout.DiskMask) {
	ctx, cancel := context.WithTimeout(ctx, firstFetchTimeout)
	defer cancel()
	if headers := p.store.fetchHeaders(ctx, p.set, targets, []walk.Entry{{Record: p.stored}}); len(headers) == 1 {
		header, err := decodeHeader(headers[0], &p.stored, p.store.layout.SetSize())
		if err == nil && header.inlineDataShards == 0 {
			p.header, p.hasHeader = header, true
		}
	}
}

func addCopies(copies []PayloadCopies, disk layout.DiskIndex, reply *diskapi.ReadPayloadHeadersReply) (addedCount int) {
	for position := range min(len(copies), len(reply.Headers), len(reply.Shards)) {
		if header := reply.Headers[position]; len(header) > 0 {
			copies[position][disk] = &diskapi.Payload{Header: header, Shard: reply.Shards[position]}
			addedCount++
		}
	}
	return addedCount
}
