package heal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// maxRecoveryPartBytes keeps each message of a recovery below rpc.MaxMessageBytes, however many buckets it restores.
const maxRecoveryPartBytes = 4 << 20

// sendRecovery sends whole, in one or more parts, to disks in the starts that statuses show.
func (c setClient) sendRecovery(ctx context.Context, whole diskapi.RecoverRequest, disks layout.DiskMask, statuses *replies[diskapi.Status]) error {
	for part := whole; ; part.FirstIndex += len(part.Records) {
		end := part.FirstIndex
		for size := 0; end < len(whole.Records) && size < maxRecoveryPartBytes; end++ {
			size += whole.Records[end].Msgsize()
		}
		part.Records, part.HasMore = whole.Records[part.FirstIndex:end], end < len(whole.Records)
		sent := part // A call can outlive this iteration.
		_, err := setCall[diskapi.RecoverRequest, diskapi.EmptyReply]{
			operation: "recover", method: diskapi.Recover, disks: disks, required: disks.Count(),
			build: func(id layout.DiskID) *diskapi.RecoverRequest {
				request := sent
				request.Disk, request.BootID = id, statuses.byDisk[id.Index].Head.BootID
				return &request
			},
		}.run(ctx, c)
		if err != nil || !part.HasMore {
			return err
		}
	}
}

// receiveRecovery takes one part. The disk acts on a recovery only once it has all of them.
func (d *diskSupervisor) receiveRecovery(request *diskapi.RecoverRequest) (*diskapi.EmptyReply, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if earlier := d.partialRecovery; request.FirstIndex != 0 {
		if earlier == nil || earlier.Version != request.Version || earlier.BootID != request.BootID || len(earlier.Records) != request.FirstIndex {
			return nil, fmt.Errorf("the first %d records of the recovery with version=%d have not arrived; run the recovery again", request.FirstIndex, request.Version)
		}
		request.Records = slices.Concat(earlier.Records, request.Records)
	}
	if request.HasMore {
		d.partialRecovery = request
		return &diskapi.EmptyReply{}, nil
	}
	request.Survivors &= d.client.layout.AllDisks()
	d.partialRecovery, d.recovery, d.recoveryTime = nil, request, time.Now()
	return &diskapi.EmptyReply{}, nil
}
