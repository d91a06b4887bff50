package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/store/object"
)

// expireAnOrphanMark advances all clocks by a day, so that the disks refuse every write id from before.
func (s *script) expireAnOrphanMark() {
	s.setRules(matchAll(rpctest.Drop, diskapi.Commit.ID))
	s.tolerant.putObject("abandoned")
	s.setRules()
	s.waitUntil("the orphans are aborted", func() bool { return !s.hasOrphans() })
	s.skippedTime.Add(int64(25 * time.Hour))
	for node := range s.scenario.nodeCount {
		s.waitUntil("the mark has expired", func() bool { return s.inspectDisk(node).ExpiredWriteID != record.WriteID{} })
	}
}

// The gateway has not learned the bound on write ids before its first write, and an offline disk fails before the refusals.
func TestSlowClockWritesAboveTheExpiredWriteID(t *testing.T) {
	t.Parallel()
	runForPayloadKinds(t, newAbortingScenario(), func(s *script, content []byte) {
		s.expireAnOrphanMark()
		s.crash(s.machines[0])
		s.machines[4].clockOffset.Store(int64(-3 * day))
		_, err := s.getProcess(4).Objects.Put(context.Background(), copyBucket, "slow-clock", nil, object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))})
		s.requireNoError(err)
	})
}

func TestWritesContinueAfterAFutureDateIsCorrected(t *testing.T) {
	t.Parallel()
	runScript(t, newAbortingScenario(), func(s *script) {
		s.skippedTime.Store(int64(365 * day))
		s.expireAnOrphanMark()
		s.skippedTime.Store(0)
		s.crashMachines(s.machines...)
		var started *upload
		for _, write := range []func(){
			func() { s.strict.deleteObject(scriptKey) },
			func() { started = s.strict.startUpload(scriptKey) },
			func() { s.strict.completeUpload(started) },
			func() { s.strict.putObject(scriptKey) },
			func() { s.strict.copyOntoItself(scriptKey) },
			func() { s.requireNoError(s.getProcess(4).Buckets.Delete(context.Background(), copyBucket)) },
		} {
			// Each is the first write of the gateway's process.
			s.crash(s.machines[4])
			s.startAll()
			s.waitUntilReady(s.machines...)
			write()
			s.strict.getObject(scriptKey)
		}
	})
}

func TestWrongClockKeepsUploadsOnFewNodes(t *testing.T) {
	t.Parallel()
	for _, hardware := range []topology{{nodeCount: 2, disksPerNode: 2, setSize: 4, parity: 1}, {nodeCount: 3, disksPerNode: 4, setSize: 4, parity: 1}} {
		t.Run(fmt.Sprint("nodeCount=", hardware.nodeCount), func(t *testing.T) {
			runScript(t, newQuietScenario(hardware), func(s *script) {
				ctx, objects := context.Background(), s.getProcess(0).Objects
				expectAfterExpiry := func(uploadIDs []string, expected error) {
					for _, set := range s.observeTable().Sets {
						s.requireNoError(objects.ExpireUploads(ctx, set.ID))
					}
					for index, uploadID := range uploadIDs {
						if _, err := objects.GetUpload(ctx, mainBucket, s.keys[index], uploadID); !errors.Is(err, expected) {
							s.test.Fatalf("expected error %v, actual %v", expected, err)
						}
					}
				}
				// The clock of node 0 is behind when the uploads start, and ahead afterwards.
				s.machines[0].clockOffset.Store(int64(-8 * day))
				var uploadIDs []string
				for _, key := range s.keys {
					uploadID, err := objects.CreateUpload(ctx, mainBucket, key, object.UploadOptions{})
					s.requireNoError(err)
					uploadIDs = append(uploadIDs, uploadID)
				}
				s.machines[0].clockOffset.Store(int64(8 * day))
				expectAfterExpiry(uploadIDs, nil)
				s.skippedTime.Store(int64(8 * day))
				expectAfterExpiry(uploadIDs, object.ErrNoSuchUpload)
			})
		})
	}
}
