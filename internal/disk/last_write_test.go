package disk

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

// The power fails at the instant of the acknowledgement, and the record's last copy in the journal is damaged.
func TestDamageInAnAcknowledgedRecordIsNoTornWrite(t *testing.T) {
	t.Parallel()
	for name, store := range map[string]func(*hostFixture, testWrite){
		"commit": func(f *hostFixture, written testWrite) { f.requireSuccess(f.tryWrite(written)) },
		"write-back": func(f *hostFixture, written testWrite) {
			requireEqual(f, "isAccepted", f.writeBack(written, 0, 2), true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, memory := startVotingFixture(t)
				written := newWrite("key of the last write", record.KindValue, 1)
				store(f, written)
				survivor := memory.CrashClone(vfs.CrashCloneCfg{})
				f.closeHost()
				f.options.FS, f.options.DiscardsNeedQuorum = survivor, true
				path := f.listIndexFiles("journal")[0]
				f.requireSuccess(damagefs.New(survivor).Apply(damagefs.FlipBit, path, int64(bytes.LastIndex(f.readFile(path), []byte(written.key))), 1))
				f.openHost()
				f.requireError(f.host.GetStatus()[0].Err, errFaulted)
			})
		})
	}
}
