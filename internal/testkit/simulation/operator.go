package simulation

import (
	"context"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/rebalance"
)

// This file has an operator's commands. They ignore the budget of data_loss.go, because the product must itself
// refuse every command that would take a set beyond its parity (I13).

const commandTimeout = 20 * time.Second

// startCommand runs a command for a disk of target on node m, concurrently with everything else.
func (i *injector) startCommand(name string, m, target *machine, run func(*heal.Service, context.Context, layout.DiskID) error) {
	running, disks := m.process.Load(), i.layout.GetDisks(target.index)
	if running == nil || len(disks) == 0 {
		return
	}
	id := pick(i.random, disks...)
	i.trace.addEvent("node %d begins %s of %v", m.index, name, id)
	i.activeCommandCount.Add(1)
	i.tasks.Go(func() {
		defer i.activeCommandCount.Add(-1)
		ctx, cancel := context.WithTimeout(running.lifetime, commandTimeout)
		defer cancel()
		err := run(running.Heal, ctx, id)
		i.trace.addEvent("node %d ends %s of %v: error=%v", m.index, name, id, err)
		if err == nil {
			i.acceptedCommandCount.Add(1)
		}
		time.Sleep(retirementDetectionTime)
	})
}

// replaceDisks sends the command for more nodes than a set can lose, at the same instant.
func (i *injector) replaceDisks(*machine) {
	if i.hasUndetectedDamage() {
		return
	}
	for _, index := range i.random.Perm(i.scenario.nodeCount)[:1+i.random.IntN(i.scenario.getNodeTolerance()+2)] {
		i.startCommand("replace", i.machines[index], i.machines[index], (*heal.Service).ReplaceDisk)
	}
}

// retireDisks stops or isolates nodes, and asks other nodes to retire their disks.
func (i *injector) retireDisks(m *machine) {
	for _, index := range i.drawMinority(m) {
		pick(i.random, i.crashNode, i.blockLinks)(i.machines[index])
		i.startCommand("retire", pick(i.random, i.machines...), i.machines[index], (*heal.Service).RetireDisk)
	}
}

// startRecovery recovers a set that is within its parity, and asks to delete its lost objects. That must change nothing.
func (i *injector) startRecovery(m *machine) {
	running := m.process.Load()
	if running == nil {
		return
	}
	set := pick(i.random, running.Client.Layout.GetPlacement().Sets...).ID
	i.trace.addEvent("node %d begins the recovery of set %d", m.index, set)
	i.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(running.lifetime, commandTimeout)
		defer cancel()
		report, err := running.Moves.RecoverSet(ctx, set, rebalance.RecoverOptions{RecoverOptions: heal.RecoverOptions{DeleteLost: true}, GetName: getNodeName})
		i.trace.addEvent("node %d ends the recovery of set %d: report=%+v, error=%v", m.index, set, report, err)
	})
}

func (i *injector) scrubDisk(m *machine) {
	i.startCommand("scrub", m, m, (*heal.Service).StartScrub)
}

func (i *injector) startUploadExpiry(m *machine) { i.tasks.Go(func() { i.expireUploads(m) }) }
