package disk

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

func (f *hostFixture) hasIndexedPayloads() (isFound bool) {
	f.requireSuccess(f.getDisk().scanKeyspace(keyspace.Payload, nil, func(_, value []byte) bool {
		isFound = !payloadlog.IsLocation(value)
		return !isFound
	}))
	return isFound
}

func (f *hostFixture) requirePayloadMigration(isComplete bool) {
	f.Helper()
	requireEqual(f, "hasIndexedPayloads", f.hasIndexedPayloads(), !isComplete)
	requireEqual(f, "HasOnlyLoggedPayloads", f.getDisk().view.Load().state.HasOnlyLoggedPayloads, isComplete)
}

func (f *hostFixture) readAllPayloads() string {
	var text strings.Builder
	f.requireSuccess(f.getDisk().scanKeyspace(keyspace.Payload, nil, func(id, _ []byte) bool {
		payload := mustCall(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: record.WriteID(id)})
		fmt.Fprintf(&text, "%x %x %x\n", id, payload.Header, payload.Shard)
		return true
	}))
	return text.String()
}

func TestPayloadMigrationSurvivesACrashAtEveryOperation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for index, release := range []string{"0.1.0", "0.2.0"} {
		t.Run(release, func(t *testing.T) {
			options, memory := loadReleaseDisk(t, release, index+1)
			var expected string
			var isMigrating atomic.Bool
			migratePayloads := func(fileSystem vfs.FS) {
				synctest.Test(t, func(t *testing.T) {
					f := &hostFixture{TB: t, options: options}
					f.options.FS = fileSystem
					f.openHost()
					defer f.closeHost()
					if !isMigrating.Swap(true) {
						expected = f.readAllPayloads()
						requireEqual(t, "hasIndexedPayloads", f.hasIndexedPayloads(), release == "0.1.0")
					}
					f.startVoting()
					time.Sleep(3 * time.Second)
					f.requireSuccess(f.getDisk().writeCheckpoint(t.Context()))
					f.requirePayloadMigration(true)
					requireEqual(t, "the payloads are unchanged", f.readAllPayloads() == expected, true)
				})
			}
			survivors := make(chan *vfs.MemFS, 10000)
			migratePayloads(cloneBeforeEachWrite(memory, survivors))
			close(survivors)
			if expected == "" || len(survivors) < 30 {
				t.Fatalf("%d crash points and %d bytes of payloads", len(survivors), len(expected))
			}
			for survivor := range survivors {
				migratePayloads(survivor)
			}
		})
	}
}

func TestPayloadMigrationIsNotRecordedWhileItLacksSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, limited := startSmallDriveFixture(t)
		f.fillKeyspace(keyspace.Payload, 4<<20)
		expected := f.readAllPayloads()
		f.requireSuccess(limited.SetCapacity(smallDriveBytes, int64(space.ComputeReserve(smallDriveBytes))+3*migrationStepBytes))
		time.Sleep(5 * time.Second) // The ballast grows with the tables.
		// The space runs out after the first steps.
		f.requireSuccess(limited.SetCapacity(smallDriveBytes, int64(space.ComputeReserve(smallDriveBytes))+4*migrationStepBytes+1<<20))
		time.Sleep(time.Minute)
		requireEqual(t, "some payloads have moved", f.measureFiles("payloads") > 0, true)
		f.restart()
		f.requirePayloadMigration(false)
		f.requireSuccess(limited.SetCapacity(smallDriveBytes, smallDriveBytes))
		time.Sleep(time.Minute)
		f.restart()
		f.requirePayloadMigration(true)
		requireEqual(t, "the payloads are unchanged", f.readAllPayloads() == expected, true)
	})
}

// HasOnlyLoggedPayloads describes a directory's own index.
func TestCopyDoesNotInheritThePayloadMigrationState(t *testing.T) {
	for _, expected := range []bool{false, true} {
		f := newHostFixture(t, vfs.NewMem(), "/disk")
		f.openHost()
		f.mutate(func(b *batch) { b.editState().HasOnlyLoggedPayloads = expected })
		parent := f.getDisk().view.Load().state.clone()
		parent.HasOnlyLoggedPayloads = !expected
		f.requireSuccess(NewChildCopy(f.getDisk()).Finish(t.Context(), &diskapi.ExportStateReply{ProtocolState: parent.encode()}))
		requireEqual(t, "HasOnlyLoggedPayloads", f.getDisk().view.Load().state.HasOnlyLoggedPayloads, expected)
	}
}
