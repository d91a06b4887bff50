package statedir

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/testkit/mounttest"
)

func TestReadOnlyStateDirectoryStopsOnlyAStorageNode(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		m := newMachine(t)
		path := m.startNode(0)
		mounttest.Mount(t, path, "--bind", "--read-only", path)
		m.assertRefused("read-only")
		m.node.Disks = nil
		m.startNode(0)
	})
}

func TestReadOnlyFormerDirectoryIsCopiedToAnotherFileSystem(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		m := newMachine(t)
		m.writeFile("state/current", getMountRecordName("/disk"), "/disk")
		m.writeFile("configured/"+clusterID+"-0.tmp/copy", getMountRecordName("/disk"), "outdated")
		mounttest.Mount(t, m.root+"/state", "--bind", "--read-only", m.root+"/state")
		m.node.StateDir = m.root + "/configured"
		m.assertFiles(m.startNode(0), map[string]string{getMountRecordName("/disk"): "/disk"})
	})
}

func TestFullVolumeIsReportedAndStopsNoNode(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		m, volume := newMachine(t), t.TempDir()
		mounttest.MountTmpfs(t, volume, 64<<10, 100)
		m.node.StateDir = volume
		m.requireNoError(errors.Join(os.Mkdir(volume+"/current", 0o700), os.WriteFile(volume+"/current/"+RevocationFileName, []byte("revoked"), 0o600)))
		m.writeFile("cache", markName, "mark")
		if err := os.WriteFile(volume+"/filler", make([]byte, 1<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("expected ENOSPC, actual %v", err)
		}
		opened, err := m.open(0)
		m.requireNoError(err)
		m.assertFiles(opened.Path, map[string]string{RevocationFileName: "revoked"})
		synctest.Test(t, func(t *testing.T) {
			registry := prometheus.NewRegistry()
			opened.StartMonitor(t.Context(), registry)
			for _, expected := range []float64{0, 1} {
				time.Sleep(2 * probeInterval)
				synctest.Wait()
				families, err := registry.Gather()
				if actual := families[0].GetMetric()[0].GetGauge().GetValue(); err != nil || actual != expected {
					t.Errorf("expected the gauge %v, actual %v, error %v", expected, actual, err)
				}
				_ = os.Remove(volume + "/filler")
			}
		})
		opened.Close()
		m.assertFiles(m.startNode(0), map[string]string{RevocationFileName: "revoked", markName: "mark"})
	})
}

// The volume has space for the first of two marks.
func TestSyncMarksStayInUseUntilAFullVolumeTakesThem(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		m, volume := newMachine(t), t.TempDir()
		mounttest.MountTmpfs(t, volume, 64<<10, 100)
		m.node.StateDir = volume
		m.requireNoError(os.WriteFile(volume+"/filler", make([]byte, 64<<10-os.Getpagesize()), 0o600))
		for _, content := range []string{"earlier", "later"} {
			expected := map[string]string{markName: content, markName + "1": content}
			for name := range expected {
				m.writeFile("cache", name, content)
			}
			opened, err := m.open(0)
			m.requireNoError(err)
			opened.Close()
			m.assertFiles(opened.SyncMarkPath, expected)
			m.requireNoError(os.RemoveAll(volume + "/filler"))
		}
		m.assertFiles(m.node.CacheDir, nil)
	})
}

// A start as the superuser leaves such a mark to the service's user.
func TestUnwritableSyncMarkStopsAStorageNode(t *testing.T) {
	mounttest.RunInNamespace(t, func(t *testing.T) {
		m := newMachine(t)
		directory := m.startNode(0)
		m.writeFile(directory, markName, "mark")
		path := directory + "/" + markName
		mounttest.Mount(t, path, "--bind", "--read-only", path)
		m.assertRefused(path)
	})
}
