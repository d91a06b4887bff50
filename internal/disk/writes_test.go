package disk

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// listPermutations returns every order of steps.
func listPermutations(steps []string) [][]string {
	if len(steps) == 0 {
		return [][]string{nil}
	}
	var orders [][]string
	for index, step := range steps {
		for _, rest := range listPermutations(slices.Delete(slices.Clone(steps), index, index+1)) {
			orders = append(orders, append([]string{step}, rest...))
		}
	}
	return orders
}

// In every order of one write's calls and a newer write, the disk ends with the newer write and nothing else.
func TestReorderedCallsLeakNothing(t *testing.T) {
	f, _ := startVotingFixture(t)
	orders := listPermutations([]string{"prepare", "duplicate", "write-back", "newer"})
	for index, order := range orders {
		name := strings.Join(order, ",")
		older, newer := newWrite(name, record.KindObject, uint64(2*index+1)), newWrite(name, record.KindObject, uint64(2*index+2))
		for _, step := range order {
			switch step {
			case "write-back":
				requireEqual(t, name+": accepted", f.writeBack(older, 1), true)
			case "newer":
				f.requireSuccess(f.tryWrite(newer))
			default:
				mustCall(f, diskapi.Prepare, older.newPrepare())
			}
		}
		mustCall(f, diskapi.Commit, older.newCommit())
		f.requireStored(newer)
		requireEqual(t, name+": payloads", f.countKeys(keyspace.Payload), index+1)
		requireEqual(t, name+": prepares and missing payloads", f.countKeys(keyspace.Prepare)+f.countKeys(keyspace.Missing), 0)
	}
	requireEqual(t, "live records", f.host.GetStatus()[0].LiveRecords, uint64(len(orders)))
}

func TestLatePrepareAddsButNeverReplacesPayload(t *testing.T) {
	f, _ := startVotingFixture(t)
	written := newWrite("a", record.KindObject, 5)
	f.writeBack(written, 1)
	requireEqual(t, "missing payloads", f.host.GetStatus()[0].MissingPayloads, 1)
	mustCall(f, diskapi.Prepare, written.newPrepare())
	requireEqual(t, "missing payloads", f.host.GetStatus()[0].MissingPayloads, 0)
	different := written.newPrepare()
	different.Payload.Shard = []byte("rebuilt")
	mustCall(f, diskapi.Prepare, different)
	f.requireStored(written)

	mustCall(f, diskapi.StorePayload, different)
	requireEqual(t, "shard", string(mustCall(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: written.getID()}).Shard), "rebuilt")
	_, err := call(f, diskapi.StorePayload, newWrite("a", record.KindObject, 6).newPrepare())
	f.requireError(err, diskapi.ErrNoPayload)
}

func TestAcceptanceRulesSurvivePowerLoss(t *testing.T) {
	f, memory := startVotingFixture(t)
	prepared, marked, aborted := newWrite("p", record.KindObject, 30), newWrite("f", record.KindObject, 31), newWrite("x", record.KindObject, 32)
	for _, written := range []testWrite{prepared, marked, aborted} {
		mustCall(f, diskapi.Prepare, written.newPrepare())
	}
	bucketFence := newWrite("", record.KindValue, 40)
	bucketFence.key = record.NewFenceKey(1, 3)
	f.requireSuccess(f.tryWrite(bucketFence))
	f.mutate(func(b *batch) {
		state := b.editState()
		state.Floor, state.CommitCutoff, state.KnownBoots[1] = 10, 20, 5
		b.setOrphanMark(marked.getID(), "", writeMarked)
		b.setOrphanMark(aborted.getID(), "", writeAborted)
	})
	f.restartAfterPowerLoss(memory)

	state := mustCall(f, diskapi.Reserve, diskapi.ReserveRequest{Key: prepared.key}).State
	requireEqual(t, "floor, highest and bucket fence", [3]uint64{state.Floor, state.Highest, state.BucketFence}, [3]uint64{10, 40, 3})
	for _, refused := range []struct {
		written    testWrite
		generation uint64
		expected   error
	}{
		{newWrite("a", record.KindTombstone, 20), 0, diskapi.ErrCommitTooLate},
		{marked, 0, diskapi.ErrCommitTooLate},
		{aborted, 0, diskapi.ErrCommitTooLate},
		{newWrite("a", record.KindObject, 50), 0, diskapi.ErrNoPayload},
		{prepared, 3, diskapi.ErrBucketFenced},
		{newWrite("a", record.KindAbsent, 50), 0, rpc.ErrBadRequest},
		{testWrite{"short", prepared.record}, 0, rpc.ErrBadRequest},
	} {
		_, err := call(f, diskapi.Commit, diskapi.CommitRequest{Key: refused.written.key, Record: refused.written.record, BucketGeneration: refused.generation})
		f.requireError(err, refused.expected)
	}
	mustCall(f, diskapi.Commit, diskapi.CommitRequest{Key: prepared.key, Record: prepared.record, BucketGeneration: 4})
	f.requireStored(prepared)

	requireEqual(t, "write-back at the floor", f.writeBack(newWrite("a", record.KindValue, 10), 0, 5), false)
	requireEqual(t, "write-back from a superseded boot", f.writeBack(newWrite("a", record.KindValue, 11), 0, 4), false)
	requireEqual(t, "write-back below the cutoff", f.writeBack(newWrite("a", record.KindValue, 11), 0, 5), true)
	requireEqual(t, "write-back of a higher version", f.writeBack(newWrite("a", record.KindValue, 13), 0, 5), true)
	requireEqual(t, "write-back of a lower version", f.writeBack(newWrite("a", record.KindValue, 12)), true)
	requireEqual(t, "write-back of a lower version below the floor", f.writeBack(newWrite("a", record.KindValue, 9)), false)
	requireEqual(t, "write-back of an aborted write from a superseded boot", f.writeBack(aborted, 0, 4), false)
	requireEqual(t, "write-back of a marked write", f.writeBack(marked, 0, 5), true)
	f.requireStored(marked)
	// An aborted write can still win on a restored disk, and must then be readable.
	_, err := call(f, diskapi.Prepare, aborted.newPrepare())
	f.requireError(err, diskapi.ErrCommitTooLate)
	rebuilt := aborted.newPrepare()
	rebuilt.IsRebuild = true
	mustCall(f, diskapi.Prepare, rebuilt)
	requireEqual(t, "write-back of an aborted write from a current boot", f.writeBack(aborted, 0, 5), true)
	f.requireStored(aborted)
}

func TestOpenedDiskDoesNotVote(t *testing.T) {
	f := newHostFixture(t, vfs.NewMem(), "/disk")
	f.openHost()
	f.requireError(f.tryWrite(newWrite("a", record.KindObject, 1)), diskapi.ErrNotVoting)
	f.requireError(f.tryWrite(newWrite("a", record.KindTombstone, 1)), diskapi.ErrNotVoting)
	_, err := call(f, diskapi.Read, diskapi.ReadRequest{Key: newObjectKey("a")})
	f.requireError(err, diskapi.ErrNotVoting)
	_, err = call(f, diskapi.WriteBack, diskapi.WriteBackRequest{})
	f.requireError(err, diskapi.ErrNotVoting)
	_, err = f.getDisk().scan(&diskapi.ScanRequest{}, nil)
	f.requireError(err, diskapi.ErrNotVoting)
	_, result := f.scanNames(diskapi.ScanRequest{AllowsNonVoting: true})
	requireEqual(t, "voting, complete", [2]bool{result.State.IsVoting, result.State.WasComplete}, [2]bool{false, true})
}

func TestQueueIsBounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		f.requireSuccess(f.host.SetSlowdown("/disk", 1000))
		results := make(chan error, 2*maxQueuedMutations)
		for counter := range cap(results) {
			request := newWrite(fmt.Sprint(counter), record.KindTombstone, uint64(counter+1)).newCommit()
			f.getDisk().commit(&request, func(_ *diskapi.StateReply, err error) { results <- err })
			if counter == 0 {
				synctest.Wait()
			}
		}
		acceptedCount := 0
		for range cap(results) {
			if err := <-results; err == nil {
				acceptedCount++
			} else {
				f.requireError(err, rpc.ErrOverloaded)
			}
		}
		requireEqual(t, "accepted commits", acceptedCount, 1+maxQueuedMutations)
		requireEqual(t, "tombstones", f.countKeys(keyspace.Tombstone), acceptedCount)
	})
}
