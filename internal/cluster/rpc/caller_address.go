package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"shardwalk/internal/cluster/layout"
)

// This file keeps a copy of the cluster apart from the original (I17). A backup that is restored onto other machines
// has the cluster secret, a table that precedes the original's, and in that table the addresses of added nodes.

const addressProbeTimeout = 3 * time.Second

// errProbeFinished ends the handshake of a probe before its own certificate is sent, so the callee starts no probe in return.
var errProbeFinished = errors.New("the address probe has finished")

// checkCallerAddress fails unless the caller that declares the address declared is the node that this endpoint would dial.
// Two cluster files may name one machine differently, so on a mismatch it asks the process at the expected address.
func (e *Endpoint) checkCallerAddress(node layout.NodeIndex, declared string) error {
	expected, former := e.getPeer(node).getAddress(), e.getPeer(node).getFormerAddress()
	if expected == "" || strings.EqualFold(declared, expected) || former != "" && strings.EqualFold(declared, former) {
		return nil
	}
	probed, err := e.probeDeclaredAddress(node, expected)
	// If no such node runs at the expected port of the same host, only the port has changed.
	if err == nil && probed == declared || err != nil && strings.EqualFold(parseHost(declared), parseHost(expected)) {
		return nil
	}
	return fmt.Errorf("%w: it runs as node %d at %s, expected that node at %s: it belongs to a copy of the cluster, or the cluster files differ",
		errPeerRefused, node, declared, expected)
}

// probeDeclaredAddress returns the address that node declares when it is dialed at address.
func (e *Endpoint) probeDeclaredAddress(node layout.NodeIndex, address string) (declared string, _ error) {
	ctx, cancel := context.WithTimeout(e.ctx, addressProbeTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	config := e.identity.newTLSConfig(laneProtocols[:1], func(actual peerIdentity) error {
		_ = conn.Close() // The callee would log an alert as a refusal.
		if declared = actual.address; actual.node != node {
			return errPeerRefused
		}
		return errProbeFinished
	})
	if err = tls.Client(conn, config).HandshakeContext(ctx); errors.Is(err, errProbeFinished) {
		return declared, nil
	}
	return "", err
}

func parseHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // The host of an invalid address is empty.
	return host
}
