package reservation

import (
	"time"

	"shardwalk/internal/disk/diskapi"
)

// maxExportedAge exceeds the time for which a write waits for a handoff.
const maxExportedAge = 12 * time.Second

// ExportActivity returns the recent beginnings of writes. The disk must be sealed.
func (t *Table) ExportActivity() diskapi.ExportedActivity {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.getTime()
	evictedBegin := t.evictedBegin
	for _, generation := range t.evictedGenerations {
		evictedBegin = max(evictedBegin, generation.latestBegin)
	}
	exported := diskapi.ExportedActivity{Seed: t.seed, Age: min(now-evictedBegin, maxExportedAge)}
	for _, generation := range []map[uint64]keyActivity{t.previous, t.current} {
		for hash, activity := range generation {
			hasArrivedRecently := activity.requester != 0 && now-time.Duration(activity.arrivalSeconds)*time.Second < exported.Age
			if hasArrivedRecently || now-activity.latestBegin < exported.Age {
				exported.Keys = append(exported.Keys, diskapi.KeyActivity{
					Hash: hash, LatestRequestID: activity.latestRequestID, LatestAge: now - activity.latestBegin, OtherAge: now - activity.otherBegin,
					Requester: activity.requester,
				})
			}
		}
	}
	return exported
}

// InheritActivity fills a table that has just been reset. The time since the export makes every write seem more recent, which is safe.
func (t *Table) InheritActivity(parent *diskapi.ExportedActivity) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.getTime()
	t.seed, t.evictedBegin = parent.Seed, now-parent.Age
	for _, key := range parent.Keys {
		t.previous[key.Hash] = keyActivity{
			latestRequestID: key.LatestRequestID, latestBegin: now - key.LatestAge, otherBegin: now - key.OtherAge,
			requester: key.Requester, arrivalSeconds: roundUpToSeconds(now),
		}
	}
}
