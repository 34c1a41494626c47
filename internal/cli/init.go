package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/store/postgres"
)

const defaultInitTimeout = time.Minute

// foreignInitFlags has, per value of --backend, the flags of the other backend.
var foreignInitFlags = map[string][]string{
	"bundled":  {"postgres-url", "postgres-schema", "postgres-ignore-setting"},
	"postgres": {"stores", "replicas", "queue-partitions", "dedicated-log", "manual-placement", "split-keys"},
}

func init() { registerCommand(newInitCommand) }

func newInitCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Start a new, empty cluster",
		Long: `Turn running, empty store processes into a cluster. It waits for stores that are still starting.
With --backend postgres, it creates the schema instead, and needs no running gateway.
If there is a cluster already, it changes nothing; use 'seqkv cluster' to change one.`,
		Example: "  seqkv init --stores 127.0.0.1:7500,127.0.0.1:7501,127.0.0.1:7502\n" +
			"  seqkv init --backend postgres --postgres-url postgres://seqkv@db-1,db-2,db-3/game",
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	addresses := flags.StringSlice("stores", nil, "addresses of all store processes (required for the bundled backend)")
	layout := &clusterpb.InitRequest{}
	flags.Uint32Var(&layout.ReplicaCount, "replicas", 3, "copies of each shard and queue partition: 3 or 5")
	flags.Uint32Var(&layout.PartitionCount, "queue-partitions", 0,
		"Raft groups that hold the queue (default: as few as the load needs)")
	// A dedicated log lowers the latency of commits. It is off by default because its stores hold no shards. Turn it
	// on from about 12 stores. See journal/scale-out.md.
	flags.BoolVar(&layout.HasDedicatedLog, "dedicated-log", false,
		"reserve the first --replicas stores for the commit log, which lowers latency in a large cluster")
	// Manual placement avoids the cost of unplanned moves. It is off by default because the stores then fill unevenly.
	// Turn it on for a fixed layout, as in a benchmark. See journal/automatic-placement.md.
	flags.BoolVar(&layout.IsManual, "manual-placement", false, "split, merge and rebalance shards only by command")
	splitKeys := flags.StringSlice("split-keys", nil,
		"first key of each shard but the first (default: split automatically)")
	timeout := flags.Duration("timeout", defaultInitTimeout, "longest wait for the stores or the database")
	backendName := flags.String("backend", "bundled", "bundled or postgres")
	var database postgres.Config
	addDatabaseFlags(flags, &database)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		otherFlags, isKnown := foreignInitFlags[*backendName]
		if !isKnown {
			return newUsageError("--backend is %q, expected bundled or postgres", *backendName)
		}
		for _, name := range otherFlags {
			if isOnCommandLine(flags, name) {
				return newUsageError("--%s does not apply to --backend %s", name, *backendName)
			}
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		var isNew bool
		switch {
		case *backendName == "bundled":
			layout.SplitKeys = convertKeys(*splitKeys)
			isNew, err = app.initializeStores(ctx, *addresses, layout)
		case database.URL == "":
			err = errNoPostgresURL
		default:
			isNew, err = postgres.Initialize(ctx, database)
		}
		if err != nil {
			return err
		}
		message := "there is a cluster already; nothing was changed"
		if isNew {
			message = "initialized the cluster"
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), message)
		return err
	}
	return command
}

func (app *application) initializeStores(
	ctx context.Context, addresses []string, layout *clusterpb.InitRequest,
) (isNew bool, err error) {
	operator, err := app.newOperator(addresses)
	if err != nil {
		return false, err
	}
	if isNew, err = operator.Initialize(ctx, layout); err != nil || !isNew {
		return false, err
	}
	return true, operator.WaitUntilSettled(ctx, 1, func(bundled.Progress) {})
}

func (app *application) newOperator(addresses []string) (*bundled.Operator, error) {
	if len(addresses) == 0 {
		return nil, newUsageError("--stores is required")
	}
	if err := checkAddresses("--stores", addresses); err != nil {
		return nil, err
	}
	endpoint, err := app.newEndpoint("seqkv operator")
	if err != nil {
		return nil, err
	}
	// With the cluster ID on the endpoint, a store of another cluster refuses the operator's handshakes.
	stores := client.New(client.Config{Endpoint: endpoint, Addresses: addresses})
	defer stores.Close()
	return bundled.NewOperator(endpoint, addresses), stores.IdentifyCluster(context.Background())
}

func convertKeys(texts []string) (keys [][]byte) {
	for _, text := range texts {
		keys = append(keys, []byte(text))
	}
	return keys
}
