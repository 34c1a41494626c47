//go:build unix

// Package harness runs a cluster of real processes behind proxies, injects faults into it, and
// checks the history that its clients recorded.
package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
	"github.com/seqkv/seqkv/test/workload"
)

const (
	// RecoveryTimeout bounds every wait for progress. It detects a cluster that is stuck, not one
	// that is slow.
	RecoveryTimeout  = 45 * time.Second
	completeTimeout  = 3 * time.Minute
	storeMemoryBytes = 256 << 20
	pollInterval     = 20 * time.Millisecond
)

// Options describes a cluster. Binary must be built from FaultBinaryPackage for disk and clock faults.
type Options struct {
	devcluster.Options
	// EmbeddedCount is the number of nodes in this process. They never become the sequencer.
	EmbeddedCount int
	// HasProxyProcess routes all links through Cluster.ProxyProcess instead of Cluster.Network. It excludes TLS.
	HasProxyProcess bool
	// Configure, if set, may change each process before its first start, for example its binary.
	Configure func(*devcluster.Process)
}

// Cluster is a running cluster with one recording client per node.
type Cluster struct {
	*devcluster.Cluster
	Network      *proxy.Network
	ProxyProcess *proxy.Process
	Recorder     *workload.Recorder
	// Clients has a client for each element of Nodes, followed by the embedded nodes. A client is
	// named after its node.
	Clients []*workload.Client
	// TenantCount is the number of tenants that LoadTenants wrote.
	TenantCount int
	// VersionJump and HasOtherWriters are passed to the checker.
	VersionJump     history.VersionJump
	HasOtherWriters bool

	options Options
	// advertised has the proxy address of each process.
	advertised map[string]string
	settings   map[*devcluster.Process]*faultfs.Settings
	// spare is a store outside Stores: one that is being replaced, or the next replacement.
	spare      *devcluster.Process
	clockSteps []history.Interval
	events     *log.Logger
	eventFile  *os.File
}

// Start returns a cluster that is ready. The caller must call Close.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{
		Network: proxy.NewNetwork(), Recorder: workload.NewRecorder(), options: options,
		advertised: make(map[string]string), settings: make(map[*devcluster.Process]*faultfs.Settings),
	}
	if err := c.startProcesses(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) startProcesses(ctx context.Context) (err error) {
	options := c.options.Options
	if options.StoreMemoryBytes == 0 {
		options.StoreMemoryBytes = storeMemoryBytes
	}
	if options.TLSDirectory != "" {
		identity, err := security.LoadIdentity(options.TLSDirectory)
		if err != nil {
			return err
		}
		c.Network.ServerTLS, c.Network.ClientTLS = identity.NewPeerServerConfig(), identity.NewPeerClientConfig()
	}
	listen := c.Network.Listen
	if c.options.HasProxyProcess {
		if c.ProxyProcess, err = proxy.StartProcess(options.Binary); err != nil {
			return err
		}
		listen = c.ProxyProcess.Listen
	}
	options.Advertise = func(name, listenAddress string) string {
		address, err := listen(name, listenAddress)
		if err != nil {
			panic(fmt.Errorf("start the proxy of %s: %w", name, err))
		}
		c.advertised[name] = address
		return address
	}
	if c.Cluster, err = devcluster.New(options); err != nil {
		return err
	}
	if c.eventFile, err = os.Create(filepath.Join(c.GetDirectory(), "logs", "events.log")); err != nil {
		return err
	}
	c.events = log.New(c.eventFile, "", log.Lmicroseconds)
	for _, process := range c.GetProcesses() {
		c.configureProcess(process)
	}
	ctx, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	if err := c.Start(ctx); err != nil {
		return err
	}
	for _, node := range c.Nodes {
		db, err := seqkv.DialWithConfig(ctx,
			seqkv.DialConfig{Endpoints: []string{node.Address}, TLSDirectory: options.TLSDirectory})
		if err != nil {
			return err
		}
		c.Clients = append(c.Clients, workload.NewClient(node.Name, db, c.Recorder))
	}
	for index := range c.options.EmbeddedCount {
		name := fmt.Sprintf("embedded-%d", index+1)
		db, err := seqkv.Open(ctx, seqkv.Config{
			Name: name, StoreAddresses: c.StoreAddresses, ExcludeFromLease: true, TLSDirectory: options.TLSDirectory,
		})
		if err != nil {
			return err
		}
		c.Clients = append(c.Clients, workload.NewClient(name, db, c.Recorder))
	}
	return nil
}

func (c *Cluster) configureProcess(process *devcluster.Process) {
	if process.Role == devcluster.RoleStore {
		process.Environment = append(process.Environment, faultfs.DirectoryVariable+"="+c.getControlDirectory(process))
		c.settings[process] = &faultfs.Settings{}
	}
	if c.options.Configure != nil {
		c.options.Configure(process)
	}
}

// Close kills every process and keeps the directory.
func (c *Cluster) Close() {
	for _, client := range c.Clients {
		_ = client.DB.Close()
	}
	if c.spare != nil {
		c.spare.Kill()
	}
	if c.Cluster != nil {
		c.Cluster.Close()
	}
	c.Network.Close()
	if c.ProxyProcess != nil {
		c.ProxyProcess.Close()
	}
	_ = c.eventFile.Close()
}

// LoadTenants writes tenantCount tenants for workload.Options.TenantCount.
func (c *Cluster) LoadTenants(ctx context.Context, tenantCount int) error {
	ctx, cancel := context.WithTimeout(ctx, completeTimeout)
	defer cancel()
	c.TenantCount = tenantCount
	return workload.LoadTenants(ctx, c.Clients, workload.Options{TenantCount: tenantCount})
}

// LogEvent appends a line to logs/events.log, with the wall clock and the clock of the history.
func (c *Cluster) LogEvent(format string, arguments ...any) {
	c.events.Printf("%d %s", c.Recorder.Now(), fmt.Sprintf(format, arguments...))
}

// GetAdvertisedAddress returns the address under which other processes reach process.
func (c *Cluster) GetAdvertisedAddress(process *devcluster.Process) string {
	return c.advertised[process.Name]
}

func (c *Cluster) getControlDirectory(store *devcluster.Process) string {
	return filepath.Join(c.GetDirectory(), "control", store.Name)
}

// UpdateSettings changes the disk and clock faults of store. They persist across restarts.
func (c *Cluster) UpdateSettings(store *devcluster.Process, update func(*faultfs.Settings)) error {
	update(c.settings[store])
	return faultfs.WriteSettings(c.getControlDirectory(store), *c.settings[store])
}

// GetClientsExcept returns the clients of all nodes but those in excluded.
func (c *Cluster) GetClientsExcept(excluded ...*devcluster.Process) []*workload.Client {
	return slices.DeleteFunc(slices.Clone(c.Clients), func(client *workload.Client) bool {
		return slices.ContainsFunc(excluded, func(process *devcluster.Process) bool {
			return process.Name == client.Name
		})
	})
}

// WaitUntil polls condition until it returns nil, for at most RecoveryTimeout.
func WaitUntil(ctx context.Context, condition func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	var lastError error
	for ctx.Err() == nil {
		err := condition(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = err
		}
		time.Sleep(pollInterval)
	}
	return errors.Join(ctx.Err(), lastError)
}

// WaitForCommits waits until each of clients has made a read and a commit based on it.
func WaitForCommits(ctx context.Context, clients []*workload.Client) error {
	var group errgroup.Group
	for _, client := range clients {
		group.Go(func() error {
			return WaitUntil(ctx, func(ctx context.Context) error {
				if probe := client.Probe(ctx); probe.Outcome == nil || probe.Outcome.Status != history.Committed {
					return fmt.Errorf("no commit through %s: last %s had outcome %v and error %q", client.Name,
						probe.Method, probe.Outcome, probe.ErrorText)
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// WaitForRecovery starts each process that is not running, and waits until all are ready and every
// client commits.
func (c *Cluster) WaitForRecovery(ctx context.Context) error {
	for _, process := range c.GetProcesses() {
		if !process.IsRunning() {
			if err := process.Start(); err != nil {
				return err
			}
		}
	}
	readyContext, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	if err := c.WaitUntilReady(readyContext); err != nil {
		return err
	}
	return WaitForCommits(ctx, c.Clients)
}

// GetStatus waits until the cluster has a sequencer and returns the status as the last client sees it.
func (c *Cluster) GetStatus(ctx context.Context) (status *seqkv.ClusterStatus, err error) {
	err = WaitUntil(ctx, func(ctx context.Context) error {
		status, err = c.Clients[len(c.Clients)-1].DB.GetStatus(ctx)
		if err == nil && status.Sequencer == "" {
			return fmt.Errorf("cluster has no sequencer: %v", status)
		}
		return err
	})
	return status, err
}

// CheckHistory completes the history and checks it. The error reports a cluster that does not
// answer or whose logs show a data race. The caller checks the report for violations.
func (c *Cluster) CheckHistory(ctx context.Context, isFaultFree bool) (*history.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, completeTimeout)
	defer cancel()
	err := workload.Complete(ctx, c.Clients, history.Range{})
	report := history.Check(c.Recorder.GetOperations(), history.Options{
		MaxCallDuration: workload.MaxCallDuration, IsFaultFree: isFaultFree, ClockSteps: c.clockSteps,
		VersionJump: c.VersionJump, HasOtherWriters: c.HasOtherWriters,
	})
	for _, process := range c.GetProcesses() {
		if content, _ := os.ReadFile(process.LogPath); bytes.Contains(content, []byte("WARNING: DATA RACE")) {
			err = errors.Join(err, fmt.Errorf("%s reports a data race", process.LogPath))
		}
	}
	return report, err
}

// SaveHistory writes history.jsonl.gz in the directory of the cluster.
func (c *Cluster) SaveHistory() error {
	return history.WriteFile(filepath.Join(c.GetDirectory(), "history.jsonl.gz"), c.Recorder.GetOperations())
}
