package heal

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"shardwalk/internal/disk/record"
)

// A recovery fills the blank disks, which then look like survivors. The fence that it writes into its own set
// therefore has this value, so that the report of a repeated command does not claim more than the first.
type recoveryRecord struct {
	Time          time.Time `json:"time"`
	SurvivorCount int       `json:"survivors"`
	IntactCount   int       `json:"intact"`
}

func (a *assessment) newRecoveryRecord(now time.Time) recoveryRecord {
	return recoveryRecord{now.UTC().Truncate(time.Second), a.survivors.Count(), (a.survivors &^ a.restored).Count()}
}

// describeUnknownLoss says what the survivors cannot show, after any earlier recovery too.
func (a *assessment) describeUnknownLoss(ctx context.Context) (string, error) {
	if a.client.keepsCopiedRecords(a.survivors) {
		return "No disk survives, so the set keeps only what it has copied again from the old disks of its move. " +
			"Writes and deletes since the switch, or that those disks no longer have, are lost without being listed here: such a key is absent or has its earlier value.", nil
	}
	cluster, current := a.client.layout, a.newRecoveryRecord(time.Time{})
	description := describeUnknownLoss(cluster, current.SurvivorCount, current.IntactCount)
	if current.IntactCount <= cluster.Parity() {
		return description, nil
	}
	start := record.NewKey(record.SpaceFence, record.AllBuckets, "")
	err := a.client.newPinnedReader(a.statuses, a.survivors).scanRange(ctx, start, record.PrefixEnd(start), func(scanned *page) error {
		return scanned.forEachKey(func(_ []byte, answers []record.Answer) {
			for _, answer := range answers {
				var earlier recoveryRecord
				if answer.Record != nil && json.Unmarshal(answer.Record.Value, &earlier) == nil && earlier.IntactCount <= cluster.Parity() {
					description = fmt.Sprintf("The set was recovered at %s, and the report of that time still holds: %s",
						earlier.Time.Format(time.RFC3339), describeUnknownLoss(cluster, earlier.SurvivorCount, earlier.IntactCount))
				}
			}
		})
	})
	return description, err
}
