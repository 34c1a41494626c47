package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/erase"
	"github.com/seqkv/seqkv/internal/txn"
)

func init() { registerCommand(newEraseCommand) }

func newEraseCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "erase PREFIX... [--archive DIRECTORY_OR_URL]",
		Short: "Delete the keys with a prefix, and remove their values from all logs, snapshots and files",
		Long: `Delete the keys with each PREFIX, and return once no store, --archive or --backup has any of their values.
That cannot be undone, also not by a restore from those.
It ends the long snapshots that have such a key, and the watches that are more than --watch-delay behind.
After an error or an interrupt, run it again.`,
		Example: "  seqkv erase player/alice/ mail/alice/ --archive /srv/archive",
		GroupID: groupOperate,
		Args:    cobra.MinimumNArgs(1),
	}
	var config erase.Config
	storeFlags, bucket, flags := app.addStoreClientFlags(command), addBucketFlags(command), command.Flags()
	locations := flags.StringArray("archive", nil, "an archive to erase from: a directory, or s3://BUCKET/PREFIX; may be repeated")
	flags.StringArrayVar(&config.BackupPaths, "backup", nil, "a file of 'seqkv backup' to erase from; may be repeated")
	flags.StringSliceVar(&config.OldClusterIDs, "old-cluster-id", nil,
		"a cluster from before a restore, to which an --archive or a --backup belongs")
	flags.DurationVar(&config.WatchDelay, "watch-delay", erase.DefaultWatchDelay,
		"time for watches to read the log before it is truncated")
	flags.DurationVar(&config.Timeout, "timeout", erase.DefaultTimeout,
		"longest wait for the stores, and for the writers of each archive or backup")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if config.Ranges, err = erase.ConvertPrefixes(convertKeys(arguments)); err != nil {
			return err
		} else if config.Timeout <= config.WatchDelay {
			return newUsageError("--timeout is %s, expected more than --watch-delay %s", config.Timeout, config.WatchDelay)
		}
		for _, argument := range arguments {
			// A shell expands --backup *.backup to one value of the flag and further arguments.
			if archive.IsBackupOrArchive(command.Context(), argument) {
				return newUsageError("PREFIX %q is the path of a backup or an archive; repeat --backup or --archive for each", argument)
			}
		}
		for _, location := range *locations {
			objects, err := openObjectStore("archive", location, *bucket)
			if err != nil {
				return err
			}
			config.Archives = append(config.Archives, erase.Archive{Location: location, Objects: objects})
		}
		addresses, err := storeFlags.findAddresses(command)
		if err != nil {
			return err
		}
		stores, err := app.openStoreClient(command.Context(), command.CommandPath(), addresses)
		if err != nil {
			return err
		}
		defer stores.Close()
		clusterID := stores.GetEndpoint().GetClusterID()
		printTargetCluster(command, clusterID, storeFlags.isJSON)
		config.DeleteRanges = func(ctx context.Context, ranges []txn.Range) (uint64, error) {
			return app.deleteRanges(ctx, addresses, ranges)
		}
		config.Progress = command.ErrOrStderr()
		summary, err := erase.Run(command.Context(), stores, config)
		if err != nil {
			return err
		}
		return printResult(command.OutOrStdout(), storeFlags.isJSON, jsonObject{
			"version": summary.Version, "store_count": summary.StoreCount, "rewritten_object_count": summary.RewrittenObjectCount,
			"cluster_id": clusterID,
		}, fmt.Sprintf("erased at version %d from %d stores, and rewrote %d objects of archives and backups",
			summary.Version, summary.StoreCount, summary.RewrittenObjectCount))
	}
	return command
}

// deleteRanges commits through a node of its own, so that the certificate is the only credential of an erasure.
func (app *application) deleteRanges(ctx context.Context, addresses []string, ranges []txn.Range) (uint64, error) {
	openContext, cancel := context.WithTimeout(ctx, storeConnectTimeout)
	defer cancel()
	// SEQKV_RELAY may name the relay of another cluster.
	db, err := seqkv.Open(openContext,
		seqkv.Config{StoreAddresses: addresses, RelayAddress: "none", TLSDirectory: app.tlsDirectory, ExcludeFromLease: true})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	outcome, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		for _, keyRange := range ranges {
			tx.DeleteRange(keyRange.Start, keyRange.End)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return outcome.Version, nil
}
