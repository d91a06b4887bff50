package changefeed

import (
	"context"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/replication/quorum"
)

const (
	// maxReportAge is the age of a report of quorum beyond which no cached page is served (I3).
	maxReportAge = 2 * time.Second
	// refreshAge is the age at which a report in use is renewed in the background.
	refreshAge = 750 * time.Millisecond
)

// Report says that every set recently had a quorum. It is immutable.
type Report struct {
	// Positions has a position for each group, from which a walk that begins afterwards can be revalidated.
	Positions []Position
	// time is at or before the polls that found the quorums.
	time time.Time
}

// GetExpiryTime returns the time from which the report no longer permits a cached page.
func (r *Report) GetExpiryTime() time.Time { return r.time.Add(maxReportAge) }

// route says whom a client asks for a report. An intermediary asks only the holders, so that two nodes
// that take each other for their intermediary never wait for each other.
type route string

const (
	routeDirect  route = "direct"
	routeDefault route = "default"
)

// CheckQuorum fails unless every set had a quorum within the last maxReportAge.
func (c *Client) CheckQuorum(ctx context.Context) (*Report, error) {
	return c.getReport(ctx, routeDefault)
}

func (c *Client) serveForwardedReport(ctx context.Context, _ *reportRequest) (*reportReply, error) {
	current, err := c.getReport(ctx, routeDirect)
	if err != nil {
		return nil, err
	}
	return &reportReply{Positions: current.Positions, Age: time.Since(current.time)}, nil
}

func (c *Client) getReport(ctx context.Context, selected route) (*Report, error) {
	for current := c.latest.Load(); ; {
		if current != nil {
			if age := time.Since(current.time); age < maxReportAge {
				if age > refreshAge {
					c.refreshes.Start(selected, func() (*Report, error) { return c.refreshReport(selected) })
				}
				return current, nil
			}
		}
		var err error
		if current, err = c.refreshes.Do(ctx, selected, func() (*Report, error) { return c.refreshReport(selected) }); err != nil {
			return nil, err
		}
	}
}

func (c *Client) refreshReport(selected route) (_ *Report, err error) {
	// The age counts from before the request, so that no delay of a message extends the report's validity.
	sendTime := time.Now()
	var reply *reportReply
	if intermediaries := hedge.SelectIntermediaries(c.transport, c.layout, c.self, 0); intermediaries != nil && selected != routeDirect {
		if reply, err = hedge.Call(c.lifetime, c.forwardPolicy, forwardReportMethod, intermediaries, &reportRequest{}); err != nil {
			err = newUnavailableError(err)
		}
	} else {
		reply, err = quorum.FollowMoves(c.lifetime, c.layout, c.collectReports)
	}
	if err != nil {
		c.latest.Store(nil)
		return nil, err
	}
	fetched := &Report{Positions: reply.Positions, time: sendTime.Add(-reply.Age)}
	c.latest.Store(fetched)
	return fetched, nil
}

// collectReports combines the reports of all groups.
func (c *Client) collectReports(placement *layout.Placement) (*reportReply, error) {
	groups := placement.Groups()
	candidates := make([][]layout.NodeIndex, len(groups))
	for index := range groups {
		candidates[index] = selectHolders(c.layout, c.transport, &groups[index])
	}
	replies, err := hedge.CallAll(c.lifetime, c.holderPolicy, reportMethod, candidates, func(index, _ int) *reportRequest { return &reportRequest{GroupID: groups[index].ID} })
	if err != nil {
		return nil, newUnavailableError(err)
	}
	combined := new(reportReply)
	for _, reply := range replies {
		combined.Positions, combined.Age = append(combined.Positions, reply.Positions...), max(combined.Age, reply.Age)
	}
	return combined, nil
}
