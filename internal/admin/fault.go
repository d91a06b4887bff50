package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/s3/sigv4"
)

// FaultInjector changes how the local node behaves, until it restarts.
type FaultInjector interface {
	// SetSlowdown multiplies the service time of the local disk at path. A factor of 1 restores it.
	SetSlowdown(path string, factor float64) error
	// SetClockOffset shifts the wall clock of versions and tokens, but not that of request signatures.
	SetClockOffset(offset time.Duration)
	// SetPartitioned drops the traffic from nodes, and from no others.
	SetPartitioned(nodes []layout.NodeIndex)
}

func (h *Handler) injectFault(_ context.Context, query url.Values) (any, error) {
	if h.options.Faults == nil {
		return nil, &sigv4.Error{StatusCode: http.StatusForbidden, Code: "AccessDenied", Message: "The server runs without --allow-fault-injection."}
	}
	if err := h.applyFault(query); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	h.options.Logger.Warn("fault injected", "disk", query["disk"], "slowdown", query["slowdown"], "clock_offset", query["clock-offset"], "partition", query["partition"])
	return struct{}{}, nil
}

func (h *Handler) applyFault(query url.Values) error {
	switch {
	case len(query) == 2 && query.Has("disk") && query.Has("slowdown"):
		factor, err := strconv.ParseFloat(query.Get("slowdown"), 64)
		if err != nil {
			return fmt.Errorf("slowdown is %q, expected a number", query.Get("slowdown"))
		}
		return h.options.Faults.SetSlowdown(query.Get("disk"), factor)
	case len(query) == 1 && query.Has("clock-offset"):
		offset, err := time.ParseDuration(query.Get("clock-offset"))
		if err != nil {
			return fmt.Errorf("clock-offset: %w", err)
		}
		h.options.Faults.SetClockOffset(offset)
	case len(query) == 1 && query.Has("partition"):
		var nodes []layout.NodeIndex
		for text := range strings.FieldsFuncSeq(query.Get("partition"), func(char rune) bool { return char == ',' }) {
			index, err := parseIndex("an element of partition", text, len(h.options.Cluster.ListNodes()))
			if err != nil {
				return err
			}
			nodes = append(nodes, layout.NodeIndex(index))
		}
		h.options.Faults.SetPartitioned(nodes)
	default:
		return errors.New("pass exactly one fault: disk with slowdown, clock-offset, or partition")
	}
	return nil
}
