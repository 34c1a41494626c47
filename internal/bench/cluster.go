package bench

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/seqkv/seqkv/internal/bench/vnet"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/security"
)

const (
	logDirectoryName    = "logs"
	certificateValidity = 30 * 24 * time.Hour
)

func (r *runner) getLogDirectory() string { return filepath.Join(r.directory, logDirectoryName) }

func (r *runner) getLogPath(name string) string {
	return filepath.Join(r.getLogDirectory(), name+".log")
}

// getStores returns the store processes that the benchmark started.
func (r *runner) getStores() []*devcluster.Process {
	if r.cluster == nil {
		return nil
	}
	return r.cluster.Stores
}

func (r *runner) createDirectory() (err error) {
	r.directory = r.options.Cluster.Directory
	if r.directory == "" {
		if r.directory, err = os.MkdirTemp("", "seqkv-bench-"); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(r.getLogDirectory(), 0o700); err != nil {
		return err
	}
	r.timeline, err = os.OpenFile(r.getLogPath("timeline"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return err
}

// removeDirectory removes a temporary directory, except for the logs of a failed run.
func (r *runner) removeDirectory(hasFailed bool) {
	if hasFailed {
		r.logf("logs are in %s", r.getLogDirectory())
	}
	_ = r.timeline.Close()
	if r.options.Cluster.Directory != "" {
		return
	}
	entries, _ := os.ReadDir(r.directory)
	for _, entry := range entries {
		if !hasFailed || entry.Name() != logDirectoryName {
			_ = os.RemoveAll(filepath.Join(r.directory, entry.Name()))
		}
	}
	_ = os.Remove(r.directory)
}

func (r *runner) startCluster(ctx context.Context) (err error) {
	if r.options.isExternal() {
		return nil
	}
	if isInMemory(r.directory) {
		r.logf("warning: %s is in memory, where fsync does nothing; use --dir on a disk", r.directory)
	}
	options := r.options.Cluster
	options.Binary, options.Directory = cmp.Or(r.options.OldBinary, r.options.Binary), r.directory
	options.StoreMemoryBytes = cmp.Or(options.StoreMemoryBytes, devcluster.GetStoreMemoryShare(options.StoreCount))
	options.SplitKeys = r.dataset.GetSplitKeys(r.options.Workload.PlayerCount, r.options.ShardCount)
	options.StoreFlags = slices.Concat([]string{"--pprof"}, options.StoreFlags)
	options.NodeCount, options.NodeFlags = r.options.APINodeCount, slices.Concat([]string{"--pprof"}, options.NodeFlags)
	if procs := cmp.Or(r.options.APINodeProcs, r.placement.getAPINodeProcs(options.NodeCount)); procs > 0 {
		options.NodeFlags = append(options.NodeFlags, "--max-procs", strconv.Itoa(procs))
	}
	if count := r.options.SequencerNodeCount; count > 0 {
		options.NodeCount, options.NodeFlags = count, append(options.NodeFlags, "--priority", "2")
	}
	options.ServesRESP = r.options.Connection.Transport == transportRESP
	if r.options.UseTLS && r.options.Connection.TLSDirectory == "" {
		r.options.Connection.TLSDirectory = filepath.Join(r.directory, "tls")
		if _, err := security.GenerateCertificates(r.options.Connection.TLSDirectory, nil,
			certificateValidity); err != nil {
			return err
		}
	}
	options.TLSDirectory = r.options.Connection.TLSDirectory
	if r.options.NeedsNamespaces() {
		if err := r.createNetwork(&options); err != nil {
			return err
		}
	}
	r.logf("starting the stores in %s", r.directory)
	if r.cluster, err = devcluster.Start(ctx, options); err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, r.cluster.Close)
	r.options.Connection.StoreAddresses = r.cluster.StoreAddresses
	for _, node := range r.cluster.Nodes[r.options.SequencerNodeCount:] {
		address := transports[r.options.Connection.Transport].getAddress(node)
		r.options.Connection.Endpoints = append(r.options.Connection.Endpoints, address)
	}
	return nil
}

func (r *runner) getHost(name string) (address string, launcher []string) {
	return r.network[name].Address, r.network[name].Launcher
}

// createNetwork gives every process a network namespace, which nodes share with their relay. The addresses are not
// loopback ones, but are reachable from this process only.
func (r *runner) createNetwork(options *devcluster.Options) (err error) {
	var names []string
	options.StoreCount = cmp.Or(options.StoreCount, devcluster.DefaultStoreCount)
	for index := range options.StoreCount {
		names = append(names, devcluster.GetProcessName(devcluster.RoleStore, index+1))
	}
	for index := range r.options.SequencerNodeCount {
		names = append(names, devcluster.GetProcessName(devcluster.RoleNode, index+1))
	}
	for index := range r.options.NodeCount {
		names = append(names, r.options.getHostName(index))
	}
	names = slices.Compact(names)
	r.logf("creating %d network namespaces", len(names))
	if r.network, err = vnet.New(names); err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, r.network.Close)
	if r.options.LinkMegabits > 0 {
		if err := r.network.LimitLinks(r.options.LinkMegabits); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := r.network.SetDelay(name, r.options.getDelay(name)); err != nil {
			return err
		}
	}
	for index := range r.options.NodeCount {
		r.network[r.options.getNodeName(index)] = r.network[r.options.getHostName(index)]
	}
	options.GetHost = r.getHost
	options.Environment = slices.Concat(options.Environment, []string{"SEQKV_INSECURE=true"})
	r.options.Connection.Insecure = true
	return nil
}
