package cli

import (
	"context"
	"net"
	"unicode/utf8"

	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled"
)

const maxZoneBytes = 64

func init() { storeBackends["bundled"] = addBundledFlags }

func addBundledFlags(app *application, flags *pflag.FlagSet) openBackendFunc {
	config := bundled.Config{
		LogRetentionBytes: bundled.DefaultLogRetentionBytes, CopyRate: bundled.DefaultCopyRate,
		MinShardBytes: bundled.DefaultMinShardBytes, PartitionRate: bundled.DefaultPartitionRate,
		ForwardRate: bundled.DefaultForwardRate,
	}
	flags.StringVar(&config.Dir, "data-dir", "", "directory of the log and the data (required for the bundled backend)")
	flags.StringSliceVar(&config.Peers, "peers", nil,
		"addresses of stores from which an empty --data-dir learns the cluster (required for the bundled backend)")
	flags.Var((*byteSize)(&config.LogRetentionBytes), "log-retention",
		"most log to keep for a store that is down; one that needs more is rebuilt from its peers")
	flags.Var((*byteSize)(&config.CopyRate), "copy-rate",
		"bytes per second that this store reads for rebuilds and moves")
	flags.DurationVar(&config.RebuildDelay, "rebuild-delay", bundled.DefaultRebuildDelay,
		"time after which an unreachable store loses its vote, and its copies are rebuilt on the others")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", bundled.DefaultScrubInterval,
		"time between two verifications of the checksums of all stored data")
	flags.StringVar(&config.Zone, "zone", "",
		"rack or availability zone; the copies of a shard or queue partition go to different zones")
	flags.DurationVar(&config.BalanceInterval, "balance-interval", bundled.DefaultBalanceInterval,
		"time between two rounds of automatic splits, merges and moves")
	flags.Var((*byteSize)(&config.MinShardBytes), "min-shard-size",
		"size below which a shard is not split, unless it serves one key per second for each 16 KiB of it")
	flags.Var((*byteSize)(&config.PartitionRate), "partition-rate",
		"bytes of transactions per second above which the cluster opens further queue partitions")
	flags.Var((*byteSize)(&config.ForwardRate), "forward-rate",
		"bytes of writes per second from which the log sends them to one copy of each shard, which passes them on")
	flags.IntVar(&config.RelayCount, "relay-stores", bundled.DefaultRelayCount,
		"number of stores that take nodes; the others only store shards")
	return func(_ context.Context, settings storeSettings) (store.Backend, error) {
		switch {
		case config.Dir == "" || len(config.Peers) == 0:
			return nil, newUsageError("the bundled backend requires --data-dir and --peers")
		case config.RebuildDelay <= 0:
			return nil, newUsageError("--rebuild-delay is %s, expected a positive duration", config.RebuildDelay)
		case config.BalanceInterval <= 0:
			return nil, newUsageError("--balance-interval is %s, expected a positive duration", config.BalanceInterval)
		case len(config.Zone) > maxZoneBytes || !utf8.ValidString(config.Zone):
			return nil, newUsageError("--zone is %q, expected at most %d bytes of UTF-8", config.Zone, maxZoneBytes)
		case config.RelayCount <= 0:
			return nil, newUsageError("--relay-stores is %d, expected 1 or more", config.RelayCount)
		case config.ScrubInterval <= 0:
			return nil, newUsageError("--scrub-interval is %s, expected a positive duration", config.ScrubInterval)
		}
		if err := checkAddresses("--peers", config.Peers); err != nil {
			return nil, err
		}
		config.Endpoint, config.Address, config.FS, config.WallClock = settings.endpoint, settings.address,
			app.FS, app.WallClock
		config.MinDumpBytes = app.MinDumpBytes
		config.FeedRetention, config.OwnsProcess = settings.feedRetention, app.ownsProcess
		config.MemoryBytes, config.LeaseDuration, config.OutcomeRetention = settings.memoryBytes,
			settings.leaseDuration, settings.outcomeRetention
		if settings.limitHeap(config.GetOffHeapBytes()); app.ownsProcess {
			platform.AdviseHugeHeap()
		}
		return bundled.Open(config)
	}
}

func checkAddresses(flagName string, addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return newUsageError("%s has %q, expected HOST:PORT", flagName, address)
		}
	}
	return nil
}
