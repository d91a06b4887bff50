package heal

import (
	"context"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/system/timing"
)

const (
	// maxDamageReports wait with their keys. Of further ones only the write id is kept, and a scan of the index finds the key.
	maxDamageReports   = 256
	reportCheckerCount = 4
	// A corrupt shard starts a scrub if minScrubBacklog further reports wait.
	minScrubBacklog = 8
	// After a find of damage, pending reports keep a disk healing for at most damageBacklogTimeout, because a check may never end.
	damageBacklogTimeout = time.Minute
)

// receiveDamageReport drops no report: the shard would count as intact until the next scrub.
func (d *diskSupervisor) receiveDamageReport(report *diskapi.DamageRequest) (*diskapi.EmptyReply, error) {
	if report.Record.Kind == record.KindObject {
		d.service.options.Disks.ShortenRereadDelays(d.id, report.Record.Version.WriteID)
		d.queueDamageReport(report)
	}
	return &diskapi.EmptyReply{}, nil
}

func (d *diskSupervisor) queueDamageReport(report *diskapi.DamageRequest) {
	d.countPendingReports(1)
	d.mutex.Lock()
	d.backlog.add(report.Record.Version.WriteID)
	d.mutex.Unlock()
	sendSignal(d.backlogSignal)
	select {
	case d.damageReports <- report:
	default:
		defer d.countPendingReports(-1)
		if !d.service.options.Disks.QueueReadCheck(d.id, report.Record.Version.WriteID) {
			sendSignal(d.scrubSignal)
		}
	}
}

func (d *diskSupervisor) countPendingReports(change int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pendingReportCount += change; d.pendingReportCount == 0 {
		d.lastDamageTime = time.Time{}
	}
}

// checkDamageReports verifies the payloads that readers report, also during a rebuild pass.
func (d *diskSupervisor) checkDamageReports(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case report := <-d.damageReports:
			// Most reports are about payloads that await their rebuild.
			isMissing, err := d.service.options.Disks.IsPayloadMissing(ctx, d.id, report.Record.Version.WriteID)
			if err == nil && !isMissing {
				timer := time.AfterFunc(slowCheckThreshold, d.recordSlowCheck)
				_, err = d.checkPayload(ctx, report.Key, &report.Record, nil)
				timer.Stop()
			}
			if err != nil {
				d.queueDamageReport(report)
				timing.Sleep(ctx, heartbeatInterval)
			} else {
				d.mutex.Lock()
				delete(d.backlog.writeIDs, report.Record.Version.WriteID)
				d.mutex.Unlock()
			}
			d.countPendingReports(-1)
		}
	}
}
