package admission

import (
	"slices"
	"time"
)

// activityTimeout is how long after its last request an access key still counts as active.
const activityTimeout = 2 * time.Second

// activeKeys has the two access keys that were seen last, the latest first. Two suffice to tell one key from several.
type activeKeys [2]struct {
	id       string
	seenTime time.Time
}

func (k *activeKeys) addKey(id string, now time.Time) {
	if k[0].id != id {
		k[1] = k[0]
	}
	k[0].id, k[0].seenTime = id, now
}

// appendActive adds to ids those of the active keys that it lacks.
func (k *activeKeys) appendActive(ids []string) []string {
	for _, key := range k {
		if time.Since(key.seenTime) < activityTimeout && !slices.Contains(ids, key.id) {
			ids = append(ids, key.id)
		}
	}
	return ids
}

func (k *activeKeys) countActive() int { return len(k.appendActive(nil)) }

// demand describes the requests of one interval.
type demand struct {
	// poolCount and flowCount are the highest numbers of running and waiting requests: of the pool, and of its largest flow.
	poolCount, flowCount int
}

// demandMeter records the requests that arrive at a pool.
type demandMeter struct {
	peak demand
	keys activeKeys
}

func (m *demandMeter) addRequest(accessKeyID string, now time.Time, poolCount, flowCount int) {
	m.peak.poolCount, m.peak.flowCount = max(m.peak.poolCount, poolCount), max(m.peak.flowCount, flowCount)
	m.keys.addKey(accessKeyID, now)
}

// takeDemand returns the demand since its previous call.
func (a *Pool) takeDemand() demand {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	peak := a.demand.peak
	a.demand.peak = demand{poolCount: a.countRequestsLocked()}
	return peak
}

func (a *Pool) appendActiveKeys(ids []string) []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.demand.keys.appendActive(ids)
}
