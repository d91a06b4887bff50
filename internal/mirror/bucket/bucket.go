// Package bucket is the side of a sync that is a prefix of a bucket, on any S3 store.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"shardwalk/internal/inventory"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client"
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
	// The inner prefix may be empty so far, and an access key may be confined to it.
	for _, prefix := range []string{inner, outer} {
		ownSample, ownErr := b.fetchSample(ctx, prefix)
		otherSample, otherErr := other.fetchSample(ctx, prefix)
		if err := cmp.Or(ownErr, otherErr); err != nil && s3client.GetStatusCode(err) != http.StatusForbidden {
			return false, err
		}
		// One common object suffices, because others may be written between the requests.
		if slices.ContainsFunc(ownSample, func(object string) bool { return slices.Contains(otherSample, object) }) {
			return true, nil
		}
	}
	return false, nil
}

// fetchSample describes each of the first objects under prefix, with its time.
func (b *Bucket) fetchSample(ctx context.Context, prefix string) (sample []string, err error) {
	const sampleSize = 100
	err = b.location.Endpoints.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
		page, err := client.ListObjects(ctx, s3client.ListRequest{Bucket: b.location.Bucket, Prefix: prefix, MaxKeys: sampleSize, EncodeURL: true})
		if err != nil {
			return err
		}
		for _, object := range page.Objects {
			sample = append(sample, fmt.Sprint(object))
		}
		return nil
	})
	return sample, err
}

type listing struct{ *inventory.Source }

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
