package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/timing"
)

// lagFlags let a command read from the stores of a standby cluster.
type lagFlags struct {
	isAccepted     bool
	storeAddresses []string
}

func (f *clientFlags) addLagFlags(command *cobra.Command) *clientFlags {
	f.lag = &lagFlags{}
	command.Flags().BoolVar(&f.lag.isAccepted, "accept-lag", false,
		"read from the standby cluster at --stores, which may miss the latest commits")
	command.Flags().StringSliceVar(&f.lag.storeAddresses, "stores", nil, "with --accept-lag: addresses of store processes")
	return f
}

// openLaggingNode makes the process a node that accepts the lag, because the calls of the network API cannot ask for that.
func (f *clientFlags) openLaggingNode(command *cobra.Command) (*seqkv.DB, error) {
	if len(f.lag.storeAddresses) == 0 {
		return nil, newUsageError("--accept-lag requires --stores with the addresses of the standby's store processes")
	}
	ctx, cancel := context.WithTimeout(command.Context(), timing.CallTimeout)
	defer cancel()
	return seqkv.Open(ctx, seqkv.Config{
		Name: command.CommandPath(), StoreAddresses: f.lag.storeAddresses, RelayAddress: "none", AcceptLag: true,
		ExcludeFromLease: true, TLSDirectory: f.app.tlsDirectory,
	})
}
