//go:build linux

package e2e

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rawsocket"
	"shardwalk/internal/proxy"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/knownbug"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/faults"
)

func TestRetransmittedWritesDoNotReplaceLaterOnes(t *testing.T) {
	for route, test := range map[string]struct{ isTLS, isProxied bool }{"http": {}, "https": {isTLS: true}, "proxy": {isProxied: true}} {
		t.Run(route, func(t *testing.T) {
			clusterInfo := devtest.StartCluster(t, devcluster.Options{TLS: &test.isTLS}).Info
			f := newS3Fixture(t, clusterInfo)
			otherNode := f.newClient(1, clusterInfo.AccessKey, clusterInfo.SecretKey)
			pid, setupRequestCount := clusterInfo.Nodes[0].PID, 4
			countRequests := func() int { return f.countFinishedRequests(clusterInfo.Nodes[0].MetricsURL) }
			if test.isProxied {
				started := devtest.StartProxy(t, clusterInfo)
				f = f.withClusterInfo(started.Info)
				pid, setupRequestCount, countRequests = started.Process.Pid, 3, f.countForwardedRequests
			}
			requests, connections := f.newAbandonedRequests(), map[string]net.Conn{}
			requests["streamed"] = f.newRequest(http.MethodPut, "/streamed", strings.Repeat("old", 4200))
			address := requests["put"].URL.Host
			for key := range requests {
				connections[key] = f.openConnection(address)
				f.exchangeOnConnection(connections[key], f.newRequest(http.MethodGet, "/source", ""))
			}
			f.waitUntil("the server has counted its requests", func() bool { return countRequests() == setupRequestCount+len(requests) })

			f.setPacketLoss(pid, address, faults.DropEverything)
			f.client = otherNode
			for key, request := range requests {
				var text strings.Builder
				f.expectSuccess(request.Write(&text))
				_, err := connections[key].Write([]byte(text.String()))
				f.expectSuccess(err)
			}
			for key, connection := range connections {
				f.closeAfterRetransmission(rawsocket.UnwrapConnection(connection).(*net.TCPConn))
				f.putObject(key, []byte("new"))
			}
			// A real close follows the acknowledgement of its request, and so races with the commit.
			f.setPacketLoss(pid, address, faults.DropCloses)
			f.waitUntil("the server has finished the requests", func() bool { return countRequests() == setupRequestCount+2*len(requests) })
			for key := range requests {
				f.expectEqual("number of metadata headers of "+key, 0, len(f.expectContent(key, []byte("new")).Metadata))
			}
		})
	}
}

func TestIdleProxyConnectionIsNoDelay(t *testing.T) {
	t.Parallel()
	clusterInfo := devtest.StartCluster(t, devcluster.Options{TLS: new(true)}).Info
	direct := newS3Fixture(t, clusterInfo)
	proxied := direct.withClusterInfo(devtest.StartProxy(t, clusterInfo).Info)
	for _, idleTime := range []time.Duration{0, 6 * liveness.MinClientTimeout} {
		time.Sleep(idleTime)
		for range 2 * len(clusterInfo.Nodes) {
			direct.putObject("key", []byte("old"))
			proxied.putObject("key", []byte("new"))
			direct.expectContent("key", []byte("new"))
		}
	}
}

// The test is the load balancer. Nothing distinguishes its request from a new one of a client whose clock is behind.
func TestWriteThatALoadBalancerDelaysDoesNotReplaceALaterOne(t *testing.T) {
	t.Parallel()
	f := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{}).Info)
	abandoned := f.newRequest(http.MethodDelete, "/key", "")
	time.Sleep(2 * liveness.MinClientTimeout)
	f.putObject("key", []byte("new"))
	var violation error
	if f.sendRequest(abandoned); len(f.listObjects("")) == 0 {
		violation = errors.New("a DELETE that was delayed before the last hop has replaced a later PUT")
	}
	knownbug.ReportOutcome(t, "L6", violation)
}

// closeAfterRetransmission waits for a retransmission timeout, after which the kernel withholds the FIN until the data is acknowledged.
func (f *s3Fixture) closeAfterRetransmission(connection *net.TCPConn) {
	raw, err := connection.SyscallConn()
	f.expectSuccess(err)
	f.waitUntil("the request has been retransmitted", func() bool {
		var info *unix.TCPInfo
		f.expectSuccess(raw.Control(func(descriptor uintptr) {
			info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		}))
		f.expectSuccess(err)
		return info.Retransmits > 0
	})
	f.expectSuccess(connection.Close())
}

func (f *s3Fixture) setPacketLoss(pid int, address string, loss faults.PacketLoss) {
	err := faults.SetPacketLoss(pid, int(netip.MustParseAddrPort(address).Port()), loss)
	if errors.Is(err, faults.ErrUnsupported) {
		f.Skip(err)
	}
	f.expectSuccess(err)
}

// exchangeOnConnection sends request, and reads its whole response.
func (f *s3Fixture) exchangeOnConnection(connection net.Conn, request *http.Request) (statusCode int) {
	f.expectSuccess(request.Write(connection))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	f.expectSuccess(err)
	f.expectSuccess(response.Body.Close())
	return response.StatusCode
}

func (f *s3Fixture) countForwardedRequests() (count int) {
	metrics := f.sendUnsignedRequest(http.MethodGet, f.clusterInfo.Nodes[0].Endpoint+proxy.MetricsPath, "").body
	for _, match := range regexp.MustCompile(`(?m)^shardwalk_proxy_forwarded\S* (\d+)$`).FindAllStringSubmatch(metrics, -1) {
		value, err := strconv.Atoi(match[1])
		f.expectSuccess(err)
		count += value
	}
	return count
}
