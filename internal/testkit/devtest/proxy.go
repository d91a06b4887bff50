package devtest

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/testkit/subprocess"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/ports"
)

// Proxy is a running "shardwalk proxy".
type Proxy struct {
	Process *os.Process
	// Info is the cluster's, with the proxy as the endpoint of every node.
	Info *devcluster.Info
}

// NewProxyCommand returns "shardwalk proxy" with the credentials of clusterInfo, and nothing of the user's AWS configuration.
func NewProxyCommand(t testing.TB, clusterInfo *devcluster.Info, arguments ...string) *exec.Cmd {
	command := subprocess.NewCommand(t, BuildExecutable(t), append([]string{"proxy"}, arguments...)...)
	command.Env = []string{
		"HOME=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true", "AWS_CA_BUNDLE=" + clusterInfo.CACertificate,
		"AWS_ACCESS_KEY_ID=" + clusterInfo.AccessKey, "AWS_SECRET_ACCESS_KEY=" + clusterInfo.SecretKey,
	}
	return command
}

// StartProxy starts a proxy for all nodes of a cluster, and kills it when the test ends. If the test fails, its log is printed.
func StartProxy(t testing.TB, clusterInfo *devcluster.Info, arguments ...string) *Proxy {
	t.Helper()
	reservation, err := ports.Reserve(1)
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	address := fmt.Sprint("127.0.0.1:", reservation.FirstPort)
	command := NewProxyCommand(t, clusterInfo, "--listen", address, "--endpoints", strings.Join(clusterInfo.GetEndpoints(), ","))
	command.Args = append(command.Args, arguments...)
	var log bytes.Buffer
	command.Stderr = &log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The test kills the process.
		close(exited)
	}()
	t.Cleanup(func() {
		if <-exited; t.Failed() {
			t.Logf("log of the proxy:\n%s", &log)
		}
	})
	for deadline := time.After(startTimeout); !isListening(address); {
		select {
		case <-exited:
			t.Fatal("the proxy has exited")
		case <-deadline:
			t.Fatalf("the proxy does not listen after %v", startTimeout)
		case <-time.After(10 * time.Millisecond):
		}
	}
	proxied := *clusterInfo
	proxied.Nodes, proxied.CACertificate = slices.Clone(clusterInfo.Nodes), ""
	for index := range proxied.Nodes {
		proxied.Nodes[index].Endpoint = "http://" + address
	}
	return &Proxy{Process: command.Process, Info: &proxied}
}

func isListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	return err == nil && connection.Close() == nil
}

// Pause sends SIGSTOP, and returns once every thread of the proxy has stopped.
func (p *Proxy) Pause(t testing.TB) {
	t.Helper()
	err := p.Process.Signal(syscall.SIGSTOP)
	for isStopped := false; !isStopped && (err == nil || errors.Is(err, syscall.EINTR)); isStopped = err == nil {
		_, err = syscall.Wait4(p.Process.Pid, nil, syscall.WUNTRACED, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
