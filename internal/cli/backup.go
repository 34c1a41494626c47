package cli

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/store/client"
)

const (
	storeConnectTimeout  = 5 * time.Second
	maxBackupRateMiBytes = 1 << 20
)

func init() {
	registerCommand(newBackupCommand)
}

// storeClientFlags select the store processes, directly or through a node's status.
type storeClientFlags struct {
	*clientFlags
	addresses []string
	// acceptsLag is that of client.Config.
	acceptsLag bool
}

func (app *application) addStoreClientFlags(command *cobra.Command) *storeClientFlags {
	return addStoreAddressFlag(command.Flags(), app.addClientFlags(command))
}

func addStoreAddressFlag(flagSet *pflag.FlagSet, connection *clientFlags) *storeClientFlags {
	flags := &storeClientFlags{clientFlags: connection}
	flagSet.StringSliceVar(&flags.addresses, "stores", nil,
		"addresses of store processes (default: ask the node at --endpoint)")
	return flags
}

func (f *storeClientFlags) findAddresses(command *cobra.Command) (addresses []string, err error) {
	if len(f.addresses) > 0 {
		return f.addresses, f.checkEndpointCluster(command)
	}
	err = f.runSession(command, func(ctx context.Context, s *session) error {
		status, err := s.db.GetStatus(ctx)
		for _, store := range status.GetStores() {
			addresses = append(addresses, store.Address)
		}
		return err
	})
	return addresses, err
}

func (f *storeClientFlags) openClient(command *cobra.Command) (*client.Client, error) {
	addresses, err := f.findAddresses(command)
	if err != nil {
		return nil, err
	}
	stores, err := f.app.openConfiguredClient(command.Context(), command.CommandPath(),
		client.Config{Addresses: addresses, AcceptsLag: f.acceptsLag})
	if err == nil && slices.Contains(irreversibleCommandNames, command.Name()) {
		printTargetCluster(command, stores.GetEndpoint().GetClusterID(), f.isJSON)
	}
	return stores, err
}

// openStoreClient connects to one of the store processes at addresses, under the process name name.
func (app *application) openStoreClient(ctx context.Context, name string, addresses []string) (*client.Client, error) {
	return app.openConfiguredClient(ctx, name, client.Config{Addresses: addresses})
}

func (app *application) openConfiguredClient(ctx context.Context, name string, config client.Config) (_ *client.Client, err error) {
	if config.Endpoint, err = app.newEndpoint(name); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, storeConnectTimeout)
	defer cancel()
	return client.Open(ctx, config)
}

// addMaxRateFlag returns a function that returns the flag's bytes per second, or else archive.AutomaticRate.
func addMaxRateFlag(command *cobra.Command, defaultText string) (getRate func() (int64, error)) {
	rateMiBytes := command.Flags().Int64("max-rate", 0, "limit for reading all keys in MiB per second, or 0 for none (default: "+defaultText+")")
	return func() (int64, error) {
		if !command.Flags().Changed("max-rate") {
			return archive.AutomaticRate, nil
		} else if *rateMiBytes < 0 || *rateMiBytes > maxBackupRateMiBytes {
			return 0, newUsageError("--max-rate is %d, expected 0 to %d", *rateMiBytes, maxBackupRateMiBytes)
		}
		return *rateMiBytes << 20, nil
	}
}

func newBackupCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --output FILE",
		Short: "Write an online backup at one version",
		Long: `Write every key and every unexpired outcome of one snapshot to a file, while the cluster keeps serving.
The file appears under its name only when it is complete.`,
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
	}
	storeFlags := app.addStoreClientFlags(command)
	path := command.Flags().StringP("output", "o", "", "file to write, or - for standard output")
	getRate := addMaxRateFlag(command, "32 for every three stores")
	command.Flags().BoolVar(&storeFlags.acceptsLag, "accept-lag", false, "allow a standby cluster, which may miss the latest commits")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *path == "" {
			return newUsageError("--output is required")
		}
		bytesPerSecond, err := getRate()
		if err != nil {
			return err
		}
		source, err := storeFlags.openClient(command)
		if err != nil {
			return err
		}
		defer source.Close()
		debug.SetGCPercent(bulkGCPercent)
		var summary archive.Summary
		report := command.OutOrStdout()
		if *path == "-" {
			report = command.ErrOrStderr()
			summary, err = archive.Write(command.Context(), source, command.OutOrStdout(), bytesPerSecond,
				command.ErrOrStderr())
		} else {
			summary, err = archive.Create(command.Context(), source, *path, bytesPerSecond, command.ErrOrStderr())
		}
		if err != nil {
			return err
		}
		return printResult(report, storeFlags.isJSON, newBackupJSON(summary), "wrote "+formatBackup(summary))
	}
	return command
}

func newBackupJSON(summary archive.Summary) jsonObject {
	return jsonObject{
		"cluster_id": summary.ClusterID, "version": summary.Version, "time": time.UnixMicro(summary.Time).UTC(),
		"row_count": summary.RowCount, "outcome_count": summary.OutcomeCount, "byte_count": summary.ByteCount,
	}
}

func formatBackup(summary archive.Summary) string {
	return fmt.Sprintf("backup of cluster %s at version %d (%s): %d keys, %d outcomes, %d bytes",
		formatBytes([]byte(summary.ClusterID)),
		summary.Version, time.UnixMicro(summary.Time).UTC().Format(time.RFC3339), summary.RowCount,
		summary.OutcomeCount, summary.ByteCount)
}
