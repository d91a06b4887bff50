package bucket

import (
	"context"
	"encoding/binary"
	"fmt"

	"shardwalk/internal/replication/quorum"
)

// SettingKind identifies a setting of a bucket. It is part of the disk format.
type SettingKind uint8

// The kinds of settings. A record with any other is refused, because ignoring a setting could lose data.
const (
	// SettingCORS is S3's CORSConfiguration document.
	SettingCORS SettingKind = iota + 1
	// SettingVersioning is the result of Bucket.GetVersioningMillis. Only EnableVersioning sets it.
	SettingVersioning
	// SettingLifecycle is S3's LifecycleConfiguration document. It is the same throughout a generation.
	SettingLifecycle
	settingKindEnd
)

const (
	// MaxSettingSize bounds the value of one setting, which every later slot of its bucket repeats.
	MaxSettingSize = 64 << 10
	// settingPrefixSize is the size of a setting's kind (1) and of its value's size (4).
	settingPrefixSize = 1 + 4
	// maxSettingAttemptCount exceeds maxAttemptCount because each change needs a slot of its own.
	maxSettingAttemptCount = 64
)

// Settings is the encoding of a bucket's settings: by ascending kind, each one's prefix and value. It is a string
// so that a Bucket stays immutable and comparable. The zero value has no settings.
type Settings string

// cutFirst returns the first setting and the others. kind is zero if s is empty or truncated.
func (s Settings) cutFirst() (kind SettingKind, value string, rest Settings) {
	if len(s) < settingPrefixSize {
		return 0, "", ""
	}
	size, rest := binary.BigEndian.Uint32([]byte(s[1:settingPrefixSize])), s[settingPrefixSize:]
	if uint64(size) > uint64(len(rest)) {
		return 0, "", ""
	}
	return SettingKind(s[0]), string(rest[:size]), rest[size:]
}

// Get returns the value of a setting, or "" if it is not set.
func (s Settings) Get(kind SettingKind) string {
	for s != "" {
		current, value, rest := s.cutFirst()
		if s = rest; current == kind {
			return value
		}
	}
	return ""
}

// withValue returns s with the setting replaced, or without it if value is empty.
func (s Settings) withValue(changed SettingKind, value string) Settings {
	var encoded []byte
	for kind := SettingKind(1); kind < settingKindEnd; kind++ {
		current := s.Get(kind)
		if kind == changed {
			current = value
		}
		if current != "" {
			encoded = append(binary.BigEndian.AppendUint32(append(encoded, byte(kind)), uint32(len(current))), current...)
		}
	}
	return Settings(encoded)
}

// isValid reports whether s is exactly the encoding of settings of known kinds.
func (s Settings) isValid() bool { return s.withValue(0, "") == s }

// SetSetting replaces one setting of a bucket, or removes it if value is empty. It aborts a deletion in progress.
// Once it has succeeded, GetRecentSettings reflects the change on every node, or for SettingLifecycle, the earlier generations
// are fenced in every set. After an error, it may still take effect.
func (s *Store) SetSetting(ctx context.Context, name string, kind SettingKind, value string) error {
	if len(value) > MaxSettingSize {
		return fmt.Errorf("setting %d of bucket %q has %d bytes; the limit is %d", kind, name, len(value), MaxSettingSize)
	}
	if err := registerChange(ctx, s.newClientCheck(name)); err != nil {
		return err
	}
	check := s.client.NewClientCheck(quorum.Target{Set: s.locateName(name), Key: newNamePrefix(settingTag, name)})
	for range maxSettingAttemptCount {
		latest, err := s.readExisting(ctx, name)
		if err != nil {
			return err
		}
		// A later change that these checks miss competes for the same slot, and whichever loses checks again (I10).
		if err := check.Confirm(ctx); err != nil {
			return err
		}
		if err := s.confirmIncarnationNow(ctx, latest.bucket); err != nil {
			return err
		}
		next := latest.bucket
		if next.state != stateActive || kind == SettingLifecycle {
			next = next.reactivate()
		}
		// An unchanged value takes a slot too. A failed change may have left its proposal there, which would take effect later.
		next.Settings = next.Settings.withValue(kind, value)
		if _, isApplied, err := s.swapUnlessRecovered(ctx, latest, next); err != nil {
			return err
		} else if isApplied && kind == SettingLifecycle {
			// No deletion by the earlier rules commits after this, however long its node was paused (I28).
			return s.writeFences(ctx, latest.bucket, nil)
		} else if isApplied {
			return waitForRecentSettings(ctx)
		}
	}
	return fmt.Errorf("%w: bucket %q changed %d times during a change of setting %d", ErrConflict, name, maxSettingAttemptCount, kind)
}
