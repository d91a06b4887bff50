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

	"shardwalk/internal/inventory"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/mirror/storage"
)

// Bucket implements storage.Destination.
type Bucket struct {
	// HasOpaqueETags means that no ETag of the store is an MD5, whatever it looks like.
	HasOpaqueETags bool
	// CreatesOnly makes a write fail with storage.ErrExists instead of replacing an object.
	CreatesOnly bool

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

// GetLocation returns the bucket, and a prefix that is empty or ends in a slash.
func (b *Bucket) GetLocation() inventory.Location { return b.location.Location }

// FetchRecoveryID returns blockapi.Report.RecoveryID, or zero for a store without the block API.
func (b *Bucket) FetchRecoveryID(ctx context.Context) (uint64, error) {
	if b.id == 0 {
		return 0, nil
	}
	report, err := blockclient.New(b.location.Endpoints).FetchReport(ctx, b.location.Bucket, nil)
	if err != nil {
		return 0, fmt.Errorf("ask whether %s has been restored or recovered: %w", b, err)
	}
	return report.RecoveryID, nil
}

// IsDirectory returns false.
func (b *Bucket) IsDirectory() bool { return false }

// HasOnlyMD5ETags is true for a store with the block API. Another store may encrypt objects, which no listing shows.
func (b *Bucket) HasOnlyMD5ETags() bool { return b.id != 0 && !b.HasOpaqueETags }

// HasBlockAPI implements storage.Side.
func (b *Bucket) HasBlockAPI() bool { return b.id != 0 }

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

type listing struct{ *inventory.Source }

// SortListings makes later listings accept a store that has given inventory.ErrUnordered.
func (b *Bucket) SortListings() { b.location.SortsPages = true }

// NewListing implements storage.Side.
func (b *Bucket) NewListing(tracksChanges bool) storage.Listing {
	source := b.location
	source.TracksChanges, source.KeepsListedEntries = tracksChanges, tracksChanges
	return listing{&source}
}

func (l listing) GetEnd() storage.ListingEnd {
	end := l.GetPassEnd()
	result := storage.ListingEnd{IsExact: end.IsExact, InexactReason: end.Reason, Changes: end.Changes(), Close: end.Close}
	if listed := end.NewListedCursor(); listed != nil {
		result.FindListedEntry = listed.FindEntry
	}
	return result
}
