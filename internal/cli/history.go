package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/txn"
)

var errLimitReached = errors.New("the limit is reached")

func init() { registerCommand(newHistoryCommand) }

// historySource is a node, or an archive that this process reads.
type historySource struct {
	visitPages func(context.Context, txn.HistoryRequest, func(*txn.HistoryResponse) error) error
	scanAsOf   func(context.Context, txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error)
}

// historyCommand has the flags of 'seqkv history', and the requests that they select.
type historyCommand struct {
	client                                 *clientFlags
	since, until, transactionID, key, asOf string
	isNewestFirst, hasPrevious             bool
	limit                                  uint

	request txn.HistoryRequest
	// scan is nil unless a past state is selected, and id is zero unless one transaction is.
	scan           *txn.ScanAsOfRequest
	id             txn.ID
	output, stderr io.Writer
	// wallClock is that of Environment.
	wallClock func() time.Time
}

func newHistoryCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "history [PREFIX]",
		Short: "Print the past changes or a past state of a prefix, from the archive",
		Long: "Print each archived transaction that changed a key under PREFIX, with the previous values and its other keys.\n" +
			"It asks a node that has --archive, or reads the archive at --from without a cluster.",
		Example: "  seqkv history player/alice/ --newest-first --limit 20\n" +
			"  seqkv history player/alice/ --as-of 2027-01-08T14:00:00Z\n" +
			"  seqkv history --transaction 019b9dbe-8f40-7c1e-9a52-6f1d0c3b7e21 --from /srv/archive",
		GroupID: groupData,
		Args:    cobra.MaximumNArgs(1),
	}
	h := &historyCommand{client: app.addClientFlags(command), wallClock: app.WallClock}
	source, flags := addLocationFlags(command, "from"), command.Flags()
	flags.StringVar(&h.key, "key", "", "print the changes of this key instead of a prefix")
	flags.StringVar(&h.since, "since", "", "omit commits before this time (RFC 3339)")
	flags.StringVar(&h.until, "until", "", "omit commits after this time (RFC 3339)")
	flags.Uint64Var(&h.request.MinVersion, "min-version", 0, "omit commits before this version")
	flags.Uint64Var(&h.request.MaxVersion, "max-version", 0, "omit commits after this version")
	flags.BoolVar(&h.isNewestFirst, "newest-first", false, "print in descending version order")
	flags.BoolVar(&h.hasPrevious, "previous-values", false,
		"print the previous value of each key, which is slow for a wide prefix (default: unless PREFIX is empty)")
	flags.UintVar(&h.limit, "limit", 0, "maximum number of transactions or rows; 0 prints all")
	flags.StringVar(&h.transactionID, "transaction", "", "print only the transaction with this ID; requires --from")
	flags.StringVar(&h.asOf, "as-of", "", "print the keys and values at this time (RFC 3339) or version instead of the changes")
	for _, name := range []string{"since", "until", "min-version", "max-version", "newest-first", "transaction"} {
		command.MarkFlagsMutuallyExclusive("as-of", name)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !flags.Changed("previous-values") {
			h.hasPrevious = !slices.Equal(arguments, []string{""})
		}
		if err := h.parseRequest(arguments, flags.Changed("key"), flags.Changed("as-of")); err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		h.output, h.stderr = output, command.ErrOrStderr()
		var err error
		if source.location != "" || flags.Changed("from") || !h.id.IsZero() {
			err = h.readArchive(command.Context(), source)
		} else {
			err = h.client.runSession(command, h.askNode)
		}
		return errors.Join(output.Flush(), err)
	}
	return command
}

func (h *historyCommand) parseRequest(arguments []string, hasKey, isAsOf bool) (err error) {
	request := &h.request
	request.Prefix, request.OldestFirst, request.OmitPrevious = []byte(strings.Join(arguments, "")), !h.isNewestFirst, !h.hasPrevious
	if request.Limit = txn.MaxHistoryLimit; h.limit > 0 {
		request.Limit = int(min(h.limit, txn.MaxHistoryLimit))
	}
	if hasKey {
		request.Key = append([]byte{}, h.key...)
	}
	if h.transactionID != "" {
		if h.id, err = txn.ParseID(h.transactionID); err != nil {
			return err
		}
	} else if len(arguments) == 0 && !hasKey {
		return newUsageError("expected a PREFIX, --key or --transaction")
	}
	if request.Since, err = parseTimeBound("since", h.since); err != nil {
		return err
	} else if request.Until, err = parseTimeBound("until", h.until); err != nil {
		return err
	} else if request.Until != 0 && request.Until < request.Since {
		return newUsageError("--until is %s, which is before --since %s", h.until, h.since)
	}
	keyRange, err := request.GetRange()
	if err != nil || !isAsOf {
		return err
	}
	h.scan = &txn.ScanAsOfRequest{Start: keyRange.Start, End: keyRange.End, Limit: request.Limit}
	h.scan.Version, err = strconv.ParseUint(h.asOf, 10, 64)
	if h.scan.HasVersion = err == nil; !h.scan.HasVersion {
		h.scan.Time, err = parseTimeBound("as-of", h.asOf)
	}
	return err
}

// parseTimeBound returns Unix microseconds, which are zero only if text is empty.
func parseTimeBound(flagName, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	parsed, err := parseTimeFlag(flagName, text)
	return max(parsed.UnixMicro(), 1), err
}

func (h *historyCommand) askNode(ctx context.Context, s *session) error {
	visitPages := func(ctx context.Context, request txn.HistoryRequest, visit func(*txn.HistoryResponse) error) error {
		for {
			page, err := s.db.ReadHistory(ctx, request)
			if err != nil {
				return err
			} else if err := visit(page); err != nil || page.ContinueVersion == 0 {
				return err
			} else if request.ContinueVersion = page.ContinueVersion; request.MaxVersion == 0 {
				// The commits since the first page would otherwise prolong the command without end.
				request.MaxVersion = max(page.EndVersion, request.MinVersion)
			}
		}
	}
	return h.printResult(ctx, historySource{visitPages: visitPages, scanAsOf: s.db.ScanAsOf})
}

func (h *historyCommand) readArchive(ctx context.Context, location *locationFlags) error {
	objects, err := location.openStore()
	if err != nil {
		return err
	}
	reader, clusterID, err := archive.OpenReader(ctx, objects)
	if err != nil {
		return err
	} else if !h.id.IsZero() {
		return h.printTransaction(ctx, reader, clusterID)
	}
	return h.printResult(ctx, historySource{
		visitPages: func(ctx context.Context, request txn.HistoryRequest, visit func(*txn.HistoryResponse) error) error {
			return reader.VisitHistory(ctx, clusterID, request, visit)
		},
		scanAsOf: func(ctx context.Context, request txn.ScanAsOfRequest) (*txn.ScanAsOfResponse, error) {
			return reader.ScanAsOf(ctx, clusterID, request)
		},
	})
}

// printTransaction finds the version of h.id, and then prints the history of that version.
func (h *historyCommand) printTransaction(ctx context.Context, reader *archive.Reader, clusterID string) error {
	event, err := reader.FindTransaction(ctx, clusterID, h.id, h.request.Since, cmp.Or(h.request.Until, math.MaxInt64))
	if err != nil {
		return err
	}
	isFound, request := false, h.request
	if event != nil && event.Version >= request.MinVersion && event.Version <= cmp.Or(request.MaxVersion, math.MaxUint64) {
		request.MinVersion, request.MaxVersion = event.Version, event.Version
		err = reader.VisitHistory(ctx, clusterID, request, func(page *txn.HistoryResponse) error {
			if len(page.Entries) == 0 {
				return nil
			}
			isFound = true
			return h.printEntry(&page.Entries[0])
		})
	}
	if err == nil && !isFound {
		err = reader.VisitHistory(ctx, clusterID, txn.HistoryRequest{MinVersion: math.MaxUint64}, func(page *txn.HistoryResponse) error {
			return &exitError{code: exitNotFound, cause: fmt.Errorf("the archive has no changes of transaction %s; %s",
				h.id, describeArchiveEnd(page))}
		})
	}
	return err
}

// printResult goes on past versions that the archive has lost or has not reached, and then returns an error that
// names them.
func (h *historyCommand) printResult(ctx context.Context, source historySource) error {
	if h.scan != nil {
		return h.printRows(ctx, source)
	}
	var missing error
	count, isFirst := uint(0), true
	isEndMissing, err := h.visitCurrentPages(ctx, source, func(page *txn.HistoryResponse) error {
		if isFirst && page.StartVersion >= max(h.request.MinVersion, 1) && page.StartTime > h.request.Since {
			fmt.Fprintf(h.stderr, "the archived log begins after %s\n", archive.Position{Version: page.StartVersion, Time: page.StartTime})
		}
		for index := range page.Entries {
			if err := h.printEntry(&page.Entries[index]); err != nil {
				return err
			} else if count++; count == h.limit {
				return errLimitReached
			}
		}
		if isFirst = false; page.LastMissingVersion != 0 {
			missing = errors.Join(missing, archive.NewGapError(page.FirstMissingVersion, page.LastMissingVersion))
		}
		return nil
	})
	if errors.Is(err, errLimitReached) {
		// With the oldest first, the versions after the archive's end would not have been printed.
		err, isEndMissing = nil, isEndMissing && h.isNewestFirst
	}
	if isEndMissing {
		missing = errors.Join(missing, errPeriodAfterArchive)
	}
	return errors.Join(err, missing)
}

func (h *historyCommand) printRows(ctx context.Context, source historySource) error {
	for count := uint(0); ; {
		page, err := source.scanAsOf(ctx, *h.scan)
		if err != nil {
			return err
		}
		for _, item := range page.Entries {
			if err := printResult(h.output, h.client.isJSON, newItemJSON(item), formatItem(item)); err != nil {
				return err
			} else if count++; count == h.limit {
				return nil
			}
		}
		if h.scan.ContinueKey = page.ContinueKey; len(page.ContinueKey) == 0 {
			return nil
		}
	}
}

// printEntry prints entry as printEvent does, with its other keys and whether it lacks previous values.
func (h *historyCommand) printEntry(entry *txn.HistoryEntry) error {
	isIncomplete := h.hasPrevious && slices.ContainsFunc(entry.Changes, func(change txn.Change) bool { return change.Previous == nil })
	for index := range entry.Changes {
		if entry.Changes[index].Kind == txn.MutationDeleteRange {
			entry.Changes[index].Previous = nil
		}
	}
	var text strings.Builder
	if h.client.isJSON {
		object := newEventJSON(&entry.Event)
		var others []jsonObject
		for _, key := range entry.OtherKeys {
			others = append(others, jsonObject{}.setBytes("key", key))
		}
		for _, other := range entry.OtherRanges {
			others = append(others, jsonObject{}.setBytes("start", other.Start).setBytes("end", other.End))
		}
		if others != nil {
			object["others"] = others
		}
		if isIncomplete {
			object["previous_incomplete"] = true
		}
		text.WriteString(formatJSON(object))
	} else {
		text.WriteString(formatEvent(&entry.Event))
		for _, key := range entry.OtherKeys {
			text.WriteString("\n  other-key\t" + formatBytes(key))
		}
		for _, other := range entry.OtherRanges {
			text.WriteString("\n  other-range\t" + formatBytes(other.Start) + "\t" + formatBytes(other.End))
		}
		if isIncomplete {
			text.WriteString("\n  some previous values are unknown")
		}
	}
	_, err := fmt.Fprintln(h.output, text.String())
	return err
}
