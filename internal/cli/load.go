package cli

import (
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/bench"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/store/client"
)

func init() { registerCommand(newLoadCommand) }

func newLoadCommand(app *application) *cobra.Command {
	options := bench.LoadOptions{Part: bench.Whole}
	command := &cobra.Command{
		Use:   "load",
		Short: "Load the benchmark's data set into a running cluster",
		Long: `Load the players that 'seqkv bench' uses. A player is 10 keys and 1.2 kB. A part that is loaded
already is skipped, and a cluster with other keys in the players' range is refused. On the bundled
store, from --min-bulk-size on, the players of 'trade' bypass the log as in 'seqkv import --bulk'.`,
		Example: "  seqkv load --stores 127.0.0.1:7500 --players 82000000 --part 1/4",
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Connection.StoreAddresses, "stores", nil, "addresses of store processes")
	workloadName := flags.String("workload", workload.Trade, "workload whose data set to load")
	flags.IntVar(&options.PlayerCount, "players", workload.GetDefaultPlayerCount(0),
		"number of players in all parts together")
	flags.IntVar(&options.Concurrency, "concurrency", bench.DefaultLoadConcurrency, "runs, or transactions of 0.5 MB, in flight")
	addMinBulkSizeFlag(command, &options.MinBulkBytes)
	addInterruptFeedsFlag(command, &options.AllowsFeeds)
	addMachineFlags(flags, &options.Connection, &options.Part)
	shardCount := flags.Int("print-split-keys", 0,
		"load nothing; print the --split-keys of 'seqkv init' for this many shards")
	printsStartTime := flags.Bool("print-start-time", false,
		"load nothing; wait for all parts, and print the Unix time at which 'seqkv bench --part' begins without --start-at")
	command.RunE = func(command *cobra.Command, _ []string) error {
		spec := workload.Spec{Name: *workloadName, PlayerCount: options.PlayerCount}
		options.Dataset = workload.GetDataset(spec.Name)
		switch err := spec.Validate(); {
		case err != nil:
			return newUsageError("%w", err)
		case *shardCount < 0 || *shardCount > options.PlayerCount:
			return newUsageError("--print-split-keys is %d, expected 1 to --players (%d)", *shardCount,
				options.PlayerCount)
		case *shardCount > 0:
			keys := options.Dataset.GetSplitKeys(options.PlayerCount, *shardCount)
			_, err := fmt.Fprintln(command.OutOrStdout(), strings.Join(keys, ","))
			return err
		case len(options.Connection.StoreAddresses) == 0:
			return newUsageError("--stores is required")
		case options.Concurrency < 1 || options.Concurrency > bench.MaxLoadConcurrency:
			return newUsageError("--concurrency is %d, expected 1 to %d", options.Concurrency, bench.MaxLoadConcurrency)
		}
		options.Connection.TLSDirectory, options.Connection.Insecure = app.tlsDirectory, app.insecure
		if *printsStartTime {
			startTime, err := bench.WaitForStartTime(command.Context(), options)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), startTime.Unix())
			}
			return err
		}
		options.OpenCluster = func() (*client.Client, error) {
			return app.openStoreClient(command.Context(), command.CommandPath(), options.Connection.StoreAddresses)
		}
		options.Progress = command.ErrOrStderr()
		debug.SetGCPercent(bulkGCPercent)
		return bench.Load(command.Context(), options)
	}
	return command
}
