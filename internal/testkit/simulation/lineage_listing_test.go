package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that no epoch or change feed outlives a fall of the version counters (I8).

// putNumberedProbes writes count objects whose keys start with prefix, and returns the keys in order.
func (c *cluster) putNumberedProbes(node int, prefix string, count int) (keys []string) {
	c.test.Helper()
	_ = c.getProcess(node).Buckets.Create(context.Background(), probeBucket) // It may exist, and otherwise the writes fail.
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%03d", prefix, index))
		c.requireNoError(putText(context.Background(), c.getProcess(node), probeBucket, keys[index]))
	}
	return keys
}

// listProbePages continues the pass of token, or a new one, to its end. It also returns the token of the third page.
func (c *cluster) listProbePages(m *machine, token string) (keys []string, thirdToken string) {
	c.test.Helper()
	request := s3client.ListRequest{Bucket: probeBucket, MaxKeys: 4, ContinuationToken: token}
	for pageCount, isTruncated := 1, true; isTruncated; pageCount++ {
		page, err := m.process.Load().s3.ListObjects(context.Background(), request)
		c.requireNoError(err)
		for _, entry := range page.Objects {
			keys = append(keys, string(entry.Key))
		}
		if isTruncated, request.ContinuationToken = page.IsTruncated, page.NextContinuationToken; pageCount == 2 {
			thirdToken = request.ContinuationToken
		}
	}
	return keys, thirdToken
}

func (c *cluster) expectListedProbes(expected []string, machines ...*machine) {
	c.test.Helper()
	for _, m := range machines {
		if actual, _ := c.listProbePages(m, ""); !slices.Equal(actual, expected) {
			c.test.Errorf("node %d: expected the keys %v, actual %v", m.index, expected, actual)
		}
	}
}

// A fast clock raises the counters after the backup. One holder of an epoch from that time survives the restore.
func TestListingsAreCurrentAfterARestore(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"proxy", "token", "saved blocks", "gateway"} {
		t.Run(survivor, func(t *testing.T) {
			settings := newQuietScenario(topology3Plus1)
			settings.proxyCount = 1
			runScript(t, settings, func(s *script) {
				storage, gateway, proxy := s.machines[:4], s.machines[4], s.proxies[0]
				expected := s.putNumberedProbes(4, "a", 40)
				time.Sleep(time.Second)
				restoreMachines := s.backUpMachines(storage...)
				gateway.clockOffset.Store(int64(10 * time.Minute))
				s.putNumberedProbes(4, "b", 8)
				gateway.clockOffset.Store(0)
				s.listProbePages(proxy, "")
				_, token := s.listProbePages(gateway, "")
				time.Sleep(time.Second)

				var originals []*vfs.MemFS
				for _, m := range storage {
					originals = append(originals, s.copyStorage(m, 100))
				}
				restoreMachines()
				for index, m := range storage {
					if _, err := originals[index].Stat(cacheDirectory); err == nil && survivor == "saved blocks" {
						_, err = vfs.Clone(originals[index], m.storage, cacheDirectory, cacheDirectory)
						s.requireNoError(err)
					}
				}
				if survivor != "proxy" {
					s.crash(proxy)
				}
				if survivor != "gateway" {
					s.eraseMachines(gateway)
				}
				time.Sleep(3 * time.Second)
				s.startMachines(s.listEndpoints()...)
				s.waitUntilReady(s.machines...)
				resumePass := func(m *machine, token string) {
					if actual, _ := s.listProbePages(m, token); !slices.Equal(actual, expected[8:]) {
						s.test.Errorf("node %d: expected the resumed pass to list %v, actual %v", m.index, expected[8:], actual)
					}
				}
				if survivor == "token" {
					resumePass(proxy, token)
					resumePass(gateway, token)
				}
				for _, prefix := range []string{"c", "d"} {
					expected = append(expected, s.putNumberedProbes(0, prefix, 8)...)
					_, token = s.listProbePages(storage[0], "")
					resumePass(gateway, token)
					s.expectListedProbes(expected, proxy, gateway, storage[0])
				}
			})
		})
	}
}

// The only survivor has missed the overwrites, so the tombstones of the lost objects are below the versions that the feed has seen.
func TestObjectsThatARecoveryDeletesAreNotListed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// At least one of two survivors is not the feed server.
	for survivor := range 2 {
		settings := newQuietScenario(topology3Plus1)
		settings.settings.Maintenance.PurgeInterval = time.Hour // A purge would raise the versions of the tombstones.
		runScript(t, settings, func(s *script) {
			keys := s.putNumberedProbes(4, "a", 40)
			s.expectListedProbes(keys, s.machines...)
			s.crash(s.machines[survivor])
			s.listFromCache(s.getProcess(4), probeBucket)
			s.putNumberedProbes(4, "a", 40)
			s.listFromCache(s.getProcess(4), probeBucket)
			for _, m := range slices.Delete(slices.Clone(s.machines[:4]), survivor, survivor+1) {
				s.replaceDisk(int(m.index), nil)
			}
			s.recoverSet(0, heal.RecoverOptions{})
			for range 2 {
				time.Sleep(time.Second)
				s.expectListedProbes(keys, s.machines...)
			}
			s.recoverSet(0, heal.RecoverOptions{DeleteLost: true})
			s.expectListedProbes(nil, s.machines...)
		})
	}
}
