package bucket

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"

	"shardwalk/internal/s3/s3client"
)

const sampleSize = 100

// Overlaps reports whether a key can belong to both b and destination. Without the block API, two URLs may name one
// store. Samples of the objects then decide, unless they leave doubt and mayWrite allows a probe.
func (b *Bucket) Overlaps(ctx context.Context, destination *Bucket, mayWrite bool) (bool, error) {
	inner, outer := b.location.Prefix, destination.location.Prefix
	if len(inner) < len(outer) {
		inner, outer = outer, inner
	}
	switch {
	case !strings.HasPrefix(inner, outer) || b.location.Bucket != destination.location.Bucket:
		return false, nil
	case b.id != 0 && destination.id != 0:
		return b.id == destination.id, nil
	case b.sharesEndpoint(destination):
		return true, nil
	}
	// The inner prefix may be empty so far, and an access key may be confined to it.
	result, err := b.compareSamples(ctx, destination, inner)
	if err == nil && result == (sampleComparison{}) && outer != inner {
		result, err = b.compareSamples(ctx, destination, outer)
	}
	if err != nil && s3client.GetStatusCode(err) != http.StatusForbidden {
		return false, err
	}
	// A replica can have the times of its original, and a store without lasting objects gives no sample.
	if mayWrite && (result.equalCount > 0 || result.differentCount == 0) {
		if isSame, isDecided, err := b.probeStore(ctx, destination, inner); isDecided || err != nil {
			return isSame, err
		}
	}
	return result.equalCount > result.differentCount, nil
}

// sample maps the first keys under a prefix to a description of their objects, with the time.
type sample struct {
	objects map[string]string
	// lastKey is empty if the sample has all keys.
	lastKey string
}

// sampleComparison counts the objects of one side that the other has too, and those that it lacks.
type sampleComparison struct{ equalCount, differentCount int }

// compareSamples counts only objects that one side has both before and after the other's sample, because clients may write.
func (b *Bucket) compareSamples(ctx context.Context, other *Bucket, prefix string) (result sampleComparison, err error) {
	var samples [4]sample
	for index, side := range [...]*Bucket{b, other, b, other} {
		if samples[index], err = side.fetchSample(ctx, prefix); err != nil {
			return sampleComparison{}, err
		}
	}
	for index := range len(samples) - 2 {
		before, between, after := samples[index], samples[index+1], samples[index+2]
		for key, object := range before.objects {
			switch {
			case after.objects[key] != object || between.lastKey != "" && key > between.lastKey:
			case between.objects[key] == object:
				result.equalCount++
			default:
				result.differentCount++
			}
		}
	}
	return result, nil
}

func (b *Bucket) fetchSample(ctx context.Context, prefix string) (result sample, err error) {
	err = b.location.Endpoints.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
		page, err := client.ListObjects(ctx, s3client.ListRequest{Bucket: b.location.Bucket, Prefix: prefix, MaxKeys: sampleSize, EncodeURL: true})
		if err != nil {
			return err
		}
		result = sample{objects: map[string]string{}}
		for _, object := range page.Objects {
			if result.objects[string(object.Key)] = fmt.Sprint(object); page.IsTruncated {
				result.lastKey = string(object.Key)
			}
		}
		return nil
	})
	return result, err
}

// probeStore asks b for a multipart upload that it opens in destination. Unlike an object, that leaves no version, and no reader sees it.
// Nothing is decided if a store or an access key does not allow those requests.
func (b *Bucket) probeStore(ctx context.Context, destination *Bucket, prefix string) (isSame, isDecided bool, err error) {
	var probe s3client.Upload
	err = destination.location.Endpoints.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) (err error) {
		probe, err = client.CreateUploadWithHeader(ctx, b.location.Bucket, prefix+".shardwalk-probe-"+rand.Text(), nil)
		return err
	})
	if err == nil {
		defer func() { _ = destination.abortUpload(ctx, probe) }() // It has no parts.
		err = b.location.Endpoints.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
			_, err := client.HasParts(ctx, probe)
			return err
		})
		if err == nil || s3client.GetErrorCode(err) == "NoSuchUpload" {
			return err == nil, true, nil
		}
	}
	if s3client.IsTransient(err) {
		return false, false, fmt.Errorf("check whether %s and %s are on one store: %w", b, destination, err)
	}
	return false, false, nil
}
