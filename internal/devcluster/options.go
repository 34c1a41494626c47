// Package devcluster runs a seqkv binary as store and node processes on loopback.
package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/seqkv/seqkv/internal/platform"
)

const (
	// DefaultStoreCount is the number of stores in a new directory.
	DefaultStoreCount = 3
	maxStoreCount     = 64
	maxNodeCount      = 2000
	maxPort           = 65535
	portsPerStore     = 2
	portsPerNode      = 4

	// storeMemoryPercent is the share of physical memory that GetStoreMemoryShare divides.
	storeMemoryPercent = 60
)

// Backends.
const (
	BackendBundled  = "bundled"
	BackendPostgres = "postgres"
)

// Options describes a cluster. Only Binary and Directory are required.
type Options struct {
	// Binary is the path of the seqkv executable.
	Binary string
	// Directory holds data, logs and cluster.json. An existing one keeps its data and addresses.
	Directory string
	// StoreCount defaults to the count saved in Directory, or 3.
	StoreCount int
	// NodeCount is the number of "seqkv node" processes. It may be zero.
	NodeCount int
	// BasePort is the first of consecutive ports: those of the nodes' APIs, and then all others.
	// Zero selects the saved ports, or free ones.
	BasePort int
	// ExcludedPorts are skipped after BasePort, because the database has them.
	ExcludedPorts []int

	// Replicas, QueuePartitions, HasDedicatedLog and SplitKeys are passed to "seqkv init" if they are set.
	Replicas        int
	QueuePartitions int
	HasDedicatedLog bool
	SplitKeys       []string

	// Backend defaults to BackendBundled. BackendPostgres makes the stores gateways to PostgresURL,
	// which implies it. Package pgcluster starts a database.
	Backend     string
	PostgresURL string
	// TLSDirectory, if set, is passed to every process as --tls-dir.
	TLSDirectory string
	// StoreMemoryBytes is the memory budget of each bundled store. Zero keeps the store's default.
	StoreMemoryBytes int64

	// ServesRESP gives each node a RESP listener.
	ServesRESP bool

	// ZoneCount, if set, divides the first stores into that many runs, each with its own --zone.
	ZoneCount int
	// StoreFlags and NodeFlags are appended to each command of that role.
	StoreFlags, NodeFlags []string
	// Environment has NAME=VALUE entries that are added to the environment of every process.
	Environment []string
	// BeforeNodes, if set, runs once the stores are ready.
	BeforeNodes func(context.Context, *Cluster) error
	// Advertise, if set, returns the address under which peers reach the internal listener of a
	// process, such as that of a proxy. It is called once per process.
	Advertise func(name, listenAddress string) string
	// GetHost, if set, returns the host on which a process listens instead of 127.0.0.1, and its
	// Process.Launcher.
	GetHost func(name string) (host string, launcher []string)
}

// GetStoreMemoryShare returns the memory budget per store with which storeCount stores use 60% of
// physical memory, or zero if the amount of physical memory is unknown.
func GetStoreMemoryShare(storeCount int) int64 {
	return platform.GetMemoryBytes() * storeMemoryPercent / 100 / int64(cmp.Or(storeCount, DefaultStoreCount))
}

func (o *Options) getMaxBasePort() int {
	portCount := portsPerStore*cmp.Or(o.StoreCount, DefaultStoreCount) + portsPerNode*o.NodeCount
	return maxPort + 1 - portCount - len(o.ExcludedPorts)
}

// Normalize validates o and makes its paths absolute, so that commands work from any directory.
// Errors name the flags of "seqkv dev".
func (o *Options) Normalize() error {
	o.Backend = cmp.Or(o.Backend, BackendBundled)
	if o.Backend == BackendBundled && o.PostgresURL != "" {
		o.Backend = BackendPostgres
	}
	switch {
	case o.Backend != BackendBundled && o.Backend != BackendPostgres:
		return fmt.Errorf("--backend is %q, expected %s or %s", o.Backend, BackendBundled, BackendPostgres)
	case o.StoreMemoryBytes < 0:
		return fmt.Errorf("--store-memory-mib is %d, expected a positive number", o.StoreMemoryBytes>>20)
	case o.StoreCount < 0 || o.StoreCount > maxStoreCount:
		return fmt.Errorf("--stores is %d, expected 1 to %d", o.StoreCount, maxStoreCount)
	case o.NodeCount < 0 || o.NodeCount > maxNodeCount:
		return fmt.Errorf("--nodes is %d, expected 0 to %d", o.NodeCount, maxNodeCount)
	case o.BasePort < 0 || o.BasePort != 0 && o.BasePort > o.getMaxBasePort():
		return fmt.Errorf("--base-port is %d, expected 1 to %d for %d nodes", o.BasePort,
			o.getMaxBasePort(), o.NodeCount)
	}
	for _, path := range []*string{&o.Binary, &o.Directory, &o.TLSDirectory} {
		if *path == "" {
			continue
		}
		absolute, err := filepath.Abs(*path)
		if err != nil {
			return err
		}
		*path = absolute
	}
	return nil
}
