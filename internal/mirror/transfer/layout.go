package transfer

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/mirror/storage"
)

const (
	mebibyte = 1 << 20
	// defaultPartBytes is also the size up to which a file is uploaded whole.
	defaultPartBytes = 16 * mebibyte
)

// commonPartMebibytes are the defaults of widespread clients.
var commonPartMebibytes = []int64{8, 16, 5, 50, 15, 64, 10, 32, 100, 128}

// layout is the parts of an object.
type layout struct {
	parts []storage.Part
	// isOriginal means that the object was uploaded in these parts.
	isOriginal bool
}

func countParts(size, partBytes int64) int { return int(max(1, (size+partBytes-1)/partBytes)) }

// splitPart returns at least one part.
func splitPart(whole storage.Part, partBytes int64) []storage.Part {
	parts := make([]storage.Part, countParts(whole.Size, partBytes))
	for index := range parts {
		start := int64(index) * partBytes
		parts[index] = storage.Part{Number: index + 1, Offset: whole.Offset + start, Size: min(partBytes, whole.Size-start)}
	}
	return parts
}

func getDefaultLayout(size int64) layout {
	partBytes := int64(defaultPartBytes)
	for countParts(size, partBytes) > storage.MaxPartCount {
		partBytes *= 2
	}
	return layout{parts: splitPart(storage.Part{Size: size}, partBytes)}
}

// guessLayout serves a store that does not reveal its parts.
func guessLayout(size int64, partCount int) layout {
	smallestMebibytes := int64(countParts(size, int64(partCount)*mebibyte))
	for _, mebibytes := range append(slices.Clone(commonPartMebibytes), smallestMebibytes) {
		if countParts(size, mebibytes*mebibyte) == partCount {
			return layout{parts: splitPart(storage.Part{Size: size}, mebibytes*mebibyte)}
		}
	}
	return getDefaultLayout(size)
}

// isAcceptedByS3 can be false for an object of a store with other limits.
func (l layout) isAcceptedByS3() bool {
	return !slices.ContainsFunc(l.parts, func(part storage.Part) bool {
		return part.Size > storage.MaxPutBytes || part.Size < storage.MinPartBytes && part.Number < len(l.parts)
	})
}

// fetchLayout asks for the size of every part, because they may all differ.
func (c *Copier) fetchLayout(ctx context.Context, side storage.Side, object storage.Object, partCount int) (layout, error) {
	parts := make([]storage.Part, partCount)
	var err error
	if parts[0].Size = object.Size; partCount > 1 {
		err = c.forEachIndex(ctx, partCount, func(ctx context.Context, index int) (err error) {
			parts[index].Size, err = Fetch(ctx, c.retrier, func() (int64, error) { return side.GetPartSize(ctx, object, index+1) })
			if err == nil && (parts[index].Size < 0 || index > 0 && parts[index].Size >= object.Size) { // The store ignores partNumber.
				return storage.ErrUnsupported
			}
			return err
		})
	}
	var offset int64
	for index := range parts {
		parts[index].Number, parts[index].Offset = index+1, offset
		offset += parts[index].Size
	}
	if errors.Is(err, storage.ErrUnsupported) || err == nil && offset != object.Size {
		return guessLayout(object.Size, partCount), nil
	}
	return layout{parts, true}, err
}

// forEachIndex calls visit concurrently for the indexes below count, and stops at the first error. The objects that are
// copied in parts share the concurrency equally, because the kernel writes to a file with one core at a time.
func (c *Copier) forEachIndex(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	finished := make(chan struct{}, count)
	for index, finishedCount := 0, 0; index < count && groupCtx.Err() == nil; {
		if share := c.retrier.maxLimit / max(int(c.uploadCount.Load()), 1); index-finishedCount >= max(share, 1) {
			<-finished
			finishedCount++
			continue
		}
		started := index
		group.Go(func() error {
			defer func() { finished <- struct{}{} }()
			return visit(groupCtx, started)
		})
		index++
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}
