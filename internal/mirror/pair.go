package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/bucket"
	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/state"
	"shardwalk/internal/mirror/storage"
)

// pair is the open sides of a run, with their state.
type pair struct {
	options      Options
	filter       *nameFilter
	source       storage.Side
	destination  storage.Destination
	serverCopier storage.ServerCopier
	state        *state.Store
	// stateRoot is nil if the run has no state.
	stateRoot *os.Root
	// cleanups run in reverse order.
	cleanups []func()
}

func (p *pair) warn(err error) { p.options.OnEvent(Event{Kind: Warned, Err: err}) }

func (p *pair) release() {
	for _, cleanup := range slices.Backward(p.cleanups) {
		cleanup()
	}
}

// openSide also returns a text that identifies the location.
func (p *pair) openSide(ctx context.Context, location Location) (_ storage.Destination, identity string, err error) {
	if location.Bucket != nil {
		side, err := bucket.Open(ctx, *location.Bucket)
		if err != nil {
			return nil, "", err
		}
		side.HasOpaqueETags, side.CreatesOnly = p.options.HasOpaqueETags, p.options.IgnoresExisting
		return side, side.GetIdentity(), nil
	}
	side, err := directory.Open(p.options.System, location.Path)
	if err != nil {
		return nil, "", err
	}
	side.SkipsTree, p.cleanups = p.filter.excludesTree, append(p.cleanups, side.Close)
	return side, side.String(), nil
}

func (p *pair) open(ctx context.Context, source, destination Location) (err error) {
	var sourceIdentity, destinationIdentity string
	if p.source, sourceIdentity, err = p.openSide(ctx, source); err != nil {
		return err
	}
	if side, isDirectory := p.source.(*directory.Directory); isDirectory && !side.Exists() {
		return fmt.Errorf("the source directory %s does not exist", side)
	}
	if p.destination, destinationIdentity, err = p.openSide(ctx, destination); err != nil {
		return err
	}
	if overlaps, err := p.relateSides(ctx); err != nil {
		return err
	} else if overlaps {
		return fmt.Errorf("the source %s and the destination %s overlap", p.source, p.destination)
	}
	if err := p.loadKeyList(); err != nil {
		return err
	}
	p.state = new(state.Store)
	if side, isDirectory := p.destination.(*directory.Directory); isDirectory {
		side.IsDestination = true
		return p.openDirectoryState(side)
	}
	return p.openBucketState(ctx, p.destination.(*bucket.Bucket), sourceIdentity+"\n"+destinationIdentity)
}

func (p *pair) relateSides(ctx context.Context) (overlaps bool, err error) {
	switch source := p.source.(type) {
	case *bucket.Bucket:
		if destination, isBucket := p.destination.(*bucket.Bucket); isBucket {
			p.serverCopier = bucket.NewServerCopier(source, destination)
			return source.Overlaps(ctx, destination, p.options.Mode == Write)
		}
	case *directory.Directory:
		if destination, isDirectory := p.destination.(*directory.Directory); isDirectory {
			source.Peer, destination.Peer = destination, source
			return source.Contains(destination) || destination.Contains(source), nil
		}
	}
	return false, nil
}

// openState takes the result of opening root. A run that only compares needs no state.
func (p *pair) openState(root *os.Root, err error) error {
	var store *state.Store
	if err == nil {
		p.cleanups = append(p.cleanups, func() { _ = root.Close() }) // It is read-only.
		store, err = state.Open(root, state.Options{IsReadOnly: p.options.Mode != Write, BeforeFlush: p.destination.Sync, OnDamage: func(err error) {
			p.warn(fmt.Errorf("the state is damaged, so objects are compared as in a first sync: %w", err))
		}})
	}
	switch {
	case err == nil:
		p.state, p.stateRoot, p.cleanups = store, root, append(p.cleanups, store.Release)
	case errors.Is(err, state.ErrLocked):
		return fmt.Errorf("%w in %s", err, root.Name())
	case p.options.Mode == Write:
		return fmt.Errorf("open the state: %w", err)
	case !errors.Is(err, fs.ErrNotExist):
		p.warn(fmt.Errorf("comparing without the state: %w", err))
	}
	return nil
}

// openDirectoryState uses one state for all sources, because its records hold whichever source they came from.
func (p *pair) openDirectoryState(destination *directory.Directory) error {
	root, err := destination.OpenOwn(p.options.Mode == Write)
	if err := p.openState(root, err); err != nil || p.options.Mode != Write {
		return err
	}
	p.cleanups = append(p.cleanups, func() { destination.RemoveStaging(root) })
	return destination.Prepare(root)
}

func (p *pair) openBucketState(ctx context.Context, destination *bucket.Bucket, identity string) error {
	root, err := p.openBucketRoot(identity)
	if err = p.openState(root, err); err == nil && p.options.Mode == Write {
		destination.SetJournal(root)
		p.abortUploads(ctx)
	}
	if source, isDirectory := p.source.(*directory.Directory); isDirectory && root != nil {
		// A state that is uploaded changes with each upload, so the sides would never be equal.
		if name, isInside := source.FindName(root.Name()); isInside {
			p.filter.excludeTree(name)
		}
	}
	if err != nil && p.options.StateDirectory == "" && !errors.Is(err, state.ErrLocked) {
		p.warn(fmt.Errorf("continuing without state, because --state-dir is not set and the cache directory is unusable: %w", err))
		return nil
	}
	return err
}

func (p *pair) openBucketRoot(identity string) (*os.Root, error) {
	const nameBytes = 12
	path := p.options.StateDirectory
	if path == "" {
		cachePath, err := os.UserCacheDir()
		if err != nil {
			return nil, err
		}
		path = filepath.Join(cachePath, "shardwalk", "sync")
	}
	digest := sha256.Sum256([]byte(identity))
	if path = filepath.Join(path, fmt.Sprintf("%x", digest[:nameBytes])); p.options.Mode == Write {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return nil, err
		}
	}
	return os.OpenRoot(path)
}

func (p *pair) abortUploads(ctx context.Context) {
	if destination, isBucket := p.destination.(*bucket.Bucket); isBucket && ctx.Err() == nil {
		if err := destination.AbortRecordedUploads(ctx); err != nil {
			p.warn(fmt.Errorf("an incomplete multipart upload remains in %s: %w", destination, err))
		}
	}
}

// listInAnyOrder repeats list with sorted listings if a store turns out to have another order than S3.
func (p *pair) listInAnyOrder(list func() error) error {
	if err := list(); !errors.Is(err, inventory.ErrUnordered) {
		return err
	}
	for _, side := range []storage.Side{p.source, p.destination} {
		if side, isBucket := side.(*bucket.Bucket); isBucket {
			side.SortListings()
		}
	}
	return list()
}

// probeSides reports whether both sides answer a listing.
func (p *pair) probeSides(ctx context.Context) bool {
	return !slices.ContainsFunc([]storage.Side{p.source, p.destination}, func(side storage.Side) bool {
		_, err := side.FindListed(ctx, directory.OwnName+"-probe")
		return err != nil && !errors.Is(err, storage.ErrNotFound)
	})
}

// finish makes the destination and the state durable, whether or not the run has succeeded.
func (p *pair) finish(ctx context.Context, hasWritten bool) error {
	if p.options.Mode != Write {
		return nil
	}
	p.abortUploads(ctx)
	if hasWritten {
		if err := p.destination.Sync(); err != nil {
			return err
		}
	}
	if err := p.state.Save(); err != nil {
		return fmt.Errorf("save the state: %w", err)
	}
	return nil
}
