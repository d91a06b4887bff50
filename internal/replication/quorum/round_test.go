package quorum

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// scriptedSet has one letter for the behavior of each disk of a 3+1 set: '.' answers after 1 ms, 'f' fails then,
// 'n' answers then and knows a newer boot of disk 0, 's' answers after 1 s, and 'u' does so from a suspect node.
type scriptedSet string

func (scriptedSet) Start(rpc.Call) { panic("a Round sends only through Send") }

func (scriptedSet) GetRoundTrip() time.Duration { return 0 }

func (scriptedSet) CountRepeat(rpc.MethodID, rpc.RepeatCause) {}

func (scriptedSet) GetRepeatBudget() *rpc.RepeatBudget { return new(rpc.RepeatBudget) }

func (s scriptedSet) IsSuspect(node layout.NodeIndex) bool { return s[node] == 'u' }

func (s scriptedSet) sendRequest(disk layout.DiskID, done func(*diskapi.StateReply, error)) {
	reply, delay := &diskapi.StateReply{State: diskapi.State{KnownBoots: []uint32{2, 2, 2, 2}}}, time.Millisecond
	var err error
	switch s[disk.Index] {
	case 'f':
		reply, err = nil, diskapi.ErrOffline
	case 'n':
		reply.State.KnownBoots[0] = 4
	case 's', 'u':
		delay = time.Second
	}
	time.AfterFunc(delay, func() { done(reply, err) })
}

func newTestLayout(t *testing.T) *layout.Layout {
	cluster, err := layout.New(layout.Shape{DiskCounts: []int{1, 1, 1, 1}, SetSize: 4, Parity: 1})
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func TestRoundEnds(t *testing.T) {
	type testRound = Round[diskapi.StateReply]
	awaitAll := func(r *testRound) { r.AwaitsAll = true }
	needAll := func(r *testRound) {
		r.IsSufficient = func(replies *Replies[diskapi.StateReply]) bool { return replies.Disks == r.Disks }
	}
	for name, test := range map[string]struct {
		disks     scriptedSet
		configure func(*testRound)
		// expected is zero if the round fails.
		first, expected layout.DiskMask
		expectedMillis  int64
	}{
		"at a quorum":                           {"...s", nil, 0b1111, 0b0111, 1},
		"after replacing a failed disk":         {"f...", nil, 0b0111, 0b1110, 2},
		"after replacing a slow disk":           {"s...", nil, 0b0111, 0b1110, 104},
		"after replacing an old boot":           {".n..", nil, 0b0111, 0b1110, 2},
		"once a quorum is impossible":           {"ff.s", nil, 0b1111, 0, 1},
		"not without a required disk":           {"f..u", awaitAll, 0b1111, 0b1110, 1000},
		"without a slow optional disk":          {"...s", needAll, 0b1111, 0b0111, 103},
		"without a slow awaited disk":           {"...s", awaitAll, 0b1111, 0b0111, 103},
		"without a suspect awaited disk":        {"...u", awaitAll, 0b1111, 0b0111, 50},
		"not without an essential disk":         {"...u", func(r *testRound) { r.AwaitsAll, r.Essential = true, 0b1000 }, 0b1111, 0b1111, 1000},
		"with the failure of an essential disk": {"...f", func(r *testRound) { r.Essential = 0b1000 }, 0b1111, 0, 1},
		"with the rejection of all replies": {"....", func(r *testRound) {
			r.Check = func(layout.DiskIndex, *diskapi.StateReply) error { return diskapi.ErrBootChanged }
		}, 0b1111, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				round := &testRound{
					Layout: newTestLayout(t), Transport: test.disks, Disks: 0b1111, Required: 3,
					Send: test.disks.sendRequest, GetState: getReplyState, Slack: 100 * time.Millisecond,
				}
				if test.configure != nil {
					test.configure(round)
				}
				startTime, actual := time.Now(), layout.DiskMask(0)
				replies, err := round.Run(t.Context(), test.first)
				if err == nil {
					actual = replies.Disks
				}
				if elapsed := time.Since(startTime); actual != test.expected || elapsed.Milliseconds() != test.expectedMillis || err != nil && !errors.Is(err, ErrNoQuorum) {
					t.Errorf("expected disks %04b after %d ms, actual %04b after %v, error %v", test.expected, test.expectedMillis, actual, elapsed, err)
				}
			})
		})
	}
}

func TestInspectionBoundsPendingWrites(t *testing.T) {
	newReply := func(counter, reserved, remembered uint64) *diskapi.InspectKeyReply {
		return &diskapi.InspectKeyReply{Record: record.Record{Version: record.Version{Counter: counter}}, Reserved: reserved, Remembered: remembered}
	}
	idle, restarted := newReply(10, 0, 0), newReply(10, 20, 0)
	for name, test := range map[string]struct {
		replies         []*diskapi.InspectKeyReply
		expectedPending uint64
	}{
		"one restarted disk":        {[]*diskapi.InspectKeyReply{idle, idle, restarted}, 10},
		"two restarted disks":       {[]*diskapi.InspectKeyReply{idle, restarted, restarted}, 20},
		"reservation on one disk":   {[]*diskapi.InspectKeyReply{idle, idle, newReply(10, 20, 20)}, 20},
		"commit and restarted disk": {[]*diskapi.InspectKeyReply{idle, restarted, newReply(16, 0, 0)}, 16},
	} {
		var replies Replies[diskapi.InspectKeyReply]
		for index, reply := range test.replies {
			replies.add(layout.DiskIndex(index), reply, nil)
		}
		if actual := summarizeInspection(&Client{Layout: newTestLayout(t)}, &replies).pending; actual != test.expectedPending {
			t.Errorf("%s: expected pending=%d, actual %d", name, test.expectedPending, actual)
		}
	}
}
