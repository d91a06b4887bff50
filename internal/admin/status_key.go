package admin

import (
	"context"
	"encoding/hex"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/sigv4"
)

// StatusKeyID is the access key id of a StatusKey.
const StatusKeyID = "cluster-status"

// StatusKey is the secret of a key that may only read the status. It stems from the cluster secret, so
// the checks of a rolling restart work while the nodes and their files have different root keys.
type StatusKey string

// DeriveStatusKey returns the cluster's StatusKey.
func DeriveStatusKey(secrets *config.Secrets) StatusKey {
	key := secrets.DeriveKey(config.PurposeStatus)
	return StatusKey(hex.EncodeToString(key[:]))
}

// LookupKey implements sigv4.KeyStore.
func (k StatusKey) LookupKey(_ context.Context, accessKeyID string) (sigv4.Key, error) {
	if k == "" || accessKeyID != StatusKeyID {
		return sigv4.Key{}, sigv4.ErrUnknownAccessKey
	}
	return sigv4.Key{Secret: string(k)}, nil
}
