package config

import (
	"strings"
	"testing"
)

func TestTokenLifetimeHasAMinimum(t *testing.T) {
	for text, isValid := range map[string]bool{"15m": true, "24h": true, "14m59s": false} {
		settings := GetDefaultSettings()
		err := settings.ApplyOverrides(Overrides{"listing.token_lifetime": text})
		if (err == nil) != isValid || !isValid && !strings.Contains(err.Error(), "listing.token_lifetime: expected at least 15m") {
			t.Errorf("%s: expected isValid=%t, actual error %v", text, isValid, err)
		}
	}
}
