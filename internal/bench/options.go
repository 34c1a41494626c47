// Package bench runs the benchmark of seqkv: it starts a cluster and worker processes, loads the
// data set, offers load, injects events and checks the answers.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	maxNodeCount  = 4000
	maxRate       = 10_000_000
	maxTrialCount = 1000

	defaultReplicaCount = 3
)

// Options describes a run. docs/internals/benchmarking.md describes the flag for each field.
type Options struct {
	// Binary is the seqkv executable. OldBinary, if set, runs the processes until an upgrade event.
	Binary, OldBinary string
	// Workload gets defaults for a zero PlayerCount and a zero Seed.
	Workload workload.Spec
	// NodeCount and Rates are totals over all parts.
	NodeCount int
	Rates     []float64
	// Search finds the sustained rate, starting from Rates[0].
	Search           bool
	Warmup, Duration time.Duration
	// NodeProcs is the GOMAXPROCS of a worker. Zero selects 1, or 2 if there are enough cores.
	NodeProcs int
	// NodesPerProcess is the number of nodes, or of clients, among which each worker spreads its load. Zero means 1.
	NodesPerProcess int
	// NodeCores is the number of CPUs that the nodes are pinned to, 0 or AutomaticNodeCores.
	NodeCores int

	// RelayCount is the number of hosts, each with a relay, among which the nodes of all parts are divided. With zero they
	// use the relays of the stores. RelayProcs is the GOMAXPROCS of a relay. Zero selects its share of the cores.
	RelayCount, RelayProcs int

	// APINodeCount is the number of "seqkv node" processes to start for a Connection.Transport other
	// than TransportEmbedded. Zero selects a count that suits NodeCount.
	APINodeCount int
	// SequencerNodeCount is the number of "seqkv node" processes with priority 2 that take no load.
	SequencerNodeCount int
	// APINodeProcs is their --max-procs. Zero selects their share of the cores.
	APINodeProcs int

	// Connection selects an existing cluster if it has store addresses.
	Connection Connection
	// Cluster describes the cluster to start otherwise. An empty Directory selects a temporary one.
	Cluster devcluster.Options
	// ShardCount splits the players evenly. Zero selects one shard per store if there are more stores
	// than replicas.
	ShardCount int
	UseTLS     bool
	// PageCacheBytes, if not zero, is the size of each store's table files that may stay in the page cache.
	PageCacheBytes int64

	// LinkMegabits, if not zero, limits each direction of the network link of each store and node.
	LinkMegabits int
	// NodeDelay and StoreDelay are added to each packet that leaves a host of nodes, or a store.
	NodeDelay, StoreDelay time.Duration
	Flood                 Flood
	// WatchCount, if not zero, adds that many watches of players, and one of all keys.
	WatchCount int

	// Each of Events is injected TrialCount times, after Duration of steady load.
	Events     []string
	TrialCount int
	// EventDuration is the least time that a fault or an overload lasts.
	EventDuration time.Duration
	// OverloadFactor multiplies the rate during an overload. Zero selects DefaultOverloadFactor.
	OverloadFactor float64
	// StormPlayerCount is the number of online players that a login storm replaces.
	StormPlayerCount int
	// LoginStormTimes and NodeRestartTimes count from the end of each warm-up. Unlike Events, they suit several parts.
	LoginStormTimes, NodeRestartTimes []time.Duration
	// RefusalRetryTimeout is the age up to which a refused transaction is retried at once.
	RefusalRetryTimeout time.Duration

	// Part and StartTime divide a run among machines. Without a StartTime, parts begin as the load of the data set ends.
	Part      Part
	StartTime time.Time

	// Soak adds a client whose IDs are dated in the past, and the trend to the report.
	Soak bool
	// ScansAllPlayers makes the check read also the players that no run could change.
	ScansAllPlayers bool
	// SkipScan leaves the totals of the data set out of the check.
	SkipScan         bool
	ProfileDirectory string
	Progress         io.Writer
}

func (o *Options) isExternal() bool { return len(o.Connection.StoreAddresses) > 0 }

func (o *Options) hasDelay() bool { return o.NodeDelay > 0 || o.StoreDelay > 0 }

// getDelay returns the delay of the packets of the named process.
func (o *Options) getDelay(name string) time.Duration {
	if strings.HasPrefix(name, string(devcluster.RoleStore)) {
		return o.StoreDelay
	}
	return o.NodeDelay
}

// Normalize fills in defaults and validates o. Errors name flags.
func (o *Options) Normalize() error {
	if len(o.Rates) == 0 {
		return errors.New("--rate is empty")
	}
	for _, rate := range o.Rates {
		if !(rate >= 1 && rate <= maxRate) {
			return fmt.Errorf("--rate is %g, expected 1 to %d", rate, maxRate)
		}
	}
	o.Part, o.Soak = cmp.Or(o.Part, Whole), o.Soak || o.Workload.Name == workload.Soak
	if o.Workload.Name == workload.BulkJob {
		o.Flood.Kind = cmp.Or(o.Flood.Kind, floodMail)
	}
	o.OverloadFactor = cmp.Or(o.OverloadFactor, DefaultOverloadFactor)
	o.Workload.PlayerCount = cmp.Or(o.Workload.PlayerCount, workload.GetDefaultPlayerCount(slices.Max(o.Rates)))
	if !o.StartTime.IsZero() {
		// Every part needs the same seed.
		o.Workload.Seed = cmp.Or(o.Workload.Seed, uint64(o.StartTime.Unix()))
	}
	hasSharedSeed := o.Workload.Seed != 0
	// 53 bits survive any JSON parser.
	o.Workload.Seed = cmp.Or(o.Workload.Seed, rand.Uint64()>>11)
	if err := o.Cluster.Normalize(); err != nil {
		return err
	}
	if o.Cluster.StoreCount > cmp.Or(o.Cluster.Replicas, defaultReplicaCount) {
		shardStoreCount := o.Cluster.StoreCount
		if o.Cluster.HasDedicatedLog {
			shardStoreCount -= cmp.Or(o.Cluster.Replicas, defaultReplicaCount)
		}
		o.ShardCount = cmp.Or(o.ShardCount, shardStoreCount)
	}
	if o.OldBinary != "" {
		if _, err := exec.LookPath(o.OldBinary); err != nil {
			return fmt.Errorf("--old-binary: %w", err)
		}
	}
	switch {
	case o.NodeCount < o.Part.Count || o.NodeCount > maxNodeCount:
		return fmt.Errorf("--nodes is %d, expected %d to %d", o.NodeCount, o.Part.Count, maxNodeCount)
	case o.Duration < time.Second || o.Duration%time.Second != 0:
		return fmt.Errorf("--duration is %s, expected a whole number of seconds", o.Duration)
	case o.Warmup < 0:
		return fmt.Errorf("--warmup is %s, expected at least 0s", o.Warmup)
	case o.LinkMegabits < 0 || (o.LinkMegabits > 0 && o.isExternal()):
		return fmt.Errorf("--link-mbit is %d, expected at least 0, and 0 with store addresses", o.LinkMegabits)
	case o.hasDelay() && o.isExternal():
		return errors.New("--node-delay and --store-delay need a cluster that the benchmark starts, not store addresses")
	case !(o.OverloadFactor >= 1 && o.OverloadFactor <= maxOverloadFactor):
		return fmt.Errorf("--overload-factor is %g, expected 1 to %d", o.OverloadFactor, maxOverloadFactor)
	case o.RefusalRetryTimeout < 0:
		return fmt.Errorf("--retry-refusals is %s, expected at least 0s", o.RefusalRetryTimeout)
	case o.NodesPerProcess < 0 || o.NodesPerProcess > maxNodeCount/o.NodeCount:
		return fmt.Errorf("--nodes-per-process is %d, expected 1 to %d", o.NodesPerProcess, maxNodeCount/o.NodeCount)
	case o.NodeProcs < 0:
		return fmt.Errorf("--node-procs is %d, expected at least 1", o.NodeProcs)
	case o.ShardCount < 0 || o.ShardCount > o.Workload.PlayerCount:
		return fmt.Errorf("--shards is %d, expected 1 to --players (%d)", o.ShardCount, o.Workload.PlayerCount)
	case o.Search && len(o.Rates) > 1:
		return fmt.Errorf("--rate has %d values, expected 1 with --search", len(o.Rates))
	case o.Part.Count > 1 && (!o.isExternal() || !hasSharedSeed || o.Search):
		return errors.New("--part requires --stores with addresses and --start-at or --seed, and excludes --search")
	case !o.StartTime.IsZero() && time.Now().After(o.StartTime):
		return fmt.Errorf("--start-at is %d, expected a time after now (%d)", o.StartTime.Unix(), time.Now().Unix())
	case o.isExternal() && o.UseTLS:
		return errors.New("--tls applies to a cluster that the benchmark starts; use --tls-dir with store addresses")
	}
	return cmp.Or(o.Workload.Validate(), o.Flood.validate(o.Part), o.validateEvents(), o.validateWatches(),
		o.validatePageCacheLimit(), o.normalizeTransport(), o.normalizeRelays())
}
