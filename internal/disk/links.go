package disk

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// An archival, a promotion, a completion and a reproposal link shard files, unread, into a write with another id, and
// mostly another key. The batch of such a prepare therefore records the links in keyspace.Link, where they outlive the
// source. Whatever is known or still to be found out about the source's files can then follow them (I18).

const (
	// linkOverhead is about what one linked file adds to a journal entry.
	linkOverhead = 64
	// pruneBatchCount keeps the journal entry of one PruneLinks below smallBatchSize.
	pruneBatchCount = 128
)

// linkPruning lets a pass on another node suspend PruneLinks, and find out whether it was suspended throughout.
type linkPruning struct {
	mutex        sync.Mutex // Guards the fields below.
	retentionEnd time.Time
	pruneCount   uint64
}

// extendRetention suspends the pruning for diskapi.LinkRetention, and returns pruneCount.
func (p *linkPruning) extendRetention() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.retentionEnd = time.Now().Add(diskapi.LinkRetention)
	return p.pruneCount
}

// admitPrune reports whether a link may be deleted now.
func (p *linkPruning) admitPrune() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.retentionEnd) {
		return false
	}
	p.pruneCount++
	return true
}

// newLinkNode returns the node of a prepare, without targets.
func newLinkNode(request *diskapi.PrepareRequest) keyspace.LinkNode {
	node := keyspace.LinkNode{Key: request.Key}
	for _, segment := range request.Segments {
		if segment.LinkFrom != nil {
			node.Files = append(node.Files, diskapi.FileLink{File: diskapi.SegmentID{WriteID: request.WriteID, Index: segment.Index}, Source: *segment.LinkFrom})
		}
	}
	return node
}

func (b *batch) getLinkNode(id record.WriteID) (keyspace.LinkNode, error) {
	value, err := b.get(b.encodeWriteID(keyspace.Link, id))
	node, decodeErr := keyspace.DecodeLinkNode(id, value)
	return node, errors.Join(err, decodeErr)
}

// hasAnyEntry reports whether space has an entry for one of ids.
func (b *batch) hasAnyEntry(space keyspace.Prefix, ids ...record.WriteID) (bool, error) {
	for _, id := range ids {
		if value, err := b.get(b.encodeWriteID(space, id)); value != nil || err != nil {
			return value != nil, err
		}
	}
	return false, nil
}

// addUntrustedLinks adds to missingSegments the files of linked that no longer count as whole, although they did when they
// were linked. Their source has been marked as missing since, or has been dropped, and a check may have failed to follow
// it because the link was not recorded yet. checkCount is view.linkCheckCount before the first link.
func (b *batch) addUntrustedLinks(missingSegments []uint32, linked *keyspace.LinkNode, checkCount uint64) ([]uint32, error) {
	if b.linkCheckCount == checkCount {
		return missingSegments, nil
	}
	isTrusted := map[record.WriteID]bool{}
	for _, source := range linked.ListSources() {
		isListed, listErr := b.hasAnyEntry(keyspace.Segments, source)
		isMissing, err := b.isPayloadMissing(source)
		if err = errors.Join(listErr, err); err != nil {
			return nil, err
		}
		isTrusted[source] = isListed && !isMissing && !b.prepares[source].lacksSegments
	}
	for _, link := range linked.Files {
		if !isTrusted[link.Source.WriteID] {
			missingSegments = append(missingSegments, link.File.Index)
		}
	}
	slices.Sort(missingSegments)
	return slices.Compact(missingSegments), nil
}

// recordLinks stores the links of the write id, also those that have failed: a rebuild during a move needs their sources.
// It keeps the earlier links of id, because a rebuild links a twin, which the old disks may lack.
func (b *batch) recordLinks(id record.WriteID, linked keyspace.LinkNode) error {
	previous, err := b.getLinkNode(id)
	if err != nil {
		return err
	}
	isStored := map[diskapi.FileLink]bool{}
	for _, link := range previous.Files {
		isStored[link] = true
	}
	addedLinks := slices.DeleteFunc(slices.Clone(linked.Files), func(link diskapi.FileLink) bool { return isStored[link] })
	merged := keyspace.LinkNode{Key: linked.Key, Files: slices.Concat(previous.Files, addedLinks), Targets: previous.Targets}
	b.setTracked(b.encodeWriteID(keyspace.Link, id), merged.Encode())
	for _, sourceID := range linked.ListSources() {
		source, err := b.getLinkNode(sourceID)
		targets := []record.WriteID{id}
		for index := 0; index < len(source.Targets) && err == nil; index++ {
			var isRecorded bool
			if isRecorded, err = b.hasAnyEntry(keyspace.Link, source.Targets[index]); isRecorded && source.Targets[index] != id {
				targets = append(targets, source.Targets[index])
			}
		}
		if err != nil {
			return err
		}
		source.Targets = targets
		b.setTracked(b.encodeWriteID(keyspace.Link, sourceID), source.Encode())
	}
	return nil
}

// markLinksMissing applies markPayloadMissing to each write that has linked a file of source, directly or through others.
func (b *batch) markLinksMissing(source record.WriteID) error {
	isVisited := map[record.WriteID]bool{source: true}
	for pending := []record.WriteID{source}; len(pending) > 0; pending = pending[1:] {
		node, err := b.getLinkNode(pending[0])
		if err == nil && pending[0] != source && node.Key != "" {
			_, err = b.markPayloadMissing(node.Key, pending[0])
		}
		if err != nil {
			return err
		}
		for _, target := range node.Targets {
			if !isVisited[target] {
				pending, isVisited[target] = append(pending, target), true
			}
		}
	}
	return nil
}

// readLinkNodes calls visit with the node of each of ids, which is zero if there is none.
func (d *Disk) readLinkNodes(ids []record.WriteID, visit func(record.WriteID, *keyspace.LinkNode)) error {
	return d.readIndex(keyspace.NewLookupOptions(), func(index reader) error {
		for _, id := range ids {
			value, err := keyspace.LookUp(index.Iterator, keyspace.Link.EncodeWriteID(id))
			node, decodeErr := keyspace.DecodeLinkNode(id, value)
			if err = errors.Join(err, decodeErr); err != nil {
				return err
			}
			visit(id, &node)
		}
		return nil
	})
}

// isLinkSource reports whether another write may have linked a file of the write id.
func (d *Disk) isLinkSource(id record.WriteID) (hasTargets bool) {
	// An error has taken the disk offline.
	_ = d.readLinkNodes([]record.WriteID{id}, func(_ record.WriteID, node *keyspace.LinkNode) { hasTargets = len(node.Targets) > 0 })
	return hasTargets
}

// listLinkIDs returns up to limit write ids above after that have a node, and the highest that has one. next is zero after the last page.
func (d *Disk) listLinkIDs(after record.WriteID, limit int) (ids []record.WriteID, next, last record.WriteID, err error) {
	err = d.readIndex(keyspace.Link.GetBounds(), func(index reader) error {
		if index.Last() {
			last = record.WriteID(index.Key()[1:])
		}
		for valid := index.SeekGE(append(keyspace.Link.EncodeWriteID(after), 0)); valid && len(ids) < limit; valid = index.Next() {
			ids = append(ids, record.WriteID(index.Key()[1:]))
		}
		return nil
	})
	if len(ids) > 0 && ids[len(ids)-1] != last {
		next = ids[len(ids)-1]
	}
	return ids, next, last, err
}

func (d *Disk) listLinks(request *diskapi.LinksRequest) (*diskapi.LinksReply, error) {
	reply := new(diskapi.LinksReply)
	// addUntrustedLinks covers the prepares that follow this mutation. A disk that refuses it for lack of space refuses them too.
	_, err := d.mutate(context.Background(), func(b *batch) error {
		b.linkCheckCount++
		return nil
	})
	if err != nil && !errors.Is(err, diskapi.ErrFull) {
		return nil, err
	}
	var ids []record.WriteID
	if len(request.Sources) == 0 {
		ids, reply.Next, reply.Last, err = d.listLinkIDs(request.After, request.Limit)
	} else {
		err = d.readLinkNodes(request.Sources, func(_ record.WriteID, node *keyspace.LinkNode) { ids = append(ids, node.Targets...) })
	}
	if err != nil {
		return nil, err
	}
	isListed := map[record.WriteID]bool{}
	return reply, d.readLinkNodes(ids, func(id record.WriteID, node *keyspace.LinkNode) {
		if node.Key != "" && !isListed[id] && !isHidden(d, d.view.Load(), node.Key) {
			reply.Writes, isListed[id] = append(reply.Writes, diskapi.LinkedWrite{WriteID: id, Key: node.Key}), true
		}
	})
}

func (d *Disk) retainLinks(*diskapi.DiskRequest) (*diskapi.RetainLinksReply, error) {
	return &diskapi.RetainLinksReply{PruneCount: d.linkPruning.extendRetention()}, nil
}

func (d *Disk) readLinkSources(request *diskapi.LinkSourcesRequest) (*diskapi.LinkSourcesReply, error) {
	reply := new(diskapi.LinkSourcesReply)
	return reply, d.readLinkNodes(request.WriteIDs, func(_ record.WriteID, node *keyspace.LinkNode) { reply.Links = append(reply.Links, node.Files...) })
}

// PruneLinks deletes the obsolete links among the next write ids above after, and returns where the next call continues, or zero.
// The caller must have no check or pass in progress that may have to follow a dropped payload.
func (h *Host) PruneLinks(ctx context.Context, id layout.DiskID, after record.WriteID) (next record.WriteID, _ error) {
	d, err := h.GetDisk(id)
	if err != nil {
		return next, err
	}
	ids, next, _, err := d.listLinkIDs(after, pruneBatchCount)
	if err != nil || len(ids) == 0 {
		return next, err
	}
	_, err = d.waitForMutation(ctx, 0, func(b *batch) error {
		for _, writeID := range ids {
			if isNeeded, err := b.isLinkNodeNeeded(writeID); err != nil {
				return err
			} else if !isNeeded && d.linkPruning.admitPrune() {
				b.setTracked(b.encodeWriteID(keyspace.Link, writeID), nil)
			}
		}
		return nil
	})
	return next, err
}

// isLinkNodeNeeded reports whether the node of the write id may be on a path between two writes that have files. A read
// can find damage in the first for as long as it has them, and the last shares that damage.
func (b *batch) isLinkNodeNeeded(id record.WriteID) (bool, error) {
	node, nodeErr := b.getLinkNode(id)
	hasSource, sourceErr := b.hasAnyEntry(keyspace.Link, node.ListSources()...)
	hasTarget, targetErr := b.hasAnyEntry(keyspace.Link, node.Targets...)
	hasFiles, filesErr := b.hasShardFiles(id)
	err := errors.Join(nodeErr, sourceErr, targetErr, filesErr)
	// The nodes of a cycle are each other's sources and targets, so their neighbors prove nothing. Every cycle has a
	// node with a source of a higher id, and only such a node pays for a traversal.
	hasHigherSource := slices.ContainsFunc(node.ListSources(), func(source record.WriteID) bool { return bytes.Compare(source[:], id[:]) > 0 })
	if err == nil && hasSource && hasTarget && hasHigherSource {
		return b.isOnPathBetweenFiles(id)
	}
	return hasSource && hasTarget || hasFiles && (hasSource || hasTarget), err
}

func (b *batch) hasShardFiles(id record.WriteID) (bool, error) {
	isListed, err := b.hasAnyEntry(keyspace.Segments, id)
	return isListed || b.disk.shards.IsCandidate(id), err
}

// isOnPathBetweenFiles reports whether links lead from a write that has files, through the write id, to another that has files.
func (b *batch) isOnPathBetweenFiles(id record.WriteID) (bool, error) {
	sources, sourceErr := b.findReachableWritesWithFiles(id, (*keyspace.LinkNode).ListSources)
	targets, targetErr := b.findReachableWritesWithFiles(id, func(node *keyspace.LinkNode) []record.WriteID { return node.Targets })
	hasBothEnds := len(sources) > 0 && len(targets) > 0
	maps.Copy(sources, targets)
	return hasBothEnds && len(sources) > 1, errors.Join(sourceErr, targetErr)
}

// findReachableWritesWithFiles returns the writes that have files, among start and those that listNeighbors leads to from it.
func (b *batch) findReachableWritesWithFiles(start record.WriteID, listNeighbors func(*keyspace.LinkNode) []record.WriteID) (map[record.WriteID]bool, error) {
	found, isVisited := map[record.WriteID]bool{}, map[record.WriteID]bool{start: true}
	for pending := []record.WriteID{start}; len(pending) > 0; pending = pending[1:] {
		node, nodeErr := b.getLinkNode(pending[0])
		hasFiles, filesErr := b.hasShardFiles(pending[0])
		if err := errors.Join(nodeErr, filesErr); err != nil {
			return found, err
		} else if hasFiles {
			found[pending[0]] = true
		}
		for _, neighbor := range listNeighbors(&node) {
			if !isVisited[neighbor] {
				pending, isVisited[neighbor] = append(pending, neighbor), true
			}
		}
	}
	return found, nil
}
