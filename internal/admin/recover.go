package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/rebalance"
)

// RecoveryReport says what a set has lost.
type RecoveryReport = heal.RecoveryReport

func (h *Handler) recoverSet(ctx context.Context, query url.Values) (any, error) {
	set, err := parseIndex("set", query.Get("set"), int(h.options.Cluster.Layout.GetPlacement().NextSet))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	options := rebalance.RecoverOptions{GetName: h.getNodeLabel, RecoverOptions: heal.RecoverOptions{
		DryRun: query.Get("confirm") != "true", DeleteLost: query.Get("delete-lost") == "true", KeepAccessKeys: query.Get("keep-access-keys") == "true",
		UsesExcludedDisks: query.Get("use-given-up-disks") == "true",
	}}
	for name := range strings.FieldsFuncSeq(query.Get("without"), func(char rune) bool { return char == ',' }) {
		index, err := h.options.Cluster.FindNode(name)
		if number, numberErr := strconv.ParseUint(name, 10, 16); err != nil && numberErr == nil {
			index = layout.NodeIndex(number)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalid, err)
		}
		options.AbsentNodes = append(options.AbsentNodes, index)
	}
	report, err := h.options.Moves.RecoverSet(ctx, layout.SetIndex(set), options)
	if err != nil {
		return nil, err
	}
	return report, nil
}

// getNodeLabel returns a node's name, or its index if only a later cluster file names it.
func (h *Handler) getNodeLabel(index layout.NodeIndex) string {
	return cmp.Or(h.options.Cluster.GetNodeName(index), fmt.Sprint(index))
}
