package keyspace

import (
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// LinkNode is a value of Link: the hard links between the shard files of one write and those of others.
type LinkNode struct {
	// Key and Files are empty unless the write has linked files itself.
	Key   record.Key
	Files []diskapi.FileLink
	// Targets are the writes that have linked a file of this one.
	Targets []record.WriteID
}

// Encode omits the write id of each File, and that of a Source which equals the one before.
func (n *LinkNode) Encode() []byte {
	value := AppendNumbers(AppendField(nil, n.Key), uint64(len(n.Targets)))
	for _, target := range n.Targets {
		value = append(value, target[:]...)
	}
	for position, link := range n.Files {
		sourceID := link.Source.WriteID[:]
		if position > 0 && link.Source.WriteID == n.Files[position-1].Source.WriteID {
			sourceID = nil
		}
		value = AppendField(AppendNumbers(value, uint64(link.File.Index), uint64(link.Source.Index)), sourceID)
	}
	return value
}

// DecodeLinkNode decodes the value of Link for the write id. An empty value gives the zero LinkNode.
func DecodeLinkNode(id record.WriteID, value []byte) (node LinkNode, _ error) {
	if len(value) == 0 {
		return node, nil
	}
	reader := Reader{Remaining: value}
	node.Key = record.Key(reader.ReadField())
	for count := reader.ReadNumber(); count > 0 && reader.Err == nil; count-- {
		var target record.WriteID
		copy(target[:], reader.ReadBytes(uint64(len(target))))
		node.Targets = append(node.Targets, target)
	}
	for link := (diskapi.FileLink{File: diskapi.SegmentID{WriteID: id}}); reader.HasMore(); node.Files = append(node.Files, link) {
		link.File.Index, link.Source.Index = uint32(reader.ReadNumber()), uint32(reader.ReadNumber())
		copy(link.Source.WriteID[:], reader.ReadField())
	}
	return node, reader.Err
}

// ListSources returns the writes whose files this one has linked.
func (n *LinkNode) ListSources() (sources []record.WriteID) {
	isListed := map[record.WriteID]bool{}
	for _, link := range n.Files {
		if id := link.Source.WriteID; !isListed[id] {
			sources, isListed[id] = append(sources, id), true
		}
	}
	return sources
}
