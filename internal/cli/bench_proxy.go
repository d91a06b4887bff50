package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/bench"
	"shardwalk/internal/tools/ports"
)

const (
	proxyStartTimeout      = time.Minute
	proxyStartPollInterval = 10 * time.Millisecond
)

// benchRoute is the path from the listers or an import to the nodes.
type benchRoute string

const (
	directRoute  benchRoute = "direct"
	proxiedRoute benchRoute = "proxied"
)

func (r *benchRoute) register(flags *pflag.FlagSet) {
	flags.StringVar((*string)(r), "route", string(directRoute), `direct, or proxied: the listers, or the PUTs of "import", call a new "shardwalk proxy" on this machine`)
}

// getProxyStarter returns the function that starts a proxy for the store of connection, or nil on the direct route.
func (r *benchRoute) getProxyStarter(connection s3ConnectionFlags) (func(context.Context) (*bench.Proxy, error), error) {
	switch *r {
	case directRoute:
		return nil, nil
	case proxiedRoute:
		return func(ctx context.Context) (*bench.Proxy, error) { return startChildProxy(ctx, connection) }, nil
	default:
		return nil, fmt.Errorf("--route %q must be direct or proxied", *r)
	}
}

// startChildProxy runs a proxy with default settings as a child process, and waits until it is available.
func startChildProxy(ctx context.Context, connection s3ConnectionFlags) (*bench.Proxy, error) {
	executable, executableErr := os.Executable()
	clients, _, err := connection.connect(ctx)
	if err := errors.Join(executableErr, err); err != nil {
		return nil, err
	}
	reservation, err := ports.Reserve(1)
	if err != nil {
		return nil, err
	}
	defer reservation.Close()
	address := fmt.Sprint("127.0.0.1:", reservation.FirstPort)
	client, err := clients[0].WithEndpoint("http://" + address)
	if err != nil {
		return nil, err
	}
	child := exec.CommandContext(ctx, executable, "proxy", "--listen="+address,
		"--dev-dir="+connection.devDirectory, "--profile="+connection.profile, "--endpoints="+strings.Join(connection.endpoints, ","))
	child.Stderr = os.Stderr
	if err := child.Start(); err != nil {
		return nil, fmt.Errorf("start the proxy: %w", err)
	}
	proxy := &bench.Proxy{Client: client, MetricsURL: client.Endpoint() + "/-/metrics", Stop: func() float64 {
		defer func() { _, _ = child.Process.Signal(syscall.SIGKILL), child.Wait() }() // Its exit status does not affect the result.
		client.Close()
		return readPeakResidentMiB(child.Process.Pid)
	}}
	for deadline := time.Now().Add(proxyStartTimeout); ; time.Sleep(proxyStartPollInterval) {
		if _, err = client.Fetch(ctx, s3client.Request{Method: http.MethodGet, Path: "/-/available"}); err == nil {
			return proxy, nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			proxy.Stop()
			return nil, fmt.Errorf("wait for the proxy to become available: %w", err)
		}
	}
}

// readPeakResidentMiB returns 0 if the process has ended. A child's rusage would include its parent's peak.
func readPeakResidentMiB(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return float64(status.VmHWM) / (1 << 20)
}
