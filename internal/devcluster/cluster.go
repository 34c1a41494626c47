package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// startTimeout bounds Cluster.Start, including the log replay of an existing directory.
const startTimeout = 5 * time.Minute

// Cluster is a set of local processes. Its methods are safe for concurrent use, except that
// AddStore must not overlap with other uses of Stores.
type Cluster struct {
	// Stores are named store-1, store-2 and so on, and Nodes likewise.
	Stores, Nodes []*Process
	// StoreAddresses has the advertised address of each initial store.
	StoreAddresses []string

	options     Options
	layout      *layout
	ports       map[string]*Port
	adminScheme string
	adminClient *http.Client

	mutex sync.Mutex
	ready bool // Whether cluster.json is maintained. Guarded by mutex.
}

// Start is New followed by Cluster.Start. The caller must call Close or Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := New(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.Start(ctx); err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

// New reserves ports and builds each Process without starting it, so that the caller can change
// commands and environments. The caller must call Close or Stop.
func New(options Options) (*Cluster, error) {
	if options.Binary == "" || options.Directory == "" {
		return nil, errors.New("options must have a Binary and a Directory")
	}
	if err := options.Normalize(); err != nil {
		return nil, err
	}
	if options.Backend == BackendPostgres && options.PostgresURL == "" {
		return nil, errors.New("options with BackendPostgres must have a PostgresURL")
	}
	saved, err := loadLayout(&options)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		options:     options,
		layout:      saved,
		ports:       map[string]*Port{},
		adminScheme: "http://",
		adminClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}},
	}
	if err := cluster.createProcesses(); err != nil {
		cluster.releasePorts()
		return nil, err
	}
	return cluster, nil
}

// Start starts every process, initializes a new directory, waits until all processes are ready and
// writes cluster.json. ctx bounds only the start.
func (c *Cluster) Start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// Scripts wait for the manifest, so the one of an earlier run must not remain.
	if err := os.RemoveAll(c.getPath(manifestFileName)); err != nil {
		return err
	}
	if err := c.initializeDatabase(ctx); err != nil {
		return err
	}
	if err := startAll(ctx, c.Stores, "/healthz"); err != nil {
		return err
	}
	if err := c.initialize(ctx); err != nil {
		return err
	}
	if err := waitForAll(ctx, c.Stores, "/readyz"); err != nil {
		return err
	}
	if c.options.BeforeNodes != nil {
		if err := c.options.BeforeNodes(ctx, c); err != nil {
			return err
		}
	}
	if err := startAll(ctx, c.Nodes, "/readyz"); err != nil {
		return err
	}
	c.setReady(true)
	return c.updateManifest()
}

func startAll(ctx context.Context, processes []*Process, probePath string) error {
	for _, process := range processes {
		if err := process.Start(); err != nil {
			return err
		}
	}
	return waitForAll(ctx, processes, probePath)
}

// waitForAll waits concurrently, because one process may wait for a peer that has exited.
func waitForAll(ctx context.Context, processes []*Process, probePath string) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range processes {
		group.Go(func() error { return process.waitForProbe(ctx, probePath) })
	}
	return group.Wait()
}

// WaitUntilReady waits until every process is ready. It fails if one is not running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return waitForAll(ctx, c.GetProcesses(), "/readyz")
}

// initializeDatabase precedes the start of the gateways, which do not listen until their schema exists.
func (c *Cluster) initializeDatabase(ctx context.Context) error {
	if c.layout.Initialized || c.options.PostgresURL == "" {
		return nil
	}
	arguments := []string{"init", "--backend", BackendPostgres, "--postgres-url", c.options.PostgresURL}
	for index, flag := range c.options.StoreFlags {
		switch name, _, hasValue := strings.Cut(flag, "="); {
		case name != "--postgres-schema" && name != "--postgres-ignore-setting":
		case hasValue || index+1 == len(c.options.StoreFlags):
			arguments = append(arguments, flag)
		default:
			arguments = append(arguments, flag, c.options.StoreFlags[index+1])
		}
	}
	if _, err := c.RunCommand(ctx, arguments...); err != nil && !isInitOfVersion5(err) {
		return err
	}
	c.layout.Initialized = true
	return c.saveLayout()
}

func (c *Cluster) initialize(ctx context.Context) error {
	if c.layout.Initialized {
		return nil
	}
	arguments := []string{"init", "--stores", strings.Join(c.StoreAddresses, ",")}
	if c.options.Replicas != 0 {
		arguments = append(arguments, "--replicas", strconv.Itoa(c.options.Replicas))
	}
	if c.options.QueuePartitions != 0 {
		arguments = append(arguments, "--queue-partitions", strconv.Itoa(c.options.QueuePartitions))
	}
	if c.options.HasDedicatedLog {
		arguments = append(arguments, "--dedicated-log")
	}
	if len(c.options.SplitKeys) > 0 {
		arguments = append(arguments, "--split-keys", formatList(c.options.SplitKeys))
	}
	if _, err := c.RunCommand(ctx, arguments...); err != nil {
		return err
	}
	c.layout.Initialized = true
	return c.saveLayout()
}

// RunCommand runs the binary with arguments, and --tls-dir if the cluster uses TLS. It returns the
// standard output.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.RunCommandWith(ctx, c.options.Binary, arguments...)
}

// RunCommandWith is RunCommand for another binary than that of the cluster.
func (c *Cluster) RunCommandWith(ctx context.Context, binary string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, binary, slices.Concat(arguments, c.getTLSFlags())...)
	command.Env = getChildEnvironment(c.options.Environment)
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("seqkv %s: %w: %s", arguments[0], err, bytes.TrimSpace(standardError.Bytes()))
	}
	return output, nil
}

// GetDirectory returns the absolute path of the cluster's directory.
func (c *Cluster) GetDirectory() string { return c.options.Directory }

// GetProcesses returns the stores followed by the nodes.
func (c *Cluster) GetProcesses() []*Process { return slices.Concat(c.Stores, c.Nodes) }

// FindProcess returns the process with the given name, or nil.
func (c *Cluster) FindProcess(name string) *Process {
	for _, process := range c.GetProcesses() {
		if process.Name == name {
			return process
		}
	}
	return nil
}

// GetRESPAddresses returns the RESP address of each node.
func (c *Cluster) GetRESPAddresses() (addresses []string) {
	for _, node := range c.Nodes {
		addresses = append(addresses, node.RESPAddress)
	}
	return addresses
}

// GetNodeAddresses returns the API address of each node.
func (c *Cluster) GetNodeAddresses() []string {
	addresses := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		addresses[index] = node.Address
	}
	return addresses
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}

func (c *Cluster) saveLayout() error { return writeJSON(c.getPath(layoutFileName), c.layout) }

func (c *Cluster) setReady(ready bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ready = ready
}

// updateManifest rewrites cluster.json once the cluster has been ready.
func (c *Cluster) updateManifest() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.ready {
		return nil
	}
	var entries []manifestEntry
	for _, process := range c.GetProcesses() {
		if entry := process.getManifestEntry(); entry.PID != 0 {
			entries = append(entries, entry)
		}
	}
	return writeJSON(c.getPath(manifestFileName), map[string]any{"processes": entries})
}
