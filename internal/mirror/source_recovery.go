package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"shardwalk/internal/mirror/bucket"
	"shardwalk/internal/system/atomicfile"
)

// After a restore or a recovery, a source lacks acknowledged writes of which the destination may have the only copy. The state
// has the source's recovery id. While the source reports another one, runs replace and delete nothing (journal/decisions/tools/runbooks.md).

const recoveryFilePrefix = "recovery-"

var errSourceRecovered = errors.New("not replaced, because the source has been restored or recovered")

// checkSourceRecovery sets recoveryErr. It follows each listing, so that it sees every recovery that the listing reflects.
func (r *run) checkSourceRecovery(ctx context.Context) error {
	source, isBucket := r.source.(*bucket.Bucket)
	if !isBucket || r.options.Mode == Check || r.stateRoot == nil {
		return nil
	}
	number, err := source.FetchRecoveryID(ctx)
	if err != nil || number == 0 {
		return err
	}
	// A directory has one state for all its sources.
	id, name := fmt.Sprintf("%016x", number), fmt.Sprintf("%s%.12x", recoveryFilePrefix, sha256.Sum256([]byte(source.GetIdentity())))
	accepted, err := r.stateRoot.ReadFile(name)
	isFirstListing := r.listingCount == 1 && r.state.GetCreationTime().IsZero()
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("read the state: %w", err)
	case string(accepted) == id:
	case !isFirstListing && r.options.AcceptedRecoveryID != id:
		r.recoveryErr = fmt.Errorf("the source %s has been restored or recovered, so the destination may have the only copy of what it has lost; "+
			"nothing is replaced or deleted until you have copied that back and pass --accept-recovery %s", source, id)
	case r.options.Mode == Write:
		return atomicfile.Replace(filepath.Join(r.stateRoot.Name(), name), []byte(id), 0o644)
	}
	return nil
}
