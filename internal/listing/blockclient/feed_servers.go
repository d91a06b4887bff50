package blockclient

import (
	"context"
	"slices"
	"time"

	"shardwalk/internal/listing/blockapi"
)

const (
	// After minSearchBarriers barriers that have not gone to the feed servers, the client asks the endpoints whose node it does not know for it.
	// It does so at most once in searchInterval.
	minSearchBarriers = 16
	searchInterval    = 10 * time.Second
	// backgroundTimeout bounds each call that nobody waits for.
	backgroundTimeout = 5 * time.Second
)

// feedServerTable is what a client knows of the feed servers. It affects only speed.
type feedServerTable struct {
	// nodes is a blockapi.ChangesReply.FeedServers.
	nodes [][]uint16
	// preferences are by the index of the group.
	preferences map[uint16]feedPreference
	// missCount counts the barriers since searchTime for which the endpoint of some feed server was unknown.
	missCount  int
	searchTime time.Time
}

// recordFeedServers takes the reply to request from the endpoint at endpointIndex.
func (c *Client) recordFeedServers(request *blockapi.ChangesRequest, reply *blockapi.ChangesReply, endpointIndex int) {
	if len(reply.FeedServers) > 0 {
		c.recordNode(reply.Node, endpointIndex)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if nodes := c.feedServers.nodes; request.GroupCount > 0 && len(nodes) == int(request.GroupCount) && len(nodes) == len(reply.FeedServers) {
		// The positions of the other groups in this call may be outdated.
		nodes[request.GroupIndex] = reply.FeedServers[request.GroupIndex]
	} else {
		c.feedServers.nodes = slices.Clone(reply.FeedServers)
	}
}

// locateFeedServers returns, for each group, the indexes of the endpoints of its feed server and its standby, as far as they are
// known and not avoided. It returns nil if a group has none. The endpoint of a load balancer counts for the last node that has
// replied through it, so one never stands for two nodes.
func (c *Client) locateFeedServers() (endpointIndexes [][]int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	table, isComplete := &c.feedServers, true
	for _, nodes := range table.nodes {
		var indexes []int
		for _, node := range nodes {
			if index, isKnown := c.endpointOfNode[node]; !isKnown || c.nodeOfEndpoint[index] != node {
				isComplete = false
			} else if c.endpoints.SelectEndpoint(index) == index {
				indexes = append(indexes, index)
			}
		}
		endpointIndexes = append(endpointIndexes, indexes)
	}
	if !isComplete {
		if table.missCount++; table.missCount >= minSearchBarriers && time.Since(table.searchTime) >= searchInterval {
			table.missCount, table.searchTime = 0, time.Now()
			c.identifyEndpointsLocked()
		}
	}
	if slices.ContainsFunc(endpointIndexes, func(indexes []int) bool { return len(indexes) == 0 }) {
		return nil
	}
	return endpointIndexes
}

// identifyEndpointsLocked starts one call to each endpoint whose node is unknown.
func (c *Client) identifyEndpointsLocked() {
	request, _ := (&call{operation: blockapi.OperationDescribe}).encode() // Only a body can fail.
	for index, endpoint := range c.endpoints.Clients {
		if _, isKnown := c.nodeOfEndpoint[index]; isKnown {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), backgroundTimeout)
			defer cancel()
			var description blockapi.Description
			if frame, err := c.fetchFrame(ctx, endpoint, request); err == nil && blockapi.DecodeFrame(frame, &description) == nil && description.Node != nil {
				c.recordNode(*description.Node, index)
			}
		}()
	}
}
