package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// progressPrintInterval is the time between progress lines while the pending work is the same.
const progressPrintInterval = 2 * time.Second

// applyChange commits request and, unless skipsWait is set, waits for its copies.
func applyChange(command *cobra.Command, operator *bundled.Operator, request *clusterpb.ChangeRequest, skipsWait bool) error {
	ctx, start := command.Context(), time.Now()
	committed, err := operator.CommitChange(ctx, request)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "committed topology version %d\n", committed.Version)
	isAddition := len(request.AddAddresses) > 0 && len(request.RemoveNames) == 0
	if isAddition && committed.IsManual {
		fmt.Fprintln(command.OutOrStdout(), "placement is manual, so an added store gets its share from 'seqkv cluster rebalance'")
	}
	var omissionErr error
	if request.Rebalance {
		if names := bundled.ListOmittedProcesses(committed); len(names) > 0 {
			omissionErr = txn.ErrUnavailable.Withf("the rebalance omits stores %q, which were unreachable, stopping or out of "+
				"disk space; repeat it once they are ready, or remove them", names)
		}
	}
	if skipsWait {
		return omissionErr
	}
	var lastPrinted time.Time
	lastCount := 0
	printProgress := func(progress bundled.Progress) {
		if count := len(progress.Pending); count > 0 && (count != lastCount || time.Since(lastPrinted) >= progressPrintInterval) {
			lastPrinted, lastCount = time.Now(), count
			fmt.Fprintf(command.ErrOrStderr(), "%6.1fs  %d pending, %d MiB in running copies  %s\n",
				time.Since(start).Seconds(), count, progress.CopiedBytes>>20, progress.Pending[0])
		}
	}
	if isAddition || request.IsManual != nil {
		if err := operator.WaitUntilBalanced(ctx, committed, printProgress); err != nil {
			return err
		}
	}
	if err := errors.Join(operator.WaitUntilSettled(ctx, committed.Version, printProgress), omissionErr); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "complete after %.1fs\n", time.Since(start).Seconds())
	return err
}
