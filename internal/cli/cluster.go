package cli

import (
	"strconv"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

func init() { registerCommand(newClusterCommand) }

// clusterCommand is the state that the subcommands of 'seqkv cluster' share.
type clusterCommand struct {
	*storeClientFlags
}

func (c *clusterCommand) openOperator(command *cobra.Command) (*bundled.Operator, error) {
	addresses, err := c.findAddresses(command)
	if err != nil {
		return nil, err
	}
	return c.app.newOperator(addresses)
}

func newClusterCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Show and change the stores, shards and queue partitions",
		Long: `Show and change the layout of the bundled store. Changes are online, and their copies
continue if the command is interrupted.`,
		GroupID: groupOperate,
	}
	c := &clusterCommand{
		addStoreAddressFlag(command.PersistentFlags(), app.addConnectionFlags(command.PersistentFlags())),
	}
	command.AddCommand(
		c.newStatusCommand(),
		c.newChangeCommand(&cobra.Command{
			Use: "add ADDRESS...", Short: "Add running, empty stores, and wait until they have their share",
			Args: cobra.MinimumNArgs(1),
		}, func(request *clusterpb.ChangeRequest, arguments []string) error {
			request.AddAddresses = arguments
			return checkAddresses("ADDRESS", arguments)
		}),
		c.newChangeCommand(&cobra.Command{
			Use: "remove NAME...", Short: "Move all copies off stores, running or lost, and remove them",
			Args: cobra.MinimumNArgs(1),
		}, func(request *clusterpb.ChangeRequest, arguments []string) error {
			request.RemoveNames = arguments
			return nil
		}),
		c.newChangeCommand(&cobra.Command{
			Use: "replace NAME ADDRESS", Short: "Add the store at ADDRESS and remove the store NAME",
			Args: cobra.ExactArgs(2),
		}, func(request *clusterpb.ChangeRequest, arguments []string) error {
			request.RemoveNames, request.AddAddresses = arguments[:1], arguments[1:]
			return checkAddresses("ADDRESS", request.AddAddresses)
		}),
		c.newChangeCommand(&cobra.Command{
			Use: "split KEY...", Short: "Start a new shard at each key; such shards are never merged",
			Args: cobra.MinimumNArgs(1),
		}, func(request *clusterpb.ChangeRequest, arguments []string) error {
			request.SplitKeys = convertKeys(arguments)
			return nil
		}),
		c.newChangeCommand(&cobra.Command{
			Use: "rebalance", Short: "Even out the number of shards and queue partitions per store", Args: cobra.NoArgs,
		}, func(request *clusterpb.ChangeRequest, _ []string) error {
			request.Rebalance = true
			return nil
		}),
		c.newChangeCommand(&cobra.Command{
			Use: "set-replicas COUNT", Short: "Keep 3 or 5 copies of each shard and queue partition",
			Args: cobra.ExactArgs(1),
		}, func(request *clusterpb.ChangeRequest, arguments []string) (err error) {
			request.ReplicaCount, err = parseCount(arguments[0])
			return err
		}),
		c.newChangeCommand(&cobra.Command{
			Use: "set-partitions COUNT|automatic", Short: "Fix the number of queue partitions, or let it follow the load",
			Args: cobra.ExactArgs(1),
		}, func(request *clusterpb.ChangeRequest, arguments []string) (err error) {
			if request.HasDefaultPartitionCount = arguments[0] == "automatic"; request.HasDefaultPartitionCount {
				return nil
			}
			request.PartitionCount, err = parseCount(arguments[0])
			return err
		}),
		c.newChangeCommand(&cobra.Command{
			Use: "set-placement automatic|manual", Short: "Turn automatic splits, merges and rebalancing on or off",
			Args: cobra.ExactArgs(1),
		}, func(request *clusterpb.ChangeRequest, arguments []string) error {
			request.IsManual = new(arguments[0] == "manual")
			if !*request.IsManual && arguments[0] != "automatic" {
				return newUsageError("placement is %q, expected automatic or manual", arguments[0])
			}
			return nil
		}),
		c.newAbandonLoadCommand(),
		c.newCanStopCommand(),
		c.newRecoverCommand(),
		c.newCompareCommand(),
	)
	return command
}

func parseCount(text string) (uint32, error) {
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil || count == 0 {
		return 0, newUsageError("COUNT is %q, expected a positive integer", text)
	}
	return uint32(count), nil
}

// newChangeCommand makes command send the request that fillRequest builds and wait for its copies.
func (c *clusterCommand) newChangeCommand(
	command *cobra.Command,
	fillRequest func(*clusterpb.ChangeRequest, []string) error,
) *cobra.Command {
	skipsWait := command.Flags().Bool("no-wait", false,
		"return once the change is committed, without waiting for its copies")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &clusterpb.ChangeRequest{}
		if err := fillRequest(request, arguments); err != nil {
			return err
		}
		operator, err := c.openOperator(command)
		if err != nil {
			return err
		}
		if request.HasDefaultPartitionCount {
			// An older leader would ignore the field.
			if err := operator.CheckUpgraded(command.Context()); err != nil {
				return err
			}
		}
		printTargetCluster(command, operator.GetClusterID(), false)
		return applyChange(command, operator, request, *skipsWait)
	}
	return command
}
