package config

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"log/slog"
	"os"
)

// KeyPurpose separates the keys derived from the cluster secret. Its values are part of the disk format.
type KeyPurpose string

// The derived keys.
const (
	PurposeRPC        KeyPurpose = "shardwalk rpc v1"
	PurposeToken      KeyPurpose = "shardwalk token v1"
	PurposeAccessKeys KeyPurpose = "shardwalk access keys v1"
	PurposeStatus     KeyPurpose = "shardwalk status v1"
	PurposeTickets    KeyPurpose = "shardwalk tickets v1"
	PurposeDownloads  KeyPurpose = "shardwalk downloads v1"
	PurposeAuthority  KeyPurpose = "shardwalk certificate authority v1"
)

const (
	// SecretsFileMode is the mode of the secrets file.
	SecretsFileMode = 0o600

	minSecretKeyLength = 16
	redactedText       = "[redacted]"
)

// Secrets is the content of the secrets file. It prints and logs as "[redacted]".
type Secrets struct {
	ClusterSecret [32]byte
	RootAccessKey string
	RootSecretKey string
}

// GenerateSecrets returns random secrets.
func GenerateSecrets() *Secrets {
	secrets := &Secrets{RootAccessKey: GenerateAccessKey(), RootSecretKey: GenerateSecretKey()}
	rand.Read(secrets.ClusterSecret[:])
	return secrets
}

// GenerateAccessKey returns a random access key id of 20 characters.
func GenerateAccessKey() string { return "SW" + rand.Text()[:18] }

// GenerateSecretKey returns a random secret key of 40 characters that need no quoting in a shell or a URL.
func GenerateSecretKey() string {
	for {
		var entropy [30]byte
		rand.Read(entropy[:])
		if key := base64.StdEncoding.AppendEncode(nil, entropy[:]); !bytes.ContainsAny(key, "+/") {
			return string(key)
		}
	}
}

func (s *Secrets) getFields() []Field {
	return []Field{
		{"cluster_secret", "authenticates nodes, signs tokens and encrypts stored access keys; never change it", hexBytes(s.ClusterSecret[:])},
		{"root_access_key", "id of the key that has every permission", &s.RootAccessKey},
		{"root_secret_key", "its secret; a new value takes effect when a node restarts", &s.RootSecretKey},
	}
}

// LoadSecrets reads the secrets file at path, which only its owner may be able to access.
func LoadSecrets(path string) (*Secrets, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("read the secrets file that \"shardwalk init\" wrote: %w", err)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("%s has mode %04o, so other users can access it: run chmod 600 on it", path, mode)
	}
	parsed, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	secrets := new(Secrets)
	if err := assignFields(parsed.root, "", secrets.getFields(), "cluster_secret", "root_access_key", "root_secret_key"); err != nil {
		return nil, parsed.locateError(err)
	}
	if !namePattern.MatchString(secrets.RootAccessKey) {
		return nil, parsed.locateError(&keyError{"root_access_key", fmt.Errorf("expected to match %s", namePattern)})
	}
	if len(secrets.RootSecretKey) < minSecretKeyLength {
		return nil, parsed.locateError(&keyError{"root_secret_key", fmt.Errorf("expected at least %d characters", minSecretKeyLength)})
	}
	return secrets, nil
}

// FormatFile returns the text of the secrets file.
func (s *Secrets) FormatFile() []byte {
	var text bytes.Buffer
	text.WriteString("# Shardwalk secrets. Every node needs the same copy, with mode 0600. Keep a backup.\n")
	for _, field := range s.getFields() {
		fmt.Fprintf(&text, "\n# %s\n%s = %s\n", field.Help, field.Key, field.formatTOML())
	}
	return text.Bytes()
}

// DeriveKey returns the key for purpose. It is the same on every node.
func (s *Secrets) DeriveKey(purpose KeyPurpose) [32]byte {
	key, err := hkdf.Key(sha256.New, s.ClusterSecret[:], nil, string(purpose), sha256.Size)
	if err != nil {
		panic(err) // HKDF fails only for an excessive key length.
	}
	return [32]byte(key)
}

func (s *Secrets) String() string { return redactedText }

// LogValue implements slog.LogValuer.
func (s *Secrets) LogValue() slog.Value { return slog.StringValue(redactedText) }
