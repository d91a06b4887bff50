package object

import (
	"context"
	"errors"

	"shardwalk/internal/record"
)

// errKeyHasObject is the result of the condition of AddMissingMarker.
var errKeyHasObject = errors.New("the key has a current object")

// AddMissingMarker deletes a key of a versioned bucket that has neither a current object nor a delete marker. It returns
// the new marker, or the zero id if the key has either. The caller must have seen a version of the key.
func (s *Store) AddMissingMarker(ctx context.Context, bucketName, key string) (record.VersionID, error) {
	_, err := s.Head(ctx, bucketName, key)
	if notFound, isAbsent := errors.AsType[*NotFoundError](err); !isAbsent {
		return record.VersionID{}, err
	} else if notFound.Marker.IsMarker {
		return record.VersionID{}, nil
	}
	marker, err := s.DeleteObject(ctx, bucketName, key, func(head *record.Record) error {
		if head.Kind == record.KindObject {
			return errKeyHasObject
		}
		return nil
	})
	if errors.Is(err, errKeyHasObject) {
		return record.VersionID{}, nil
	}
	return marker, err
}
