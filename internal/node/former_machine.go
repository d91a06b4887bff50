package node

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// This file lets an added node return to its former machine. That machine's drives are older copies, and its cluster file
// may merely be outdated. So they stay closed until the cluster has decided the former host again.

const (
	returnTimeout        = 30 * time.Second
	successorDialTimeout = time.Second
)

// restoreFormerHost runs the node without drives, until the placement table has the host from its cluster file.
func restoreFormerHost(ctx context.Context, options Options) error {
	ctx, cancel := context.WithTimeout(ctx, returnTimeout)
	defer cancel()
	member := options.Cluster.Nodes[options.Index]
	listener, err := net.Listen("tcp", member.GetListenAddress(member.RPCPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	s, mux := &server{Options: options, registry: prometheus.NewRegistry()}, new(rpc.Mux)
	if err := s.openEndpoint(); err != nil {
		return err
	}
	defer s.endpoint.Close()
	coreOptions := s.newCoreOptions(mux)
	coreOptions.DiskPaths, coreOptions.CacheDirectory, coreOptions.CheckOfferedTable = nil, "", nil
	// Without relays, a decision needs a quorum of disks whose nodes have this machine in their cluster files.
	coreOptions.Settings.Storage.DirectWrites, coreOptions.Settings.Listing.DiskCacheBytes = true, 0
	if s.core, err = NewCore(coreOptions); err != nil {
		return err
	}
	defer s.core.Close()
	s.endpoint.Serve(listener, mux)
	s.core.tasks.Go(func() { _ = s.followMembership(s.core.lifetime) }) // The next start reports a contradiction.
	return s.core.Tables.RestoreHost(ctx, member.GetMember(), func(current layout.Member) error { return s.checkSuccessorStopped(ctx, current) })
}

// checkSuccessorStopped fails if current, the node's entry in the placement table, may be the program that listens at its address.
func (s *server) checkSuccessorStopped(ctx context.Context, current layout.Member) error {
	dialer, address := net.Dialer{Timeout: successorDialTimeout}, net.JoinHostPort(current.Host, strconv.Itoa(current.RPCPort))
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return ctx.Err()
	}
	_ = conn.Close() // Nothing was sent.
	// Any other listener may be that node, while it is paused or has other secrets.
	if s.endpoint.IsAddressReused(s.Index, address) {
		return nil
	}
	return fmt.Errorf("%s is still running, or another program listens at %s", current.Name, address)
}
