package disk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// injectErrors makes the next boots fail each operation that isFaulty accepts.
func (f *hostFixture) injectErrors(errno syscall.Errno, isFaulty func(errorfs.Op) bool) {
	f.options.FS = errorfs.Wrap(f.options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFaulty(operation) {
			return &fs.PathError{Op: "open", Path: operation.Path, Err: errno}
		}
		return nil
	}))
}

func TestSalvageKeepsFilesThatItCannotReadYet(t *testing.T) {
	t.Parallel()
	for _, failingKind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileReadAt} {
		for _, isPermanent := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				var isReadable atomic.Bool
				f, _ := startVotingFixture(t)
				writes := f.writeObjects(2, minGarbageBytes)
				f.removeManifest()
				f.injectErrors(syscall.EIO, func(operation errorfs.Op) bool {
					return !isReadable.Load() && operation.Kind == failingKind && strings.Contains(operation.Path, "payloads")
				})
				f.openHost()
				f.startVoting()
				f.writeBack(writes[0], 1)
				for range 2 {
					time.Sleep(2 * time.Minute)
					_, err := call(f, diskapi.ReadPayload, diskapi.ReadPayloadRequest{WriteID: writes[0].getID()})
					f.requireError(err, diskapi.ErrReadFailed)
					f.restart()
				}
				if isReadable.Store(!isPermanent); isPermanent {
					f.write("0", record.KindTombstone, 3)
				}
				if time.Sleep(2 * time.Minute); isPermanent {
					requireEqual(t, "bytes of payload files", f.measureFiles("payloads"), 0)
				} else {
					requireEqual(t, "readable payloads", f.countReadablePayloads(writes), 1)
				}
			})
		}
	}
}

func TestSalvageDoesNotOpenAnInaccessibleFileForEachSector(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var openCount atomic.Int32
		f, _ := startVotingFixture(t)
		f.writeObjects(2, minGarbageBytes)
		f.removeManifest()
		f.injectErrors(syscall.EACCES, func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, "payloads") && openCount.Add(1) > 0
		})
		f.openHost()
		requireEqual(t, fmt.Sprintf("%d opens are at most 3 for each file", openCount.Load()), int(openCount.Load()) <= 3*len(f.listIndexFiles("payloads")), true)
	})
}

// An object has a copy of a peer's payload file, and the frame around it is damaged.
func TestSalvageIgnoresTheFramesOfAnotherDisk(t *testing.T) {
	peer := newHostFixture(t, vfs.NewMem(), "/disk")
	peer.options.Node, peer.options.Paths = 1, []string{"/peer"}
	peerID := peer.options.Layout.GetDisks(1)[0]
	peer.requireSuccess(Format(peer.options.FS, "/peer", testClusterID, peerID))
	peer.openHost()
	peerDisk, err := peer.host.GetDisk(peerID)
	peer.requireSuccess(err)
	peer.requireSuccess(peerDisk.VoteWithoutCatchUp(t.Context()))
	f, _ := startVotingFixture(t)
	writes := f.writeObjects(1, minSyncedPayloadSize)
	prepare := writes[0].newPrepare()
	prepare.Disk, prepare.Payload.Shard = peerID, make([]byte, minSyncedPayloadSize)
	mustCall(peer, diskapi.Prepare, prepare)

	path := f.listIndexFiles("payloads")[0]
	backupOffset, backup := len(f.readFile(path)), newWrite("backup", record.KindObject, 2).newPrepare()
	backup.Payload.Shard = peer.readFile(peerDisk.payloads.GetPath(1))
	mustCall(f, diskapi.Prepare, backup)
	f.removeManifest()
	content := f.readFile(path)
	content[backupOffset] ^= 1
	f.writeFile(path, content)
	f.openHost()
	f.waitUntil("the scan has finished", func() bool { return f.getDisk().salvage.checkScanFinished() == nil })
	requireEqual(t, "readable payloads", f.countReadablePayloads(writes), 1)
}

// In a file of 0.2.0, each element of an array of the 64-bit integer 513 parses as a header.
func TestRepeatedImitationOfAHeaderDoesNotFillTheIndex(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		f.removeManifest()
		f.writeFile(f.listIndexFiles("payloads")[0], bytes.Repeat(binary.LittleEndian.AppendUint64(nil, 513), 10_000))
		f.openHost()
		count := f.countKeys(keyspace.Payload)
		requireEqual(t, fmt.Sprintf("%d candidates are at most 100", count), count <= 100, true)
	})
}

func TestEmptyPayloadFilesAreCollected(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		f.closeHost()
		f.requireSuccess(memory.Remove(f.listIndexFiles("payloads")[0]))
		f.restart()
		f.writeObjects(1, 2*minGarbageBytes)
		f.write("0", record.KindTombstone, 2)
		time.Sleep(2 * time.Minute)
		f.restart()
		requireEqual(t, "read errors of a later start", f.host.GetStatus()[0].ReadErrors, 0)
	})
}

// ext4 fails every operation on a file whose inode has a wrong checksum, also its removal.
func TestPayloadFileWithADamagedInodeCostsOnlyItsPayloads(t *testing.T) {
	t.Parallel()
	for _, losesIndex := range []bool{false, true} {
		t.Run(fmt.Sprintf("losesIndex=%t", losesIndex), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkDamagedInode(t, losesIndex) })
		})
	}
}

func checkDamagedInode(t *testing.T, losesIndex bool) {
	var isDamaged atomic.Bool
	f, memory := startVotingFixture(t)
	f.injectErrors(syscall.EBADMSG, func(operation errorfs.Op) bool {
		if _, err := memory.Stat(operation.Path + "/payloads-000001.dat"); err == nil && operation.Kind == errorfs.OpRemoveAll {
			return true
		}
		return isDamaged.Load() && strings.HasSuffix(operation.Path, "payloads-000001.dat") && losesIndex == strings.Contains(operation.Path, identity.QuarantineDirectory)
	})
	f.restart()
	f.writeObjects(1, 2*minGarbageBytes)
	f.requireSuccess(f.getDisk().sealPayloadFile(1))
	intact := f.write("intact", record.KindObject, 2)
	if isDamaged.Store(true); losesIndex {
		f.removeManifest()
		f.openHost()
	}
	time.Sleep(time.Minute)
	requireEqual(t, "WasComplete", f.getDisk().GetState().WasComplete, !losesIndex)
	for range 2 {
		f.startVoting()
		f.writeBack(intact, 1)
		f.write("0", record.KindTombstone, 3)
		mustCall(f, diskapi.StorePayload, intact.newPrepare())
		time.Sleep(2 * time.Minute)
		f.requireStored(intact)
		f.restart()
	}
}

func TestDistinctImitationsOfAHeaderLeaveSpaceForHealing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const totalBytes = 8 << 30
		f, memory := startVotingFixture(t)
		f.removeManifest()
		var content []byte
		for checksum := range uint32(10_000) {
			content = binary.LittleEndian.AppendUint32(append(content, 1, 2, 0, 0, 0), checksum)
		}
		f.writeFile(f.listIndexFiles("payloads")[0], content)
		memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes / 2})
		f.injectErrors(0, func(operation errorfs.Op) bool {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "payloads") {
				memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes / 8})
			}
			return false
		})
		f.openHost()
		count := f.countKeys(keyspace.Payload)
		requireEqual(t, fmt.Sprintf("%d candidates are at most 100", count), count <= 100, true)
	})
}

func TestDamageInAFileOfVersion1CostsOnlyItsBlock(t *testing.T) {
	for _, suffix := range []string{indexfs.TableSuffix, ".log"} {
		f := newHostFixture(t, vfs.NewMem(), "/disk")
		indexPath := "/disk/" + identity.IndexDirectory
		f.requireSuccess(f.options.FS.RemoveAll(indexPath))
		database, err := pebble.Open(indexPath, &pebble.Options{FS: f.options.FS, Logger: indexfs.NewPebbleOptions(indexfs.NewGuard(f.options.FS), slog.New(slog.DiscardHandler)).Logger, FormatMajorVersion: pebble.FormatWALSyncChunks})
		f.requireSuccess(err)
		var writes []testWrite
		for counter := range uint64(20) {
			written := newSizedWrite(fmt.Sprint(counter), 1+counter, 10<<10)
			writes = append(writes, written)
			f.requireSuccess(database.Set(keyspace.Payload.EncodeWriteID(written.getID()), append(keyspace.AppendField(nil, "metadata"), written.getShard()...), pebble.Sync))
		}
		minCount := len(writes) - 4 // A block of the log has 32 KiB.
		if suffix == indexfs.TableSuffix {
			minCount = len(writes) - 1
			f.requireSuccess(database.Flush())
		}
		f.requireSuccess(database.Close())
		for _, path := range f.listIndexFiles(".log") {
			if suffix == indexfs.TableSuffix {
				f.requireSuccess(f.options.FS.Remove(path))
			}
		}
		f.removeManifest()
		path := f.listIndexFiles(suffix)[0]
		content := f.readFile(path)
		content[len(content)/3] ^= 1
		f.writeFile(path, content)
		f.openHost()
		f.waitUntil("the scan has finished", func() bool { return f.getDisk().salvage.checkScanFinished() == nil })
		count := f.countReadablePayloads(writes)
		requireEqual(t, fmt.Sprintf("%s: %d readable payloads are at least %d", suffix, count, minCount), count >= minCount, true)
	}
}

func TestInaccessibleShardFilesDoNotBlockTheEndOfAMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		f.closeHost()
		for _, directory := range []string{"", fmt.Sprintf(subdirectoryFormat, 1, 0)} {
			f.requireSuccess(memory.MkdirAll(memory.PathJoin("/disk", directory, identity.ShardDirectory, "ab", "inaccessible"), drive.DirectoryMode))
		}
		f.injectErrors(syscall.EACCES, func(operation errorfs.Op) bool { return strings.HasSuffix(operation.Path, "inaccessible") })
		f.openHost()
		isDone := false
		for range 2 { // The first call blanks the root directory's index.
			root, err := f.host.GetRootDisk(0)
			f.requireSuccess(err)
			isDone, err = f.host.DropReplacedDisks(root, &layout.Table{NextSet: 2}, func() error { return nil })
			f.requireSuccess(err)
			time.Sleep(time.Minute)
		}
		requireEqual(t, "isDone", isDone, true)
	})
}
