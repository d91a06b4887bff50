// Package bucket is the side of a sync that is a prefix of a bucket, on any S3 store.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/listing/inventory"
	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client"
)

// Bucket implements storage.Destination.
type Bucket struct {
	// HasOpaqueETags means that no ETag of the store is an MD5, whatever it looks like.
	HasOpaqueETags bool

	// location's prefix is empty or ends in a slash. It is the template of the listings.
	location inventory.Source
	// id is zero on a store without the block API.
	id uint64
	// activeCounts has the requests in progress for each endpoint.
	activeCounts []atomic.Int32
	callCount    atomic.Uint64
	// journal, unless it is nil, has a file for each open upload.
	journal *os.Root
}

// Open checks that the bucket of location can be listed, and takes its prefix for a directory.
func Open(ctx context.Context, location inventory.Source) (*Bucket, error) {
	if location.Prefix != "" && !strings.HasSuffix(location.Prefix, "/") {
		location.Prefix += "/"
	}
	bucket := &Bucket{location: location, activeCounts: make([]atomic.Int32, len(location.Endpoints.Clients))}
	pass, err := blockclient.New(location.Endpoints).OpenPass(ctx, location.Bucket, location.Prefix)
	if err == nil {
		bucket.id = uint64(pass.GetBucketID())
	} else if !errors.Is(err, blockclient.ErrUnsupported) {
		return nil, fmt.Errorf("list %s: %w", bucket, err)
	}
	return bucket, nil
}

func (b *Bucket) String() string { return b.location.String() }

// IsDirectory returns false.
func (b *Bucket) IsDirectory() bool { return false }

func (b *Bucket) getEndpointURLs() (urls []string) {
	for _, client := range b.location.Endpoints.Clients {
		urls = append(urls, client.Endpoint())
	}
	return urls
}

// GetIdentity returns a text that differs for each location, and for each creation of a bucket that has an id.
func (b *Bucket) GetIdentity() string {
	if b.id != 0 {
		return fmt.Sprintf("%s with the id %d", b, b.id)
	}
	return fmt.Sprintf("%s at %s", b, slices.Min(b.getEndpointURLs()))
}

func (b *Bucket) sharesEndpoint(other *Bucket) bool {
	otherURLs := other.getEndpointURLs()
	return slices.ContainsFunc(b.getEndpointURLs(), func(url string) bool { return slices.Contains(otherURLs, url) })
}

// Overlaps reports whether a key can belong to both locations.
func (b *Bucket) Overlaps(ctx context.Context, other *Bucket) (bool, error) {
	inner, outer := b.location.Prefix, other.location.Prefix
	if len(inner) < len(outer) {
		inner, outer = outer, inner
	}
	switch {
	case !strings.HasPrefix(inner, outer) || b.location.Bucket != other.location.Bucket:
		return false, nil
	case b.id != 0 && other.id != 0:
		return b.id == other.id, nil
	case b.sharesEndpoint(other) || inner == outer:
		return b.sharesEndpoint(other), nil
	}
	// Two URLs may name one store. A sync between equal prefixes of it changes nothing, but one between nested prefixes does.
	ownSample, err := b.fetchSample(ctx, inner)
	if err != nil {
		return false, err
	}
	otherSample, err := other.fetchSample(ctx, inner)
	return ownSample != "" && ownSample == otherSample, err
}

// fetchSample describes the first objects under prefix, with their times.
func (b *Bucket) fetchSample(ctx context.Context, prefix string) (sample string, err error) {
	const sampleSize = 10
	err = b.location.Endpoints.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
		page, err := client.ListObjects(ctx, s3client.ListRequest{Bucket: b.location.Bucket, Prefix: prefix, MaxKeys: sampleSize, EncodeURL: true})
		if err == nil && len(page.Objects) > 0 {
			sample = fmt.Sprint(page.Objects)
		}
		return err
	})
	return sample, err
}

type listing struct{ *inventory.Source }

// NewListing implements storage.Side.
func (b *Bucket) NewListing(tracksChanges bool) storage.Listing {
	source := b.location
	source.TracksChanges = tracksChanges
	return listing{&source}
}

func (l listing) GetEnd() storage.ListingEnd {
	end := l.GetPassEnd()
	return storage.ListingEnd{IsExact: end.IsExact, Changes: end.Changes(), Close: end.Close}
}
