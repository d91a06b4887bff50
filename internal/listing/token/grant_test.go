package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"testing"
)

func TestGrantsThatShareAPoolKeepTheirOwnMACs(t *testing.T) {
	for index := range byte(12) {
		grant, content := Grant{Key: [MACSize]byte{0: 7, MACSize - 1: index / 2 % 3}}, []byte{index}
		expected := hmac.New(sha256.New, grant.Key[:])
		expected.Write(content)
		if actual := grant.computeMAC(content); actual != [MACSize]byte(expected.Sum(nil)) {
			t.Errorf("call %d: expected the MAC %x, actual %x", index, expected.Sum(nil)[:MACSize], actual)
		}
	}
}
