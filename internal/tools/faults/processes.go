package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"shardwalk/internal/system/pidfile"
	"shardwalk/internal/tools/devcluster"
)

const (
	exitPollInterval = 5 * time.Millisecond
	exitTimeout      = time.Minute
)

// findProcess returns the process that holds the pid file of node, or nil.
// Unlike the pid in the info file, that file follows restarts.
func findProcess(node devcluster.Node) *os.Process {
	flagIndex := slices.Index(node.Command, "--pid-file")
	if flagIndex < 0 || flagIndex+1 == len(node.Command) {
		return nil
	}
	pid, found := pidfile.FindHolder(node.Command[flagIndex+1])
	if !found {
		return nil
	}
	process, _ := os.FindProcess(pid) // It always succeeds on Unix.
	return process
}

func isRunning(process *os.Process) bool { return process.Signal(syscall.Signal(0)) == nil }

// Kill sends SIGKILL to the running nodes among nodes, and waits for their exit.
func (i *Injector) Kill(nodes []int) { i.stopNodes(nodes, syscall.SIGKILL) }

// Terminate sends SIGTERM to the running nodes among nodes, and waits for their exit.
func (i *Injector) Terminate(nodes []int) { i.stopNodes(nodes, syscall.SIGTERM) }

func (i *Injector) stopNodes(nodes []int, signal os.Signal) {
	i.CheckRunning()
	i.applyToNodes("stop", nodes, func(node int) error { return i.stopNode(node, signal) })
}

func (i *Injector) stopNode(node int, signal os.Signal) error {
	process := i.processes[node]
	if process == nil {
		return nil
	}
	if err := process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	for deadline := time.Now().Add(exitTimeout); isRunning(process); time.Sleep(exitPollInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("pid %d is running %v after the signal %q", process.Pid, exitTimeout, signal)
		}
	}
	i.processes[node] = nil
	return nil
}

// Pause sends SIGSTOP to nodes, which must be running.
func (i *Injector) Pause(nodes []int) {
	i.applyToNodes("pause", nodes, func(node int) error { return i.processes[node].Signal(syscall.SIGSTOP) })
}

// Resume sends SIGCONT to nodes, which must be running.
func (i *Injector) Resume(nodes []int) {
	i.applyToNodes("resume", nodes, func(node int) error { return i.processes[node].Signal(syscall.SIGCONT) })
}

// Start runs the command of each stopped node among nodes. It does not wait for readiness.
func (i *Injector) Start(nodes []int) {
	i.applyToNodes("start", nodes, func(node int) error {
		if i.processes[node] != nil {
			return nil
		}
		logFile, err := os.OpenFile(i.getStderrPath(node), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		defer logFile.Close()
		arguments := slices.Concat(i.Info.Nodes[node].Command, i.Settings.FormatFlags())
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Stdout, command.Stderr, command.Env = logFile, logFile, i.environment
		if err := command.Start(); err != nil {
			return err
		}
		i.processes[node] = command.Process
		go func() { _ = command.Wait() }() // CheckRunning reports an unexpected exit.
		return nil
	})
}

func (i *Injector) getStderrPath(node int) string {
	return filepath.Join(i.workDirectory, i.Info.Nodes[node].Name+".stderr")
}

// CheckRunning aborts if a node has exited without being stopped.
func (i *Injector) CheckRunning() {
	i.applyToNodes("check", i.GetNodesExcept(), i.checkNodeRunning)
}

func (i *Injector) checkNodeRunning(node int) error {
	if process := i.processes[node]; process != nil && !isRunning(process) {
		output, _ := os.ReadFile(i.getStderrPath(node)) // The file is absent if the node was never restarted.
		return fmt.Errorf("pid %d exited by itself; %s begins with:\n%.2000s", process.Pid, i.getStderrPath(node), output)
	}
	return nil
}
