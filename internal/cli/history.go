package cli

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/txn"
)

var errTransactionFound = errors.New("transaction is found")

func init() { registerCommand(newHistoryCommand) }

// historyFlags select archived transactions.
type historyFlags struct{ since, until, transactionID string }

func newHistoryCommand(*application) *cobra.Command {
	command := &cobra.Command{
		Use:   "history [PREFIX] --from DIRECTORY_OR_URL",
		Short: "Print the archived changes under a prefix, or those of one transaction",
		Long:  "Print each archived transaction that changed a key under PREFIX, as 'seqkv watch' does.",
		Example: "  seqkv history player/alice/ --from /srv/archive --since 2027-01-08T14:00:00Z\n" +
			"  seqkv history --transaction 019b9dbe-8f40-7c1e-9a52-6f1d0c3b7e21 --from /srv/archive",
		GroupID: groupData,
		Args:    cobra.MaximumNArgs(1),
	}
	var selection historyFlags
	source, flags := addLocationFlags(command, "from"), command.Flags()
	flags.StringVar(&selection.since, "since", "", "omit commits before this time (RFC 3339)")
	flags.StringVar(&selection.until, "until", "", "omit commits after this time (RFC 3339)")
	flags.StringVar(&selection.transactionID, "transaction", "", "print only the transaction with this ID")
	isJSON := flags.Bool("json", false, "print one JSON object per transaction")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		query, id, err := selection.parseQuery(arguments)
		if err != nil {
			return err
		}
		objects, err := source.openStore()
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		reportStart := func(start archive.Position) {
			if start.Version > 0 && start.Time > query.Since {
				fmt.Fprintf(command.ErrOrStderr(), "the archived log begins after %s\n", start)
			}
		}
		err = archive.ReadHistory(command.Context(), objects, query, reportStart, func(event *txn.Event) error {
			if !id.IsZero() && event.ID != id {
				return nil
			} else if err := printEvent(output, *isJSON, event); err != nil || id.IsZero() {
				return err
			}
			return errTransactionFound
		})
		if errors.Is(err, errTransactionFound) {
			err = nil
		} else if err == nil && !id.IsZero() {
			err = &exitError{code: exitNotFound, cause: fmt.Errorf("the archive has no changes of transaction %s", id)}
		}
		return errors.Join(output.Flush(), err)
	}
	return command
}

// parseQuery returns a zero id unless one transaction is selected.
func (f *historyFlags) parseQuery(arguments []string) (query archive.HistoryQuery, id txn.ID, err error) {
	query = archive.HistoryQuery{Range: txn.PrefixRange([]byte(strings.Join(arguments, ""))), Until: math.MaxInt64}
	if f.transactionID != "" {
		if id, err = txn.ParseID(f.transactionID); err != nil {
			return query, id, err
		}
		query.Since = id.Time() - txn.MaxIDLead.Microseconds()
	} else if len(arguments) == 0 {
		return query, id, newUsageError("expected a PREFIX or --transaction")
	}
	if f.since != "" {
		since, err := parseTimeFlag("since", f.since)
		if err != nil {
			return query, id, err
		}
		query.Since = since.UnixMicro()
	}
	if f.until != "" {
		until, err := parseTimeFlag("until", f.until)
		if err != nil {
			return query, id, err
		}
		if query.Until = until.UnixMicro(); f.since != "" && query.Until < query.Since {
			return query, id, newUsageError("--until is %s, which is before --since %s", f.until, f.since)
		}
	}
	return query, id, nil
}
