package cli

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/node"
	"shardwalk/internal/system/pidfile"
)

func newServerCommand() *cobra.Command {
	var clusterPath, nodeName, logPath, pidPath string
	var options node.Options
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one node",
		Long: `Run one node of the cluster until SIGINT or SIGTERM, then finish its requests and stop.
SIGHUP opens --log-file again.

A setting flag replaces the value in the cluster file.`,
		Args: cobra.NoArgs,
	}
	addClusterFlag(command, &clusterPath)
	command.Flags().StringVar(&nodeName, "node", "", "name of this node in the cluster file (default the machine's host name)")
	command.Flags().StringVar(&logPath, "log-file", "", "append the log to this file instead of standard error")
	command.Flags().StringVar(&pidPath, "pid-file", "", "write the process id to this file, and lock it while running")
	command.Flags().BoolVar(&options.AllowFaultInjection, "allow-fault-injection", false, "let admin requests slow disks, skew the clock and drop traffic; for tests only")
	getOverrides := addSettingFlags(command, config.GetDefaultSettings())
	command.RunE = func(command *cobra.Command, _ []string) error {
		overrides, err := getOverrides()
		if err != nil {
			return err
		}
		if options.Cluster, err = config.Load(clusterPath); err != nil {
			return err
		}
		if err := options.Cluster.ApplyOverrides(overrides); err != nil {
			return err
		}
		if options.Index, err = findLocalNode(options.Cluster, nodeName); err != nil {
			return err
		}
		options.Cluster.ScaleMemory(node.GetMachineMemory(), options.Cluster.Nodes[options.Index].Host)
		if options.Secrets, err = config.LoadSecrets(options.Cluster.SecretsFile); err != nil {
			return err
		}
		level, err := options.Cluster.Runtime.GetLogLevel()
		if err != nil {
			return err
		}
		if pidPath != "" {
			lock, err := pidfile.Acquire(pidPath)
			if err != nil {
				return err
			}
			defer lock.Close()
		}
		logOutput, file := command.ErrOrStderr(), &logFile{path: logPath}
		if logPath != "" {
			if err := file.openPath(); err != nil {
				return err
			}
			logOutput = file
		}
		options.Logger = slog.New(slog.NewJSONHandler(escapingWriter{logOutput}, &slog.HandlerOptions{Level: level})).
			With("node", options.Cluster.Nodes[options.Index].Name)
		defer file.reopenOnHangup(options.Logger)()
		ignoreRepeatedTermination()
		return node.Run(command.Context(), options)
	}
	return command
}

// findLocalNode returns the named node. An empty name selects the only node, or that of this machine.
func findLocalNode(cluster *config.Cluster, name string) (layout.NodeIndex, error) {
	if name != "" {
		return cluster.FindNode(name)
	}
	if len(cluster.Nodes) == 1 {
		return 0, nil
	}
	hostName, err := os.Hostname()
	if err != nil {
		return 0, err
	}
	return findNodeOfMachine(cluster.Nodes, hostName)
}

// findNodeOfMachine returns the node whose name or host is hostName, or else equals it without the domains.
// Of the nodes that share a host, it selects the one that is named after it.
func findNodeOfMachine(nodes []config.Node, hostName string) (layout.NodeIndex, error) {
	removeDomain := func(name string) string { return strings.SplitN(name, ".", 2)[0] }
	var matches []layout.NodeIndex
	for _, normalize := range []func(string) string{strings.Clone, removeDomain} {
		isLocal := func(name string) bool { return strings.EqualFold(normalize(name), normalize(hostName)) }
		var exactMatches []layout.NodeIndex
		for index, member := range nodes {
			if isLocal(member.Name) || isLocal(member.Host) {
				matches = append(matches, layout.NodeIndex(index))
			}
			if isLocal(member.Name) && isLocal(member.Host) {
				exactMatches = append(exactMatches, layout.NodeIndex(index))
			}
		}
		if len(exactMatches) > 0 {
			matches = exactMatches
		}
		if len(matches) > 0 {
			break
		}
	}
	if len(matches) != 1 {
		return 0, fmt.Errorf("this machine's host name %q matches %d nodes of the cluster file, expected 1: pass --node NAME", hostName, len(matches))
	}
	return matches[0], nil
}

// ignoreRepeatedTermination keeps a second SIGTERM from ending a shutdown, whose duration is bounded. A node
// of a local cluster receives two signals on Ctrl-C: the terminal's and its supervisor's.
func ignoreRepeatedTermination() { signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM) }
