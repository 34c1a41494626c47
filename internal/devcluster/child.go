package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"
)

// Child is one run of a program. Except for Exited and GetExitStatus, its methods treat a nil Child
// as one that has exited.
type Child struct {
	command *exec.Cmd
	exited  chan struct{}
	err     error // Set before exited is closed.
}

// getStarter returns a channel whose functions run on one thread that never exits. Linux sends the
// parent-death signal when the thread that started a child exits, not when the process does.
var getStarter = sync.OnceValue(func() chan<- func() {
	requests := make(chan func())
	go func() {
		runtime.LockOSThread()
		for request := range requests {
			request()
		}
	}()
	return requests
})

// NewCommand returns a command whose environment is that of this process, without the
// variables that set flags, plus environment.
func NewCommand(arguments, environment []string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = getChildEnvironment(environment)
	return command
}

// StartChild starts command and appends its output to the file at logPath. On Linux the child has
// its own process group, and is killed when this process dies.
// If cpus are given, the child starts with that affinity.
func StartChild(command *exec.Cmd, logPath string, cpus ...int) (*Child, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	bindToParent(command)
	started := make(chan error)
	getStarter() <- func() {
		defer setThreadAffinity(0, ListCPUs())
		setThreadAffinity(0, cpus)
		started <- command.Start()
	}
	if err := <-started; err != nil {
		return nil, err
	}
	child := &Child{command: command, exited: make(chan struct{})}
	go func() {
		child.err = command.Wait()
		close(child.exited)
	}()
	return child, nil
}

// GetPID returns the process ID.
func (c *Child) GetPID() int {
	if c == nil {
		return 0
	}
	return c.command.Process.Pid
}

// Exited returns a channel that is closed when the child has exited.
func (c *Child) Exited() <-chan struct{} { return c.exited }

// GetExitStatus waits for the exit and describes it, such as "signal: killed".
func (c *Child) GetExitStatus() string {
	<-c.exited
	return c.command.ProcessState.String()
}

// IsRunning reports whether the child has not exited.
func (c *Child) IsRunning() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// Signal sends signal. It returns os.ErrProcessDone if the child has exited.
func (c *Child) Signal(signal os.Signal) error {
	if c == nil {
		return os.ErrProcessDone
	}
	return c.command.Process.Signal(signal)
}

// Kill sends SIGKILL and waits for the exit.
func (c *Child) Kill() {
	if c.IsRunning() {
		_ = c.Signal(os.Kill)
		<-c.exited
	}
}

// Stop sends signal to a running child and returns the error of its exit. After timeout it kills
// the child and returns an error.
func (c *Child) Stop(signal os.Signal, timeout time.Duration) error {
	if !c.IsRunning() {
		return nil
	}
	_ = c.Signal(signal)
	select {
	case <-c.exited:
		return c.err
	case <-time.After(timeout):
		c.Kill()
		return fmt.Errorf("killed after no exit within %s", timeout)
	}
}
