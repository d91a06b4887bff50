package admin

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strings"
	"time"

	"shardwalk/internal/s3/usage"
)

// idleKeyTimeout is how long after its last request a status still has the accounts of an access key.
const idleKeyTimeout = 5 * time.Minute

// Usage is the traffic of the cluster by access key and bucket.
type Usage struct {
	Time time.Time `json:"time"`
	// Accounts are in descending order of recent requests, then of all requests.
	Accounts []AccountUsage `json:"accounts"`
	// KeyTotals has the sum for each access key with several accounts, under the bucket AllBuckets.
	KeyTotals []AccountUsage `json:"key_totals,omitempty"`
	// UnreachableNodes did not answer, so their share is missing.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
}

// AllBuckets stands for the bucket of an access key's total. It is no valid bucket name.
const AllBuckets = "(all)"

// ListRows returns the totals and the accounts, the busiest first.
func (u *Usage) ListRows() []AccountUsage {
	return slices.SortedFunc(slices.Values(slices.Concat(u.KeyTotals, u.Accounts)), compareTraffic)
}

// AccountUsage is the traffic of one access key in one bucket.
type AccountUsage struct {
	usage.Account
	// Description is that of the access key.
	Description string `json:"description,omitempty"`
	// LastSecond covers the sampling window, and Total the time since each node started.
	LastSecond usage.Counts `json:"last_second"`
	Total      usage.Counts `json:"total"`
}

// buildUsageReport compares the node's counts with first, which are those at the start of the sampling window.
func (h *Handler) buildUsageReport(first map[usage.Account]usage.Counts, includesIdleAccounts bool) (accounts []AccountUsage) {
	lastUses := h.options.Usage.GetLastUses()
	for account, total := range h.options.Usage.GetCounts() {
		recent := total
		if recent.Subtract(first[account]); recent.Requests > 0 || includesIdleAccounts || time.Since(lastUses[account.AccessKeyID]) < idleKeyTimeout {
			accounts = append(accounts, AccountUsage{account, h.options.Credentials.GetDescription(account.AccessKeyID), recent, total})
		}
	}
	return accounts
}

func summarizeUsage(reports []nodeReport) []AccountUsage {
	accounts, indexes := []AccountUsage{}, map[usage.Account]int{}
	for _, report := range reports {
		for _, share := range report.Accounts {
			if _, found := indexes[share.Account]; !found {
				indexes[share.Account] = len(accounts)
				accounts = append(accounts, AccountUsage{Account: share.Account})
			}
			sum := &accounts[indexes[share.Account]]
			sum.Description = cmp.Or(sum.Description, share.Description)
			sum.LastSecond.Add(share.LastSecond)
			sum.Total.Add(share.Total)
		}
	}
	slices.SortFunc(accounts, compareTraffic)
	return accounts
}

func compareTraffic(a, b AccountUsage) int {
	return cmp.Or(cmp.Compare(b.LastSecond.Requests, a.LastSecond.Requests), cmp.Compare(b.Total.Requests, a.Total.Requests),
		strings.Compare(a.AccessKeyID, b.AccessKeyID), strings.Compare(a.Bucket, b.Bucket))
}

// sumUsageByKey returns the totals of the keys that have several accounts.
func sumUsageByKey(accounts []AccountUsage) []AccountUsage {
	shares, accountCounts := slices.Clone(accounts), map[string]int{}
	for index := range shares {
		shares[index].Bucket = AllBuckets
		accountCounts[shares[index].AccessKeyID]++
	}
	return slices.DeleteFunc(summarizeUsage([]nodeReport{{Accounts: shares}}), func(total AccountUsage) bool { return accountCounts[total.AccessKeyID] == 1 })
}

func (h *Handler) gatherUsage(ctx context.Context, _ url.Values) (any, error) {
	status := h.collectStatus(ctx, reportRequest{IncludesIdleAccounts: true})
	result := Usage{Time: status.Time, Accounts: status.Accounts, KeyTotals: sumUsageByKey(status.Accounts)}
	for _, node := range status.Nodes {
		if node.Error != "" {
			result.UnreachableNodes = append(result.UnreachableNodes, node.Name)
		}
	}
	return result, nil
}

// listKeys advances each key's stored last use to the latest that a reachable node has seen.
func (h *Handler) listKeys(ctx context.Context, _ url.Values) (any, error) {
	keys, err := h.options.Keys.ListKeys(ctx)
	if err != nil {
		return nil, err
	}
	replies, _ := callAllNodes(ctx, h, lastUseMethod, struct{}{})
	for _, lastUses := range replies {
		for index := range keys {
			if key := &keys[index]; lastUses[key.ID].After(key.LastUsed) {
				key.LastUsed = lastUses[key.ID]
			}
		}
	}
	return keys, nil
}
