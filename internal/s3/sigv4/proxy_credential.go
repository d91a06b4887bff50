package sigv4

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"
)

// NewProxyCredential returns the text with which a proxy shows that it has an access key. It signs no request, and grants no permission.
func NewProxyCredential(accessKeyID, secret string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("shardwalk proxy v1"))
	return accessKeyID + " " + hex.EncodeToString(mac.Sum(nil))
}

// VerifyProxyCredential reports whether credential is that of a valid key. An error comes from the KeyStore and is retryable.
func (v *Verifier) VerifyProxyCredential(ctx context.Context, credential string) (bool, error) {
	accessKeyID, _, isWellFormed := strings.Cut(credential, " ")
	if !isWellFormed {
		return false, nil
	}
	matchesKey := func(stored Key) bool {
		return hmac.Equal([]byte(credential), []byte(NewProxyCredential(accessKeyID, stored.Secret)))
	}
	stored, err := v.options.Keys.LookupKey(ctx, accessKeyID)
	if err == nil && !matchesKey(stored) && stored.Reload != nil {
		stored, err = stored.Reload(ctx, accessKeyID) // The key may just have been rotated.
	}
	if errors.Is(err, ErrUnknownAccessKey) {
		return false, nil
	}
	return err == nil && matchesKey(stored), err
}
