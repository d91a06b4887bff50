package quorum

import (
	"time"

	"shardwalk/internal/record"
)

// expiredWriteMargin is the least distance of a new write id from diskapi.Status.ExpiredWriteID. That bound is a day
// older than its set's clock, so the margin changes no id of a correct clock, and a write outlasts a rise of the bound.
const expiredWriteMargin = 23 * time.Hour

func (c *Client) observeExpiredWrite(unixMillis int64) {
	for known := c.expiredWriteMillis.Load(); unixMillis > known && !c.expiredWriteMillis.CompareAndSwap(known, unixMillis); {
		known = c.expiredWriteMillis.Load()
	}
}

// newWriteID returns an id above every expired one that the client knows of, whatever its clock says.
func (c *Client) newWriteID(target Target) record.WriteID {
	now := time.UnixMilli(max(c.Now().UnixMilli(), target.MinWriteMillis, c.expiredWriteMillis.Load()+expiredWriteMargin.Milliseconds()))
	// The id of an entry is the time at which its version became noncurrent.
	if target.succession != nil {
		now = time.UnixMilli(max(now.UnixMilli(), target.succession.write.GetSetClockMillis()))
	}
	if target.Rewrite != nil {
		return target.Rewrite.newWriteID(now)
	}
	return record.NewWriteID(now)
}
