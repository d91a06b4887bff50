package listing_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/inventory"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/testkit/slowtest"
)

// revertKey adds a version of key, or a delete marker, and removes it again.
func (f *proxyFixture) revertKey(method, key string) {
	t, client := f.cluster.t, f.cluster.nodes[0].client
	response, err := client.Do(t.Context(), s3client.Request{Method: method, Bucket: testBucket, Key: key, Body: []byte("interim")})
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	query := map[string][]string{"versionId": {response.Header.Get("X-Amz-Version-Id")}}
	response, err = client.Do(t.Context(), s3client.Request{Method: http.MethodDelete, Bucket: testBucket, Key: key, Query: query})
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
}

func TestChangedListHasAKeyWhoseNewestVersionWasRemoved(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		requireNoError(t, f.cluster.nodes[0].client.EnableVersioning(t.Context(), testBucket))
		f.revertKey(http.MethodPut, "d0/k0000")
		time.Sleep(time.Minute)
		newSource := func(isProxied bool) *inventory.Source {
			source := f.newHookedSource(passHooks{})
			if isProxied {
				source = f.newSourceThrough(f.proxy, []string{"http://127.0.0.1:8900"})
			}
			source.ListsRemovedVersions = true
			return source
		}
		older := f.writeManifest(newSource(false), inventory.Text)
		f.revertKey(http.MethodPut, "d1/k0001")
		f.revertKey(http.MethodDelete, "d6/k0006")
		f.revertKey(http.MethodPut, "never-listed")
		for name, newer := range map[string]inventory.Listing{
			"direct": newSource(false), "proxied": newSource(true),
			"text": f.writeManifest(newSource(false), inventory.Text), "Parquet": f.writeManifest(newSource(false), inventory.Parquet),
		} {
			actual := listRewrites(t, older, newer)
			if expected := []string{"changed d1/k0001", "changed d6/k0006"}; !slices.Equal(actual, expected) {
				t.Errorf("%s: expected %q, actual %q (%s)", name, expected, actual, newer.GetPassEnd().ExplainUnknownRemovals())
			}
			requireDiff(t, older, newer)
		}
	})
}

func TestManifestThatWasRenamedWithoutItsChangesIsDetected(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		current := f.writeManifest(f.newHookedSource(passHooks{afterFirstBlock: func() { f.put("a-created") }}), inventory.CSV)
		previous := &inventory.ManifestFile{Path: filepath.Join(filepath.Dir(current.Path), "previous")}
		requireNoError(t, os.Rename(current.Path, previous.Path))
		f.remove("a-created")
		requireFailure := func(expected string) {
			requireDiff(t, previous, f.newHookedSource(passHooks{}))
			if err := previous.CheckChanges(""); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("expected an error with %q, actual %v", expected, err)
			}
		}
		requireFailure(".scope describes")
		_, err := inventory.WriteFile(t.Context(), f.newHookedSource(passHooks{}), inventory.CSV, current.Path, false)
		requireNoError(t, err)
		requireFailure("before it was replaced")
		requireDiff(t, current, f.newHookedSource(passHooks{}))
		requireNoError(t, current.CheckChanges(""))
	})
}

// The older pass has no changes, or has applied them. The newer one has changes, and in the first case the same rows.
func TestManifestThatNeedsNoChangesMayBeRenamed(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		for _, appliesChanges := range []bool{false, true} {
			source := f.newHookedSource(passHooks{afterFirstBlock: func() {
				if appliesChanges {
					f.put("a-applied")
				}
			}})
			source.AppliesChanges = appliesChanges
			current := f.writeManifest(source, inventory.CSV)
			previous := &inventory.ManifestFile{Path: filepath.Join(filepath.Dir(current.Path), "previous")}
			requireNoError(t, os.Rename(current.Path, previous.Path))
			_, err := inventory.WriteFile(t.Context(), f.newHookedSource(passHooks{afterFirstBlock: func() { f.put("a-created") }}), inventory.CSV, current.Path, false)
			requireNoError(t, err)
			requireDiff(t, previous, current, "added a-created")
			requireNoError(t, previous.CheckChanges(current.Path))
			f.remove("a-created")
		}
	})
}

// The first pass has the rows of the second, without or with a change. Only the second one's manifest is renamed.
func TestStaleScopeRecordHidesNoLostChanges(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		for _, hasChange := range []bool{false, true} {
			previous := f.writeManifest(f.newHookedSource(passHooks{afterFirstBlock: func() {
				if hasChange {
					f.put("a-earlier")
				}
			}}), inventory.CSV)
			f.remove("a-earlier")
			time.Sleep(2 * time.Second)
			currentPath := filepath.Join(filepath.Dir(previous.Path), "current")
			writeCurrent := func(hooks passHooks) {
				_, err := inventory.WriteFile(t.Context(), f.newHookedSource(hooks), inventory.CSV, currentPath, false)
				requireNoError(t, err)
			}
			checkPrevious := func() error {
				listRewrites(t, previous, f.newHookedSource(passHooks{}))
				return previous.CheckChanges("")
			}
			writeCurrent(passHooks{afterFirstBlock: func() { f.put("a-created") }})
			f.remove("a-created")
			scopePath := filepath.Join(filepath.Dir(previous.Path), "."+filepath.Base(previous.Path)+".scope")
			requireNoError(t, errors.Join(os.Chtimes(previous.Path, time.Time{}, time.Unix(1, 0)), os.Chtimes(scopePath, time.Time{}, time.Unix(2, 0))))
			requireNoError(t, checkPrevious())
			requireNoError(t, os.Rename(currentPath, previous.Path))
			for _, expected := range []string{".scope describes", "before it was replaced"} {
				if err := checkPrevious(); err == nil || !strings.Contains(err.Error(), expected) {
					t.Errorf("hasChange=%t: expected an error with %q, actual %v", hasChange, expected, err)
				}
				writeCurrent(passHooks{})
			}
		}
	})
}

// A later pass has the same rows, and a change.
func TestManifestWithItsOwnRecordIsAcceptedBesideALaterPass(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		previous := f.writeManifest(f.newHookedSource(passHooks{}), inventory.CSV)
		time.Sleep(2 * time.Second)
		directory, name := filepath.Split(previous.Path)
		_, err := inventory.WriteFile(t.Context(), f.newHookedSource(passHooks{afterFirstBlock: func() { f.put("a-created") }}), inventory.CSV, directory+"later", false)
		requireNoError(t, err)
		listRewrites(t, previous, f.newHookedSource(passHooks{}))
		checkAtTime := func(rowSeconds int64, newerPath string) error {
			requireNoError(t, errors.Join(os.Chtimes(previous.Path, time.Time{}, time.Unix(rowSeconds, 0)), os.Chtimes(directory+"."+name+".scope", time.Time{}, time.Unix(1, 0))))
			return previous.CheckChanges(newerPath)
		}
		requireNoError(t, checkAtTime(1, ""))
		if err := checkAtTime(2, ""); err == nil || !strings.Contains(err.Error(), "other passes can have those rows") {
			t.Errorf("expected a refusal that recommends no record, actual %v", err)
		}
		alias := filepath.Join(t.TempDir(), "alias")
		requireNoError(t, os.Symlink(directory, alias))
		requireNoError(t, checkAtTime(2, filepath.Join(alias, "later")))
	})
}

func TestManifestThatIsCopiedAfterItsScopeFileIsAccepted(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		current := f.writeManifest(f.newHookedSource(passHooks{afterFirstBlock: func() { f.put("a-created") }}), inventory.CSV)
		directory, name := filepath.Split(current.Path)
		for _, names := range [][2]string{{"." + name + ".scope", ".previous.scope"}, {name, "previous"}} {
			content, err := os.ReadFile(directory + names[0])
			requireNoError(t, errors.Join(err, os.WriteFile(directory+names[1], content, 0o600)))
		}
		_, err := inventory.WriteFile(t.Context(), f.newHookedSource(passHooks{}), inventory.CSV, current.Path, false)
		requireNoError(t, err)
		previous := &inventory.ManifestFile{Path: directory + "previous"}
		requireDiff(t, previous, current)
		requireNoError(t, previous.CheckChanges(current.Path))
	})
}

// Release 0.4.0 wrote the same fields with and without --apply-changes.
func TestAppliedManifestOfAnEarlierReleaseMayBeRenamed(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		source := f.newHookedSource(passHooks{afterFirstBlock: func() { f.put("a-applied") }})
		source.AppliesChanges = true
		current := f.writeManifest(source, inventory.CSV)
		editScopeFile(t, current.Path, `("changed_keys":1).*(,"changes")`, "$1$2")
		previous := &inventory.ManifestFile{Path: filepath.Join(filepath.Dir(current.Path), "previous")}
		requireNoError(t, os.Rename(current.Path, previous.Path))
		for range 2 {
			requireDiff(t, previous, f.newHookedSource(passHooks{}))
			requireNoError(t, previous.CheckChanges(""))
			_, err := inventory.WriteFile(t.Context(), f.newHookedSource(passHooks{}), inventory.CSV, current.Path, false)
			requireNoError(t, err)
		}
	})
}

func TestKnownBugManifestThatIsMovedAwayFromItsRecordHidesADeletion(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ReportOutcome(t, "K3", violation) })
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		current := f.writeManifest(f.newHookedSource(passHooks{afterFirstBlock: func() { f.put("a-created") }}), inventory.CSV)
		previous := &inventory.ManifestFile{Path: filepath.Join(t.TempDir(), "previous")}
		requireNoError(t, os.Rename(current.Path, previous.Path))
		f.remove("a-created")
		if changes := listRewrites(t, previous, f.newHookedSource(passHooks{})); len(changes) == 0 && previous.CheckChanges("") == nil {
			violation = errors.New("the comparison succeeds without the deletion of a-created")
		}
	})
}

// editScopeFile replaces the matches of pattern in the scope file of the manifest at path.
func editScopeFile(t *testing.T, path, pattern, replacement string) {
	scopePath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".scope")
	content, err := os.ReadFile(scopePath)
	requireNoError(t, errors.Join(err, os.WriteFile(scopePath, regexp.MustCompile(pattern).ReplaceAll(content, []byte(replacement)), 0o600)))
}

func TestKnownBugRenamedManifestOfAnEarlierReleaseHidesADeletion(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ReportOutcome(t, "K3", violation) })
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		current := f.writeManifest(f.newHookedSource(passHooks{afterFirstBlock: func() { f.put("a-created") }}), inventory.CSV)
		editScopeFile(t, current.Path, `,"needs_changes":true`, "")
		previous := &inventory.ManifestFile{Path: filepath.Join(filepath.Dir(current.Path), "previous")}
		requireNoError(t, os.Rename(current.Path, previous.Path))
		f.remove("a-created")
		if changes := listRewrites(t, previous, f.newHookedSource(passHooks{})); len(changes) == 0 && previous.CheckChanges("") == nil {
			violation = errors.New("the comparison succeeds without the deletion of a-created")
		}
	})
}

// The edit stands for the Date header of an endpoint whose clock is 2 minutes ahead.
func TestKnownBugChangedListLacksARemovalAfterAListingThroughAFastClock(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ReportOutcome(t, "settlements-1b", violation) })
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		requireNoError(t, f.cluster.nodes[0].client.EnableVersioning(t.Context(), testBucket))
		time.Sleep(time.Minute)
		older := f.writeManifest(f.newHookedSource(passHooks{}), inventory.Text)
		editScopeFile(t, older.Path, `"started_at":"[^"]*"`, fmt.Sprintf(`"started_at":%q`, time.Now().Add(2*time.Minute).UTC().Format(time.RFC3339)))
		f.revertKey(http.MethodPut, "d1/k0001")
		if len(listRewrites(t, older, f.newHookedSource(passHooks{}))) == 0 {
			violation = errors.New("the list lacks d1/k0001")
		}
	})
}

func TestKnownBugChangedListLacksRemovalsBeyondItsLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	var violation error
	t.Cleanup(func() { knownbug.ReportOutcome(t, "readers-4", violation) })
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		requireNoError(t, f.cluster.nodes[0].client.EnableVersioning(t.Context(), testBucket))
		time.Sleep(time.Minute)
		older, newer := f.writeManifest(f.newHookedSource(passHooks{}), inventory.Text), f.newHookedSource(passHooks{})
		for index := range 530 {
			f.revertKey(http.MethodPut, fmt.Sprintf("a%01000d", index))
		}
		f.revertKey(http.MethodPut, "d1/k0001")
		if len(listRewrites(t, older, newer)) != 0 {
			return
		} else if newer.GetPassEnd().ExplainUnknownRemovals() == "" {
			t.Error("expected a reason for the warning")
		}
		violation = errors.New("the list lacks d1/k0001")
	})
}

// listRewrites returns the report of a comparison with ReportsRewrites.
func listRewrites(t *testing.T, older, newer inventory.Listing) (changes []string) {
	requireNoError(t, inventory.Diff(t.Context(), older, newer, inventory.DiffOptions{ReportsRewrites: true}, func(change inventory.Change, key []byte) error {
		changes = append(changes, fmt.Sprintf("%s %s", change, key))
		return nil
	}))
	return changes
}
