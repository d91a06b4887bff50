package mirror

import (
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/state"
	"shardwalk/internal/mirror/storage"
)

// The keys that were written during an exact listing are known only after the join has passed them. The plan and the
// source's listed entry then tell what the destination's listing had, so most of them need no request (journal/decisions/tools/sync.md).

// maxLookUpCount bounds the keys for which a run that only compares asks a bucket. The others are judged by the listings.
// Keys with unknownObject have a limit of their own, because without a lookup they count as different.
const maxLookUpCount = 1000

// unknownObject stands for an entry of the destination that the plan does not reveal.
var unknownObject = storage.Object{Size: storage.SizeOfUnreadable}

// applyChanges replaces the tasks of the keys that were written during the listing. A key that was renamed to an earlier name may be only here.
func (p *planner) applyChanges(end storage.ListingEnd, prefixLength int) error {
	tasks := sorted.NewCursor(p.plan.tasks.Iterate())
	for change, err := range end.Changes {
		if err != nil {
			return err
		}
		name := change.Key[prefixLength:]
		if change.State == inventory.KeyAsListed || !p.filter.selectsName(name) || p.isIgnored(name, &change.Entry) {
			continue
		}
		var expected *storage.Object
		if tasks.Seek(name) {
			expected = decodeTask(name, tasks.Value).getDestination()
		} else if expected, err = p.inferDestination(end, change.Key, name); err != nil {
			return err
		}
		if err := p.addChangeTask(name, change, expected); err != nil {
			return err
		}
	}
	return tasks.Err()
}

// inferDestination takes a name without a task. It returns nil if the destination's listing lacked the name, and otherwise
// an object of the same content or unknownObject.
func (p *planner) inferDestination(end storage.ListingEnd, key, name []byte) (*storage.Object, error) {
	if end.FindListedEntry == nil {
		return &unknownObject, nil
	}
	switch listed, err := end.FindListedEntry(key); {
	case err != nil:
		return nil, err
	case len(name) == 0:
		return &unknownObject, nil
	case listed != nil:
		p.plan.unchangedCount--
		return &storage.Object{Size: listed.Size, ETag: string(listed.ETag), ModifiedMillis: listed.ModifiedMillis}, nil
	case p.plan.extraNames.contains(xxh3.Hash(name)): // Without --delete, an extra has no task.
		return &unknownObject, nil
	}
	return nil, nil
}

func (p *planner) addChangeTask(name []byte, change *inventory.KeyChange, expected *storage.Object) error {
	// A directory's listing has entries that get no task, such as those with children.
	if p.destination.IsDirectory() {
		expected = &unknownObject
	}
	switch isPresent := change.State == inventory.KeyPresent; {
	case isPresent && expected == nil:
		p.encoded = appendTask(p.encoded[:0], actionAdd, &change.Entry)
	case isPresent:
		p.encoded = appendTask(p.encoded[:0], actionLookUp, &change.Entry, toEntry(*expected))
	case expected == nil || !p.options.Deletes || !p.isDeletable(name):
		p.encoded = appendTask(p.encoded[:0], actionNone)
	default:
		p.encoded = appendTask(p.encoded[:0], actionLookUpDeleted, &change.Entry, toEntry(*expected))
	}
	p.options.Progress.PlannedCount.Add(1)
	return p.plan.changeTasks.Put(name, p.encoded)
}

// lookUpDestination decides on a name that changed in the source during the listing.
func (r *run) lookUpDestination(ctx context.Context, next task) (task, error) {
	name, isDeleted := next.object.Name, next.action == actionLookUpDeleted
	info, isLookedUp := storage.Info{Object: next.other}, r.admitLookUp(next.other)
	var err error
	if isLookedUp {
		info, err = r.statDestination(ctx, name)
	}
	switch isAbsent := errors.Is(err, storage.ErrNotFound); {
	case err != nil && !isAbsent:
		return next, err
	case isDeleted && (isAbsent || info.Size == storage.SizeOfParent || !isLookedUp && info.Size == unknownObject.Size):
		return task{}, nil
	case isDeleted:
		return task{action: actionDelete, object: info.Object}, nil
	case isAbsent:
		return task{action: actionAdd, object: next.object}, nil
	}
	action := r.equality.selectAction([]byte(name), toEntry(next.object), toEntry(info.Object), state.Record{}, true)
	if action == actionNone || action == actionCompare && !isLookedUp {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.countUnchangedLocked()
		return task{}, nil
	}
	return task{action: action, object: next.object, other: info.Object}, nil
}

func (r *run) admitLookUp(expected storage.Object) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := &r.lookUpCount
	if expected.Size == unknownObject.Size {
		count = &r.unknownLookUpCount
	}
	*count++
	return r.options.Mode == Write || r.equality.comparesHeaders || r.destination.IsDirectory() || *count <= maxLookUpCount
}
