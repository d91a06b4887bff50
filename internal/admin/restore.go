package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/placement"
)

const restorePath, checkObjectsPath = "/-/admin/restore", "/-/admin/restore/objects"

// RestoreReport says what a restore has found.
type RestoreReport struct {
	placement.RestoreReport
	// Endpoint is that of a node with the placement table of the copies. A gateway may still have the original's.
	Endpoint string `json:"endpoint"`
}

func (h *Handler) restoreCluster(ctx context.Context, query url.Values) (any, error) {
	report, err := h.options.Restorer.Restore(ctx, placement.RestoreOptions{
		DryRun: query.Get("confirm") != "true", KeepAccessKeys: query.Get("keep-access-keys") == "true", AssumeCopies: query.Get("assume-copies") == "true",
		AssumeOneStop: query.Get("assume-one-stop") == "true", GetName: h.getNodeLabel,
	})
	if err != nil {
		return nil, err
	}
	return &RestoreReport{*report, h.options.Cluster.GetEndpoint(report.TableNode)}, nil
}

// Restore reports the sets that consist of copies and, unless options say DryRun, makes them current.
func (c *Client) Restore(ctx context.Context, options placement.RestoreOptions) (*RestoreReport, error) {
	return sendRequest[*RestoreReport](ctx, c, http.MethodPost, restorePath, url.Values{
		"confirm": {strconv.FormatBool(!options.DryRun)}, "keep-access-keys": {strconv.FormatBool(options.KeepAccessKeys)},
		"assume-copies": {strconv.FormatBool(options.AssumeCopies)}, "assume-one-stop": {strconv.FormatBool(options.AssumeOneStop)},
	})
}

func (h *Handler) checkObjects(ctx context.Context, query url.Values) (any, error) {
	set, err := parseIndex("set", query.Get("set"), int(h.options.Cluster.Layout.GetPlacement().NextSet))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	} else if !query.Has("start") && !query.Has("end") {
		return h.options.Heal.CheckObjects(ctx, layout.SetIndex(set))
	}
	start, startErr := strconv.ParseUint(query.Get("start"), 10, 64)
	end, endErr := strconv.ParseUint(query.Get("end"), 10, 64)
	if startErr != nil || endErr != nil || start >= end || end > layout.HashCount {
		return nil, fmt.Errorf("%w: start=%q and end=%q are no range of hashes", errInvalid, query.Get("start"), query.Get("end"))
	}
	return h.options.Heal.CheckHashRange(ctx, layout.SetIndex(set), layout.HashRange{Start: start, End: end})
}

// CheckObjects reads every object of a set, or of those that have replaced it, and reports only the intact and the lost ones.
func (c *Client) CheckObjects(ctx context.Context, set placement.RestoredSet) (*RecoveryReport, error) {
	return sendRequest[*RecoveryReport](ctx, c, http.MethodGet, checkObjectsPath, url.Values{
		"set": {fmt.Sprint(set.Set)}, "start": {fmt.Sprint(set.Hashes.Start)}, "end": {fmt.Sprint(set.Hashes.End)},
	})
}

// IsInService reports whether every set has a quorum of disks that accept commits, and every node but absentNodes answers.
func (s *Status) IsInService(absentNodes []string) bool {
	return !slices.ContainsFunc(s.Sets, func(set SetStatus) bool {
		return set.Health == HealthUnavailable || set.IsSwitching || slices.ContainsFunc(set.Disks, func(disk DiskStatus) bool { return disk.RefusesCommits })
	}) && !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.Error != "" && !slices.Contains(absentNodes, node.Name) })
}
