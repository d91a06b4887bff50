package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/mirror/transfer"
	"shardwalk/internal/s3/s3client"
)

// Another store may acknowledge a write and drop it, or store it under another key, which every request for the
// first key then reaches. So there an object exists only if a listing shows it (journal/decisions/tools/sync-safety.md).

// keysPerPage is the size of a listing's page. It makes a listing of the destination cheaper than many lookups.
const keysPerPage = 1000

var errRewrittenName = errors.New("not copied, because the destination takes the key for that of another object")

func (r *run) needsConfirmation() bool {
	return !r.destination.IsDirectory() && !r.destination.HasBlockAPI()
}

// statDestination fails with ErrRewrittenKey if requests for name reach the object of another name.
func (r *run) statDestination(ctx context.Context, name string) (storage.Info, error) {
	info, err := transfer.Fetch(ctx, r.retrier, func() (storage.Info, error) { return r.destination.Stat(ctx, name) })
	if err == nil && name != "" && r.needsConfirmation() && !r.destination.MayRewriteName(name) { // Stat lists those names itself.
		// A store that keeps keys as paths may not list "a/b" while it has an object "a", which only a delete can end.
		err = storage.ErrNotFound
		for end := len(name); end > 0 && errors.Is(err, storage.ErrNotFound); end = strings.LastIndexByte(name[:end], '/') {
			_, err = r.findInDestination(ctx, name[:end])
		}
		if errors.Is(err, storage.ErrNotFound) {
			return storage.Info{}, storage.ErrRewrittenKey
		}
	}
	return info, err
}

func (r *run) findInDestination(ctx context.Context, name string) (storage.Object, error) {
	return transfer.Fetch(ctx, r.retrier, func() (storage.Object, error) { return r.destination.FindListed(ctx, name) })
}

// checkNameIsFree fails if the copy of a name that the destination's listing lacked would overwrite another object.
func (r *run) checkNameIsFree(ctx context.Context, next task) error {
	name := next.object.Name
	if !r.destination.MayRewriteName(name) && (next.action != actionAdd || !r.needsConfirmation() || r.isDestinationEmpty) {
		return nil
	}
	_, err := r.statDestination(ctx, name)
	switch status := s3client.GetStatusCode(err); {
	case errors.Is(err, storage.ErrRewrittenKey):
		return errRewrittenName
	case errors.Is(err, storage.ErrNotFound) || status == http.StatusBadRequest: // The copy's error has the reason.
		return nil
	case status == http.StatusForbidden && !r.destination.MayRewriteName(name): // The access key may only write and list.
		return nil
	}
	return err
}

// confirmCopies fails each unconfirmed copy that the destination does not list. Its task has the acknowledged object as other.
func (r *run) confirmCopies(ctx context.Context) error {
	copies, copyCount := &r.unconfirmed, r.unconfirmedCount
	defer r.unconfirmed.Close()
	if r.unconfirmedCount = 0; copyCount == 0 {
		return nil
	} else if copyCount > max(r.initialDestinationCount, 10*keysPerPage)/keysPerPage {
		var unlisted sorted.Table
		defer unlisted.Close()
		err := r.listInAnyOrder(func() error {
			unlisted.Close()
			return r.findUnlistedCopies(ctx, copies, &unlisted)
		})
		if err != nil {
			return fmt.Errorf("confirm the copies: %w", err)
		}
		copies = &unlisted
	}
	return r.forEachTask(ctx, copies.Iterate(), func(next task) {
		listed, err := r.findInDestination(ctx, next.object.Name)
		if errors.Is(err, storage.ErrNotFound) {
			var info storage.Info
			info, err = r.statDestination(ctx, next.object.Name)
			listed = info.Object
		}
		switch {
		case errors.Is(err, storage.ErrNotFound):
			err = errors.New("the destination has acknowledged the copy, but does not list it; it may have stored it under another key")
		case err == nil && !isListedAs(next.other, listed.Size, listed.ETag):
			err = fmt.Errorf("the destination has acknowledged %d bytes with the ETag %q, but lists %d bytes with %q", next.other.Size, next.other.ETag, listed.Size, listed.ETag)
		case err == nil:
			return
		}
		r.update(func() error {
			r.summary.CopiedCount--
			r.summary.CopiedBytes -= next.object.Size
			r.state.Delete([]byte(next.object.Name))
			return nil
		})
		r.failCopy(ctx, next.object, err)
	})
}

// isListedAs accepts a listing without ETags.
func isListedAs(written storage.Object, size int64, etag string) bool {
	return size == written.Size && (etag == "" || strings.EqualFold(etag, written.ETag))
}

// findUnlistedCopies puts into unlisted the copies that one listing of the destination does not confirm.
func (r *run) findUnlistedCopies(ctx context.Context, copies, unlisted *sorted.Table) error {
	cursor, listing := sorted.NewCursor(copies.Iterate()), r.destination.NewListing(false)
	var putErr error
	skipCopy := func() {
		putErr = errors.Join(putErr, unlisted.Put(cursor.Key, cursor.Value))
		cursor.Advance()
	}
	err := listing.VisitEntries(ctx, func(entry *inventory.Entry) error {
		name := entry.Key[len(listing.GetPrefix()):]
		for putErr == nil && cursor.HasRecord && string(cursor.Key) < string(name) {
			skipCopy()
		}
		if cursor.HasRecord && string(cursor.Key) == string(name) && isListedAs(decodeTask(name, cursor.Value).other, entry.Size, string(entry.ETag)) {
			cursor.Advance()
		}
		return putErr
	})
	for err == nil && putErr == nil && cursor.HasRecord {
		skipCopy()
	}
	return errors.Join(err, putErr, cursor.Err())
}
