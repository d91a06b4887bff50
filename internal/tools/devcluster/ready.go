package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
	"shardwalk/internal/system/timing"
)

const (
	readyPollInterval   = 25 * time.Millisecond
	readyRequestTimeout = 5 * time.Second
	progressInterval    = 10 * time.Second
	maxReasonLength     = 512
)

// NewHTTPClient returns a client that trusts the cluster's certificate and uses no proxy.
func (c *Info) NewHTTPClient() (*http.Client, error) {
	tlsConfig, err := config.NewClientTLSConfig(c.CACertificate)
	if err != nil {
		return nil, err
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}, nil
}

// WaitUntilReady returns once every node has reported ready. It fails if a process that this Cluster
// started has exited.
func (c *Cluster) WaitUntilReady(ctx context.Context) error { return c.waitForNodes(ctx, 0) }

// waitForNodes is WaitUntilReady for the nodes from firstIndex on.
func (c *Cluster) waitForNodes(ctx context.Context, firstIndex int) error {
	client, err := c.Info.NewHTTPClient()
	if err != nil {
		return err
	}
	client.Timeout = readyRequestTimeout
	defer client.CloseIdleConnections()
	lastProgress := time.Now()
	for readyCount := firstIndex; readyCount < len(c.processes); {
		member := c.Info.Nodes[readyCount]
		reason := CheckReady(ctx, client, member.Endpoint)
		if reason == nil {
			readyCount++
			continue
		}
		for index, started := range c.processes {
			if index >= firstIndex && started.hasExited() {
				return fmt.Errorf("node %s ended with %s", c.Info.Nodes[index].Name, started.describeExit())
			}
		}
		if time.Since(lastProgress) >= progressInterval {
			fmt.Fprintf(c.options.Progress, "waiting for %s: %v\n", member.Name, reason)
			lastProgress = time.Now()
		}
		if !timing.Sleep(ctx, readyPollInterval) {
			return fmt.Errorf("node %s is not ready (%v): %w", member.Name, reason, ctx.Err())
		}
	}
	return nil
}

// CheckReady returns nil if the node at endpoint is ready, and otherwise the reason.
func CheckReady(ctx context.Context, client *http.Client, endpoint string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+admin.ReadyPath, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(io.LimitReader(response.Body, maxReasonLength))
	if err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return errors.New(strings.TrimSpace(string(reason)))
}
