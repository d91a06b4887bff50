package record

import "shardwalk/internal/cluster/layout"

// Sampler selects the object keys from which block boundaries and split points are chosen: those in the
// bucket's initial home set whose hash is under a threshold.
type Sampler struct {
	Layout *layout.Layout
}

// LocateHomeSet returns the set that holds a bucket's listing marker.
func LocateHomeSet(cluster *layout.Layout, bucket BucketID) layout.SetIndex {
	return cluster.LocateSet(uint64(bucket), "")
}

// LocateObject returns the set that holds an object, its entries, its multipart uploads and their parts. name may be that of an entry.
func LocateObject(cluster *layout.Layout, bucket BucketID, name string) layout.SetIndex {
	bucket, name = getHead(bucket, name)
	return cluster.LocateSet(uint64(bucket), name)
}

// Rank returns the part of a key's hash that placement does not use.
func (s Sampler) Rank(key Key) uint32 {
	return uint32(s.Layout.HashName(uint64(key.Bucket()), key.Name()) >> 32)
}

// LocateInitialHomeSet returns the bucket's home set in table version 0. Its descendants hold the samples.
func (s Sampler) LocateInitialHomeSet(bucket BucketID) layout.SetIndex {
	return s.Layout.GetInitialPlacement().LocateHash(uint32(s.Layout.HashName(uint64(bucket), "")))
}

// IsSampled reports whether the disks that store key keep it in their sample index. No move changes the answer.
func (s Sampler) IsSampled(key Key) bool {
	if key.Space() != SpaceObject {
		return false
	}
	initial := s.Layout.GetInitialPlacement()
	if uint64(s.Rank(key))*uint64(s.Layout.SampleSpacing())>>32 >= uint64(initial.SetCount()) {
		return false
	}
	hash, _ := HashKey(s.Layout, key)
	return initial.LocateHash(hash) == s.LocateInitialHomeSet(key.Bucket())
}
