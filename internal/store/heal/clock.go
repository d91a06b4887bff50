package heal

import (
	"context"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// ReadSetClock returns the median of the wall clocks of a quorum of a set's disks. Since Q > 2P, that lies between
// two correct clocks while at most P are wrong. Every lasting decision that depends on the date uses it (I13).
func (s *Service) ReadSetClock(ctx context.Context, set layout.SetIndex) (time.Time, error) {
	cluster := s.options.Layout
	clocks, err := setCall[diskapi.DiskRequest, diskapi.ClockReply]{
		operation: "read clocks", method: diskapi.ReadClock, disks: cluster.AllDisks(), required: cluster.Quorum(), skipsStragglers: true,
		build: func(id layout.DiskID) *diskapi.DiskRequest { return &diskapi.DiskRequest{Disk: id} },
	}.run(ctx, s.newSetClient(set))
	if err != nil {
		return time.Time{}, err
	}
	var readings []int64
	for index := range clocks.disks.All() {
		readings = append(readings, clocks.byDisk[index].UnixMicros)
	}
	slices.Sort(readings)
	return time.UnixMicro(readings[len(readings)/2]), nil
}

func (s *Service) readClock(_ *diskapi.DiskRequest, respond func(*diskapi.ClockReply, error)) {
	respond(&diskapi.ClockReply{UnixMicros: s.options.Now().UnixMicro()}, nil)
}
