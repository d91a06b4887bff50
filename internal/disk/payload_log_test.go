package disk

import (
	"testing"
	"testing/synctest"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/record"
)

func TestPayloadsThatOnlyTheJournalHasAreNoReadError(t *testing.T) {
	f, memory := startVotingFixture(t)
	written := f.write("a", record.KindObject, 1)
	f.restartAfterPowerLoss(memory)
	f.requireStored(written)
	requireEqual(t, "read errors", f.host.GetStatus()[0].ReadErrors, 0)
}

// After a kill of 0.2.0, only the journal has the last payloads, without frames.
func TestUnframedPayloadsOfTheJournalSurviveTheActiveFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, memory := startVotingFixture(t)
		written := f.write("a", record.KindObject, 1)
		f.mutate(func(b *batch) {
			log, content := b.disk.payloads, "h"+written.getShard()
			location := payloadlog.Location{FileNumber: 1, Offset: log.GetActiveFile().Size, HeaderSize: 1, ShardSize: uint64(len(content) - 1)}
			log.RestoreAppend(payloadlog.Append{Location: location, Content: []byte(content)})
			b.appendedBytes = location.GetSize()
			b.set(keyspace.Payload.EncodeWriteID(written.getID()), location.AppendTo(nil))
		})
		f.closeHost()
		f.requireSuccess(memory.Remove(f.listIndexFiles("payloads")[0]))
		f.restart()
		f.requireStored(written)
	})
}

func TestTornFirstSectorOfALaterPayloadFileIsRestored(t *testing.T) {
	f, _ := startVotingFixture(t)
	f.write("a", record.KindObject, 1)
	f.requireSuccess(f.getDisk().sealPayloadFile(1))
	written, path := f.write("b", record.KindObject, 2), f.getDisk().payloads.GetPath(2)
	f.countKeys(keyspace.Payload)
	f.closeHost()
	f.writeFile(path, make([]byte, drive.SectorSize))
	f.restart()
	f.requireStored(written)
}
