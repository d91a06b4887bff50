package admin

import (
	"context"
	"fmt"
	"net/url"

	"shardwalk/internal/bucket"
	"shardwalk/internal/heal"
	"shardwalk/internal/layout"
	"shardwalk/internal/record"
)

// RecoveryReport says what a set has lost.
type RecoveryReport struct {
	*heal.RecoveryReport
	// BucketNames is empty while a set has no quorum, because listing the buckets needs every set.
	BucketNames map[record.BucketID]string `json:"bucket_names"`
}

func (h *Handler) recoverSet(ctx context.Context, query url.Values) (any, error) {
	set, err := parseIndex("set", query.Get("set"), h.options.Cluster.Layout.SetCount())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	options := heal.RecoverOptions{DryRun: query.Get("confirm") != "true", DeleteLost: query.Get("delete-lost") == "true"}
	losses, err := h.options.Heal.RecoverSet(ctx, layout.SetIndex(set), options)
	if err != nil {
		return nil, err
	}
	report := RecoveryReport{losses, map[record.BucketID]string{}}
	if page, err := h.options.Buckets.List(ctx, bucket.Query{}); err == nil {
		for _, listed := range page.Buckets {
			report.BucketNames[listed.ID] = listed.Name
		}
	}
	return report, nil
}
