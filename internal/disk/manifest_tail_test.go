package disk

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

// The power fails during each write to the MANIFEST or to the copy of its tail, and destroys the sector being written.
func TestTornManifestAppendCostsNothing(t *testing.T) {
	t.Parallel()
	type tornWrite struct {
		survivor          *vfs.MemFS
		path              string
		acknowledgedCount int
	}
	synctest.Test(t, func(t *testing.T) {
		var tornWrites []tornWrite
		var acknowledged []testWrite
		memory := vfs.NewCrashableMem()
		f := newHostFixture(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.Contains(strings.ToUpper(operation.Path), "MANIFEST") && len(acknowledged) > 0 {
				tornWrites = append(tornWrites, tornWrite{memory.CrashClone(vfs.CrashCloneCfg{}), operation.Path, len(acknowledged)})
			}
			return nil
		})), "/disk")
		f.openHost()
		f.startVoting()
		for counter := range uint64(8) {
			// The keys are the bounds of tables, so the MANIFEST grows over several sectors.
			acknowledged = append(acknowledged, f.write(fmt.Sprintf("%0300d", counter), record.KindObject, 1+counter))
			f.requireSuccess(f.getDisk().writeCheckpoint(t.Context()))
			synctest.Wait()
		}
		for _, torn := range tornWrites {
			for _, kind := range []damagefs.Kind{damagefs.Overwrite, damagefs.Unreadable} {
				f.closeHost()
				damaged, offset := damagefs.New(torn.survivor.CrashClone(vfs.CrashCloneCfg{})), 0
				if f.options.FS = torn.survivor; strings.Contains(torn.path, "MANIFEST") {
					offset = len(f.readFile(torn.path)) &^ (damagefs.SectorSize - 1)
				}
				f.requireSuccess(damaged.Apply(kind, torn.path, int64(offset), damagefs.SectorSize))
				f.options.FS = damaged
				f.restart()
				for _, written := range acknowledged[:torn.acknowledgedCount] {
					f.requireStored(written)
				}
			}
		}
	})
}
