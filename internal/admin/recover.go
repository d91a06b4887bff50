package admin

import (
	"context"
	"fmt"
	"net/url"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
)

// RecoveryReport says what a set has lost.
type RecoveryReport = heal.RecoveryReport

func (h *Handler) recoverSet(ctx context.Context, query url.Values) (any, error) {
	set, err := parseIndex("set", query.Get("set"), int(h.options.Cluster.Layout.GetPlacement().NextSet))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	options := heal.RecoverOptions{DryRun: query.Get("confirm") != "true", DeleteLost: query.Get("delete-lost") == "true", KeepAccessKeys: query.Get("keep-access-keys") == "true"}
	report, err := h.options.Heal.RecoverSet(ctx, layout.SetIndex(set), options)
	if err != nil {
		return nil, err
	}
	return report, nil
}
