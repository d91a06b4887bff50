package token

import (
	"encoding/base64"
	"errors"
	"math"
	"testing"
	"time"
)

var (
	testListing = Listing{BucketName: "bucket", Prefix: "a/", Delimiter: "/"}
	testToken   = Token{Bucket: 7, Position: "a/b\x00", Epoch: 99, PageCount: 3, PassID: 5}
	issueTime   = time.UnixMilli(1_800_000_000_000)
)

func TestDecode(t *testing.T) {
	codec := NewCodec([]byte("key"), MinLifetime)
	text := codec.Encode(testListing, testToken, issueTime)
	future := []byte{formatVersion + 1, 0}
	for name, test := range map[string]struct {
		codec    *Codec
		listing  Listing
		text     string
		age      time.Duration
		expected error
	}{
		"at the lifetime":         {codec, testListing, text, MinLifetime, nil},
		"longer lifetime":         {NewCodec([]byte("key"), time.Hour), testListing, text, time.Hour, nil},
		"after a longer lifetime": {NewCodec([]byte("key"), time.Hour), testListing, text, 61 * time.Minute, ErrExpired},
		"longest lifetime":        {NewCodec([]byte("key"), math.MaxInt64), testListing, text, time.Hour, nil},
		"clock behind":            {codec, testListing, text, -time.Hour, nil},
		"expired":                 {codec, testListing, text, 16 * time.Minute, ErrExpired},
		"other cluster":           {NewCodec([]byte("other"), MinLifetime), testListing, text, 0, ErrCorrupted},
		"other bucket":            {codec, Listing{"other", "a/", "/"}, text, 0, ErrWrongListing},
		"shifted delimiter":       {codec, Listing{"bucket", "a", "//"}, text, 0, ErrWrongListing},
		"empty":                   {codec, testListing, "", 0, ErrCorrupted},
		"line break":              {codec, testListing, text + "\n", 0, ErrCorrupted},
		"later version":           {codec, testListing, base64.RawURLEncoding.EncodeToString(append(future, codec.computeMAC(future)...)), 0, ErrUnknownVersion},
	} {
		actual, err := test.codec.Decode(test.listing, test.text, issueTime.Add(test.age))
		if !errors.Is(err, test.expected) || err == nil && actual != testToken {
			t.Errorf("%s: expected error %v, actual %+v, %v", name, test.expected, actual, err)
		}
	}
}

func TestVersion1TokenIsRefused(t *testing.T) {
	const text = "AQAAAAMAAAAAAAAAB3ANPeQKmB6CAAAAAAAAAGMAAAGjGFxQAGEvYgBVEbvGYBQp2usKpvn9s_8c" // From release 0.1.0.
	if actual, err := NewCodec([]byte("key"), MinLifetime).Decode(testListing, text, issueTime); !errors.Is(err, ErrUnknownVersion) {
		t.Fatalf("expected %v, actual %+v, %v", ErrUnknownVersion, actual, err)
	}
}

func TestVersion2TokenIsAccepted(t *testing.T) {
	const text = "AgAAAAMAAAAAAAAAB3ANPeQKmB6CAAAAAAAAAGMAAAGjGFxQAAAAAAVhL2IAmzvUnBkWMZLzjX3bZ8k5cQ" // From release 0.3.2.
	expected := Token{Bucket: 7, Position: "a/b\x00", Epoch: 99, PageCount: 3, PassID: 5}
	if actual, err := NewCodec([]byte("key"), MinLifetime).Decode(testListing, text, issueTime); err != nil || actual != expected {
		t.Fatalf("expected %+v, actual %+v, %v", expected, actual, err)
	}
}

func TestGrantSignsOnlyTokensOfItsBucketAndEpoch(t *testing.T) {
	codec := NewCodec([]byte("key"), MinLifetime)
	grant := codec.IssueGrant(GrantID{testToken.Bucket, testToken.Epoch})
	if actual, err := codec.Decode(testListing, grant.Encode(testListing, testToken, issueTime), issueTime); err != nil || actual != testToken {
		t.Fatalf("expected %+v, actual %+v, %v", testToken, actual, err)
	}
	for _, id := range []GrantID{{grant.Bucket, grant.Epoch + 1}, {grant.Bucket + 1, grant.Epoch}} {
		altered := Grant{id, grant.Key}
		_, err := codec.Decode(testListing, altered.Encode(testListing, testToken, issueTime), issueTime)
		if codec.IsIssued(altered) || !errors.Is(err, ErrCorrupted) {
			t.Errorf("grant altered to %+v: IsIssued=%t, error %v", id, codec.IsIssued(altered), err)
		}
	}
}

func TestEverySingleCharacterChangeIsRefused(t *testing.T) {
	codec := NewCodec([]byte("key"), MinLifetime)
	// The three lengths leave 0, 2 and 4 unused bits in the last character.
	for _, position := range []string{"a", "ab", "abc"} {
		text := codec.Encode(testListing, Token{Position: position}, issueTime)
		for index := range len(text) {
			changes := []string{text[:index] + text[index+1:]}
			for character := range 256 {
				replacement := string([]byte{byte(character)})
				changes = append(changes, text[:index]+replacement+text[index+1:], text[:index]+replacement+text[index:])
			}
			for _, changed := range changes {
				if _, err := codec.Decode(testListing, changed, issueTime); changed != text && !errors.Is(err, ErrCorrupted) {
					t.Fatalf("%q, changed from %q: expected ErrCorrupted, actual %v", changed, text, err)
				}
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	codec := NewCodec([]byte("key"), MinLifetime)
	valid := codec.Encode(testListing, testToken, issueTime)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := codec.Decode(testListing, text, issueTime); text != valid && !errors.Is(err, ErrInvalid) {
			t.Fatalf("%q: expected ErrInvalid, actual %v", text, err)
		}
		// Signed content of any shape must not be read out of bounds.
		signed := base64.RawURLEncoding.EncodeToString(append([]byte(text), codec.computeMAC([]byte(text))...))
		if _, err := codec.Decode(testListing, signed, issueTime); err != nil && !errors.Is(err, ErrInvalid) {
			t.Fatalf("%q: unclassified error %v", signed, err)
		}
	})
}
