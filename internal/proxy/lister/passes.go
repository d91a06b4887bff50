package lister

import (
	"math/rand/v2"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/token"
)

const (
	maxPasses = 1024
	// passTimeout is the time without a page after which a pass no longer counts.
	passTimeout = 10 * time.Second
	// paceWeight is the weight of the last block in the moving averages of a pass's pace.
	paceWeight = 1.0 / 16
)

// passTable tracks where the long passes are and how fast they move. It affects only speed.
type passTable struct {
	// expected has the pass that ended a page at each position, for the listers that send no token.
	expected *lru.Cache[passPosition, token.Token]

	mutex  sync.Mutex // guards passes and their fields
	passes map[uint32]*passState
}

type passPosition struct {
	key      viewKey
	position string
}

// progress is the state of a pass between two pages.
type progress struct {
	id uint32
	passPosition
	end string
	// listedCount estimates the entries so far. Its difference between two passes is taken for their distance.
	listedCount int
	time        time.Time
}

type passState struct {
	progress
	// entered is the progress at which the pass entered the block that ends at blockEnd.
	entered  progress
	blockEnd string
	// blockCount counts the blocks entered. blockSeconds and blockEntries are moving averages for one block.
	blockCount                 int
	blockSeconds, blockEntries float64
	// follower is that of the current block.
	follower follower
}

// follower is the nearest other pass that has yet to finish a block.
type follower struct {
	exists bool
	// passCount counts it and the other such passes.
	passCount int
	// entryGap and delay are how far it is behind.
	entryGap int
	delay    time.Duration
}

func newPassTable() *passTable {
	expected, _ := lru.New[passPosition, token.Token](maxPasses) // It fails only for a size below 1.
	return &passTable{expected: expected, passes: map[uint32]*passState{}}
}

func newPassID() uint32 { return rand.Uint32() | 1 }

func (t *passTable) expectPosition(key viewKey, position string, pass token.Token) {
	t.expected.Add(passPosition{key, position}, pass)
}

// findByPosition returns the state of a pass without a token. Its PassID is zero if no page has ended at position.
func (t *passTable) findByPosition(key viewKey, position string) token.Token {
	pass, _ := t.expected.Peek(passPosition{key, position})
	pass.Position = position
	return pass
}

func (t *passTable) remove(id uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.passes, id)
}

func (t *passTable) record(current progress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordLocked(current)
}

func (t *passTable) recordLocked(current progress) *passState {
	state := t.passes[current.id]
	if state == nil {
		if state = new(passState); len(t.passes) < maxPasses {
			t.passes[current.id] = state
		}
	}
	state.progress = current
	return state
}

// enterBlock records that a pass reads a block, and returns its state. isNew is false if its last page did too.
func (t *passTable) enterBlock(current progress, bounds *block.Block) (entered passState, isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.recordLocked(current)
	if state.blockEnd == bounds.End {
		return *state, false
	}
	if state.blockCount > 0 {
		weight := max(paceWeight, 1/float64(state.blockCount))
		state.blockSeconds += weight * (current.time.Sub(state.entered.time).Seconds() - state.blockSeconds)
		state.blockEntries += weight * (float64(current.listedCount-state.entered.listedCount) - state.blockEntries)
	}
	state.entered, state.blockEnd, state.blockCount = current, bounds.End, state.blockCount+1
	state.follower = t.findFollowerLocked(state, bounds)
	return *state, true
}

func (t *passTable) findFollower(current progress, bounds *block.Block) follower {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findFollowerLocked(t.recordLocked(current), bounds)
}

func (t *passTable) findFollowerLocked(leader *passState, bounds *block.Block) (nearest follower) {
	for id, other := range t.passes {
		if leader.time.Sub(other.time) > passTimeout {
			delete(t.passes, id)
		} else if other != leader && other.key == leader.key && other.position < bounds.End && other.end > bounds.Start {
			entryGap := 0
			if other.position < bounds.Start {
				entryGap = max(0, leader.listedCount-other.listedCount)
			}
			if nearest.passCount++; !nearest.exists || entryGap < nearest.entryGap {
				nearest.exists, nearest.entryGap = true, entryGap
			}
		}
	}
	delaySeconds := float64(nearest.entryGap) * leader.blockSeconds / max(1, leader.blockEntries)
	nearest.delay = time.Duration(min(delaySeconds, time.Hour.Seconds()) * float64(time.Second))
	return nearest
}
