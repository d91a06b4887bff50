package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The purge that ends the promise needs the retirement of the isolated disk.
func TestContestedKeyIsReadableWithoutSpaceForItsReproposal(t *testing.T) {
	t.Parallel()
	for name, write := range listWrites() {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.contestKey(write)
				setAvailableBytes := func(availableBytes uint64) {
					for _, m := range s.machines[:4] {
						m.storage.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: availableBytes})
					}
					time.Sleep(2 * time.Second)
				}
				setAvailableBytes(8 << 20)
				time.Sleep(15 * time.Second) // The heartbeats to the isolated node time out.
				s.strict.timeout = 25 * time.Second
				s.strict.getObject(scriptKey)
				s.strict.listObjects(newListing(100))
				s.setRules()
				setAvailableBytes(512 << 20)
				s.waitUntilReady(s.machines[:4]...)
				s.readFromEveryQuorum()
			})
		})
	}
}
