package heal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/object"
)

// recoveryConcurrency bounds the objects that a recovery reads at once.
const recoveryConcurrency = 32

// RecoverOptions configure RecoverSet.
type RecoverOptions struct {
	// DryRun only reports.
	DryRun bool
	// DeleteLost deletes the lost objects, so that a sync tool uploads them again. Otherwise they stay listed
	// and fail to read. An object that is written after the recovery has begun is never deleted.
	DeleteLost bool
}

// RecoveryReport says what a set has lost.
type RecoveryReport struct {
	Set layout.SetIndex `json:"set"`
	// Survivors are the indexes of the disks that were once complete, and BlankDisks those of the others.
	Survivors  []int `json:"survivors"`
	BlankDisks []int `json:"blank_disks"`
	// IntactCount counts the objects and upload parts that can be read in full. Lost has all the others.
	IntactCount int          `json:"intact_count"`
	Lost        []LostObject `json:"lost"`
	// BucketNames has the buckets whose records are on the survivors. The caller may add those of other sets.
	BucketNames bucket.Names `json:"bucket_names"`
	// Unknown says what the survivors cannot show.
	Unknown string `json:"unknown"`
	// IsApplied is false after a dry run.
	IsApplied bool `json:"is_applied"`
}

// LostObject is a record whose payload has too few intact shards.
type LostObject struct {
	BucketID record.BucketID `json:"bucket_id"`
	Name     string          `json:"name"`
	Size     int64           `json:"size"`
	// IsObject is false for a record of a multipart upload in progress.
	IsObject bool `json:"is_object"`

	key record.Key
}

// RecoverSet returns a set with more than P blank disks to service, with whatever the other disks hold. This
// gives up G1 for the set, and cannot be undone by bringing the lost disks back. On a set that has its quorum it
// only reports, and deletes if asked. All N disks must be online. It may be repeated after an interruption.
func (s *Service) RecoverSet(ctx context.Context, set layout.SetIndex, options RecoverOptions) (*RecoveryReport, error) {
	cluster := s.options.Layout
	if !cluster.GetPlacement().IsServing(set) {
		return nil, fmt.Errorf("%w: set %d does not exist: the cluster has %d sets", ErrRefused, set, cluster.GetPlacement().SetCount())
	}
	client := s.newSetClient(set)
	statuses, err := client.inspectDisks(ctx, cluster.AllDisks(), cluster.SetSize(), nil)
	if err != nil {
		return nil, fmt.Errorf("%w: an offline disk may still have the data; start it, or provide an empty directory at its path: %v", ErrRefused, err)
	}
	report, knownBoots := &RecoveryReport{Set: set, BucketNames: bucket.Names{}}, client.mergeKnownBoots(statuses)
	var survivors layout.DiskMask
	var highest uint64
	for index := range statuses.disks.All() {
		if state := &statuses.byDisk[index].State; state.WasComplete && !diskapi.IsRetiredBoot(knownBoots[index]) {
			survivors, highest, report.Survivors = survivors.With(index), max(highest, state.Highest), append(report.Survivors, int(index))
		} else {
			report.BlankDisks = append(report.BlankDisks, int(index))
		}
	}
	report.Unknown = describeUnknownLoss(cluster, survivors.Count())
	if err := s.findLostObjects(ctx, client, statuses, survivors, report); err != nil || options.DryRun {
		return report, err
	}
	if survivors.Count() < cluster.Quorum() {
		s.options.Logger.Warn("recovering a set beyond parity", "set", set, "survivors", report.Survivors, "lost_count", len(report.Lost))
		if err := forceCatchUps(ctx, client, survivors); err != nil {
			return report, err
		}
	}
	if options.DeleteLost {
		// Every write that starts after the inspection has a higher version than this.
		err = deleteObjects(ctx, client, report.Lost, record.Version{Counter: highest + 2})
	}
	report.IsApplied = err == nil
	return report, err
}

// getRecoveryVersion returns the version counter from which a recovered set continues. The lost disks may have
// issued higher versions than any survivor knows, and those live on as the stamps of cached blocks. The result
// exceeds the counter of every clock, and the counters since an earlier recovery, which rise at a quarter of its rate.
func getRecoveryVersion(now time.Time) uint64 { return 1<<62 + uint64(max(now.UnixNano(), 0)) }

func describeUnknownLoss(cluster *layout.Layout, survivorCount int) string {
	switch {
	case survivorCount == 0:
		return "No disk survives, so nothing is known about what the set held: all its objects, and the buckets and access keys that it stored, are lost without being listed here."
	case survivorCount <= cluster.Parity():
		return fmt.Sprintf("Only %d disks survive, and an acknowledged write may have missed up to %d. Writes and deletes that had not reached the survivors are lost without being listed here: such a key is absent or has its earlier value.",
			survivorCount, cluster.Parity())
	}
	return "Every acknowledged write reached a survivor, so this list is complete, unless survivors were restored from old copies."
}

func (s *Service) findLostObjects(ctx context.Context, client setClient, statuses *replies[diskapi.Status], survivors layout.DiskMask, report *RecoveryReport) error {
	checkStart := func(index layout.DiskIndex, bootID uint64) error {
		if bootID != statuses.byDisk[index].Head.BootID {
			return diskapi.ErrBootChanged
		}
		return nil
	}
	reader := &pageReader{
		client: client, disks: survivors, required: survivors.Count(),
		check: func(index layout.DiskIndex, _ *diskapi.State, bootID uint64) error { return checkStart(index, bootID) },
	}
	err := reader.scanFrom(ctx, "", func(scanned *page) error {
		objects, err := scanned.listObjects()
		if err != nil {
			return err
		}
		err = scanned.forEachKey(func(key []byte, answers []record.Answer) {
			if winner, _ := record.Resolve(answers); winner != nil && winner.Kind == record.KindValue {
				report.BucketNames.AddRecord(record.Key(key), *winner)
			}
		})
		if err != nil {
			return err
		}
		unreadable, err := s.selectUnreadable(ctx, client.set, objects)
		if err != nil {
			return err
		}
		lost, err := selectCurrent(ctx, reader, unreadable)
		report.IntactCount += len(objects) - len(lost)
		for _, item := range lost {
			key := item.Key
			report.Lost = append(report.Lost, LostObject{
				BucketID: key.Bucket(), Name: key.Name(), Size: item.Record.Size, IsObject: key.Space() == record.SpaceObject, key: key,
			})
		}
		return err
	})
	if err != nil {
		return err
	}
	// A disk that was away during the reads would have made objects look lost.
	_, err = client.inspectDisks(ctx, statuses.disks, statuses.disks.Count(), func(index layout.DiskIndex, status *diskapi.Status) error {
		return checkStart(index, status.Head.BootID)
	})
	return err
}

// selectUnreadable returns the objects whose shards are lost. A read that fails for another reason is an error.
func (s *Service) selectUnreadable(ctx context.Context, set layout.SetIndex, objects []diskapi.Change) ([]diskapi.Change, error) {
	isLost := make([]bool, len(objects))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(recoveryConcurrency)
	for index := range objects {
		group.Go(func() error {
			err := s.options.Payloads.CheckReadable(groupContext, set, &objects[index].Record)
			if isLost[index] = errors.Is(err, object.ErrShardsLost); isLost[index] {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	var lost []diskapi.Change
	for index, item := range objects {
		if isLost[index] {
			lost = append(lost, item)
		}
	}
	return lost, err
}

// selectCurrent returns those of objects that have not been overwritten or deleted.
func selectCurrent(ctx context.Context, reader *pageReader, objects []diskapi.Change) (current []diskapi.Change, err error) {
	keys, isListed := keySet{}, map[record.Version]bool{}
	for _, item := range objects {
		keys[item.Key], isListed[item.Record.Version] = struct{}{}, true
	}
	err = reader.lookUpKeys(ctx, keys, func(found *page) error {
		winners, err := found.listObjects()
		current = append(current, slices.DeleteFunc(winners, func(item diskapi.Change) bool { return !isListed[item.Record.Version] })...)
		return err
	})
	return current, err
}

// forceCatchUps lets every disk catch up from survivors alone, and returns once all vote.
func forceCatchUps(ctx context.Context, client setClient, survivors layout.DiskMask) error {
	for {
		statuses, err := client.inspectDisks(ctx, client.layout.AllDisks(), client.layout.SetSize(), nil)
		if err != nil {
			return err
		}
		waiting := statuses.disks &^ newMembership(client, statuses).members
		for index := range survivors.All() {
			if !statuses.byDisk[index].State.WasComplete {
				return fmt.Errorf("%v was lost during the recovery; run it again", client.getDiskID(index))
			}
		}
		if waiting == 0 {
			return nil
		}
		_, err = setCall[diskapi.RecoverRequest, diskapi.EmptyReply]{
			operation: "recover", method: diskapi.Recover, disks: waiting, required: waiting.Count(),
			build: func(id layout.DiskID) *diskapi.RecoverRequest {
				return &diskapi.RecoverRequest{Disk: id, BootID: statuses.byDisk[id.Index].Head.BootID, Survivors: survivors}
			},
		}.run(ctx, client)
		if err != nil {
			return err
		}
		sleepFor(ctx, heartbeatInterval)
	}
}

func deleteObjects(ctx context.Context, client setClient, lost []LostObject, version record.Version) error {
	statuses, err := client.inspectDisks(ctx, client.layout.AllDisks(), client.layout.Quorum(), nil)
	if err != nil {
		return err
	}
	holderBoots := client.mergeKnownBoots(statuses)
	for chunk := range slices.Chunk(lost, pageSize) {
		items := make([]diskapi.WriteBackItem, len(chunk))
		for index := range chunk {
			items[index] = diskapi.WriteBackItem{Key: chunk[index].key, Record: record.Record{Kind: record.KindTombstone, Version: version}, HolderBoots: holderBoots}
		}
		_, err := setCall[diskapi.WriteBackRequest, diskapi.WriteBackReply]{
			operation: "delete lost objects", method: diskapi.WriteBack, disks: statuses.disks, required: client.layout.Quorum(),
			build: func(id layout.DiskID) *diskapi.WriteBackRequest {
				return &diskapi.WriteBackRequest{Disk: id, Items: items}
			},
			check: func(_ layout.DiskIndex, reply *diskapi.WriteBackReply) error {
				if slices.Contains(reply.IsAccepted, false) {
					return errors.New("a purge has passed the version of the deletes; run the recovery again")
				}
				return nil
			},
		}.run(ctx, client)
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *diskSupervisor) receiveRecovery(request *diskapi.RecoverRequest) (*diskapi.EmptyReply, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.recoveryBootID, d.survivors = request.BootID, request.Survivors&d.client.layout.AllDisks()
	return &diskapi.EmptyReply{}, nil
}
