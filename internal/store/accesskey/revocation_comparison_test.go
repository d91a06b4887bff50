package accesskey

import (
	"strings"
	"testing"
)

func TestLaterRevocationFileLacksNothingOfAnEarlierOne(t *testing.T) {
	fullList := `{"a":{"replaced_secrets":[` + strings.Repeat("3,", maxSavedSecretHashes-1) + `3]}}`
	for _, versions := range [][]string{
		{"", `{"a":{"replaced_secrets":[1]}}`, `{"a":{"replaced_secrets":[1,2]}}`, `{"a":{"revoked":true}}`},
		{`{"a":{"last_secret":1}}`, `{"a":{"replaced_secrets":[1]}}`, fullList},
	} {
		for index, content := range versions {
			for otherIndex, otherContent := range versions {
				if actual := LacksRevocations([]byte(content), []byte(otherContent)); actual != (index < otherIndex) {
					t.Errorf("content %.40q, otherContent %.40q: actual %t", content, otherContent, actual)
				}
			}
		}
	}
}
