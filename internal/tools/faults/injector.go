// Package faults injects faults into a local cluster, from outside: it uses
// only the cluster's info file, signals, directories and admin requests.
//
// It signals only processes that hold the pid file of a node or that it started, and
// modifies only the disk and cache directories that the info file names, and copies of
// them under the cluster's data directory.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/devcluster"
)

// ErrUnsupported means that a fault cannot be injected on this machine or layout.
var ErrUnsupported = errors.New("unsupported")

// Injector controls the nodes of one local cluster. Nodes are identified by
// their index in the info file. An Injector is not safe for concurrent use.
//
// The first error cancels the Injector's context and turns every later call
// into a no-op, which preserves the cluster's state for inspection and lets a
// scenario be written as a plain sequence of steps.
type Injector struct {
	Info *devcluster.Info
	// Clients has an S3 client for each node.
	Clients []*s3client.Client
	// Settings are appended to the command of each node that is started.
	Settings config.Overrides

	ctx        context.Context
	cancel     context.CancelCauseFunc
	httpClient *http.Client
	random     *rand.Rand
	// workDirectory holds the logs of restarted nodes and copies of disks.
	workDirectory string
	// processes has nil for a node that is stopped.
	processes []*os.Process
	// environment replaces that of this process in the processes that it starts, unless it is nil.
	environment  []string
	mountPoints  []string
	clientConfig s3client.Config
	proxies      *Proxies
}

// Open attaches to the cluster in dataDirectory. Cancelling ctx stops all injection.
func Open(ctx context.Context, dataDirectory string, seed uint64) (*Injector, error) {
	clusterInfo, err := devcluster.ReadInfo(filepath.Join(dataDirectory, devcluster.InfoFileName))
	if err != nil {
		return nil, err
	}
	injector := &Injector{
		Info: clusterInfo, Settings: config.Overrides{}, random: rand.New(rand.NewPCG(seed, 0)),
		workDirectory: filepath.Join(dataDirectory, "verify"),
	}
	if injector.httpClient, err = clusterInfo.NewHTTPClient(); err != nil {
		return nil, err
	}
	tlsConfig, err := config.NewClientTLSConfig(clusterInfo.CACertificate)
	if err != nil {
		return nil, err
	}
	injector.clientConfig = s3client.Config{AccessKey: clusterInfo.AccessKey, SecretKey: clusterInfo.SecretKey, Region: clusterInfo.Region, TLS: tlsConfig}
	injector.Clients, err = s3client.NewClients(injector.clientConfig, clusterInfo.GetEndpoints())
	if err != nil {
		return nil, err
	}
	for _, node := range clusterInfo.Nodes {
		injector.processes = append(injector.processes, findProcess(node))
	}
	injector.ctx, injector.cancel = context.WithCancelCause(ctx)
	return injector, os.MkdirAll(injector.workDirectory, 0o700)
}

// Close resumes any paused node and removes the Injector's mounts. Restarted
// nodes keep running until the cluster's supervisor stops them.
func (i *Injector) Close() error {
	i.cancel(nil)
	var errs []error
	for node, process := range i.processes {
		if process != nil {
			_ = process.Signal(syscall.SIGCONT) // It fails only if the process has exited.
		}
		i.Clients[node].Close()
	}
	if i.proxies != nil {
		errs = append(errs, i.proxies.stopAll()...)
	}
	for _, path := range i.mountPoints {
		errs = append(errs, unmount(path))
	}
	i.httpClient.CloseIdleConnections()
	return errors.Join(errs...)
}

// GetContext returns the context that the first error cancels, with that error as its cause.
func (i *Injector) GetContext() context.Context { return i.ctx }

// Abort records err, unless it is nil, as the first error.
func (i *Injector) Abort(err error) {
	if err != nil {
		i.cancel(err)
	}
}

// applyToNodes runs action concurrently for nodes, unless an error has occurred.
func (i *Injector) applyToNodes(description string, nodes []int, action func(node int) error) {
	if i.ctx.Err() != nil {
		return
	}
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			if err := action(node); err != nil {
				return fmt.Errorf("%s %s: %w", description, i.Info.Nodes[node].Name, err)
			}
			return nil
		})
	}
	i.Abort(group.Wait())
}

// GetNodesExcept returns every node that is not in excluded.
func (i *Injector) GetNodesExcept(excluded ...int) (nodes []int) {
	for node := range i.Info.Nodes {
		if !slices.Contains(excluded, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// CountDisksBySet returns how many disks of each set are on nodes.
func (i *Injector) CountDisksBySet(nodes []int) map[int]int {
	counts := map[int]int{}
	for _, node := range nodes {
		for _, disk := range i.Info.Nodes[node].Disks {
			if disk.Set >= 0 {
				counts[disk.Set]++
			}
		}
	}
	return counts
}

// PickNodes returns a random, maximal subset of the storage nodes among
// candidates that holds at most diskLimit disks of any set.
func (i *Injector) PickNodes(candidates []int, diskLimit int) (picked []int) {
	for _, position := range i.random.Perm(len(candidates)) {
		extended := append(slices.Clip(picked), candidates[position])
		isWithinLimit := len(i.Info.Nodes[candidates[position]].Disks) > 0
		for _, count := range i.CountDisksBySet(extended) {
			isWithinLimit = isWithinLimit && count <= diskLimit
		}
		if isWithinLimit {
			picked = extended
		}
	}
	if len(picked) == 0 {
		i.Abort(fmt.Errorf("%w: no storage node among %v holds at most %d disks of each set", ErrUnsupported, candidates, diskLimit))
		return candidates[:1]
	}
	slices.Sort(picked)
	return picked
}
