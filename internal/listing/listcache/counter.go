package listcache

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const maxCountedKeys = 4096

// requestCounter counts recent requests by key, in bounded memory.
type requestCounter[Key comparable] struct {
	period time.Duration
	mutex  sync.Mutex // guards counts
	counts *simplelru.LRU[Key, requestCount]
}

type requestCount struct {
	periodStart time.Time
	// previous is the count of the period just before.
	current, previous int
}

func newRequestCounter[Key comparable](period time.Duration) *requestCounter[Key] {
	counts, _ := simplelru.NewLRU[Key, requestCount](maxCountedKeys, nil) // It fails only for a size below 1.
	return &requestCounter[Key]{period: period, counts: counts}
}

// add counts a request and returns the key's requests in this period and the previous one.
func (r *requestCounter[Key]) add(key Key) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count, _ := r.counts.Get(key)
	if age := time.Since(count.periodStart); age >= 2*r.period {
		count = requestCount{periodStart: time.Now()}
	} else if age >= r.period {
		count = requestCount{periodStart: count.periodStart.Add(r.period), previous: count.current}
	}
	count.current++
	r.counts.Add(key, count)
	return count.current + count.previous
}

func (r *requestCounter[Key]) clear() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts.Purge()
}
