package rawsocket

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// ConfigureLoopback is the Control function of a listener or dialer. For a loopback address it selects the congestion
// control that every process may use. BBR, the default of some systems, spreads a page's segments over time with
// timers, although loopback has no queue to protect (journal/decisions/tools/proxy-speed.md).
func ConfigureLoopback(_, address string, socket syscall.RawConn) error {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return nil
	}
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // A failure costs only speed.
	})
}
