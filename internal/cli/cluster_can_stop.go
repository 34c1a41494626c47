package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/wakeup"
)

const canStopPollInterval = 100 * time.Millisecond

func (c *clusterCommand) newCanStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "can-stop NAME",
		Short: "Say whether the cluster stays available if a store stops now",
		Long: `Exit with 0 if, without the store NAME, each of its partitions keeps a quorum and each of its
shards a current copy. Otherwise print the reason and exit with 7.`,
		Args: cobra.ExactArgs(1),
	}
	wait := command.Flags().Duration("wait", 0, "how long to wait for the answer to become yes")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		operator, err := c.openOperator(command)
		if err != nil {
			return err
		}
		for deadline := time.Now().Add(*wait); ; {
			if err = operator.CheckStop(command.Context(), arguments[0]); err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "store %q can stop\n", arguments[0])
				return err
			}
			if getExitCode(err) != exitUnavailable || time.Now().After(deadline) ||
				!wakeup.Sleep(command.Context(), canStopPollInterval) {
				return err
			}
		}
	}
	return command
}
