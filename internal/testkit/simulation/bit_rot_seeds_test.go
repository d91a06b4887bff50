package simulation

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

var bitRotSeedCount = flag.Uint64("bit-rot-seeds", 4, "number of schedules of TestBitRotSeeds")

// TestBitRotSeeds corrupts every shard file of some disks before a scrub, or before the verification of a move. Clients keep
// archiving, promoting and completing objects while that pass runs, and nodes restart. No disk may have damage afterwards.
func TestBitRotSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*bitRotSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			settings := newQuietScenario(topology3Plus1)
			settings.seed, settings.isVersioned, settings.hotKeyCount = seed, true, 2
			settings.settings.Maintenance.ScrubBytesPerSecond = 128 * config.KiB
			settings.conditions.MaxDelay, settings.maxSyncDelay = 5*time.Millisecond, 5*time.Millisecond
			runMoveScript(t, settings, func(s *moveScript) { s.runBitRotSchedule(seed%2 == 1) })
		})
	}
}

func (s *moveScript) runBitRotSchedule(isMove bool) {
	driver, finish := newVersionScript(s.script)
	for index := range 8 {
		key := fmt.Sprint("rotten/", index)
		driver.versions.Keys = append(driver.versions.Keys, key)
		driver.versions.Put(key, s.newContentOfSize(shardFileObjectSize), "")
	}
	uploads := []*upload{s.strict.startUpload(s.keys[0]), s.strict.startUpload(s.keys[1])}
	corrupt, isFinished := s.machines[:1], func() bool {
		running := s.getProcess(0)
		return running != nil && !running.Heal.GetStatus()[0].Scrub.LastFinished.IsZero()
	}
	if time.Sleep(time.Second); isMove {
		// More than P new disks are damaged, so only the old ones can repair them.
		corrupt, isFinished = s.machines[5:7], func() bool { return len(s.observeTable().Handoffs) == 0 }
		s.startFullMove()
		s.runUntilSwitch()
	}
	s.visitShardFiles(corrupt, func(m *machine, path string) error {
		_, err := flipRandomBit(m.storage, path, s.random)
		return err
	})
	if s.setRules(); !isMove {
		s.requireNoError(s.getProcess(0).Heal.StartScrub(context.Background(), layout.DiskID{}))
	}

	ctx, stopClients := context.WithCancel(context.Background())
	defer stopClients()
	var clients sync.WaitGroup
	for id := range uint64(3) {
		clients.Go(func() { s.newClient(id, s.machines[4]).moveShardFiles(ctx, uploads[min(id, 2):min(id+1, 2)]) })
	}
	for round := 0; round < 600 && !isFinished(); round++ {
		if time.Sleep(time.Second); round < 60 && s.random.IntN(20) == 0 {
			restarted := pick(s.random, slices.Concat(corrupt, s.machines[2:3])...)
			pick(s.random, s.crash, s.kill)(restarted)
			s.start(restarted)
		} else if round == 60 {
			stopClients()
		}
	}
	stopClients()
	clients.Wait()
	s.waitUntil("the pass has ended", isFinished)
	s.waitUntilMoved()
	s.waitUntilReady(s.machines...)
	s.requireIntactPayloads()
	finish()
}

// moveShardFiles completes uploads, and changes the history of random keys until ctx ends. It reads no object, which would find its damage.
func (c *client) moveShardFiles(ctx context.Context, uploads []*upload) {
	versions, pause := c.newVersionClient(), func() { time.Sleep(drawInterval(c.random, 3*time.Second)) }
	for _, started := range uploads {
		pause()
		c.completeUpload(started)
	}
	for pause(); ctx.Err() == nil; pause() {
		key := pick(c.random, versions.Keys...)
		if c.random.IntN(3) == 0 {
			versions.Put(key, c.newContentOfSize(100), "")
		} else if marker := versions.Delete(key); marker.Succeeded() && c.random.IntN(2) == 0 {
			pause()
			versions.Remove(key, marker.Version)
		}
	}
}

// requireIntactPayloads verifies each disk's own copy of each of its objects.
func (c *cluster) requireIntactPayloads() {
	ctx, gateway := context.Background(), c.getProcess(c.scenario.nodeCount)
	var damage []string
	for _, set := range c.observeTable().Sets {
		for index := range c.layout.AllDisks().All() {
			id := layout.DiskID{Set: set.ID, Index: index}
			scan, err := diskapi.Scan.Call(ctx, gateway.Client.Transport, c.layout.GetNode(id), &diskapi.ScanRequest{Disks: []layout.DiskID{id}, End: diskapi.KeyspaceEnd, Limit: 10_000})
			c.requireNoError(err)
			for reader := record.NewRunReader(scan.Results[0].Run); reader.Next(); {
				if reader.Record.Kind != record.KindObject {
					continue
				}
				if err := gateway.Objects.VerifyPayload(ctx, id, &reader.Record, nil); err != nil {
					damage = append(damage, fmt.Sprintf("%v: %v", record.Key(reader.Key), err))
				}
			}
		}
	}
	if len(damage) > 0 {
		c.test.Fatalf("I18: damage has outlasted a pass over all payloads:\n%s", strings.Join(damage, "\n"))
	}
}
