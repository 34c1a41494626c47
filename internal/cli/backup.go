package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv/internal/backup"
	"github.com/seqkv/seqkv/internal/store/client"
)

const (
	storeConnectTimeout  = 5 * time.Second
	maxBackupRateMiBytes = 1 << 20
)

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
}

// storeClientFlags select the store processes, directly or through a node's status.
type storeClientFlags struct {
	*clientFlags
	addresses []string
}

func (app *application) addStoreClientFlags(command *cobra.Command) *storeClientFlags {
	return addStoreAddressFlag(command.Flags(), app.addClientFlags(command))
}

func addStoreAddressFlag(flagSet *pflag.FlagSet, connection *clientFlags) *storeClientFlags {
	flags := &storeClientFlags{clientFlags: connection}
	flagSet.StringSliceVar(&flags.addresses, "stores", nil, "addresses of store processes (default: ask the node at --endpoint)")
	return flags
}

func (f *storeClientFlags) findAddresses(command *cobra.Command) (addresses []string, err error) {
	if len(f.addresses) > 0 {
		return f.addresses, nil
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
	return f.app.openStoreClient(command.Context(), command.CommandPath(), addresses)
}

// openStoreClient connects to one of the store processes at addresses, under the process name name.
func (app *application) openStoreClient(ctx context.Context, name string, addresses []string) (*client.Client, error) {
	endpoint, err := app.newEndpoint(name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, storeConnectTimeout)
	defer cancel()
	return client.Open(ctx, client.Config{Endpoint: endpoint, Addresses: addresses})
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
	rateMiBytes := command.Flags().Int64("max-rate", backup.DefaultBytesPerSecond>>20, "limit in MiB per second, or 0 for none")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *path == "" {
			return newUsageError("--output is required")
		}
		if *rateMiBytes < 0 || *rateMiBytes > maxBackupRateMiBytes {
			return newUsageError("--max-rate is %d, expected 0 to %d", *rateMiBytes, maxBackupRateMiBytes)
		}
		source, err := storeFlags.openClient(command)
		if err != nil {
			return err
		}
		defer source.Close()
		var summary backup.Summary
		report := command.OutOrStdout()
		if *path == "-" {
			report = command.ErrOrStderr()
			summary, err = backup.Write(command.Context(), source, command.OutOrStdout(), *rateMiBytes<<20, command.ErrOrStderr())
		} else {
			summary, err = backup.Create(command.Context(), source, *path, *rateMiBytes<<20, command.ErrOrStderr())
		}
		if err != nil {
			return err
		}
		return printResult(report, storeFlags.isJSON, newBackupJSON(summary), "wrote "+formatBackup(summary))
	}
	return command
}

func newRestoreCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --input FILE",
		Short: "Restore a backup into a new cluster",
		Long: `Check a backup, and then write it into a new cluster that has no commits.
The cluster serves nothing until the restore is complete. Its versions continue above any that the old cluster issued.`,
		GroupID: groupOperate,
		Args:    cobra.MaximumNArgs(1),
	}
	storeFlags := app.addStoreClientFlags(command)
	path := command.Flags().StringP("input", "i", "", "file that 'seqkv backup' wrote; may also be given as the argument")
	isVerifyOnly := command.Flags().Bool("verify-only", false, "check the file and contact no cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if (*path == "") == (len(arguments) == 0) {
			return newUsageError("expected one backup file, as --input or as the argument")
		}
		if len(arguments) > 0 {
			*path = arguments[0]
		}
		file, byteCount, err := openRegularFile(*path)
		if err != nil {
			return err
		}
		defer file.Close()
		var target *client.Client
		// A wrong address is reported before the check, which reads the whole file.
		if !*isVerifyOnly {
			if target, err = storeFlags.openClient(command); err != nil {
				return err
			}
			defer target.Close()
		}
		summary, err := backup.Verify(command.Context(), file, byteCount, command.ErrOrStderr())
		if err != nil {
			return fmt.Errorf("%s: %w", *path, err)
		}
		result, text := newBackupJSON(summary), "verified "+formatBackup(summary)
		if !*isVerifyOnly {
			version, err := restoreBackup(command, target, io.NewSectionReader(file, 0, byteCount), summary)
			if err != nil {
				return err
			}
			result["restored_version"], text = version, fmt.Sprintf("restored %s\nthe next commit gets version %d", formatBackup(summary), version+1)
		}
		return printResult(command.OutOrStdout(), storeFlags.isJSON, result, text)
	}
	return command
}

func openRegularFile(path string) (*os.File, int64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, newUsageError("%w", err)
	}
	if !info.Mode().IsRegular() {
		return nil, 0, newUsageError("%q is not a regular file; restore reads its input twice", path)
	}
	file, err := os.Open(path)
	return file, info.Size(), err
}

func restoreBackup(command *cobra.Command, target *client.Client, input io.Reader, summary backup.Summary) (uint64, error) {
	status, err := target.GetStatus(command.Context())
	if err != nil {
		return 0, err
	}
	if status.ClusterId == summary.ClusterID {
		return 0, errors.New("the backup was taken from this cluster; restore requires a new cluster")
	}
	log := target.OpenLog()
	defer log.Close()
	return backup.Restore(command.Context(), log, input, summary, command.ErrOrStderr())
}

func newBackupJSON(summary backup.Summary) jsonObject {
	return jsonObject{
		"cluster_id": summary.ClusterID, "version": summary.Version, "time": time.UnixMicro(summary.Time).UTC(),
		"row_count": summary.RowCount, "outcome_count": summary.OutcomeCount, "byte_count": summary.ByteCount,
	}
}

func formatBackup(summary backup.Summary) string {
	return fmt.Sprintf("backup of cluster %s at version %d (%s): %d keys, %d outcomes, %d bytes", formatBytes([]byte(summary.ClusterID)),
		summary.Version, time.UnixMicro(summary.Time).UTC().Format(time.RFC3339), summary.RowCount, summary.OutcomeCount, summary.ByteCount)
}
