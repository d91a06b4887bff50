package statedir

import (
	"os"
	"path/filepath"
	"testing"
)

func TestFormerDirectoryIsSelectedByItsRecords(t *testing.T) {
	// A directory has the mount record of diskPath, and an owner record with ownerIndex and ownerCache unless they are empty.
	type directory struct{ name, diskPath, ownerIndex, ownerCache string }
	for name, test := range map[string]struct {
		directories    []directory
		expectedSource string
	}{
		"first start":                       {},
		"same name":                         {[]directory{{"former", "/disk", "", ""}, {"current", "/disk", "", ""}}, "current"},
		"same name and new disk paths":      {[]directory{{"current", "/other", "", ""}}, "current"},
		"former name":                       {[]directory{{"former", "/disk", "", ""}, {"drill", "/other", "", ""}, {"peer", "/disk", "", ""}}, "former"},
		"former name is that of a peer":     {[]directory{{"peer", "/disk", "0", "cache"}, {"current", "/other", "1", "cache"}}, "peer"},
		"former name and disk paths":        {[]directory{{"former", "/other", "0", "cache"}}, "former"},
		"outdated directory has the name":   {[]directory{{"current", "/disk", "", ""}, {"last", "/disk", "0", "cache"}}, "last"},
		"return to the first name":          {[]directory{{"current", "/other", "0", "cache"}, {"last", "/disk", "0", "cache"}}, "last"},
		"original beside its drill":         {[]directory{{"current", "/disk", "0", "cache"}, {"drill", "/other", "0", "cache"}}, "current"},
		"directories of other nodes":        {[]directory{{"peer", "/disk", "", ""}, {"drill", "/other", "0", "drill-cache"}}, ""},
		"machine was another node":          {[]directory{{"current", "/disk", "1", "cache"}}, ""},
		"current directory of another node": {[]directory{{clusterID[1:] + "1-0", "/disk", "", ""}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			for _, existing := range test.directories {
				m.writeFile("state/"+existing.name, RevocationFileName, existing.name)
				m.writeFile("state/"+existing.name, getMountRecordName(existing.diskPath), "")
				if existing.ownerIndex != "" {
					m.writeFile("state/"+existing.name, ownerFileName, clusterID+" "+existing.ownerIndex+" "+filepath.Join(m.root, existing.ownerCache)+"\n")
				}
			}
			if actual, _ := os.ReadFile(filepath.Join(m.startNode(0), RevocationFileName)); string(actual) != test.expectedSource {
				t.Errorf("expected the state of %q, actual that of %q", test.expectedSource, actual)
			}
		})
	}
}

func TestAmbiguousFormerDirectoriesAreRefused(t *testing.T) {
	m := newMachine(t)
	m.writeFile("state/first", getMountRecordName("/disk"), "")
	m.writeFile("state/second", getMountRecordName("/disk"), "")
	m.assertRefused("state/first", "state/second")
}

// Each case has the files that a kill leaves after one more step.
func TestMigrationResumesAfterEveryStep(t *testing.T) {
	const target, mount = "state/" + clusterID + "-0", "mount-0"
	for name, files := range map[string]map[string][]string{
		"not begun":           {"state/current": {mount, RevocationFileName}, "cache": {markName, successorName}},
		"state in the cache":  {"cache/state": {mount, RevocationFileName}, "cache": {markName, successorName}},
		"partial copy":        {"state/current": {mount, RevocationFileName}, target + ".tmp/copy": {mount}, "cache": {markName, successorName}},
		"source not deleted":  {"state/current": {mount}, target: {mount, RevocationFileName}, "cache": {markName, successorName}},
		"renamed":             {target: {mount, RevocationFileName}, "cache": {markName, successorName}},
		"one file copied":     {target: {mount, RevocationFileName, markName}, "cache": {markName, successorName}},
		"one file moved":      {target: {mount, RevocationFileName, markName}, "cache": {successorName}},
		"fallback half moved": {target: {mount}, "cache/state": {RevocationFileName}, "cache": {markName, successorName}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			kept := map[string]string{"1-2.block": "block", "synced-ff-0-0": "mark of another cluster"}
			for name, content := range kept {
				m.writeFile("cache", name, content)
			}
			for directory, names := range files {
				for _, name := range names {
					m.writeFile(directory, name, name)
				}
			}
			m.assertFiles(m.startNode(0), map[string]string{mount: mount, RevocationFileName: RevocationFileName, markName: markName, successorName: successorName})
			m.assertFiles(m.node.CacheDir, kept)
			m.assertFiles(m.node.CacheDir+"/state", nil)
		})
	}
}

func TestRestoredCacheDirectoryDoesNotReplaceALaterMark(t *testing.T) {
	m := newMachine(t)
	m.writeFile(m.startNode(0), markName, "later")
	m.writeFile("cache", markName, "earlier")
	m.assertFiles(m.startNode(0), map[string]string{markName: "later"})
}

func TestNewStateDirTakesTheDefaultDirectoryUnlessItServesADrill(t *testing.T) {
	for _, former := range []string{"state/current", "state/" + clusterID + "-0"} {
		m, expected := newMachine(t), map[string]string{getMountRecordName("/disk"): "/disk"}
		m.writeFile(former, getMountRecordName("/disk"), "/disk")
		m.node.StateDir, m.node.Disks = m.root+"/drill", []string{"/restored"}
		m.assertFiles(m.startNode(0), nil)
		m.node.StateDir, m.node.Disks = m.root+"/configured", []string{"/disk"}
		m.assertFiles(m.startNode(0), expected)
		m.assertFiles(filepath.Join(m.root, former), nil)
	}
}
