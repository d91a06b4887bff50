package node

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/disk"
	"shardwalk/internal/testkit/knownbug"
)

func TestStateInTheCacheDirectoryIsLogged(t *testing.T) {
	var log bytes.Buffer
	var s server
	s.Cluster, s.Logger = &config.Cluster{Nodes: []config.Node{{CacheDir: "/cache"}}}, slog.New(slog.NewTextHandler(&log, nil))
	s.StateDirectory = t.TempDir()
	if actual := s.getStateDirectory(); actual != s.StateDirectory || log.Len() > 0 {
		t.Errorf("writable directory: actual %s, log %q", actual, &log)
	}
	s.StateDirectory = filepath.Join(os.DevNull, "state")
	if actual := s.getStateDirectory(); actual != "/cache/state" || !strings.Contains(log.String(), actual) {
		t.Errorf("unwritable directory: actual %s, log %q", actual, &log)
	}
}

func TestStateInTheCacheDirectoryOutlastsANewStateDirectory(t *testing.T) {
	var s server
	s.Cluster, s.Logger = &config.Cluster{Nodes: []config.Node{{CacheDir: t.TempDir()}}}, slog.New(slog.DiscardHandler)
	s.StateDirectory = t.TempDir()
	for _, expected := range []string{filepath.Join(s.Cluster.Nodes[0].CacheDir, "state"), s.StateDirectory} {
		if err := errors.Join(os.MkdirAll(expected, 0o700), os.WriteFile(filepath.Join(expected, "revocations.json"), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		if actual := s.getStateDirectory(); actual != expected {
			t.Errorf("expected %s, actual %s", expected, actual)
		}
	}
}

func TestRenamedNodeKeepsItsStateDirectory(t *testing.T) {
	for _, test := range []struct {
		name string
		// diskPaths has the path that each existing directory has recorded.
		diskPaths      map[string]string
		expectedSource string
		expectsError   bool
	}{
		{name: "first start"},
		{name: "former name", diskPaths: map[string]string{"former": "/disk2", "copy": "/other", "peer": "/disk1"}, expectedSource: "former"},
		{name: "directories of other nodes", diskPaths: map[string]string{"copy": "/other", "peer": "/disk1"}},
		{name: "own directory", diskPaths: map[string]string{"former": "/disk1", "current": "/disk1"}, expectedSource: "current"},
		{name: "two former names", diskPaths: map[string]string{"first": "/disk1", "second": "/disk1"}, expectsError: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			parent := filepath.Join(t.TempDir(), "state")
			for name, diskPath := range test.diskPaths {
				directory := filepath.Join(parent, name)
				if err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(disk.GetMountRecordPath(directory, diskPath), nil, 0o600),
					os.WriteFile(filepath.Join(directory, "revocations.json"), []byte(name), 0o600)); err != nil {
					t.Fatal(err)
				}
			}
			var s server
			s.Cluster = &config.Cluster{Nodes: []config.Node{{Name: "current", Disks: []string{"/disk1", "/disk2"}}, {Name: "peer"}}}
			s.Logger, s.StateDirectory = slog.New(slog.DiscardHandler), filepath.Join(parent, "current")
			err := s.adoptFormerStateDirectory()
			source, _ := os.ReadFile(filepath.Join(s.StateDirectory, "revocations.json"))
			if string(source) != test.expectedSource || (err != nil) != test.expectsError {
				t.Errorf("expected the state of %q, actual that of %q, error %v", test.expectedSource, source, err)
			}
		})
	}
}

// openRevocationFile returns the path of that file after a start of nodes[index] on the machine whose state directories are in parent.
func openRevocationFile(t *testing.T, parent string, index layout.NodeIndex, nodes ...config.Node) string {
	s := server{Options: Options{
		Cluster: &config.Cluster{Nodes: nodes}, Index: index, Logger: slog.New(slog.DiscardHandler), StateDirectory: filepath.Join(parent, nodes[index].Name),
	}}
	if err := s.openStateDirectory(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(s.StateDirectory, "revocations.json")
}

// checkStateAfterRename fails unless nodes[index] finds the revocations of node 0, which was named "former" and had the cache directory /cache.
func checkStateAfterRename(t *testing.T, index layout.NodeIndex, nodes ...config.Node) error {
	parent := t.TempDir()
	if err := os.WriteFile(openRevocationFile(t, parent, 0, config.Node{Name: "former", CacheDir: "/cache"}), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := os.Stat(openRevocationFile(t, parent, index, nodes...))
	return err
}

func TestStateDirectoryIsFoundWithoutMountRecords(t *testing.T) {
	current, peer := config.Node{Name: "current", CacheDir: "/cache"}, config.Node{Name: "former", CacheDir: "/cache"}
	if err := checkStateAfterRename(t, 0, current); err != nil {
		t.Errorf("unused former name: %v", err)
	}
	if err := checkStateAfterRename(t, 0, current, peer); err != nil {
		t.Errorf("another machine has the former name: %v", err)
	}
	if checkStateAfterRename(t, 1, peer, current) == nil {
		t.Error("node 1 has taken the directory of node 0")
	}
}

// Nothing tells this node from a restored copy on the same machine, which must not take the directory.
func TestKnownBugNodeWithANewNameAndOnlyNewPathsLosesItsState(t *testing.T) {
	knownbug.ReportOutcome(t, "operations-4", checkStateAfterRename(t, 0, config.Node{Name: "current", CacheDir: "/other"}))
}

// Both nodes run on one machine, so each finds a directory under its new name.
func TestKnownBugNodesThatExchangeNamesExchangeTheirState(t *testing.T) {
	parent, first, second := t.TempDir(), config.Node{Name: "first", CacheDir: "/cache0"}, config.Node{Name: "second", CacheDir: "/cache1"}
	if err := os.WriteFile(openRevocationFile(t, parent, 0, first, second), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	openRevocationFile(t, parent, 1, first, second)
	first.Name, second.Name = second.Name, first.Name
	_, violation := os.Stat(openRevocationFile(t, parent, 0, first, second))
	knownbug.ReportOutcome(t, "operations-4", violation)
}

func TestRestoredCopyLeavesTheStateDirectoryOfTheOriginal(t *testing.T) {
	parent := t.TempDir()
	original := openRevocationFile(t, parent, 0, config.Node{Name: "original", CacheDir: "/cache"})
	openRevocationFile(t, parent, 0, config.Node{Name: "copy", CacheDir: "/other"})
	if _, err := os.Stat(filepath.Dir(original)); err != nil {
		t.Error(err)
	}
}

// findRevocationsAfterDrill fails unless the machine that was node 0 of a restored copy has its revocations as nodes[index].
func findRevocationsAfterDrill(t *testing.T, index layout.NodeIndex, nodes ...config.Node) error {
	parent := t.TempDir()
	if err := os.WriteFile(openRevocationFile(t, parent, 0, config.Node{Name: "drill", Disks: []string{"/disk"}}), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := os.Stat(openRevocationFile(t, parent, index, nodes...))
	return err
}

func TestAddedMachineIgnoresTheRevocationsOfAnotherNode(t *testing.T) {
	first, disks := config.Node{Name: "first"}, []string{"/disk"}
	if findRevocationsAfterDrill(t, 1, first, config.Node{Name: "drill", Disks: disks, IsAdded: true}) == nil {
		t.Error("an added node has kept them")
	}
	if findRevocationsAfterDrill(t, 1, first, config.Node{Name: "drill"}) == nil {
		t.Error("a gateway has kept them")
	}
	if err := findRevocationsAfterDrill(t, 1, first, config.Node{Name: "drill", Disks: disks}); err != nil {
		t.Errorf("a restore that has exchanged the machines of the first nodes: %v", err)
	}
	if err := findRevocationsAfterDrill(t, 0, config.Node{Name: "drill", CacheDir: "/other"}); err != nil {
		t.Errorf("the same node with other paths: %v", err)
	}
}

// Nothing tells this machine from the only one that has survived for a restore, whose revocations must stay in force.
func TestKnownBugReplacementMachineAppliesTheRevocationsOfADrill(t *testing.T) {
	var violation error
	if findRevocationsAfterDrill(t, 0, config.Node{Name: "drill", Disks: []string{"/disk"}}, config.Node{Name: "second"}) == nil {
		violation = errors.New("the node has kept the revocations of the drill")
	}
	knownbug.ReportOutcome(t, "runbooks-1", violation)
}

// startOnDisk starts node 0 with the cache directory /cache, records its disk, and returns the path of its revocation file.
func startOnDisk(t *testing.T, parent, name, diskPath string) (string, error) {
	s := server{Options: Options{
		Cluster: &config.Cluster{Nodes: []config.Node{{Name: name, CacheDir: "/cache", Disks: []string{diskPath}}}},
		Logger:  slog.New(slog.DiscardHandler), StateDirectory: filepath.Join(parent, name),
	}}
	if err := s.openStateDirectory(); err != nil {
		return "", err
	}
	writeFile(t, disk.GetMountRecordPath(s.StateDirectory, diskPath), "")
	return filepath.Join(s.StateDirectory, revocationFileName), nil
}

func writeFile(t *testing.T, path, content string) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
		t.Fatal(err)
	}
}

// checkRevocations returns the result of startOnDisk, which must have the expected content.
func checkRevocations(t *testing.T, parent, name, diskPath, expected string) string {
	t.Helper()
	path, err := startOnDisk(t, parent, name, diskPath)
	if actual, _ := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Fatalf("node %s: expected the revocations %q, actual %q, error %v", name, expected, actual, err)
	}
	return path
}

const oneRevocation, twoRevocations = `{"a":{"revoked":true}}`, `{"a":{"revoked":true},"b":{"revoked":true}}`

func TestDrillWithTheSameCacheDirectoryLeavesTheStateOfTheOriginal(t *testing.T) {
	parent := t.TempDir()
	original := checkRevocations(t, parent, "original", "/disk", "")
	writeFile(t, original, oneRevocation)
	drill := checkRevocations(t, parent, "drill", "/restored", oneRevocation)
	checkRevocations(t, parent, "original", "/disk", oneRevocation)

	writeFile(t, drill, twoRevocations)
	checkRevocations(t, parent, "drill", "/restored", twoRevocations)
	if _, err := startOnDisk(t, parent, "original", "/disk"); err == nil || !strings.Contains(err.Error(), drill) || !strings.Contains(err.Error(), original) {
		t.Errorf("expected an error that names both files, actual %v", err)
	}
	if err := os.RemoveAll(filepath.Dir(drill)); err != nil {
		t.Fatal(err)
	}
	checkRevocations(t, parent, "original", "/disk", oneRevocation)
}

func TestRevocationsOutlastRepeatedChangesOfNameAndDiskPaths(t *testing.T) {
	for _, names := range [][]string{{"a", "b"}, {"b", "a"}} {
		parent := t.TempDir()
		writeFile(t, checkRevocations(t, parent, names[0], "/first", ""), oneRevocation)
		writeFile(t, checkRevocations(t, parent, names[1], "/second", oneRevocation), twoRevocations)
		checkRevocations(t, parent, "c", "/third", twoRevocations)
		checkRevocations(t, parent, "d", "/third", twoRevocations)
	}
}

func TestUpgradeDoesNotApplyTheRevocationsOfItsDrill(t *testing.T) {
	parent := t.TempDir()
	original := filepath.Join(parent, "original", revocationFileName)
	writeFile(t, original, oneRevocation)
	writeFile(t, checkRevocations(t, parent, "drill", "/restored", ""), twoRevocations)
	_, err := startOnDisk(t, parent, "original", "/disk")
	if actual, _ := os.ReadFile(original); err == nil || string(actual) != oneRevocation {
		t.Errorf("expected a refusal and an unchanged file, actual %q, error %v", actual, err)
	}
}

func TestDirectoryWithoutOwnerRecordDoesNotHideTheLastOne(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		parent := t.TempDir()
		writeFile(t, checkRevocations(t, parent, "last", "/disk", ""), twoRevocations)
		if err := os.Mkdir(filepath.Join(parent, "first"), 0o700); err != nil {
			t.Fatal(err)
		}
		if !isEmpty {
			writeFile(t, filepath.Join(parent, "first", revocationFileName), oneRevocation)
			writeFile(t, disk.GetMountRecordPath(filepath.Join(parent, "first"), "/disk"), "")
		}
		checkRevocations(t, parent, "first", "/disk", twoRevocations)
		checkRevocations(t, parent, "next", "/disk", twoRevocations)
	}
}

// Nothing tells this directory from that of an added node at its upgrade, whose revocations must stay in force.
func TestKnownBugAddedMachineAppliesTheRevocationsOfADrillByAnEarlierRelease(t *testing.T) {
	parent := t.TempDir()
	writeFile(t, filepath.Join(parent, "drill", revocationFileName), oneRevocation)
	var violation error
	if _, err := os.Stat(openRevocationFile(t, parent, 1, config.Node{Name: "first"}, config.Node{Name: "drill", Disks: []string{"/disk"}, IsAdded: true})); err == nil {
		violation = errors.New("the node has kept the revocations of the drill")
	}
	knownbug.ReportOutcome(t, "owners-6", violation)
}

func TestReturnToTheFirstNameKeepsTheStateOfTheCurrentDiskPaths(t *testing.T) {
	parent := t.TempDir()
	writeFile(t, checkRevocations(t, parent, "first", "/first", ""), oneRevocation)
	writeFile(t, checkRevocations(t, parent, "second", "/second", oneRevocation), twoRevocations)
	checkRevocations(t, parent, "first", "/second", twoRevocations)
}

func TestOwnDirectoryIsNotReplacedByOneThatLacksItsRevocations(t *testing.T) {
	parent := t.TempDir()
	original := checkRevocations(t, parent, "original", "/disk", "")
	checkRevocations(t, parent, "drill", "/restored", "")
	writeFile(t, original, oneRevocation)
	checkRevocations(t, parent, "original", "/restored", oneRevocation)
}

// Nothing tells the second directory from that of a drill, whose revocations must not apply.
func TestKnownBugReturnToTheFirstNameAndDiskPathsIsRefused(t *testing.T) {
	parent := t.TempDir()
	checkRevocations(t, parent, "first", "/first", "")
	writeFile(t, checkRevocations(t, parent, "second", "/second", ""), oneRevocation)
	_, violation := startOnDisk(t, parent, "first", "/first")
	knownbug.ReportOutcome(t, "owners-1", violation)
}
