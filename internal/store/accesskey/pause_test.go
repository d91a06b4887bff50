package accesskey

import (
	"context"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/s3/sigv4"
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
