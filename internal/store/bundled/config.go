package bundled

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// Defaults of the Config fields that are zero.
const (
	DefaultLogRetentionBytes = 8 << 30
	DefaultCopyRate          = 64 << 20
	DefaultRebuildDelay      = time.Minute
	DefaultScrubInterval     = 24 * time.Hour
	DefaultBalanceInterval   = time.Second
	DefaultMinShardBytes     = 32 << 20
	DefaultPartitionRate     = 100 << 20
	DefaultRelayCount        = 24
	// DefaultForwardRate is the changes of about 20,000 trades per second. Below it, the packets between the copies cost
	// more than the log saves. See journal/streams-by-shard.md.
	DefaultForwardRate = 16 << 20

	defaultMemoryBytes = 1 << 30
	// defaultMinLogAge covers the conflict window, which a new sequencer reads from the log.
	defaultMinLogAge            = txn.SnapshotAge + time.Second
	defaultTruncationPointBytes = 4 << 20
)

// MinMemoryBytes is the lowest Config.MemoryBytes.
const MinMemoryBytes = 256 << 20

// Config configures one store process.
type Config struct {
	// Endpoint carries all links, and its Name identifies the process. The caller runs Serve.
	Endpoint *wire.Endpoint
	// Address is where other processes and nodes reach Endpoint.
	Address string
	// Zone names the processes that may fail together with this one. Empty means none.
	Zone string
	// Peers are addresses of store processes from which an empty directory learns the cluster.
	Peers []string
	Dir   string
	// FS and WallClock default to the operating system's.
	FS        vfs.FS
	WallClock func() time.Time
	// OwnsProcess says that the CPU counters of the process and of its machine describe this store.
	OwnsProcess bool
	// MemoryBytes is the budget of the whole process.
	MemoryBytes int64
	// MinDumpBytes is that of engine.Options. The simulation lowers it.
	MinDumpBytes int64

	LeaseDuration, OutcomeRetention time.Duration
	// LogRetentionBytes limits the log that this process keeps for copies that are absent or
	// behind. Free disk space and memory limit it too. A copy that needs more
	// is rebuilt from its peers.
	LogRetentionBytes int64
	// FeedRetention is how long the log is kept for change feeds, within those limits. Zero keeps none.
	FeedRetention time.Duration
	// CopyRate limits the bytes per second that this process imports or reads for a backup.
	CopyRate int64
	// RebuildDelay is how long a process may be unreachable before its copies are assigned to others.
	RebuildDelay time.Duration
	// ScrubInterval separates the starts of two verifications of all stored data.
	ScrubInterval time.Duration
	// BalanceInterval separates two rounds of automatic splits, merges and moves.
	BalanceInterval time.Duration
	// MinShardBytes is the size below which a shard is not split for its size.
	MinShardBytes int64
	// PartitionRate is the enqueued bytes per second above which the cluster opens further queue partitions.
	PartitionRate int64
	// ForwardRate is the bytes of changes per second from which the log sends a shard's to only one of its copies.
	ForwardRate int64
	// RelayCount is the number of stores that take nodes. The others are storage only.
	RelayCount int

	// minLogAge is the age below which records are never truncated, and truncationPointBytes the
	// distance between possible truncation points.
	minLogAge            time.Duration
	truncationPointBytes uint64
	// logIndexBytes is the share of MemoryBytes that indexes the logs.
	logIndexBytes int64
}

func (c *Config) applyDefaults() {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.WallClock == nil {
		c.WallClock = time.Now
	}
	c.MemoryBytes = cmp.Or(c.MemoryBytes, defaultMemoryBytes)
	c.LeaseDuration = cmp.Or(c.LeaseDuration, store.DefaultLeaseDuration)
	c.OutcomeRetention = cmp.Or(c.OutcomeRetention, store.DefaultOutcomeRetention)
	c.LogRetentionBytes = cmp.Or(c.LogRetentionBytes, DefaultLogRetentionBytes)
	c.CopyRate = cmp.Or(c.CopyRate, DefaultCopyRate)
	c.RebuildDelay = cmp.Or(c.RebuildDelay, DefaultRebuildDelay)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, DefaultScrubInterval)
	c.BalanceInterval = cmp.Or(c.BalanceInterval, DefaultBalanceInterval)
	c.PartitionRate = cmp.Or(c.PartitionRate, DefaultPartitionRate)
	c.ForwardRate = cmp.Or(c.ForwardRate, DefaultForwardRate)
	c.RelayCount = cmp.Or(c.RelayCount, DefaultRelayCount)
	c.MinShardBytes = cmp.Or(c.MinShardBytes, DefaultMinShardBytes)
	c.logIndexBytes = cmp.Or(c.logIndexBytes, c.MemoryBytes/8)
	c.minLogAge = cmp.Or(c.minLogAge, defaultMinLogAge)
	c.truncationPointBytes = cmp.Or(c.truncationPointBytes, defaultTruncationPointBytes)
}

// The memory budget: what the shares below leave is headroom for the garbage collector and for
// connection buffers.

func (c *Config) getStorageBytes() int64 { return c.MemoryBytes * 5 / 8 }

// GetOffHeapBytes returns the part of MemoryBytes that the Go runtime does not count.
func (c *Config) GetOffHeapBytes() int64 { return engine.GetOffHeapBytes(c.getStorageBytes()) }

// getLogCacheBytes is the share of each of replicaCount replicas.
func (c *Config) getLogCacheBytes(replicaCount int) int {
	return int(min(c.MemoryBytes/24/int64(replicaCount), 128<<20))
}

// getRecentWriteBytes is the size of the index of recent writes, which only a replica of the commit log allocates.
func (c *Config) getRecentWriteBytes() int { return int(min(c.MemoryBytes/32, 512<<20)) }

func (c *Config) getFeedLimits() feed.Limits {
	return feed.Limits{
		ForwardRate: c.ForwardRate, RoundBytes: int(min(c.MemoryBytes/32, 1<<30)),
		ForwardBytes: int(min(c.MemoryBytes/128, 64<<20)), PrefetchBytes: int(min(c.MemoryBytes/64, 256<<20)),
	}
}

// getPendingBytes limits the entries that are accepted but not yet durable.
func (c *Config) getPendingBytes() int { return int(min(max(c.MemoryBytes/16, 16<<20), 256<<20)) }
