package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/txn"
)

const defaultStandbyTimeout = time.Minute

func init() { registerCommand(newStandbyCommand) }

func newStandbyCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "standby", Short: "Keep a second cluster that can take over from this one", GroupID: groupOperate,
	}
	command.AddCommand(newStandbyStartCommand(app), newStandbyStatusCommand(app), newStandbySwitchCommand(app),
		newCancelSwitchCommand(app), newStandbyPromoteCommand(app), newLostCommitsCommand(app), newStandbyRemoveCommand(app))
	return command
}

// addPrimaryArchiveFlag adds the flags of 'seqkv store' that name the archive of the primary. The result of open is nil
// without one.
func addPrimaryArchiveFlag(command *cobra.Command) (open func() (objectstore.Store, error)) {
	archive := addLocationFlags(command, "primary-archive")
	command.Flags().Lookup(archive.name).Usage = "archive of the other cluster of a pair, from which a standby catches up " +
		"beyond the log: a directory, or s3://BUCKET/PREFIX"
	return func() (objectstore.Store, error) {
		if archive.location == "" {
			return nil, nil
		}
		return archive.openStore()
	}
}

// startStandbyRelay is startEmbeddedRelay for the second cluster of config.
func (app *application) startStandbyRelay(ctx context.Context, config *seqkv.Config) (stop func(), err error) {
	if len(config.StandbyStoreAddresses) == 0 {
		return func() {}, nil
	}
	other := seqkv.Config{Name: config.Name, StoreAddresses: config.StandbyStoreAddresses, RelayAddress: config.StandbyRelayAddress}
	stop, err = app.startEmbeddedRelay(ctx, &other)
	config.StandbyRelayAddress = other.RelayAddress
	return stop, err
}

// standbyRun is one run of a subcommand, on the cluster of --stores.
type standbyRun struct {
	cluster *standby.Connection
	output  io.Writer
	isJSON  bool
}

// setStandbyRun gives command the common flags, and makes it call run. A role change names its cluster explicitly.
func (app *application) setStandbyRun(command *cobra.Command, role string, run func(context.Context, standbyRun) error) *cobra.Command {
	flags := command.Flags()
	addresses := flags.StringSlice("stores", nil, "addresses of store processes of "+role+" (required)")
	isJSON := flags.Bool("json", false, "print JSON")
	timeout := flags.Duration("timeout", defaultStandbyTimeout, "longest duration of the command")
	_ = command.MarkFlagRequired("stores")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		identity, err := app.newEndpoint(command.CommandPath())
		if err != nil {
			return err
		}
		cluster, err := standby.Connect(ctx, identity, "", *addresses)
		if err != nil {
			return err
		}
		defer cluster.Client.Close()
		if isReadOnly := command.Name() == "status" || command.Name() == "lost-commits"; !isReadOnly {
			printTargetCluster(command, cluster.Client.GetEndpoint().GetClusterID(), *isJSON)
		}
		return run(ctx, standbyRun{cluster: cluster, output: command.OutOrStdout(), isJSON: *isJSON})
	}
	return command
}

func (r standbyRun) printStatus(ctx context.Context) error {
	state, err := r.cluster.FetchState(ctx)
	if err != nil {
		return err
	}
	status := standby.NewStatus(state, r.cluster.Client.Now())
	lines := []string{fmt.Sprintf("role: %s, in term %d, at version %d", status.Role, status.Term, status.Version)}
	if status.PeerClusterID != "" {
		lines = append(lines, fmt.Sprintf("other cluster: %q at %q", status.PeerClusterID, strings.Join(status.PeerStores, ",")))
	}
	if status.State != standby.StateNone {
		lines = append(lines, fmt.Sprintf("standby: %s, at version %d", status.State, status.AppliedVersion))
	}
	if status.FallbackVersion != nil {
		lines = append(lines, fmt.Sprintf("until it has all rows again, a promotion returns to version %d", *status.FallbackVersion))
	} else if status.CanPromote && status.State == standby.StateCopying {
		lines = append(lines, "it has all rows and can be promoted, but still copies earlier outcomes")
	}
	if status.LagSeconds != nil {
		lines = append(lines, fmt.Sprintf("lag: %.3f s", *status.LagSeconds))
	}
	if status.Failure != "" {
		lines = append(lines, "failure: "+formatBytes([]byte(status.Failure)))
	}
	if status.UnfencedClusterID != "" {
		lines = append(lines, fmt.Sprintf("the former primary %q is not fenced yet, and may take commits", status.UnfencedClusterID))
	}
	if r.isJSON {
		lines = []string{formatJSON(struct {
			standby.Status
			ClusterID string `json:"cluster_id"`
		}{status, r.cluster.Client.GetEndpoint().GetClusterID()})}
	}
	_, err = fmt.Fprintln(r.output, strings.Join(lines, "\n"))
	return err
}

func newStandbyStartCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "start --stores STANDBY --from PRIMARY",
		Short: "Make a new cluster copy the primary, and then follow it",
		Long: `Make a new cluster copy the primary while that runs, and then follow it. The stores of the standby do this by
themselves, so the command returns at once. The stores of each cluster must reach those of the other.`,
	}
	addresses := command.Flags().StringSlice("from", nil, "addresses of store processes of the primary (required)")
	_ = command.MarkFlagRequired("from")
	options := standby.StartOptions{MinBulkBytes: standby.DefaultMinBulkBytes}
	command.Flags().Var((*byteSize)(&options.MinBulkBytes), "min-bulk-size", "size of rows from which the copy bypasses the standby's log")
	command.Flags().BoolVar(&options.DiscardsFallback, "discard-fallback", false,
		"free the disk space of the last complete state of a standby that is copying again; it then cannot be promoted until it has all rows")
	return app.setStandbyRun(command, "the standby", func(ctx context.Context, r standbyRun) error {
		primary, err := standby.Connect(ctx, r.cluster.Client.GetEndpoint(), "", *addresses)
		if err != nil {
			return err
		}
		defer primary.Client.Close()
		if err := standby.Start(ctx, r.cluster, primary, options); err != nil {
			return err
		}
		return r.printStatus(ctx)
	})
}

func newStandbyStatusCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "status --stores STORES", Short: "Show the role of a cluster, and the lag of the standby"}
	return app.setStandbyRun(command, "either cluster", func(ctx context.Context, r standbyRun) error { return r.printStatus(ctx) })
}

func newStandbySwitchCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "switch --stores STANDBY",
		Short: "Exchange the roles of the standby and its primary, without losing a commit",
		Long: `Fence the primary at its last batch, let the standby apply that and take over, and make the former primary follow it.
If the standby does not get that batch within 5 s, the switch is canceled. After an error or an interrupt, run it again.`,
	}
	return app.setStandbyRun(command, "the standby", func(ctx context.Context, r standbyRun) error {
		if err := standby.Switch(ctx, r.cluster); err != nil {
			return err
		}
		return r.printStatus(ctx)
	})
}

func newCancelSwitchCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel-switch --stores PRIMARY",
		Short: "Make a primary that an unfinished switch has fenced take commits again",
		Long: `Make a primary that an unfinished switch has fenced take commits again, in the same history. The standby need not
answer. The command refuses once the standby may have taken over.`,
	}
	return app.setStandbyRun(command, "the fenced primary", func(ctx context.Context, r standbyRun) error {
		if err := standby.CancelSwitch(ctx, r.cluster.Cluster); err != nil {
			return err
		}
		return r.printStatus(ctx)
	})
}

func newStandbyPromoteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "promote --stores STANDBY --accept-lost-commits",
		Short: "Make the standby the primary, after the loss of the primary",
		Long: `Start a new history on the standby, as a restore does. The commits that it has not received are lost.
The command refuses while the primary answers. It cannot stop a primary that is only cut off: that takes commits until
the promoted cluster reaches it, and those are lost too.`,
	}
	acceptsLoss := command.Flags().Bool("accept-lost-commits", false, "confirm that acknowledged commits may be lost (required)")
	return app.setStandbyRun(command, "the standby", func(ctx context.Context, r standbyRun) error {
		if !*acceptsLoss {
			return newUsageError("--accept-lost-commits is required; 'seqkv standby switch' loses nothing")
		}
		promotion, err := standby.Promote(ctx, r.cluster)
		if err != nil {
			return err
		}
		return printResult(r.output, r.isJSON,
			jsonObject{
				"last_version": promotion.LastVersion, "base_version": promotion.BaseVersion,
				"cluster_id": r.cluster.Client.GetEndpoint().GetClusterID(),
			},
			fmt.Sprintf("promoted with the commits through version %d; versions continue after %d", promotion.LastVersion,
				promotion.BaseVersion))
	})
}

func newLostCommitsCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "lost-commits --stores FORMER_PRIMARY",
		Short: "Print the commits that a former primary has and the promoted cluster lacks",
	}
	return app.setStandbyRun(command, "the former primary", func(ctx context.Context, r standbyRun) error {
		output := bufio.NewWriter(r.output)
		err := standby.ListLostCommits(ctx, r.cluster, func(event *txn.Event) error { return printEvent(output, r.isJSON, event) })
		return errors.Join(err, output.Flush())
	})
}

func newStandbyRemoveCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove --stores PRIMARY",
		Short: "Make the primary forget its standby, or a former primary that will not return",
	}
	clusterID := command.Flags().String("cluster-id", "", "the cluster to forget (required if the primary knows several)")
	return app.setStandbyRun(command, "the primary", func(ctx context.Context, r standbyRun) error {
		removal, err := standby.Remove(ctx, r.cluster, *clusterID)
		if err != nil {
			return err
		}
		kind := "former primary"
		if removal.IsStandby {
			kind = "standby"
		}
		return printResult(r.output, r.isJSON, jsonObject{"cluster_id": removal.ClusterID, "is_standby": removal.IsStandby},
			fmt.Sprintf("removed the %s %q", kind, removal.ClusterID))
	})
}
