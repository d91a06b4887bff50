package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"shardwalk/internal/admin"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/system/pidfile"
	"shardwalk/internal/tools/ports"
)

const (
	logFileName  = "server.log"
	pidFileName  = "server.pid"
	lockFileName = "dev.pid"
	maxProcsKey  = "runtime.max_procs"
)

// Options configures Start. A zero or nil field takes its value from an existing DataDir, or else a default.
type Options struct {
	// Executable is the shardwalk binary. The default is the running program.
	Executable string
	DataDir    string
	// NodeCount, GatewayCount, DisksPerNode, SetSize and Parity must agree with an existing DataDir.
	NodeCount int
	// GatewayCount adds nodes without disks, after the others.
	GatewayCount int
	DisksPerNode int
	SetSize      int
	Parity       *int
	// RackCount puts node i in rack i mod RackCount. It may change between starts.
	RackCount int
	// BasePort is the first of the consecutive ports, three for each node. It may change between starts.
	BasePort int
	// ReservesPorts replaces a zero BasePort with free ports that stay reserved until Stop, also while a node is
	// down. NodeCount and GatewayCount must then be those of an existing DataDir.
	ReservesPorts bool
	// SpareNodeCount gives a new DataDir that many more nodes, after the gateways. They run, and hold no data until they are added.
	SpareNodeCount int
	// TLS serves S3 under the cluster's private authority. It may change between starts.
	TLS *bool
	// Settings become flags of the nodes' commands. They are not stored.
	Settings config.Overrides
	// Progress receives a line now and then while a slow start lasts.
	Progress io.Writer

	// skipsReadiness makes Start return once the processes run, without an info file.
	skipsReadiness bool
}

func (o *Options) getParity(defaultParity int) int {
	if o.Parity == nil {
		return defaultParity
	}
	return *o.Parity
}

func (o *Options) normalize() (err error) {
	if o.NodeCount < 0 || o.NodeCount > MaxNodeCount {
		return fmt.Errorf("--nodes %d is outside 1 to %d", o.NodeCount, MaxNodeCount)
	}
	if o.GatewayCount < 0 || o.GatewayCount > MaxNodeCount {
		return fmt.Errorf("--gateways %d is outside 0 to %d", o.GatewayCount, MaxNodeCount)
	}
	if min(o.DisksPerNode, o.RackCount, o.SetSize, o.getParity(0), o.BasePort) < 0 {
		return errors.New("--disks-per-node, --racks, --set-size, --parity and --base-port must not be negative")
	}
	if max(o.SetSize, o.getParity(0)) > layout.MaxSetSize {
		return fmt.Errorf("--set-size and --parity must not exceed %d; valid layouts include 16 with parity 4, 8 with 2, and 4 with 1", layout.MaxSetSize)
	}
	if o.Progress == nil {
		o.Progress = io.Discard
	}
	if o.Executable == "" {
		if o.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if o.Executable, err = filepath.Abs(o.Executable); err != nil {
		return err
	}
	o.DataDir, err = filepath.Abs(cmp.Or(o.DataDir, DefaultDataDir))
	return err
}

// Cluster supervises the node processes. It does not restart one that exits.
// StopNode and StartNode may run concurrently for distinct nodes.
type Cluster struct {
	Info *Info
	// InfoPath and ClusterFilePath are in the data directory.
	InfoPath        string
	ClusterFilePath string
	Layout          *layout.Layout

	options     Options
	lock        io.Closer
	reservation *ports.Reservation
	processes   []*process
	stopOnce    sync.Once

	// clusterFileSize is the size at which the cluster file's nodes were last started.
	clusterFileSize int64
	// tableClient, if set, is connected to the node with index tableNode, modulo the number of nodes.
	tableClient *admin.Client
	tableNode   int
}

// Start formats or reopens the data directory, starts the nodes, waits until all are ready and writes the
// info file. ctx bounds the start only. After an error no node is left running.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	lock, err := pidfile.Acquire(filepath.Join(options.DataDir, lockFileName))
	if errors.Is(err, pidfile.ErrLocked) {
		return nil, fmt.Errorf("data directory %s is in use by another \"shardwalk dev\"", options.DataDir)
	}
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		InfoPath:        filepath.Join(options.DataDir, InfoFileName),
		ClusterFilePath: filepath.Join(options.DataDir, config.ClusterFileName),
		options:         options,
		lock:            lock,
	}
	if err := cluster.start(ctx); err != nil {
		cluster.stopProcesses()
		return nil, errors.Join(err, cluster.reservation.Close(), lock.Close())
	}
	return cluster, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.options.ReservesPorts && c.options.BasePort == 0 {
		if c.reservation, err = ports.Reserve(PortsPerNode * (cmp.Or(c.options.NodeCount, DefaultNodeCount) + c.options.GatewayCount + c.options.SpareNodeCount)); err != nil {
			return err
		}
		c.options.BasePort = c.reservation.FirstPort
	}
	configuration, err := openDirectory(&c.options)
	if err != nil {
		return err
	}
	// The ports are free, so an existing info file describes no running node.
	if err := os.Remove(c.InfoPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if configuration.S3.TLSPrivateAuthority && configuration.S3.TLSCertificateFile == "" {
		// Tests move the nodes into network namespaces, and keep this file.
		if err := configuration.WriteAuthorityCertificate(c.getCertificatePath(configuration), "127.0.0.0/8", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16"); err != nil {
			return err
		}
	}
	if c.Info, err = c.buildInfo(configuration); err != nil {
		return err
	}
	c.Layout = configuration.Layout
	c.processes = make([]*process, len(c.Info.Nodes))
	for index := range c.processes {
		if err := cmp.Or(ctx.Err(), c.StartNode(index)); err != nil {
			return err
		}
		c.Info.Nodes[index].PID = c.processes[index].command.Process.Pid
	}
	if c.options.skipsReadiness {
		return nil
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	defer c.closeTableClient()
	return errors.Join(c.fetchTable(ctx), c.writeInfo())
}

func (c *Cluster) buildInfo(configuration *config.Cluster) (*Info, error) {
	secrets, err := config.LoadSecrets(configuration.SecretsFile)
	if err != nil {
		return nil, err
	}
	overrides := config.Overrides{}
	if configuration.Runtime.MaxProcs == 0 {
		// Many processes with a scheduler thread for every core would spend their time spinning.
		coreCount := runtime.GOMAXPROCS(0)
		overrides[maxProcsKey] = strconv.Itoa(max(2, min(coreCount, 2*coreCount/len(configuration.Nodes))))
	}
	maps.Copy(overrides, c.options.Settings)
	clusterInfo := &Info{
		AccessKey: secrets.RootAccessKey, SecretKey: secrets.RootSecretKey, Region: config.Region,
		Parity: configuration.Parity, CACertificate: c.getCertificatePath(configuration),
	}
	for index, member := range configuration.Nodes {
		described := Node{
			Name:       member.Name,
			Rack:       member.Rack,
			Endpoint:   configuration.GetEndpoint(layout.NodeIndex(index)),
			MetricsURL: "http://" + member.GetAddress(member.MetricsPort) + "/metrics",
			CacheDir:   member.CacheDir,
			Disks:      []Disk{},
			Command: append([]string{
				c.options.Executable, "server", "--cluster", c.ClusterFilePath, "--node", member.Name,
				"--log-file", c.getNodeFile(member.Name, logFileName), "--pid-file", c.getNodeFile(member.Name, pidFileName),
				"--allow-fault-injection",
			}, overrides.FormatFlags()...),
		}
		for _, path := range member.Disks {
			described.Disks = append(described.Disks, Disk{Path: path})
		}
		clusterInfo.Nodes = append(clusterInfo.Nodes, described)
	}
	return clusterInfo, nil
}

func (c *Cluster) getNodeFile(nodeName, fileName string) string {
	return filepath.Join(c.options.DataDir, nodeName, fileName)
}

// GetLogPath returns the log file of a node.
func (c *Cluster) GetLogPath(index int) string {
	return c.getNodeFile(c.Info.Nodes[index].Name, logFileName)
}

// StartNode runs the command of a node that is not running. It does not wait for readiness.
func (c *Cluster) StartNode(index int) error {
	member := c.Info.Nodes[index]
	if previous := c.processes[index]; previous != nil && !previous.hasExited() {
		return fmt.Errorf("start node %s: it is already running", member.Name)
	}
	started, err := startProcess(member.Command, c.GetLogPath(index))
	if err != nil {
		return fmt.Errorf("start node %s: %w", member.Name, err)
	}
	c.processes[index] = started
	return nil
}

// StopNode sends signal, SIGTERM or SIGKILL, to a node and waits for its exit.
func (c *Cluster) StopNode(index int, signal syscall.Signal) { c.processes[index].stop(signal) }

// Stop removes the info file and stops the nodes, also those that another program has restarted.
// Further calls do nothing.
func (c *Cluster) Stop() (err error) {
	c.stopOnce.Do(func() {
		if err = os.Remove(c.InfoPath); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		c.stopProcesses()
		err = errors.Join(err, c.reservation.Close(), c.lock.Close())
	})
	return err
}

func (c *Cluster) stopProcesses() {
	c.closeTableClient()
	var group sync.WaitGroup
	for index, started := range c.processes {
		if started != nil {
			group.Go(func() {
				started.stop(syscall.SIGTERM)
				stopRestartedNode(c.getNodeFile(c.Info.Nodes[index].Name, pidFileName))
			})
		}
	}
	group.Wait()
}
