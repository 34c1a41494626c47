package cli

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/bench"
	"github.com/seqkv/seqkv/internal/bench/vnet"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// bulkGCPercent suits loading and scanning, which allocate much and keep little.
	bulkGCPercent = 800
	// benchPostgresShareCount gives the buffers of three servers a quarter of the stores' memory.
	benchPostgresShareCount = 12

	defaultBenchWarmup   = 3 * time.Second
	defaultBenchDuration = 10 * time.Second
)

func init() {
	registerCommand(newBenchCommand)
	registerCommand(newBenchWorkerCommand)
}

func newBenchCommand(app *application) *cobra.Command {
	options := bench.Options{Part: bench.Whole}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure throughput, latency and stalls, and check every answer",
		Long: `Start a cluster unless --stores has addresses, load players, offer open-loop load from node
processes, and check the answers. Progress goes to standard error. The exit code is 1 if the
check fails.`,
		Example: `  seqkv bench --workload trade --nodes 400 --rate 60000 --duration 60s
  seqkv bench --nodes 16 --rate 50000 --search
  seqkv bench --nodes 400 --rate 20000 --event kill-sequencer,rolling-restart --trials 10`,
		GroupID:     groupOperate,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{startsClusterAnnotation: ""},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.Workload.Name, "workload", workload.Trade, strings.Join(workload.ListNames(), ", "))
	flags.IntVar(&options.NodeCount, "nodes", 16, "number of node processes, or of client processes with --transport")
	flags.IntVar(&options.RelayCount, "relays", 0,
		"group the nodes into this many hosts with a relay each; 0 uses the relays of the stores")
	flags.IntVar(&options.RelayProcs, "relay-procs", 0, "GOMAXPROCS of each of --relays (default: its share of the cores)")
	flags.StringVar(&options.Connection.Transport, "transport", bench.TransportEmbedded,
		strings.Join(bench.Transports, ", "))
	apiNodes := flags.StringSlice("api-nodes", nil,
		"number of 'seqkv node' processes for --transport (default: one per 50 clients, at least 4), "+
			"or their addresses")
	flags.IntVar(&options.APINodeProcs, "api-node-procs", 0,
		"GOMAXPROCS of each of --api-nodes (default: its share of the cores)")
	flags.StringVar(&options.Connection.Token, "token", "",
		"bearer token for the addresses of --api-nodes; prefer SEQKV_TOKEN")
	flags.Float64SliceVar(&options.Rates, "rate", []float64{2000},
		"offered transactions per second; several rates run in turn")
	flags.Lookup("rate").DefValue = "2000"
	flags.DurationVar(&options.Duration, "duration", defaultBenchDuration, "measured time per rate")
	flags.DurationVar(&options.Warmup, "warmup", defaultBenchWarmup, "unmeasured time before each rate")
	flags.BoolVar(&options.Soak, "soak", false,
		"add a client whose IDs are dated 0.5s in the past, and report the trend of latency, memory and disk")
	flags.BoolVar(&options.Search, "search", false, "find the sustained rate, starting from --rate")
	flags.IntVar(&options.Workload.PlayerCount, "players", 0,
		"number of players (default 1000000, or 4000000 above 100000/s)")
	flags.IntVar(&options.Workload.OnlineCount, "online-players", 0,
		"trade among only this many players at a time (default: all)")
	flags.Float64Var(&options.Workload.LoginRate, "login-rate", 0, "online players that are replaced per second")
	exponent := flags.Float64("zipf", 0, "exponent of the popularity of players; 0 is uniform (default: by --workload)")
	unrelatedPercent := flags.Float64("unrelated-percent", 0,
		"share of --rate that is trades among other players, reported apart (default: by --workload)")
	flags.BoolVar(&options.Workload.HasIdempotencyKeys, "idempotency-keys", false,
		"give each transaction a random idempotency key")
	flags.Uint64Var(&options.Workload.Seed, "seed", 0, "seed of arrivals and keys (default: a new one)")
	isJSON := flags.Bool("json", false, "print the report as JSON")
	outputPath := flags.String("output", "", "also write the raw data to this file, for 'seqkv bench merge'")
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "write CPU and allocation profiles to this directory")
	flags.BoolVar(&options.SkipScan, "skip-scan", false, "leave the scan of the whole data set out of the check")
	flags.BoolVar(&options.ScansAllPlayers, "scan-all", false, "let the check read also the players that have never been online")

	flags.IntVar(&options.WatchCount, "watches", 0,
		"watch this many players from the nodes and all keys once, check the watches and report their delay")
	flags.StringVar(&options.Flood.Kind, "flood", "", "add clients that repeat large requests: commits or scans")
	flags.IntVar(&options.Flood.ClientCount, "flood-clients", 100, "number of clients of --flood, or of the job of bulk-job")
	flags.IntVar(&options.Flood.RequestBytes, "flood-bytes", txn.MaxTransactionBytes, "size of each request of --flood")
	flags.IntVar(&options.Flood.KeyCount, "flood-keys", 16, "keys in each request of --flood")
	flags.IntVar(&options.LinkMegabits, "link-mbit", 0, "limit the link of each store and node to this many Mbit/s")
	flags.DurationVar(&options.NodeDelay, "node-delay", 0, "delay each packet that leaves a host of nodes by this time")
	flags.DurationVar(&options.StoreDelay, "store-delay", 0, "delay each packet that a store sends by this time")

	flags.StringSliceVar(&options.Events, "event", nil, "events to inject after --duration: "+bench.EventSyntax)
	flags.IntVar(&options.SequencerNodeCount, "sequencer-nodes", 0,
		"start 1 or 2 'seqkv node --priority 2' processes without load, as the sequencer and its standby")
	flags.IntVar(&options.TrialCount, "trials", 1, "injections of each event")
	flags.DurationVar(&options.EventDuration, "event-duration", 2*time.Second,
		"least duration of a fault, an overload or a CPU hog")
	flags.Float64Var(&options.OverloadFactor, "overload-factor", bench.DefaultOverloadFactor,
		"multiple of --rate that --event overload offers")
	flags.IntVar(&options.StormPlayerCount, "storm-players", bench.DefaultStormPlayerCount,
		"online players that a login storm replaces within 10s")
	flags.DurationSliceVar(&options.LoginStormTimes, "login-storm-at", nil,
		"begin a login storm at these times within --duration; works with --part")
	flags.DurationSliceVar(&options.NodeRestartTimes, "restart-nodes-at", nil,
		"restart the nodes in 20 waves, 2s apart, from these times within --duration; works with --part")
	flags.DurationVar(&options.RefusalRetryTimeout, "retry-refusals", 0,
		"retry a refused transaction at once until it is this old")
	flags.StringVar(&options.OldBinary, "old-binary", "", "release that runs before and after --event rolling-upgrade")

	stores := flags.StringSlice("stores", nil,
		"number of store processes to start (default 3), or addresses of a running cluster")
	flags.IntVar(&options.ShardCount, "shards", 0,
		"shards of equal player counts (default: one per store if there are more stores than replicas)")
	addLayoutFlags(flags, &options.Cluster)
	flags.Var((*mebibytes)(&options.Cluster.StoreMemoryBytes), "store-memory-mib",
		"memory budget of each store (default: a share of 60% of memory)")
	flags.Var((*mebibytes)(&options.PageCacheBytes), "page-cache-mib",
		"evict each store's table files from the page cache, except the newest of this total size (default: none)")
	flags.BoolVar(&options.UseTLS, "tls", false, "create certificates and use mutual TLS on every link")
	flags.IntVar(&options.NodeCores, "node-cores", bench.AutomaticNodeCores,
		"pin nodes to this many cores, and stores and the sequencer to the others; 0 pins nothing, -1 takes about "+
			"half of 16 or more cores")
	flags.IntVar(&options.NodesPerProcess, "nodes-per-process", 1,
		"nodes, or clients with --transport, that share each of the --nodes processes")
	flags.IntVar(&options.NodeProcs, "node-procs", 0,
		"GOMAXPROCS of a node that is not sequencing (default 1, or 2 if cores allow)")
	addMachineFlags(flags, &options.Connection, &options.Part)
	startSeconds := flags.Int64("start-at", 0, "Unix time in seconds at which every part begins its warm-up")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if count, err := strconv.Atoi(strings.Join(*stores, ",")); err == nil {
			options.Cluster.StoreCount = count
		} else {
			options.Connection.StoreAddresses = *stores
		}
		if count, err := strconv.Atoi(strings.Join(*apiNodes, ",")); err == nil {
			options.APINodeCount = count
		} else {
			options.Connection.Endpoints = *apiNodes
		}
		if flags.Changed("zipf") {
			options.Workload.Exponent = exponent
		}
		if flags.Changed("unrelated-percent") {
			options.Workload.UnrelatedPercent = unrelatedPercent
		}
		if *startSeconds != 0 {
			options.StartTime = time.Unix(*startSeconds, 0)
		}
		options.Connection.TLSDirectory, options.Connection.Insecure = app.tlsDirectory, app.insecure
		options.Progress = command.ErrOrStderr()
		if options.Binary, err = os.Executable(); err != nil {
			return err
		}
		if err := options.Normalize(); err != nil {
			return newUsageError("%w", err)
		}
		if _, err := os.Stat(filepath.Dir(*outputPath)); err != nil {
			return newUsageError("--output: %w", err)
		}
		if options.NeedsNamespaces() {
			if err := vnet.EnterPrivateNamespace(); err != nil {
				return err
			}
		}
		ctx, cancel := cancelWithGoRun(command.Context(), options.Binary)
		defer cancel()
		if len(options.Connection.StoreAddresses) == 0 {
			stopPostgres, err := startPostgres(ctx, &options.Cluster, options.Cluster.Directory == "",
				devcluster.GetStoreMemoryShare(benchPostgresShareCount))
			if err != nil {
				return err
			}
			defer stopPostgres()
		}
		debug.SetGCPercent(bulkGCPercent)
		recording, err := bench.Run(ctx, options)
		if err != nil {
			return err
		}
		if *outputPath != "" {
			err = recording.WriteFile(*outputPath)
		}
		return errors.Join(printBenchReport(command, recording.GetReport(), *isJSON), err)
	}
	command.AddCommand(newBenchMergeCommand(), newBenchObserveCommand())
	return command
}

// addMachineFlags adds the flags that bench and load need on one of several machines.
func addMachineFlags(flags *pflag.FlagSet, connection *bench.Connection, part *bench.Part) {
	flags.Var(part, "part", "do only share I of N, with one process per share")
	flags.BoolVar(&connection.ExcludeFromLease, "exclude-from-lease", false,
		"keep this machine's nodes from becoming the sequencer")
}

func printBenchReport(command *cobra.Command, report *bench.Report, isJSON bool) (err error) {
	if isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	if report.HasFailed() {
		return errors.New("the check " + report.Check)
	}
	return err
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the --output files of all parts of a run, and check the answers",
		Args:  cobra.MinimumNArgs(1),
	}
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	rows := command.Flags().StringSlice("rows", nil,
		"also summarize these ranges of the last rate's seconds, each NAME:FIRST:END")
	baseline := command.Flags().String("baseline", "", "name of the row whose p99 the other --rows are compared with")
	observations := command.Flags().StringSlice("observations", nil, "files of 'seqkv bench observe'")
	command.RunE = func(command *cobra.Command, paths []string) error {
		recording, err := bench.MergeFiles(paths)
		if err == nil {
			err = recording.AddObservations(*observations)
		}
		if err != nil {
			return err
		}
		report := recording.GetReport()
		if report.Rows, err = recording.GetRows(*rows, *baseline); err != nil {
			return newUsageError("%w", err)
		}
		return printBenchReport(command, report, *isJSON)
	}
	return command
}

func newBenchWorkerCommand(*application) *cobra.Command {
	return &cobra.Command{
		Use:    bench.WorkerCommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(command *cobra.Command, _ []string) error { return bench.ServeWorker(command.Context()) },
	}
}
