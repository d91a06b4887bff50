package disk

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
)

func TestSyncOfAShardFileMayBeSlowButNotEndless(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		f := newHostFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, identity.ShardDirectory) && strings.HasSuffix(operation.Path, "-0") {
				<-resumed
			}
			return nil
		})), "/disk")
		defer close(resumed)
		f.openHost()
		f.startVoting()
		f.requireSuccess(f.tryWriteSegment(newWrite("a", record.KindObject, 1), 0, 0, "data"))
		time.Sleep(2 * time.Minute)
		f.requireSuccess(f.host.GetStatus()[0].Err)
		time.Sleep(time.Minute)
		f.requireError(f.host.GetStatus()[0].Err, errHung)
	})
}
