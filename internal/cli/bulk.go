package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bulk"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/textfile"
)

const (
	defaultImportConcurrency = 16
	maxBulkConcurrency       = 256
	// importGCPercent trades some hundred MB for the CPU of collecting short-lived lines.
	importGCPercent = 400
	// entryOverheadBytes is the usual size of a line without its key and value.
	entryOverheadBytes = 48
)

func init() {
	registerCommand(newImportCommand)
	registerCommand(newExportCommand)
}

func checkConcurrency(concurrency int) error {
	if concurrency < 1 || concurrency > maxBulkConcurrency {
		return newUsageError("--concurrency is %d, expected 1 to %d", concurrency, maxBulkConcurrency)
	}
	return nil
}

func newImportCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Put the keys of a file with one JSON object per line",
		Long: `Put the keys of FILE or standard input, in many transactions. Each line is a JSON object with
"key" or "key_base64", "value" or "value_base64", and optionally "expire_time". Existing keys are overwritten,
and of lines with the same key the last wins. A line whose expire_time has passed is skipped. The import
stops before the first invalid line.

With --bulk, the keys bypass the log and all become visible at one version. They must ascend, and the cluster
must have no key between the first and the last. The same command resumes an interrupted import.`,
		Example: `  echo '{"key":"player/bob/gold","value":"100"}' | seqkv import` + "\n  seqkv import players.jsonl",
		GroupID: groupData,
		Args:    cobra.MaximumNArgs(1),
	}
	client, flags := app.addClientFlags(command), command.Flags()
	var options bulk.ImportOptions
	flags.IntVar(&options.Concurrency, "concurrency", defaultImportConcurrency,
		"transactions of 0.5 MB in flight, or with --bulk runs of 56 MB")
	flags.Int64Var(&options.SkippedLineCount, "skip-lines", 0, "resume after this many lines")
	isVerifyOnly := flags.Bool("verify-only", false, "check the lines and contact no cluster")
	bulkFlags := addBulkImportFlags(command, client)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.SkippedLineCount < 0 {
			return newUsageError("--skip-lines is %d, expected 0 or more", options.SkippedLineCount)
		} else if err := checkConcurrency(options.Concurrency); err != nil {
			return err
		}
		input := command.InOrStdin()
		if len(arguments) > 0 && arguments[0] != "-" {
			file, err := os.Open(arguments[0])
			if err != nil {
				return newUsageError("%w", err)
			}
			defer file.Close()
			input = file
		}
		debug.SetGCPercent(importGCPercent)
		if bulkFlags.isEnabled {
			return bulkFlags.runImport(command, input, options.Concurrency, *isVerifyOnly)
		} else if err := bulkFlags.checkUnused(command); err != nil {
			return err
		}
		if *isVerifyOnly {
			s := &session{stdout: command.OutOrStdout(), stderr: command.ErrOrStderr(), isJSON: client.isJSON}
			return s.importLines(command.Context(), nil, input, options)
		}
		return client.runSession(command, func(ctx context.Context, s *session) error {
			return s.importLines(ctx, bulk.Background{Database: s.db}, input, options)
		})
	}
	return command
}

// importLines only checks the lines if db is nil.
func (s *session) importLines(
	ctx context.Context, db bulk.Database, input io.Reader, options bulk.ImportOptions,
) error {
	verb, advance, finish, reportedCount := "imported", func(int) {}, func() {}, int64(0)
	if db == nil {
		verb = "verified"
	}
	options.OnProgress = func(summary bulk.Summary) {
		if reportedCount == 0 && summary.KeyCount > 0 {
			lineBytes := summary.ByteCount/summary.KeyCount + entryOverheadBytes
			advance, finish = progress.Start(s.stderr, verb, getFileSize(input)/lineBytes, "lines")
		}
		if summary.KeyCount > 0 {
			advance(int(summary.LineCount - reportedCount))
			reportedCount = summary.LineCount
		}
	}
	summary, err := bulk.Import(ctx, db, textfile.NewReader(input), options)
	finish()
	if err != nil && db != nil && summary.LineCount > options.SkippedLineCount {
		err = fmt.Errorf("%w\nThe first %d lines are imported. To continue, add --skip-lines %d",
			err, summary.LineCount, summary.LineCount)
	}
	if _, isInputError := errors.AsType[*bulk.InputError](err); isInputError {
		return newUsageError("%w", err)
	} else if err != nil {
		return err
	}
	result := jsonObject{
		"line_count": summary.LineCount, "key_count": summary.KeyCount, "byte_count": summary.ByteCount,
		"expired_key_count": summary.ExpiredKeyCount,
	}
	text := fmt.Sprintf("%s %d keys, %d bytes", verb, summary.KeyCount, summary.ByteCount)
	if summary.ExpiredKeyCount > 0 {
		text += fmt.Sprintf("; skipped %d keys whose expire_time has passed", summary.ExpiredKeyCount)
	}
	return printResult(s.stdout, s.isJSON, result, text)
}

// getFileSize returns 0 unless input is a regular file.
func getFileSize(input io.Reader) int64 {
	if file, isFile := input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return info.Size()
		}
	}
	return 0
}

func newExportCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "export [PREFIX]",
		Short: "Write the keys of a prefix or a range, one JSON object per line",
		Long: `Write the keys of a prefix or a range to standard output, in the form that 'seqkv import' reads.
They are from one snapshot. The export fails if that expires, unless --allow-inconsistent is set.`,
		Example: "  seqkv export player/ > players.jsonl",
		GroupID: groupData,
		Args:    cobra.MaximumNArgs(1),
	}
	flags := command.Flags()
	client := app.addConnectionFlags(flags).addLagFlags(command)
	var options bulk.ExportOptions
	flags.IntVar(&options.Concurrency, "concurrency", 1, "scans in flight; only 1 keeps the key order")
	flags.BoolVar(&options.AllowInconsistent, "allow-inconsistent", false,
		"continue at a newer snapshot when one expires, so that a transaction may appear in part")
	isBackground := flags.Bool("background", true, "yield to the requests without background priority")
	start := flags.String("start", "", "first key")
	end := flags.String("end", "", "key after the last one")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		request := seqkv.ScanRequest{Start: []byte(*start), End: []byte(*end)}
		if len(arguments) > 0 {
			request.Prefix = []byte(arguments[0])
		}
		if options.Range, err = request.GetRange(); err != nil {
			return err
		} else if err := checkConcurrency(options.Concurrency); err != nil {
			return err
		}
		debug.SetGCPercent(importGCPercent)
		return client.runInterruptibleSession(command, func(ctx context.Context, s *session) error {
			if *isBackground {
				return s.exportLines(ctx, bulk.Background{Database: s.db}, options)
			}
			return s.exportLines(ctx, s.db, options)
		})
	}
	return command
}

func (s *session) exportLines(ctx context.Context, db bulk.Database, options bulk.ExportOptions) error {
	response, err := bulk.RetryTransient(ctx, func() (*seqkv.ReadResponse, error) {
		return s.db.Read(ctx, seqkv.ReadRequest{})
	})
	if err != nil {
		return err
	}
	options.FormatItem = func(item seqkv.Item) string {
		object := newItemJSON(item)
		if item.ExpireTime != 0 && response.ExpiryClockLag > 0 {
			object["expiry_clock_lag_microseconds"] = response.ExpiryClockLag
		}
		return formatJSON(object)
	}
	advance, finish := progress.Start(s.stderr, "exported", 0, "keys")
	options.OnProgress, options.OpenSnapshot = advance, s.openSnapshot
	summary, err := bulk.Export(ctx, db, s.stdout, options)
	finish()
	if errors.Is(err, seqkv.ErrSnapshotExpired) {
		err = fmt.Errorf("%w\nThe export is incomplete after %d keys. Run it again, take a backup instead, "+
			"or add --allow-inconsistent to continue at newer snapshots", err, summary.KeyCount)
	}
	switch {
	case err != nil && summary.KeyCount > 0 && options.Concurrency == 1:
		rest := seqkv.ScanRequest{Start: slices.Concat(summary.LastKey, []byte{0}), End: options.Range.End}
		return fmt.Errorf("%w\nThe first %d lines are complete. To write the rest, from a newer snapshot, "+
			"run: seqkv export %s", err, summary.KeyCount, formatScanFlags(rest, 0))
	case err != nil:
		return err
	case summary.FirstVersion != summary.LastVersion:
		fmt.Fprintf(s.stderr, "warning: the export is not one snapshot; its keys were read at versions %d to %d\n",
			summary.FirstVersion, summary.LastVersion)
	}
	return nil
}
