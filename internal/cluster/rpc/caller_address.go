package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"shardwalk/internal/cluster/layout"
)

// This file keeps a copy of the cluster apart from the original (I17). A backup that is restored onto other machines
// has the cluster secret, a table that precedes the original's, and in that table the addresses of added nodes.

const (
	addressProbeTimeout = 3 * time.Second
	// These are the labels of a TLS server name: the caller has dialed a former address, or does not listen at the address that it declares.
	formerAddressLabel, otherListenerLabel = "former-address", "other-listener"
)

// errProbeFinished ends the handshake of a probe before its own certificate is sent, so the callee starts no probe in return.
var errProbeFinished = errors.New("the address probe has finished")

var errOtherProcess = errors.New("another process answers there")

// checkCaller fails unless caller, whose connection comes from source, is the process that this endpoint would reach by
// dialing that node. Addresses cannot prove that: two cluster files may name one machine differently, and a copy may keep the names.
func (e *Endpoint) checkCaller(caller peerIdentity, source net.Addr, serverName string) error {
	hasDialedFormerAddress := strings.Contains(serverName, formerAddressLabel)
	callingPeer := e.getPeer(caller.node)
	expected := callingPeer.getAddress()
	isUnknown := expected == ""
	switch {
	case isUnknown && hasDialedFormerAddress:
		return fmt.Errorf("%w: node %d at %s is unknown here, and its cluster file has another address for this node: it belongs to a copy of the cluster, or the cluster files differ",
			errPeerRefused, caller.node, caller.address)
	case callingPeer.isVerifiedProcess(caller):
		return nil
	case isUnknown || !hasDialedFormerAddress && strings.EqualFold(caller.address, callingPeer.getFormerAddress()):
		expected = caller.address
	}
	probed, err := e.probeIdentity(caller.node, expected)
	hasExpectedHost := strings.EqualFold(parseHost(caller.address), parseHost(expected))
	// If no such node runs at the expected port of the same host, only the port has changed.
	if err != nil && hasExpectedHost && !strings.EqualFold(caller.address, expected) {
		probed, err = e.probeIdentity(caller.node, caller.address)
	}
	// A caller that cannot be dialed, as in a one-way partition, must connect from the expected host. So does a copy behind
	// the IP address of a stopped original, but it listens elsewhere, and that host refuses the dial.
	mayBePartitioned := err != nil && !errors.Is(err, syscall.ECONNREFUSED) && !strings.Contains(serverName, otherListenerLabel)
	if err == nil && probed == caller || mayBePartitioned && (isUnknown || hasExpectedHost && e.isAddressOfHost(source, parseHost(expected))) {
		callingPeer.verifiedProcess.Store(&caller)
		return nil
	}
	return fmt.Errorf("%w: it runs as node %d at %s, but is not the process at %s (%v): it belongs to a copy of the cluster, the cluster files differ, or that address is unreachable",
		errPeerRefused, caller.node, caller.address, expected, cmp.Or(err, errOtherProcess))
}

// newServerName returns the TLS server name of a dial, which checkCaller reads.
func (e *Endpoint) newServerName(isFormerAddress bool) string {
	var labels []string
	if isFormerAddress {
		labels = append(labels, formerAddressLabel)
	}
	if !e.identity.listensAtAddress.Load() {
		labels = append(labels, otherListenerLabel)
	}
	return strings.Join(labels, ".")
}

// isListenerAt reports whether address leads to listener without a translation.
func (e *Endpoint) isListenerAt(listener net.Listener, address string) bool {
	bound, isTCP := listener.Addr().(*net.TCPAddr)
	host, port, _ := net.SplitHostPort(address) // An invalid address has no port.
	if !isTCP || port != strconv.Itoa(bound.Port) {
		return false
	} else if !bound.IP.IsUnspecified() {
		return e.isAddressOfHost(bound, host)
	}
	localAddresses, _ := net.InterfaceAddrs() // Without them, the node is accepted only where it can be dialed.
	return slices.ContainsFunc(e.lookUpHost(host), func(hostIP net.IP) bool {
		return hostIP.IsLoopback() || slices.ContainsFunc(localAddresses, func(local net.Addr) bool {
			network, isIP := local.(*net.IPNet)
			return isIP && network.IP.Equal(hostIP)
		})
	})
}

func (p *peer) isVerifiedProcess(process peerIdentity) bool {
	verified := p.verifiedProcess.Load()
	return verified != nil && *verified == process
}

// IsAddressReused reports whether this endpoint, or a node of this cluster other than node, answers at address.
func (e *Endpoint) IsAddressReused(node layout.NodeIndex, address string) bool {
	probed, err := e.probeIdentity(node, address)
	return errors.Is(err, errOtherProcess) || err == nil && probed.processID == e.identity.processID
}

// probeIdentity returns the identity of node when it is dialed at address.
func (e *Endpoint) probeIdentity(node layout.NodeIndex, address string) (probed peerIdentity, _ error) {
	ctx, cancel := context.WithTimeout(e.ctx, addressProbeTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return peerIdentity{}, err
	}
	defer conn.Close()
	config := e.identity.newTLSConfig(laneProtocols[:1], func(actual peerIdentity) error {
		_ = conn.Close() // The callee would log an alert as a refusal.
		if probed = actual; actual.node != node {
			return errOtherProcess
		}
		return errProbeFinished
	})
	if err = tls.Client(conn, config).HandshakeContext(ctx); errors.Is(err, errProbeFinished) {
		return probed, nil
	}
	return peerIdentity{}, err
}

// lookUpFunc is the type of net.Resolver.LookupIP.
type lookUpFunc func(ctx context.Context, network, host string) ([]net.IP, error)

func (e *Endpoint) lookUpHost(host string) []net.IP {
	ctx, cancel := context.WithTimeout(e.ctx, addressProbeTimeout)
	defer cancel()
	lookUpIP := e.lookUpIP
	if lookUpIP == nil {
		lookUpIP = net.DefaultResolver.LookupIP
	}
	hostIPs, _ := lookUpIP(ctx, "ip", host) // A host that does not resolve has no address.
	return hostIPs
}

func (e *Endpoint) isAddressOfHost(address net.Addr, host string) bool {
	return slices.ContainsFunc(e.lookUpHost(host), net.ParseIP(parseHost(address.String())).Equal)
}

func parseHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // The host of an invalid address is empty.
	return host
}
