package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/config"
)

// profile concentrates a scenario on one part of the protocol. It keeps a few of the drawn faults and requests.
type profile struct {
	name  string
	apply func(*scenario)
}

// listProfiles returns each profile as often as its weight, of 100.
func listProfiles() (profiles []profile) {
	add := func(weight int, name string, apply func(*scenario)) {
		profiles = append(profiles, slices.Repeat([]profile{{name, apply}}, weight)...)
	}
	add(28, "mixed", func(*scenario) {})
	add(22, "data-loss", focusOnDataLoss)
	add(12, "write-order", focusOnWriteOrder)
	add(8, "passes", focusOnPasses)
	add(8, "barriers", focusOnBarriers)
	add(14, "proxies", focusOnProxies)
	add(7, "commands", focusOnCommands)
	add(1, "large-index", focusOnLargeIndex)
	return profiles
}

func (s *scenario) focusFaults(names ...string) {
	s.faults = append(s.faults[:2], selectByName(listFaultKinds(), names...)...)
}

func (s *scenario) focusRequests(names ...string) {
	s.requests = append(s.requests[:2], selectByName(listRequestKinds(), names...)...)
}

func focusOnDataLoss(s *scenario) {
	s.focusFaults("wipe", "restore", "restore", "partial-commits", "late-messages")
	s.focusRequests("delete", "read-twice")
	s.duration, s.faultInterval, s.requestInterval = 12*time.Second, 300*time.Millisecond, 300*time.Millisecond
	s.settings.Maintenance.RetireAfter = neverRetire
}

func focusOnWriteOrder(s *scenario) {
	s.focusFaults("pause", "pause", "partial-commits", "late-messages", "clock-skew")
	s.focusRequests("delete", "read-twice", "self-copy")
	s.hotKeyCount = min(s.hotKeyCount, 3)
}

func focusOnPasses(s *scenario) {
	s.focusFaults("late-scans", "late-scans", "partial-commits")
	s.focusRequests("write-and-list", "write-and-list", "scan-blocks", "delete")
}

func focusOnBarriers(s *scenario) {
	s.focusFaults("late-barriers", "late-barriers", "partial-commits")
	s.focusRequests("write-and-poll", "write-and-poll", "write-and-poll", "list-directories")
	s.settings.Listing.MemoryCacheBytes, s.settings.Listing.Rewalk = config.MiB, false
}

func focusOnProxies(s *scenario) {
	random := rand.New(rand.NewPCG(s.seed, 3))
	s.proxyCount, s.proxyMemoryBytes = 1+random.IntN(2), pick[int64](random, 0, 0, 4<<10, 16<<10)
	s.focusFaults("late-barriers", "late-scans", "partial-commits", "clock-skew")
	proxyFault := faultKind{"proxy-fault", (*injector).disturbProxy}
	s.faults = append(s.faults, proxyFault, proxyFault, proxyFault, faultKind{"key-command", (*injector).startKeyChange})
	s.focusRequests("write-and-list", "write-and-list", "write-and-poll", "write-and-poll", "list-directories", "bucket")
}

func focusOnCommands(s *scenario) {
	s.focusFaults("replace-command", "retire-command", "one-way-partition", "late-messages", "wipe")
}

// focusOnLargeIndex makes blocks of several chunks.
func focusOnLargeIndex(s *scenario) {
	focusOnPasses(s)
	s.requests = append(s.requests, selectByName(listRequestKinds(), "write-and-poll")...)
	s.keyCount, s.hotKeyCount, s.sampleSpacing = 10*smallKeyCount, 40, 10
}
