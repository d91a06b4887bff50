//go:build clients && linux

package e2e

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/ports"
)

// defaultHAProxyFile lacks "option abortonclose", so HAProxy hides from the node that a client has closed its connection.
const defaultHAProxyFile = `listen s3
	mode http
	timeout connect 2m
	timeout client 5m
	timeout server 5m
	bind %s
	server node0 %s
`

func TestClientsAbandonWritesBehindHAProxyDefaults(t *testing.T) {
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	setup := &s3Fixture{T: t, httpClient: new(http.Client)}
	reservation, err := ports.Reserve(1)
	setup.expectSuccess(err)
	defer reservation.Close()
	address, path := fmt.Sprint("127.0.0.1:", reservation.FirstPort), filepath.Join(t.TempDir(), "haproxy.cfg")
	nodeAddress := netip.MustParseAddrPort(strings.TrimPrefix(clusterInfo.Nodes[0].Endpoint, "http://"))
	setup.expectSuccess(os.WriteFile(path, fmt.Appendf(nil, defaultHAProxyFile, address, nodeAddress), 0o600))
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-n", "200", "-f", path)
	setup.expectSuccess(command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	setup.waitForStatusCode("http://"+address+"/-/ready", http.StatusOK)

	testAbandonedWrites(newS3Fixture(t, replaceEndpoint(clusterInfo, "http://"+address)), func(requestCount int) {
		// HAProxy may forward the requests late on a busy machine, and the client wait time counts from their arrival.
		setup.waitUntil("the requests have reached node 0", func() bool { return setup.countUnreadSockets(nodeAddress.Port()) >= requestCount })
		time.Sleep(liveness.MinClientTimeout)
	})
}

// countUnreadSockets counts the established connections to a port that have unread data.
func (f *s3Fixture) countUnreadSockets(port uint16) (count int) {
	table, err := os.ReadFile("/proc/net/tcp")
	f.expectSuccess(err)
	for _, match := range regexp.MustCompile(fmt.Sprintf(`:%04X \w+:\w+ 01 \w+:(\w+)`, port)).FindAllSubmatch(table, -1) {
		if string(match[1]) != "00000000" {
			count++
		}
	}
	return count
}
