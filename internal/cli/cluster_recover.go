package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// recoveredCommitTimeout limits the wait for the first commit after a forced recovery.
	recoveredCommitTimeout = 30 * time.Second
	commitRetryDelay       = 100 * time.Millisecond
)

func (c *clusterCommand) newRecoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recover",
		Short: "Stop waiting for replicas that will not return",
		Long: `A restarted replica waits for enough peers to prove that its disk is current. This command makes
the stores in --stores recover from the quorum that is running instead. If their disks are stale,
commits that only the missing stores have are lost. With less than a quorum running, first start
the lost stores again with their old names and addresses and an empty --data-dir.
It exits with 0 once the cluster commits again, and otherwise prints the reason and exits with 7.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// This can lose commits, so the stores must be named.
			operator, err := c.app.newOperator(c.addresses)
			if err == nil {
				err = operator.ForceRecovery(command.Context())
			}
			if err == nil {
				err = c.waitForCommit(command.Context())
			}
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), "the cluster commits again")
			}
			return err
		},
	}
}

// waitForCommit aborts a new transaction ID. That takes a queue partition, the sequencer and a committed batch,
// and changes no key.
func (c *clusterCommand) waitForCommit(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveredCommitTimeout)
	defer cancel()
	config := seqkv.Config{
		Name: "seqkv cluster recover", StoreAddresses: c.addresses, ExcludeFromLease: true,
		TLSDirectory: c.app.tlsDirectory, Insecure: c.app.insecure,
	}
	for {
		db, err := seqkv.Open(ctx, config)
		if err == nil {
			_, err = db.GetOutcome(ctx, db.NewID())
			_ = db.Close()
		}
		if err == nil {
			return nil
		}
		if !wakeup.Sleep(ctx, commitRetryDelay) {
			return txn.ErrUnavailable.Withf("the replicas in --stores have recovered, but the cluster has not "+
				"committed within %s: %v\nSee 'seqkv status --ask-stores'", recoveredCommitTimeout, err)
		}
	}
}
