package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/wire"
)

func init() { registerCommand(newVersionCommand) }

func newVersionCommand(*application) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release and the protocol versions of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "seqkv %s (protocol versions %d to %d, %s, %s/%s)\n",
				buildinfo.GetVersion(), wire.MinVersion, wire.MaxVersion, runtime.Version(),
				runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
