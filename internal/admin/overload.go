package admin

// Overload describes the requests that admission control held back during the sampling window.
type Overload struct {
	DelayedCount uint64 `json:"delayed"`
	RefusedCount uint64 `json:"refused"`
	// AccessKeyID has the most of those requests, over all its buckets. Admission holds back the busiest key first.
	AccessKeyID string `json:"access_key"`
	Description string `json:"description,omitempty"`
}

// summarizeOverload returns nil if no request was held back.
func summarizeOverload(accounts []AccountUsage) *Overload {
	var overload Overload
	keyCounts := map[string]uint64{}
	for _, account := range accounts {
		overload.DelayedCount += account.LastSecond.Delayed
		overload.RefusedCount += account.LastSecond.Refused
		if keyCounts[account.AccessKeyID] += account.LastSecond.Delayed + account.LastSecond.Refused; keyCounts[account.AccessKeyID] > keyCounts[overload.AccessKeyID] {
			overload.AccessKeyID, overload.Description = account.AccessKeyID, account.Description
		}
	}
	if overload.AccessKeyID == "" {
		return nil
	}
	return &overload
}
