package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/client"
)

const defaultInitTimeout = time.Minute

func init() { registerCommand(newInitCommand) }

func newInitCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Turn running, empty store processes into a cluster",
		Long: `Turn running, empty store processes into a cluster. It waits for stores that are still starting.
If the stores have a cluster already, it changes nothing; use 'seqkv cluster' to change one.`,
		Example: "  seqkv init --stores 127.0.0.1:7500,127.0.0.1:7501,127.0.0.1:7502",
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	addresses := flags.StringSlice("stores", nil, "addresses of all store processes (required)")
	layout := &clusterpb.InitRequest{}
	flags.Uint32Var(&layout.ReplicaCount, "replicas", 3, "copies of each shard and queue partition: 3 or 5")
	flags.Uint32Var(&layout.PartitionCount, "queue-partitions", 0,
		"Raft groups that hold the queue (default: as few as the load needs)")
	flags.BoolVar(&layout.HasDedicatedLog, "dedicated-log", false,
		"reserve the first --replicas stores for the commit log, which lowers latency in a large cluster")
	flags.BoolVar(&layout.IsManual, "manual-placement", false, "split, merge and rebalance shards only by command")
	splitKeys := flags.StringSlice("split-keys", nil,
		"first key of each shard but the first (default: split automatically)")
	timeout := flags.Duration("timeout", defaultInitTimeout, "longest wait for the stores")
	_ = command.MarkFlagRequired("stores")
	command.RunE = func(command *cobra.Command, _ []string) error {
		operator, err := app.newOperator(*addresses)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		layout.SplitKeys = convertKeys(*splitKeys)
		isNew, err := operator.Initialize(ctx, layout)
		if err != nil {
			return err
		}
		message := "the stores have a cluster already; nothing was changed"
		if isNew {
			message, err = "initialized the cluster", operator.WaitUntilSettled(ctx, 1, func(bundled.Progress) {})
		}
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), message)
		}
		return err
	}
	return command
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
