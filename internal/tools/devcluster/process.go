package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"shardwalk/internal/system/pidfile"
)

const (
	// stopTimeout exceeds the time that a node takes to drain its requests.
	stopTimeout       = 30 * time.Second
	reportedLineCount = 5
)

// process is a running or exited node.
type process struct {
	command *exec.Cmd
	logPath string
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

func startProcess(arguments []string, logPath string) (*process, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o700); err != nil {
		return nil, err
	}
	// The node opens its log itself. This handle receives what the Go runtime prints in a crash.
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, getProcessAttributes()
	if err := command.Start(); err != nil {
		return nil, err
	}
	started := &process{command, logPath, make(chan struct{})}
	go func() {
		_ = command.Wait() // describeExit reads the result from command.ProcessState.
		close(started.exited)
	}()
	return started, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// stop sends signal and waits for the exit, for at most stopTimeout before it sends SIGKILL.
func (p *process) stop(signal syscall.Signal) {
	// Signal fails only if the process has already exited.
	_ = p.command.Process.Signal(signal)
	_ = p.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		_ = p.command.Process.Kill()
		<-p.exited
	}
}

// stopRestartedNode is stop for a node that is not a child of this process.
func stopRestartedNode(pidPath string) {
	pid, isRunning := pidfile.FindHolder(pidPath)
	if !isRunning {
		return
	}
	// Kill fails only if the process has already exited.
	_ = syscall.Kill(pid, syscall.SIGTERM)
	_ = syscall.Kill(pid, syscall.SIGCONT)
	for deadline := time.Now().Add(stopTimeout); time.Now().Before(deadline); time.Sleep(readyPollInterval) {
		if holder, _ := pidfile.FindHolder(pidPath); holder != pid {
			return
		}
	}
	_ = syscall.Kill(pid, syscall.SIGKILL)
}

// describeExit returns the exit status and the end of the log of a process that has exited.
func (p *process) describeExit() string {
	content, err := os.ReadFile(p.logPath)
	if err != nil {
		return fmt.Sprintf("%s (%v)", p.command.ProcessState, err)
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return fmt.Sprintf("%s; %s ends with:\n%s", p.command.ProcessState, p.logPath, strings.Join(lines[max(0, len(lines)-reportedLineCount):], "\n"))
}
