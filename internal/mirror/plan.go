package mirror

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/directory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/state"
	"shardwalk/internal/mirror/storage"
)

// plan is the result of one listing of both sides.
type plan struct {
	// changeTasks are of the keys that were written during an exact listing, and override tasks.
	tasks, changeTasks sorted.Table
	isExact            bool
	inexactReason      string
	// nameHash covers the source's selected names, and the change times of its directories. Only a run that deletes has it.
	nameHash uint64
	// isConclusive means that the listing has missed no renamed object, or that the one before it had the same nameHash.
	isConclusive        bool
	hasDestinationEntry bool
	// sourceCount also counts excluded objects, but no directories. destinationCount is what could be deleted at most.
	sourceCount, destinationCount int64
	unchangedCount, extraCount    int64
	// extraNames has the hash of each name that extraCount counts.
	extraNames numberSet
}

// ancestor is a name of the source that matters to the names under it.
type ancestor struct {
	name []byte
	// isOpaque means that the source may have names under it that the listing lacks. Otherwise it is to become a file.
	isOpaque bool
}

// planner builds a plan from the names of both sides, in ascending order.
type planner struct {
	*run
	plan    *plan
	records *state.Cursor
	// ancestors are prefixes of the current name, shortest first.
	ancestors []ancestor
	// emptyDirectory, unless it is nil, is a directory of the destination that the source lacks, unless the next name is under it.
	emptyDirectory []byte
	encoded        []byte
}

// buildPlan lists both sides. The caller closes the plan's tasks, even after an error.
func (r *run) buildPlan(ctx context.Context, result *plan) error {
	p := &planner{run: r, plan: result, records: r.state.NewCursor()}
	r.options.Progress.ListedCount.Store(0)
	source := r.source.NewListing(true)
	if err := inventory.Join(ctx, r.destination.NewListing(false), source, p.visitName); err != nil {
		return err
	}
	end := source.GetEnd()
	defer end.Close()
	p.records.Finish()
	result.isExact, result.inexactReason = end.IsExact, end.InexactReason
	result.nameHash += end.DirectoryTimeHash
	if err := p.resolveEmptyDirectory(nil); err != nil || !end.IsExact {
		return err
	}
	return p.applyChanges(end, len(source.GetPrefix()))
}

func (p *planner) addTask(name []byte, action action, entries ...*inventory.Entry) error {
	p.encoded = appendTask(p.encoded[:0], action, entries...)
	return p.plan.tasks.Put(name, p.encoded)
}

func (p *planner) addSourceTask(name []byte, action action, entries ...*inventory.Entry) error {
	p.options.Progress.PlannedCount.Add(1)
	return p.addTask(name, action, entries...)
}

// isIgnored reports whether source marks the prefix itself, for which the destination has no key.
func (p *planner) isIgnored(name []byte, source *inventory.Entry) bool {
	return len(name) == 0 && source.Size == 0 && p.destination.CheckName("", 0) != nil
}

func (p *planner) visitName(name []byte, destination, source *inventory.Entry) error {
	p.options.Progress.ListedCount.Add(1)
	var record state.Record
	var hasRecord bool
	if destination != nil {
		record, hasRecord = p.records.Find(name)
		p.plan.hasDestinationEntry = true
	}
	if p.source.IsDirectory() && isStateName(name) {
		return p.resolveEmptyDirectory(name)
	} else if source != nil && source.Size >= 0 && !isDirectoryName(name) {
		p.plan.sourceCount++
	}
	if err := p.resolveEmptyDirectory(name); err != nil {
		return err
	}
	p.filter.keys.noteListed(name, source, destination)
	isSelected := p.filter.selectsName(name)
	if p.noteUnlisted(name, source, destination, isSelected) || !isSelected {
		return nil
	}
	if source != nil && p.options.Deletes {
		p.plan.nameHash += xxh3.Hash(name)
	}
	if destination != nil && destination.Size != storage.SizeOfParent {
		p.plan.destinationCount++
	}
	isUnderOpaque, err := p.visitAncestors(name, source != nil)
	switch {
	case err != nil || source == nil && isUnderOpaque:
		return err
	case source == nil:
		return p.visitExtra(name, destination)
	case source.Size == storage.SizeOfParent || p.isIgnored(name, source):
		return nil
	}
	// An earlier release may have saved the record, or a run that saw the same file through another mount.
	if side, isDirectory := p.source.(*directory.Directory); hasRecord && isDirectory && !side.HasTrustedTimes(name) {
		record = state.Record{}
	}
	switch action := p.equality.selectAction(name, source, destination, record, hasRecord); action {
	case actionRecord:
		p.state.Put(name, state.NewRecord(source, destination, 0))
		fallthrough
	case actionNone:
		p.plan.unchangedCount++
		return nil
	case actionCompare, actionReplace:
		return p.addSourceTask(name, action, source, destination)
	default:
		if p.destination.IsDirectory() && !isDirectoryName(name) {
			p.ancestors = append(p.ancestors, ancestor{name: bytes.Clone(name)})
		}
		return p.addSourceTask(name, action, source)
	}
}

// noteUnlisted reports an entry whose content a directory's listing does not have, and whether there was one.
func (p *planner) noteUnlisted(name []byte, source, destination *inventory.Entry, isSelected bool) bool {
	// An unreadable directory may hold selected names although it is not selected itself.
	isRelevant := func() bool { return isSelected || isDirectoryName(name) && p.filter.maySelectUnder(name) }
	switch {
	case isUnreadableState(name, source), isUnreadableState(name, destination):
	case source != nil && source.Size == storage.SizeOfUnreadable && isRelevant():
		p.fail(string(name), errors.New(string(source.ETag)))
	case source != nil && source.Size == storage.SizeOfSpecialFile:
		if isSelected {
			p.fail(string(name), errors.New("a symbolic link or a special file cannot be copied; exclude it, or replace it by its content"))
		}
	case source != nil && source.Size == storage.SizeOfDirectoryLink:
		if tree := append(slices.Clone(name), '/'); !p.filter.excludesTree(tree) && (isSelected || p.filter.maySelectUnder(tree)) {
			p.fail(string(name), errors.New("a symbolic link to a directory cannot be copied; exclude it, and sync its target separately"))
		}
	case destination != nil && destination.Size == storage.SizeOfUnreadable && isRelevant():
		p.fail(string(name), errors.New(string(destination.ETag)))
		return true
	default:
		return false
	}
	p.dropAncestors(name)
	p.ancestors = append(p.ancestors, ancestor{bytes.Clone(name), true})
	return true
}

func (p *planner) dropAncestors(name []byte) {
	for len(p.ancestors) > 0 && !bytes.HasPrefix(name, p.ancestors[len(p.ancestors)-1].name) {
		p.ancestors = p.ancestors[:len(p.ancestors)-1]
	}
}

// visitAncestors refuses "a" in favor of "a/b", because that lets more keys be copied.
func (p *planner) visitAncestors(name []byte, isInSource bool) (isUnderOpaque bool, err error) {
	p.dropAncestors(name)
	for index, ancestor := range p.ancestors {
		switch {
		case !isDirectoryName(ancestor.name) && name[len(ancestor.name)] != '/':
		case ancestor.isOpaque:
			return true, nil
		case isInSource && p.destination.CheckName(string(name), 0) == nil:
			p.ancestors = slices.Delete(p.ancestors, index, index+1)
			return false, p.addTask(ancestor.name, actionRefuse)
		}
	}
	return false, nil
}

// isDeletable is false for the marker of the prefix itself, for names that the source's listing never has, and for the state of another sync.
func (r *run) isDeletable(name []byte) bool {
	first, _, _ := bytes.Cut(name, []byte("/"))
	return len(name) > 0 && (!r.source.IsDirectory() || string(first) != directory.OwnName) && (!r.equality.hasDirectory || !isStateName(name))
}

// isUnreadableState reports whether entry is the private state of another user's sync to a subdirectory.
func isUnreadableState(name []byte, entry *inventory.Entry) bool {
	return entry != nil && entry.Size == storage.SizeOfUnreadable && bytes.HasSuffix(name, []byte("/"+directory.OwnName+"/"))
}

// isStateName reports whether name belongs to the state of a sync to a subdirectory.
func isStateName(name []byte) bool {
	_, entry, isFound := bytes.Cut(name, []byte("/"+directory.OwnName+"/"))
	return isFound && (state.IsFileName(string(entry)) || directory.IsStagingName(string(entry)) || bytes.HasPrefix(entry, []byte(recoveryFilePrefix)))
}

func (p *planner) visitExtra(name []byte, destination *inventory.Entry) error {
	switch {
	case destination.Size == storage.SizeOfParent || !p.isDeletable(name):
		return nil
	case p.destination.IsDirectory() && isDirectoryName(name) && string(destination.ETag) != storage.ETagOfMarker:
		p.emptyDirectory = bytes.Clone(name)
		return nil
	}
	return p.addExtra(name, destination)
}

func (p *planner) addExtra(name []byte, destination *inventory.Entry) error {
	if !p.options.Deletes {
		p.plan.extraCount++
		p.plan.extraNames.add(xxh3.Hash(name))
		return nil
	}
	return p.addTask(name, actionDelete, destination)
}

func (p *planner) resolveEmptyDirectory(nextName []byte) error {
	name := p.emptyDirectory
	if p.emptyDirectory = nil; name == nil || bytes.HasPrefix(nextName, name) {
		return nil
	}
	return p.addExtra(name, new(inventory.Entry))
}
