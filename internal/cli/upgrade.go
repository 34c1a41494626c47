package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/upgrade"
)

const finalizeTimeout = 10 * time.Second

func init() { registerCommand(newUpgradeCommand) }

func newUpgradeCommand(app *application) *cobra.Command {
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster version to that of this binary",
		Long: `Check that every store process and node runs a binary with this protocol version, and then raise the cluster version.
That turns new stored formats on. Older binaries are refused afterwards, so this ends the option to roll back.`,
		Args: cobra.NoArgs,
	}
	storeFlags := app.addStoreClientFlags(finalize)
	finalize.RunE = func(command *cobra.Command, _ []string) error {
		source, err := storeFlags.openClient(command)
		if err != nil {
			return err
		}
		defer source.Close()
		clusterID := source.GetEndpoint().GetClusterID()
		ctx, cancel := context.WithTimeout(command.Context(), finalizeTimeout)
		defer cancel()
		version, err := upgrade.Finalize(ctx, source)
		if err != nil {
			return err
		}
		return printResult(command.OutOrStdout(), storeFlags.isJSON, jsonObject{"cluster_version": version, "cluster_id": clusterID},
			fmt.Sprintf("cluster version is %d", version))
	}
	command := &cobra.Command{Use: "upgrade", Short: "Complete a rolling upgrade", GroupID: groupOperate}
	command.AddCommand(finalize)
	return command
}
