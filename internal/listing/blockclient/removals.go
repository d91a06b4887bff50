package blockclient

import (
	"context"

	"shardwalk/internal/listing/blockapi"
)

// FetchRemovals returns the keys under the prefix of the pass whose newest version was removed before the call.
func (p *Pass) FetchRemovals(ctx context.Context) (*blockapi.RemovalsReply, error) {
	reply, request := new(blockapi.RemovalsReply), &blockapi.RemovalsRequest{Bucket: uint64(p.grant.Bucket)}
	return reply, p.client.endpoints.Repeat(ctx, func(ctx context.Context) error {
		*reply = blockapi.RemovalsReply{}
		_, err := p.client.send(ctx, &call{Scope: p.scope, operation: blockapi.OperationRemovals, request: request, policy: &p.client.controlPolicy}, reply)
		return err
	})
}
