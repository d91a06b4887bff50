package accesskey

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"shardwalk/internal/config"
)

// revocationSuffix follows the id in the name of a revocation record. That record is permanent and separate
// from the key's, because the register has no compare-and-swap: a concurrent rotation could overwrite a tombstone.
const revocationSuffix = "/revoked"

// Records is linearizable storage for small named values.
type Records interface {
	// WriteValue stores value under name. A nil value deletes the name.
	WriteValue(ctx context.Context, name string, value []byte) error
	// ReadValues returns every value, as of some time after the call began.
	ReadValues(ctx context.Context) (map[string][]byte, error)
}

// Store reads and changes the stored keys, without a cache. It is safe for concurrent use.
type Store struct {
	// GetEpoch returns layout.Table.KeyEpoch. A secret of another epoch is disabled. It may be replaced before the first call.
	GetEpoch func() uint64

	records Records
	codec   codec
	now     func() time.Time
	logger  *slog.Logger

	revocations revocationFile
}

// NewStore returns a store that encrypts its records with encryptionKey.
func NewStore(records Records, encryptionKey [32]byte, now func() time.Time, logger *slog.Logger) (*Store, error) {
	codec, err := newCodec(encryptionKey)
	return &Store{GetEpoch: func() uint64 { return 0 }, records: records, codec: codec, now: now, logger: logger}, err
}

// readKeys returns the keys that are not revoked. An undecodable record disables its own key only.
func (s *Store) readKeys(ctx context.Context) (map[string]*Key, error) {
	keys, _, err := s.readAndRepairKeys(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the access keys: %w", err)
	}
	return keys, nil
}

func (s *Store) decodeKeys(values map[string][]byte) map[string]*Key {
	keys := make(map[string]*Key, len(values))
	unrevoked, disabled := SelectIDs(values)
	// A node can read a restored set only under the table of that restore, so the epoch is at least as new as values.
	epoch := s.GetEpoch()
	for _, id := range unrevoked {
		key, err := s.codec.decodeKey(id, values[id])
		if err != nil {
			s.logger.Error("access key is unusable", "error", err)
			continue
		}
		_, key.IsDisabled = slices.BinarySearch(disabled, id)
		key.IsDisabled = key.IsDisabled || key.epoch != epoch
		key.LastUsed = parseLastUse(values, id)
		keys[id] = key
	}
	return keys
}

// ListKeys returns the keys without their secrets, oldest first.
func (s *Store) ListKeys(ctx context.Context) ([]Key, error) {
	keys, err := s.readKeys(ctx)
	if err != nil {
		return nil, err
	}
	listed := make([]Key, 0, len(keys))
	for _, key := range keys {
		key.Secret = ""
		listed = append(listed, *key)
	}
	slices.SortFunc(listed, func(a, b Key) int { return cmp.Or(a.Created.Compare(b.Created), strings.Compare(a.ID, b.ID)) })
	return listed, nil
}

// AddKey creates a key with a random id and secret.
func (s *Store) AddKey(ctx context.Context, grant Grant) (*Key, error) {
	if err := grant.validate(); err != nil {
		return nil, err
	}
	keys, err := s.readKeys(ctx)
	if err != nil {
		return nil, err
	}
	if len(keys) >= MaxKeyCount {
		return nil, fmt.Errorf("%w: the cluster has %d keys, which is the limit: revoke unused ones", ErrInvalid, len(keys))
	}
	return s.writeWithNewSecret(ctx, &Key{ID: config.GenerateAccessKey(), Created: s.now().UTC().Truncate(time.Second), Grant: grant})
}

// RotateKey replaces a key's secret, and enables a key that a recovery or a restore has disabled.
func (s *Store) RotateKey(ctx context.Context, id string) (*Key, error) {
	keys, err := s.readKeys(ctx)
	if err != nil {
		return nil, err
	}
	if keys[id] == nil {
		return nil, newNotFoundError(id)
	}
	wasDisabled := keys[id].IsDisabled
	keys[id].IsDisabled = false
	keys[id].replacedSecrets = appendBounded(keys[id].replacedSecrets, hashSecret(keys[id].Secret), maxStoredSecretHashes)
	rotated, err := s.writeWithNewSecret(ctx, keys[id])
	if err != nil || !wasDisabled {
		return rotated, err
	}
	// The old secret is gone by now, so no failure can enable it.
	if err := s.records.WriteValue(ctx, id+disabledSuffix, nil); err != nil {
		return nil, fmt.Errorf("enable access key %s: %w", id, err)
	}
	return rotated, nil
}

func (s *Store) writeWithNewSecret(ctx context.Context, key *Key) (*Key, error) {
	key.Secret, key.LastUsed, key.epoch = config.GenerateSecretKey(), time.Time{}, s.GetEpoch()
	value, err := s.codec.encodeKey(key)
	if err != nil {
		return nil, err
	}
	if err := s.records.WriteValue(ctx, key.ID, value); err != nil {
		return nil, fmt.Errorf("write access key %s: %w", key.ID, err)
	}
	return key, nil
}

// RevokeKey disables a key permanently. Repeating it succeeds.
func (s *Store) RevokeKey(ctx context.Context, id string) error {
	values, err := s.records.ReadValues(ctx)
	if err != nil {
		return fmt.Errorf("read the access keys: %w", err)
	}
	if values[id] == nil && values[id+revocationSuffix] == nil || strings.Contains(id, "/") {
		return newNotFoundError(id)
	}
	if err := s.records.WriteValue(ctx, id+revocationSuffix, []byte{formatVersion}); err != nil {
		return fmt.Errorf("revoke access key %s: %w", id, err)
	}
	if err := cmp.Or(s.records.WriteValue(ctx, id, nil), s.records.WriteValue(ctx, id+lastUseSuffix, nil)); err != nil {
		return fmt.Errorf("access key %s is revoked, but its record is not deleted: %w", id, err)
	}
	return nil
}

// newNotFoundError omits id, since a user may have passed a secret key in its position.
func newNotFoundError(id string) error {
	return fmt.Errorf("%w with that id of %d characters: see \"shardwalk key list\"; the root key changes only in the secrets file", ErrNotFound, len(id))
}
