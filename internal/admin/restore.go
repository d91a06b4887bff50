package admin

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"shardwalk/internal/store/rebalance"
)

const restorePath = "/-/admin/restore"

// RestoreReport says what a restore has found.
type RestoreReport struct {
	rebalance.RestoreReport
	// Endpoint is that of a node with the placement table of the copies. A gateway may still have the original's.
	Endpoint string `json:"endpoint"`
}

func (h *Handler) restoreCluster(ctx context.Context, query url.Values) (any, error) {
	report, err := h.options.Moves.Restore(ctx, rebalance.RestoreOptions{
		DryRun: query.Get("confirm") != "true", KeepAccessKeys: query.Get("keep-access-keys") == "true", AssumeCopies: query.Get("assume-copies") == "true",
		GetName: h.getNodeLabel,
	})
	if err != nil {
		return nil, err
	}
	return &RestoreReport{*report, h.options.Cluster.GetEndpoint(report.TableNode)}, nil
}

// Restore reports the sets that consist of copies and, unless options say DryRun, makes them current.
func (c *Client) Restore(ctx context.Context, options rebalance.RestoreOptions) (*RestoreReport, error) {
	return sendRequest[*RestoreReport](ctx, c, http.MethodPost, restorePath, url.Values{
		"confirm": {strconv.FormatBool(!options.DryRun)}, "keep-access-keys": {strconv.FormatBool(options.KeepAccessKeys)},
		"assume-copies": {strconv.FormatBool(options.AssumeCopies)},
	})
}

// IsInService reports whether every set has a quorum of disks that accept commits, and every node but absentNodes answers.
func (s *Status) IsInService(absentNodes []string) bool {
	return !slices.ContainsFunc(s.Sets, func(set SetStatus) bool {
		return set.Health == HealthUnavailable || slices.ContainsFunc(set.Disks, func(disk DiskStatus) bool { return disk.RefusesCommits })
	}) && !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.Error != "" && !slices.Contains(absentNodes, node.Name) })
}
