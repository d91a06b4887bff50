package record

import "shardwalk/internal/cluster/layout"

// Sampler selects the object keys from which block boundaries and split points are chosen: those in the
// bucket's home set whose hash is under a threshold.
type Sampler struct {
	Layout *layout.Layout
}

// LocateHomeSet returns the set that holds a bucket's listing marker and samples.
func LocateHomeSet(cluster *layout.Layout, bucket BucketID) layout.SetIndex {
	return cluster.LocateSet(uint64(bucket), "")
}

// LocateObject returns the set that holds an object, its multipart uploads and their parts.
func LocateObject(cluster *layout.Layout, bucket BucketID, name string) layout.SetIndex {
	return cluster.LocateSet(uint64(bucket), name)
}

// Rank returns the part of a key's hash that placement does not use.
func (s Sampler) Rank(key Key) uint32 {
	return uint32(s.Layout.HashName(uint64(key.Bucket()), key.Name()) >> 32)
}

// IsSampled reports whether the disks of set keep key in their sample index.
func (s Sampler) IsSampled(set layout.SetIndex, key Key) bool {
	return key.Space() == SpaceObject && set == LocateHomeSet(s.Layout, key.Bucket()) &&
		uint64(s.Rank(key))*uint64(s.Layout.SampleSpacing())>>32 < uint64(s.Layout.SetCount())
}
