package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
)

// scanBufferBytes spreads the cost of an interruptible write over many rows.
const scanBufferBytes = 256 << 10

func init() {
	registerCommand(newGetCommand)
	registerCommand(newScanCommand)
}

func newGetCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key",
		Long: "Print the value of a key. A value that is not printable text is quoted. Exits with 3 if " +
			"the key is absent.",
		Example: "  seqkv get player/bob/gold",
		GroupID: groupData,
		Args:    cobra.ExactArgs(1),
	}
	client := app.addClientFlags(command).addLagFlags(command)
	isRaw := command.Flags().Bool("raw", false, "write exactly the bytes of the value, without quoting or a newline")
	command.MarkFlagsMutuallyExclusive("raw", "json")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return client.runSession(command, func(ctx context.Context, s *session) error {
			response, err := s.db.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{[]byte(arguments[0])}})
			if err != nil {
				return err
			}
			item := response.Entries[0]
			if *isRaw {
				_, err = s.stdout.Write(item.Value)
			} else if item.Exists || s.isJSON {
				object := newItemJSON(item)
				object["read_version"] = response.ReadVersion
				err = printResult(s.stdout, s.isJSON, object, formatBytes(item.Value))
			}
			if err == nil && !item.Exists {
				return &exitError{code: exitNotFound, cause: fmt.Errorf("key %q is absent", item.Key)}
			}
			return err
		})
	}
	return command
}

func newScanCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "scan [PREFIX]",
		Short:   "Print the keys and values of a prefix or a range",
		Long:    "Print the keys and values of a prefix or a range from one snapshot, one tab-separated pair per line.",
		Example: "  seqkv scan player/alice/\n  seqkv scan --start match/100 --end match/200 --reverse --limit 10",
		GroupID: groupData,
		Args:    cobra.MaximumNArgs(1),
	}
	client := app.addClientFlags(command).addLagFlags(command)
	flags := command.Flags()
	prefix := flags.String("prefix", "", "the same as the argument PREFIX")
	start := flags.String("start", "", "first key")
	end := flags.String("end", "", "key after the last one")
	limit := flags.Uint("limit", 0, "maximum row count; 0 prints all")
	reverse := flags.Bool("reverse", false, "print in descending key order")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := seqkv.ScanRequest{
			Prefix: []byte(*prefix), Start: []byte(*start), End: []byte(*end), Reverse: *reverse,
		}
		if len(arguments) > 0 {
			if isOnCommandLine(flags, "prefix") {
				return newUsageError("expected either the argument PREFIX or --prefix")
			}
			request.Prefix = []byte(arguments[0])
		}
		keyRange, err := request.GetRange()
		if err != nil {
			return err
		}
		request.Prefix, request.Start, request.End = nil, keyRange.Start, keyRange.End
		return client.runInterruptibleSession(command, func(ctx context.Context, s *session) error {
			return s.printScan(ctx, request, int(min(*limit, math.MaxInt)))
		})
	}
	return command
}

// formatScanFlags returns the flags, quoted for a POSIX shell, that scan the range of request. A
// limit below 1 means all rows.
func formatScanFlags(request seqkv.ScanRequest, limit int) string {
	flags := []string{"--quoted", "--start", formatBytes(request.Start), "--end", formatBytes(request.End)}
	if request.Reverse {
		flags = append(flags, "--reverse")
	}
	if limit > 0 {
		flags = append(flags, "--limit", strconv.Itoa(limit))
	}
	return quoteCommand(flags)
}

// printScan prints up to limit rows, or all for 0, page by page.
func (s *session) printScan(ctx context.Context, request seqkv.ScanRequest, limit int) error {
	output := bufio.NewWriterSize(s.stdout, scanBufferBytes)
	defer output.Flush()
	rowCount, hasMore := 0, false
	err := s.scanPages(ctx, request, limit, func(page *seqkv.ScanResponse) error {
		if s.isJSON && rowCount == 0 {
			fmt.Fprintf(output, `{"read_version":%d,"entries":[`, page.ReadVersion)
		}
		for _, item := range page.Entries {
			switch {
			case !s.isJSON:
				fmt.Fprintln(output, formatItem(item))
			case rowCount == 0:
				fmt.Fprint(output, formatJSON(newItemJSON(item)))
			default:
				fmt.Fprint(output, ",\n", formatJSON(newItemJSON(item)))
			}
			rowCount++
		}
		hasMore = page.More
		return output.Flush()
	})
	if err == nil && s.isJSON {
		fmt.Fprintf(output, "],\"more\":%t}\n", hasMore)
	}
	return cmp.Or(err, output.Flush())
}
