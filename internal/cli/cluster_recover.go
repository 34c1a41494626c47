package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// recoveredCommitTimeout limits the wait for the first commit after a forced recovery.
	recoveredCommitTimeout = 30 * time.Second
	commitRetryDelay       = 100 * time.Millisecond
)

func (c *clusterCommand) newRecoverCommand() *cobra.Command {
	var copyState string
	command := &cobra.Command{
		Use:   "recover",
		Short: "Stop waiting for replicas that will not return",
		Long: `A restarted replica waits for enough peers to prove that its disk is current. This command makes
the stores in --stores recover from the quorum that is running instead. If their disks are stale,
commits that only the missing stores have are lost. With less than a quorum running, first start
the lost stores again with their old names and addresses and an empty --data-dir.
If commits can have been lost, versions continue above all earlier ones, as after a restore.
It exits with 0 once a new batch can be read from every shard, and otherwise prints the reason and
exits with 7.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// This can lose commits, so the stores must be named.
			if err := c.checkEndpointCluster(command); err != nil {
				return err
			}
			operator, err := c.app.newOperator(c.addresses)
			if err == nil {
				printTargetCluster(command, operator.GetClusterID(), false)
				err = forceRecovery(command.Context(), operator, copyState)
			}
			if err == nil {
				err = c.waitForCommit(command.Context(), operator)
			}
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), "the cluster commits again")
			}
			return err
		},
	}
	command.Flags().StringVar(&copyState, "copied-directories", "",
		"whether the data directories that are detected as copies are 'current' (only moved), or may be 'old'")
	return command
}

// forceRecovery applies copyState, the value of --copied-directories. No store can tell a moved directory from an old
// copy, and a wrong guess either uses versions again or starts a new history without a loss.
func forceRecovery(ctx context.Context, operator *bundled.Operator, copyState string) error {
	switch copyState {
	case "current", "old":
		return operator.ForceRecovery(ctx, new(copyState == "current"))
	case "":
		// The commit log would refuse too, but only after the queue partitions have been forced.
		if addresses, err := operator.FindUnconfirmedCopies(ctx); err != nil {
			return err
		} else if len(addresses) > 0 {
			return txn.ErrUnavailable.Withf("nothing has changed: the data directories of the stores at %q are copies. "+
				"If none of these stores has run on another directory since the copy was taken, add "+
				"--copied-directories current, and nothing is lost. "+
				"Otherwise add --copied-directories old, which starts a new history", addresses)
		}
		return operator.ForceRecovery(ctx, nil)
	default:
		return newUsageError("--copied-directories is %q, expected current or old", copyState)
	}
}

// waitForCommit repeats commitAndReadBack until it succeeds.
func (c *clusterCommand) waitForCommit(ctx context.Context, operator *bundled.Operator) error {
	ctx, cancel := context.WithTimeout(ctx, recoveredCommitTimeout)
	defer cancel()
	config := seqkv.Config{
		Name: "seqkv cluster recover", StoreAddresses: c.addresses, RelayAddress: "none", ExcludeFromLease: true,
		TLSDirectory: c.app.tlsDirectory, Insecure: c.app.insecure,
	}
	var lastErr error
	for {
		db, err := seqkv.Open(ctx, config)
		if err == nil {
			err = commitAndReadBack(ctx, db, operator, config.AcceptLag)
			_ = db.Close()
		}
		// A standby that refuses even reads with a lag is copying, and so has no shard to read.
		if isStandby := errors.Is(err, seqkv.ErrStandby); err == nil || (isStandby && config.AcceptLag) {
			return nil
		} else if isStandby {
			config.AcceptLag = true
		} else if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if !wakeup.Sleep(ctx, commitRetryDelay) {
			return txn.ErrUnavailable.Withf("no store in --stores has refused the recovery, but the cluster has not committed "+
				"and read back a batch within %s: %v\nSee 'seqkv status --ask-stores'", recoveredCommitTimeout, lastErr)
		}
	}
}

// commitAndReadBack aborts a new transaction ID. That takes a queue partition, the sequencer and a committed batch,
// and changes no key. It then reads each shard at a snapshot that includes that batch. A standby is only read.
func commitAndReadBack(ctx context.Context, db *seqkv.DB, operator *bundled.Operator, isStandby bool) error {
	if !isStandby {
		if _, err := db.GetOutcome(ctx, db.NewID()); err != nil {
			return err
		}
	}
	description, err := operator.Describe(ctx)
	if err != nil {
		return err
	} else if description.Topology == nil {
		return txn.ErrUnavailable.Withf("store %q has not found its cluster", description.Reports[0].Name)
	}
	for index, shard := range description.Topology.Shards {
		if _, err := db.Scan(ctx, seqkv.ScanRequest{Start: shard.Extent.Start, End: shard.Extent.End, Limit: 1}); err != nil {
			return fmt.Errorf("read shard %d: %w", index, err)
		}
	}
	return nil
}
