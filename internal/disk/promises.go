package disk

import (
	"errors"

	"github.com/google/btree"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// This file keeps each record.Promise. A disk refuses the commit of an excluded version. It still stores one from a
// write-back or a catch-up, so that the disks converge, but then reports the key as contested to every reader.

// getPromise returns the promise of key, or the zero value. At the floor a promise ends, because the purge has
// refused its rewrite or has copied it to every disk.
func (b *batch) getPromise(key record.Key) (record.Promise, error) {
	if b.highestPromise <= b.state.Floor || key.Space() != record.SpaceObject {
		return record.Promise{}, nil
	}
	stored, err := b.getRecord(record.GetPromiseKey(key))
	if stored.Version.Counter <= b.state.Floor {
		return record.Promise{}, err
	}
	return record.Promise(stored.Version), err
}

// isExcluded reports whether the promise of key excludes version.
func (b *batch) isExcluded(key record.Key, version record.Version) (bool, error) {
	if version.Counter > b.highestPromise {
		return false, nil
	}
	promise, err := b.getPromise(key)
	return promise.Excludes(version), err
}

// updateContestedKeys must follow each change of the record of key, which now has counter.
func (b *batch) updateContestedKeys(key record.Key, counter uint64) error {
	if key.Space() == record.SpacePromise {
		key, b.highestPromise = record.GetPromisedKey(key), max(b.highestPromise, counter)
		b.disk.reservations.NoteCommit(key, counter, b.state.Floor) // Later writes choose a higher counter.
	} else if b.contestedKeys.Len() == 0 && (counter > b.highestPromise || b.highestPromise <= b.state.Floor) && !b.announcements.Has(diskapi.Announcement{Key: key}) {
		return nil
	}
	promise, err := b.getPromise(key)
	if err != nil {
		return err
	}
	current, err := b.getRecord(key)
	if announcement := (diskapi.Announcement{Key: key, Counter: promise.Counter}); current.Version.Counter < promise.Counter && record.IsEntryName(key.Name()) {
		b.announcements.ReplaceOrInsert(announcement)
	} else {
		b.announcements.Delete(announcement)
	}
	if !promise.Excludes(current.Version) {
		promise = record.Promise{}
	} else {
		b.excludedBound = max(b.excludedBound, current.Version.Counter+1)
	}
	contested := diskapi.ContestedKey{Key: key, Promise: promise}
	if previous, _ := b.contestedKeys.Get(contested); err != nil || promise == previous.Promise {
		return err
	}
	// Without isolation, a reader could combine the record before this batch with the view after it.
	b.contestedKeys, b.isIsolated = b.contestedKeys.Clone(), true
	if promise.Counter == 0 {
		b.contestedKeys.Delete(contested)
	} else {
		b.contestedKeys.ReplaceOrInsert(contested)
	}
	return nil
}

// getAnnouncements returns diskapi.InspectKeyReply.Announcements for the key head.
func (b *batch) getAnnouncements(head record.Key) (announcements []diskapi.Announcement) {
	prefix := record.GetEntryPrefix(head)
	b.announcements.AscendRange(diskapi.Announcement{Key: prefix}, diskapi.Announcement{Key: record.PrefixEnd(prefix)}, func(announcement diskapi.Announcement) bool {
		if announcement.Counter > b.state.Floor {
			announcements = append(announcements, announcement)
		}
		return true
	})
	return announcements
}

// getPromiseCutoff returns the highest counter for which the disk declines the promise of request. prior is the promise of its key.
func (b *batch) getPromiseCutoff(request *diskapi.InspectKeyRequest, prior record.Promise) (uint64, error) {
	head := record.GetHeadKey(request.Key)
	if head == "" || !record.IsConditionalCounter(request.Promise.Counter) {
		return prior.GetCutoff(), nil
	}
	// The holder of a later promise on the head has not seen this announcement.
	headPromise, err := b.getPromise(head)
	return max(prior.GetCutoff(), headPromise.GetCutoff()), err
}

// loadPromises sets highestPromise, contestedKeys, announcements and excludedBound from the index.
func (b *batch) loadPromises() (err error) {
	b.announcements = btree.NewG(8, func(first, second diskapi.Announcement) bool { return first.Key < second.Key })
	b.contestedKeys = btree.NewG(8, func(first, second diskapi.ContestedKey) bool { return first.Key < second.Key })
	scanErr := b.disk.scanKeyspace(keyspace.Record, []byte{byte(record.SpacePromise)}, func(name, value []byte) bool {
		if record.Space(name[0]) != record.SpacePromise {
			return false
		}
		key := record.Key(name)
		if b.records[key], err = keyspace.DecodeRecord(value); err == nil {
			err = b.updateContestedKeys(key, b.records[key].Version.Counter)
		}
		clear(b.records)
		return err == nil
	})
	b.excludedBound = b.highestPromise // The log may have excluded records of earlier boots that have been replaced.
	return errors.Join(scanErr, err)
}

// getContestedKeys returns the contested keys in [start, end).
func (d *Disk) getContestedKeys(current *view, start, end record.Key) (keys []diskapi.ContestedKey) {
	current.contestedKeys.AscendRange(diskapi.ContestedKey{Key: start}, diskapi.ContestedKey{Key: end}, func(contested diskapi.ContestedKey) bool {
		if contested.Promise.Counter > current.state.Floor && !isHidden(d, current, contested.Key) {
			keys = append(keys, contested)
		}
		return true
	})
	return keys
}

// getContestingPromise returns the promise that excludes the record of key, or the zero value.
func (v *view) getContestingPromise(key record.Key) record.Promise {
	if contested, _ := v.contestedKeys.Get(diskapi.ContestedKey{Key: key}); contested.Promise.Counter > v.state.Floor {
		return contested.Promise
	}
	return record.Promise{}
}
