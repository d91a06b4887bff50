package mirror

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func (f *fixture) writeKeyList(text string) {
	f.options.KeyListPath = filepath.Join(f.TempDir(), "keys.txt")
	f.requireSuccess(os.WriteFile(f.options.KeyListPath, []byte(text), 0o600))
}

func TestKeyListOfARecoveryPutsBackOnlyLostObjects(t *testing.T) {
	runInDirections(t, []string{up, betweenStores, withinStore}, func(f *fixture) {
		f.source.write(contents{"lost": "old", "lost\tname": "old", "rewritten": "old", "intact": "old", "deleted": "old"})
		f.destination.write(contents{"rewritten": "newer", "intact": "newer"})
		f.writeKeyList("\ufefflost\tdestination\td1/lost\r\nlost\tdestination\t\"d1/lost\\tname\"\r\n\r\nlost\tdestination\td1/rewritten\n" +
			"lost\tdestination\td1/unsaved\nlost\tdestination\tdeleted\nlost\tother\td1/deleted")
		f.options.IgnoresExisting = true
		f.sync()
		f.expectEvents(Warned, "", "unsaved")
		f.destination.expect(contents{"lost": "old", "lost\tname": "old", "rewritten": "newer", "intact": "newer"})
	})
}

func TestIgnoreExistingKeepsAnObjectThatIsWrittenAfterTheListing(t *testing.T) {
	runInDirections(t, []string{up, betweenStores, withinStore}, func(f *fixture) {
		f.source.write(contents{"key": "old"})
		f.options.IgnoresExisting = true
		f.intercept = func(request *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if request.Method == http.MethodPut {
				f.destination.write(contents{"key": "newer"})
			}
			return send()
		}
		if summary := f.sync(); summary.CopiedCount != 0 {
			f.Errorf("expected no copy, actual %+v", summary)
		}
		f.destination.expect(contents{"key": "newer"})
	})
}

func TestKeyListOfADiffLimitsCopiesAndDeletes(t *testing.T) {
	runInDirections(t, allDirections, func(f *fixture) {
		f.source.write(contents{"a/added": "new", "changed": "new", "other": "old", "revived": "old"})
		f.destination.write(contents{"changed": "older", "a/deleted": "old", "other": "newer", "a/unreplicated": "new"})
		f.writeKeyList("added\ta/added\nchanged\tchanged\ndeleted\ta/deleted\ndeleted\tabsent\n")
		f.options.Deletes = true
		f.sync()
		f.expectEvents(Warned, "")
		f.destination.expect(contents{"a/added": "new", "changed": "new", "other": "newer", "a/unreplicated": "new"})
	})
}

func TestKeyListThatSelectsNothingOrIsInvalidChangesNothing(t *testing.T) {
	runInDirection(t, down, func(f *fixture) {
		f.source.write(contents{"key": "old"})
		f.destination.write(contents{"extra": "new"})
		f.options.Deletes = true
		for text, expectedMessage := range map[string]string{
			"added\tkey\nkey\n": "line 2", "added\t\"key\n": "invalid quote", "lost\tsource\tkey\n": "must be a bucket",
		} {
			f.writeKeyList(text)
			f.expectFailure(expectedMessage)
		}
		f.writeKeyList("")
		f.sync()
		f.expectEvents(Warned, "")
		f.destination.expect(contents{"extra": "new"})
	})
}

func TestKeyListOfAnotherPrefixFails(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.source.write(contents{"added": "new"})
		f.writeKeyList("added\ts1/added\n")
		f.options.Deletes = true
		f.expectFailure("1 of the keys failed")
	})
}
