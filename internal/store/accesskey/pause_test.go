package accesskey

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/system/atomicfile"
)

// hookedRecords calls afterRead between a read and its return.
type hookedRecords struct {
	Records
	afterRead func()
}

func (r hookedRecords) ReadValues(ctx context.Context) (map[string][]byte, error) {
	defer r.afterRead()
	return r.Records.ReadValues(ctx)
}

func TestLookupThatIsPausedAfterItsReadSeesARevocation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(MaxStaleness)
		f.store.records = hookedRecords{f.records, sync.OnceFunc(func() {
			_ = f.records.WriteValue(t.Context(), f.key.ID+revocationSuffix, []byte{formatVersion})
			time.Sleep(3 * MaxStaleness)
		})}
		f.assertLookup(t, f.key.ID, "", sigv4.ErrUnknownAccessKey)
	})
}

func TestHungStateVolumeBlocksNoLookup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "revocations.json")
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(MaxStaleness)
		f.store.OpenRevocationFile(path)
		const hangTime = time.Hour
		var writeCount atomic.Int32
		f.store.revocations.replaceFile = func(path string, content []byte, mode fs.FileMode) error {
			if writeCount.Add(1) == 1 {
				time.Sleep(hangTime)
				return syscall.ENOSPC
			}
			return atomicfile.Replace(path, content, mode)
		}
		for range 3 {
			start := time.Now()
			if f.assertLookup(t, f.key.ID, f.key.Secret, nil); time.Since(start) >= MaxStaleness {
				t.Errorf("a lookup took %v of simulated time", time.Since(start))
			}
			time.Sleep(hangTime * 2 / 3)
		}
		if _, err := os.Stat(path); err != nil {
			t.Errorf("the failed write was not repeated: %v", err)
		}
	})
}
