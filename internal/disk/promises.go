package disk

import (
	"maps"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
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
		b.disk.reservations.noteCommit(key, counter, b.state.Floor) // Later writes choose a higher counter.
	} else if len(b.contestedKeys) == 0 && (counter > b.highestPromise || b.highestPromise <= b.state.Floor) {
		return nil
	}
	promise, err := b.getPromise(key)
	if err != nil {
		return err
	}
	current, err := b.getRecord(key)
	if !promise.Excludes(current.Version) {
		promise = record.Promise{}
	}
	if err != nil || promise == b.contestedKeys[key] {
		return err
	}
	// Without isolation, a reader could combine the record before this batch with the view after it.
	b.contestedKeys, b.isIsolated = maps.Clone(b.contestedKeys), true
	if b.contestedKeys[key] = promise; promise.Counter == 0 {
		delete(b.contestedKeys, key)
	}
	return nil
}

// loadPromises sets highestPromise and contestedKeys from the index.
func (b *batch) loadPromises() error {
	b.contestedKeys = map[record.Key]record.Promise{}
	var keys []record.Key
	err := b.disk.scanKeyspace(keyspaceRecord, []byte{byte(record.SpacePromise)}, func(name, _ []byte) bool {
		isPromise := record.Space(name[0]) == record.SpacePromise
		if isPromise {
			keys = append(keys, record.Key(name))
		}
		return isPromise
	})
	for index := 0; index < len(keys) && err == nil; index++ {
		var stored record.Record
		if stored, err = b.getRecord(keys[index]); err == nil {
			err = b.updateContestedKeys(keys[index], stored.Version.Counter)
		}
		clear(b.records)
	}
	return err
}

// getContestedKeys returns the contested keys in [start, end).
func (d *Disk) getContestedKeys(current *view, start, end record.Key) (contested []diskapi.ContestedKey) {
	for key, promise := range current.contestedKeys {
		if start <= key && key < end && promise.Counter > current.state.Floor && !isHidden(d, current, key) {
			contested = append(contested, diskapi.ContestedKey{Key: key, Promise: promise})
		}
	}
	return contested
}

// getContestingPromise returns the promise that excludes the record of key, or the zero value.
func (v *view) getContestingPromise(key record.Key) record.Promise {
	if promise := v.contestedKeys[key]; promise.Counter > v.state.Floor {
		return promise
	}
	return record.Promise{}
}
