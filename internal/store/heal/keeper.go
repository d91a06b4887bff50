package heal

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

const (
	// heartbeatInterval paces a coordinator's heartbeats and a keeper's checks of its disk.
	heartbeatInterval = 500 * time.Millisecond
	// absenceThreshold is the gap in either after which a disk may have missed writes.
	absenceThreshold = 3 * heartbeatInterval
	minRetryDelay    = 20 * time.Millisecond
	// slowCatchUpThreshold is how long a catch-up fails before that is logged as a warning.
	slowCatchUpThreshold = 10 * time.Second
)

// keeper runs the work for one local disk, over all its starts.
type keeper struct {
	service *Service
	id      layout.DiskID
	client  setClient
	logger  *slog.Logger
	// The signals wake the loops of rebuildPayloads, dropTombstones and scrubDisk.
	rebuildSignal, floorSignal, scrubSignal chan struct{}
	damageReports                           chan *diskapi.DamageRequest

	mutex sync.Mutex // guards the fields below
	// votingBootID is the start of the disk that the fields below describe, or zero.
	votingBootID uint64
	// syncToken is not zero while the disk may lack records. The coordinator returns it once it does not.
	syncToken uint64
	// isHealed requires a rebuild pass that began without a syncToken. absenceCount voids a pass that spans an absence or a find of damage.
	isHealed     bool
	absenceCount int
	// backlogSince is the start of the first rebuild pass after the last one that left nothing to do, or zero.
	backlogSince time.Time
	sessionID    uint64
	// lastCheck, lastHeartbeat and lastPreferredHeartbeat are the times of the keeper's last check, of the last
	// heartbeat of any coordinator with a quorum, and of the last one of a coordinator that ranks before this node's.
	lastCheck, lastHeartbeat, lastPreferredHeartbeat time.Time
	// survivors, if recoveryBootID is the disk's start, replaces the quorum of sources.
	survivors      layout.DiskMask
	recoveryBootID uint64
	progress       DiskStatus
}

func newKeeper(service *Service, id layout.DiskID) *keeper {
	return &keeper{
		service: service, id: id, client: service.newSetClient(id.Set),
		logger:        service.options.Logger.With("set", id.Set, "disk", id.Index),
		rebuildSignal: make(chan struct{}, 1), floorSignal: make(chan struct{}, 1), scrubSignal: make(chan struct{}, 1),
		damageReports: make(chan *diskapi.DamageRequest, maxDamageReports),
	}
}

func (k *keeper) inspectDisk() (*diskapi.Status, error) { return k.service.options.Disks.Inspect(k.id) }

func (k *keeper) run(ctx context.Context) {
	for delay := minRetryDelay; ctx.Err() == nil; {
		if status, err := k.inspectDisk(); err == nil {
			k.runBoot(ctx, status.Head.BootID)
			delay = minRetryDelay
		}
		sleepFor(ctx, delay)
		delay = min(2*delay, heartbeatInterval)
	}
}

// runBoot works on one start of the disk until it ends.
func (k *keeper) runBoot(ctx context.Context, bootID uint64) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		if !k.catchUp(ctx, bootID) {
			cancel()
			return
		}
		k.mutex.Lock()
		k.votingBootID, k.lastPreferredHeartbeat = bootID, time.Now()
		k.progress = DiskStatus{Scrub: k.progress.Scrub}
		k.markAbsentLocked()
		k.mutex.Unlock()
		group.Go(func() { k.coordinate(ctx) })
		group.Go(func() { k.rebuildPayloads(ctx) })
		group.Go(func() { k.scrubDisk(ctx) })
		k.dropTombstones(ctx)
	})
	for floor := uint64(0); sleepFor(ctx, heartbeatInterval); {
		status, err := k.inspectDisk()
		if err != nil || status.Head.BootID != bootID {
			return
		}
		k.detectAbsence()
		if status.MissingPayloadCount != 0 || k.describeDisk(status).Phase != PhaseHealthy {
			sendSignal(k.rebuildSignal)
		}
		if status.State.IsVoting && status.State.Floor != floor {
			floor = status.State.Floor
			sendSignal(k.floorSignal)
		}
	}
}

// dropTombstones finishes each purge on this disk, including one that a crash interrupted.
func (k *keeper) dropTombstones(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.floorSignal:
		}
		for k.service.options.Disks.DropTombstones(ctx, k.id, k.service.options.Settings.PurgeInterval/2) != nil && sleepFor(ctx, heartbeatInterval) {
			k.logger.Debug("retrying the removal of purged tombstones")
		}
	}
}

// catchUp retries until the disk votes, and returns false if its start ends first.
func (k *keeper) catchUp(ctx context.Context, bootID uint64) bool {
	var boot uint32
	startTime, isLogged := time.Now(), false
	for delay := minRetryDelay; ; delay = min(2*delay, heartbeatInterval) {
		own, err := k.inspectDisk()
		if err != nil || own.Head.BootID != bootID {
			return false
		} else if own.State.IsVoting {
			return true
		}
		attempt := k.newCatchUp(own)
		if err = attempt.run(ctx, &boot); err == nil {
			method := "changes"
			if attempt.isFullScan {
				method = "scan"
			}
			k.service.metrics.catchUps.WithLabelValues(method).Inc()
			k.logger.Info("disk caught up", "boot", boot, "method", method, "copied_records", attempt.copiedCount, "elapsed", time.Since(startTime))
			return true
		}
		k.mutex.Lock()
		k.progress.Detail = err.Error()
		k.mutex.Unlock()
		if !isLogged && ctx.Err() == nil && time.Since(startTime) > slowCatchUpThreshold {
			isLogged = true
			k.logger.Warn("disk cannot catch up yet", "error", err)
		}
		if !sleepFor(ctx, delay) {
			return false
		}
	}
}

func (k *keeper) newCatchUp(own *diskapi.Status) *catchUp {
	cluster := k.client.layout
	attempt := &catchUp{
		client: k.client, disks: k.service.options.Disks, id: k.id, own: own, candidates: cluster.AllDisks(), required: cluster.Quorum(),
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.progress.Detail = "copying records"
	if k.recoveryBootID == own.Head.BootID {
		attempt.candidates, attempt.required = k.survivors, k.survivors.Count()
		attempt.minHighest = getRecoveryVersion(k.service.options.Now())
	}
	return attempt
}

// detectAbsence notices that the process was paused, or that the node is cut off from its set.
func (k *keeper) detectAbsence() {
	k.mutex.Lock()
	isPaused, isSilent := time.Since(k.lastCheck) > absenceThreshold, time.Since(k.lastHeartbeat) > 2*heartbeatInterval
	k.mutex.Unlock()
	isCutOff := isSilent && k.client.selectSuspects(k.client.layout.AllDisks()).Count() > k.client.layout.Parity()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.lastCheck = time.Now(); isPaused || isCutOff {
		k.markAbsentLocked()
	}
}

// markAbsentLocked records that the disk may have missed writes until now.
func (k *keeper) markAbsentLocked() {
	k.syncToken, k.isHealed, k.lastCheck = rand.Uint64()|1, false, time.Now()
	k.absenceCount++
}

func (k *keeper) receiveHeartbeat(request *diskapi.HeartbeatRequest) (*diskapi.HeartbeatReply, error) {
	status, err := k.inspectDisk()
	if err != nil {
		return nil, err
	}
	reply := &diskapi.HeartbeatReply{Status: *status, IsHealthy: k.describeDisk(status).Phase == PhaseHealthy}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if request.SessionID != 0 {
		k.lastHeartbeat = time.Now()
		if k.client.getRank(request.Coordinator) < k.client.getRank(k.id.Index) {
			k.lastPreferredHeartbeat = k.lastHeartbeat
		}
		if request.SessionID != k.sessionID && k.progress.UnrecoverableCount > 0 {
			// A disk with the missing shards may have returned.
			k.markAbsentLocked()
		}
		k.sessionID = request.SessionID
	}
	if status.Head.BootID != k.votingBootID {
		return reply, nil
	}
	if request.WasUnreachable {
		k.markAbsentLocked()
	} else if k.syncToken != 0 && request.SyncedToken == k.syncToken {
		k.syncToken = 0
		sendSignal(k.rebuildSignal)
	}
	reply.SyncToken = k.syncToken
	return reply, nil
}

// sendSignal wakes the receiver of a channel of capacity 1 without blocking.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
