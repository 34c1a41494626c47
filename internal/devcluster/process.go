package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Role is the subcommand that a process runs.
type Role string

// Roles.
const (
	RoleStore Role = "store"
	RoleNode  Role = "node"
)

const (
	// stopTimeout is how long Stop waits between SIGTERM and SIGKILL.
	stopTimeout       = 20 * time.Second
	readyPollInterval = 10 * time.Millisecond
	probeTimeout      = 2 * time.Second
	logTailBytes      = 2048
	maxReasonBytes    = 512
)

// Process is one child of a Cluster. Changes to Command and Environment apply at the next Start.
type Process struct {
	Name string
	Role Role
	// Address is the listen address of a store, or the API address of a node.
	Address string
	// AdminAddress serves /metrics, /healthz and /readyz.
	AdminAddress string
	// RESPAddress is set for a node if Options.ServesRESP is.
	RESPAddress string
	// DataDirectory is empty for nodes and PostgreSQL gateways.
	DataDirectory string
	// LogPath receives the standard output and error of every run.
	LogPath string
	// Command is the binary and its arguments.
	Command []string
	// Launcher, if set, is a command that replaces itself with Command, such as nsenter.
	Launcher []string
	// Environment has NAME=VALUE entries that are added to the parent's environment.
	Environment []string

	cluster *Cluster
	mutex   sync.Mutex
	child   *Child // The latest run. Guarded by mutex.
}

// manifestEntry is one element of "processes" in cluster.json.
type manifestEntry struct {
	Name          string   `json:"name"`
	Role          Role     `json:"role"`
	PID           int      `json:"pid"`
	Address       string   `json:"address"`
	AdminAddress  string   `json:"admin_address"`
	RESPAddress   string   `json:"resp_address,omitempty"`
	DataDirectory string   `json:"data_dir"`
	LogPath       string   `json:"log"`
	Command       []string `json:"command"`
}

// getManifestEntry describes the latest run. Its PID is zero before the first Start.
func (p *Process) getManifestEntry() manifestEntry {
	child := p.GetChild()
	if child == nil {
		return manifestEntry{}
	}
	return manifestEntry{
		Name: p.Name, Role: p.Role, PID: child.GetPID(), Address: p.Address, AdminAddress: p.AdminAddress,
		RESPAddress: p.RESPAddress, DataDirectory: p.DataDirectory, LogPath: p.LogPath, Command: child.command.Args,
	}
}

// Start runs the process without waiting for readiness.
func (p *Process) Start() error {
	if err := p.startChild(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	return p.cluster.updateManifest()
}

func (p *Process) startChild() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child.IsRunning() {
		return errors.New("process is already running")
	}
	command := NewCommand(slices.Concat(p.Launcher, p.Command), p.Environment)
	child, err := StartChild(command, p.LogPath)
	if err == nil {
		p.child = child
	}
	return err
}

// GetChild returns the latest run of p, or nil before the first Start.
func (p *Process) GetChild() *Child {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.child
}

// GetPID returns the process ID of the latest run, or zero before the first Start.
func (p *Process) GetPID() int { return p.GetChild().GetPID() }

// IsRunning reports whether the latest run has not exited. A paused process is running.
func (p *Process) IsRunning() bool { return p.GetChild().IsRunning() }

// Signal sends signal to the latest run.
func (p *Process) Signal(signal os.Signal) error { return p.GetChild().Signal(signal) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() { p.GetChild().Kill() }

// Stop sends SIGTERM and waits for the exit. It returns an error if the process exits with a
// non-zero status, or has to be killed after 20 seconds.
func (p *Process) Stop() error {
	if err := p.GetChild().Stop(syscall.SIGTERM, stopTimeout); err != nil {
		return fmt.Errorf("stop %s: %w", p.Name, err)
	}
	return nil
}

// Restart stops the process if it is running, starts it and waits for readiness.
func (p *Process) Restart(ctx context.Context) error {
	if err := p.Stop(); err != nil {
		return err
	}
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitUntilReady(ctx)
}

// WaitUntilReady polls /readyz. It fails as soon as the process exits.
func (p *Process) WaitUntilReady(ctx context.Context) error { return p.waitForProbe(ctx, "/readyz") }

func (p *Process) waitForProbe(ctx context.Context, path string) error {
	child := p.GetChild()
	if child == nil {
		return fmt.Errorf("%s was not started", p.Name)
	}
	for {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		_, err := p.Fetch(probeContext, path)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-child.Exited():
			return fmt.Errorf("%s exited (%s); end of %s:\n%s", p.Name, child.GetExitStatus(), p.LogPath,
				ReadLogTail(p.LogPath))
		case <-ctx.Done():
			return fmt.Errorf("wait for %s: %w: %w; end of %s:\n%s", p.Name, ctx.Err(), err, p.LogPath,
				ReadLogTail(p.LogPath))
		case <-time.After(readyPollInterval):
		}
	}
}

// Fetch returns the body of a GET request for path, such as "/metrics", on the admin listener.
func (p *Process) Fetch(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.cluster.adminScheme+p.AdminAddress+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.cluster.adminClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s returned %s: %.*s", path, response.Status, maxReasonBytes,
			strings.TrimSpace(string(body)))
	}
	return body, err
}

// ReadLogTail returns the end of the file at path, for error messages.
func ReadLogTail(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(content[max(0, len(content)-logTailBytes):]))
}
