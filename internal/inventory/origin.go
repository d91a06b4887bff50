package inventory

import (
	"fmt"
	"slices"
)

// bucketOrigin tells apart buckets of one name: those of two stores, and a bucket from its successor.
// It is zero in a scope record of version 1.
type bucketOrigin struct {
	// BucketID is random for each creation of a bucket. Only the block API reveals it.
	BucketID uint64 `json:"bucket_id,string,omitzero"`
	// Endpoints identify the store if BucketID is unknown.
	Endpoints []string `json:"endpoints,omitempty"`
}

// isProvenEqual and isProvenDifferent are both false if the origins cannot be compared.
func (o bucketOrigin) isProvenEqual(other bucketOrigin) bool {
	if o.BucketID != 0 {
		return o.BucketID == other.BucketID
	}
	return slices.ContainsFunc(o.Endpoints, func(endpoint string) bool { return slices.Contains(other.Endpoints, endpoint) })
}

func (o bucketOrigin) isProvenDifferent(other bucketOrigin) bool {
	return o.BucketID != 0 && other.BucketID != 0 && o.BucketID != other.BucketID
}

func (o bucketOrigin) formatDescription() string {
	if o.BucketID != 0 {
		return fmt.Sprintf("the bucket with id %d", o.BucketID)
	}
	return fmt.Sprintf("the bucket at %q", o.Endpoints[:min(len(o.Endpoints), 1)])
}

// getEndpointOrigin returns the origin of a source without the block API.
func (s *Source) getEndpointOrigin() (origin bucketOrigin) {
	for _, client := range s.Endpoints.Clients {
		origin.Endpoints = append(origin.Endpoints, client.Endpoint())
	}
	return origin
}

// setOrigin runs before a scan delivers its first key.
func (s *Source) setOrigin(origin bucketOrigin) error {
	if s.resumed != nil && !s.resumed.isProvenEqual(origin) {
		return fmt.Errorf("%w: it names %s, and this is %s; start again without --resume", errOtherOrigin, s.resumed.formatDescription(), origin.formatDescription())
	}
	s.origin = origin
	return nil
}
