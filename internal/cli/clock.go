package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/pb"
)

const advanceClockTimeout = 10 * time.Second

func init() { registerCommand(newClockCommand) }

func newClockCommand(app *application) *cobra.Command {
	advance := &cobra.Command{
		Use:   "advance",
		Short: "Set the expiry clock to cluster time",
		Long: `Set the clock of deadlines to cluster time, if 'seqkv status' reports a lag.
The remaining TTL of every key shrinks by that lag, so first check that the wall clocks of the stores are right.`,
		Args: cobra.NoArgs,
	}
	storeFlags := app.addStoreClientFlags(advance)
	advance.RunE = func(command *cobra.Command, _ []string) error {
		source, err := storeFlags.openClient(command)
		if err != nil {
			return err
		}
		defer source.Close()
		clusterID := source.GetEndpoint().GetClusterID()
		lag := source.GetExpiryClockLag()
		if lag > 0 {
			ctx, cancel := context.WithTimeout(command.Context(), advanceClockTimeout)
			defer cancel()
			log := source.OpenLog()
			defer log.Close()
			if _, err := log.Update(ctx, &pb.Update{Kind: pb.Update_KIND_ADVANCE_CLOCK}); err != nil {
				return err
			}
		}
		seconds := float64(lag) / 1e6
		return printResult(command.OutOrStdout(), storeFlags.isJSON, jsonObject{"advanced_seconds": seconds, "cluster_id": clusterID},
			fmt.Sprintf("advanced the expiry clock by %.1f s", seconds))
	}
	command := &cobra.Command{Use: "clock", Short: "Correct the expiry clock", GroupID: groupOperate}
	command.AddCommand(advance)
	return command
}
