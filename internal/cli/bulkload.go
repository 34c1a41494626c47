package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bench"
	"github.com/seqkv/seqkv/internal/bulk"
	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
)

// defaultMinBulkBytes is the size from which rows are worth the seconds that a bulk load waits for snapshots to expire.
const defaultMinBulkBytes = 512 << 20

// addMinBulkSizeFlag makes the flag set *byteCount.
func addMinBulkSizeFlag(command *cobra.Command, byteCount *int64) {
	*byteCount = defaultMinBulkBytes
	command.Flags().Var((*byteSize)(byteCount), "min-bulk-size", "size from which rows bypass the log and the stores' memory")
}

// bulkImportFlags is the flags that only 'seqkv import --bulk' has.
type bulkImportFlags struct {
	*storeClientFlags
	isEnabled, allowsFeeds bool
	part                   bench.Part
}

func addBulkImportFlags(command *cobra.Command, connection *clientFlags) *bulkImportFlags {
	flags := command.Flags()
	f := &bulkImportFlags{storeClientFlags: addStoreAddressFlag(flags, connection), part: bench.Whole}
	flags.BoolVar(&f.isEnabled, "bulk", false, "send a sorted file straight to the stores, into an empty key range")
	flags.Var(&f.part, "part", "with --bulk: send only share I of N of the file, with one process per share")
	addInterruptFeedsFlag(command, &f.allowsFeeds)
	command.MarkFlagsMutuallyExclusive("bulk", "skip-lines")
	return f
}

func addInterruptFeedsFlag(command *cobra.Command, allowsFeeds *bool) {
	command.Flags().BoolVar(allowsFeeds, "interrupt-feeds", false,
		"in a bulk load: end the watches of its range, and leave a gap in the archive until its next base")
}

// checkUnused returns an error if command, which lacks --bulk, has a flag that needs it.
func (f *bulkImportFlags) checkUnused(command *cobra.Command) error {
	for _, name := range []string{"part", "interrupt-feeds", "stores"} {
		if command.Flags().Changed(name) {
			return newUsageError("--%s requires --bulk", name)
		}
	}
	return nil
}

// openUnreadSection returns input from its offset on. Standard input may be a file whose start another program has read.
func openUnreadSection(input io.Reader) (*io.SectionReader, error) {
	if file, isFile := input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			offset, err := file.Seek(0, io.SeekCurrent)
			return io.NewSectionReader(file, offset, max(info.Size()-offset, 0)), err
		}
	}
	return nil, newUsageError("--bulk requires a regular file, because it reads the input more than once")
}

// runImport loads input, or with isVerifyOnly only checks it.
func (f *bulkImportFlags) runImport(command *cobra.Command, input io.Reader, concurrency int, isVerifyOnly bool) error {
	file, err := openUnreadSection(input)
	if err != nil {
		return err
	}
	ctx, options := command.Context(), bulkload.Options{
		Concurrency: concurrency, Part: f.part.ConvertToBulk(), AllowsFeeds: f.allowsFeeds,
		Progress: command.ErrOrStderr(), Description: "import",
	}
	load := func(sorted *bulk.SortedFile) (bulkload.Result, error) {
		return bulkload.Result{}, verifySortedFile(ctx, sorted)
	}
	if !isVerifyOnly {
		// An unsuitable cluster is reported before the file is read.
		cluster, err := f.openClient(command)
		if err != nil {
			return err
		}
		defer cluster.Close()
		if status, err := cluster.GetStatus(ctx); err != nil {
			return err
		} else if err := bulkload.CheckSupport(status); err != nil {
			return fmt.Errorf("%w; import without --bulk", err)
		}
		load = func(sorted *bulk.SortedFile) (bulkload.Result, error) {
			result, err := bulkload.Run(ctx, cluster, &sorted.Source, options)
			if _, isInputError := errors.AsType[*bulk.InputError](err); isInputError {
				_, abandonErr := bulkload.Abandon(ctx, cluster, sorted.Fingerprint)
				return result, errors.Join(err, abandonErr)
			}
			return result, err
		}
	}
	advance, finish := progress.Start(options.Progress, "index", file.Size(), progress.Bytes)
	sorted, err := bulk.IndexSortedFile(ctx, file, file.Size(), advance)
	finish()
	var result bulkload.Result
	if err == nil && sorted.KeyCount > 0 {
		result, err = load(sorted)
	}
	if _, isInputError := errors.AsType[*bulk.InputError](err); isInputError {
		return newUsageError("%w\nNo key was imported", err)
	} else if err != nil {
		return err
	}
	return f.printImport(command.OutOrStdout(), sorted.KeyCount, result, isVerifyOnly)
}

func (f *bulkImportFlags) printImport(output io.Writer, keyCount int64, result bulkload.Result, isVerifyOnly bool) error {
	object := jsonObject{"key_count": keyCount}
	text := fmt.Sprintf("imported %d keys", keyCount)
	switch {
	case isVerifyOnly:
		text = fmt.Sprintf("verified %d keys", keyCount)
	case result.WasActive:
		text, object["version"] = fmt.Sprintf("the file was imported already, at version %d", result.Version), result.Version
		object["was_imported"] = true
	case result.Version != 0:
		text, object["version"] = fmt.Sprintf("%s at version %d", text, result.Version), result.Version
	case keyCount > 0:
		text, object["is_pending"] = f.part.DescribePending(), true
	}
	return printResult(output, f.isJSON, object, text)
}

// verifySortedFile parses every line of file.
func verifySortedFile(ctx context.Context, file *bulk.SortedFile) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range file.Cells {
		group.Go(func() error { return file.ReadCells(ctx, index, index+1, func(*pb.Row) error { return nil }) })
	}
	return group.Wait()
}

func (c *clusterCommand) newAbandonLoadCommand() *cobra.Command {
	return &cobra.Command{
		Use: "abandon-load", Short: "End an unfinished bulk load, delete its rows and release its key range",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := c.openClient(command)
			if err != nil {
				return err
			}
			defer cluster.Close()
			load, err := bulkload.Abandon(command.Context(), cluster, nil)
			if err != nil {
				return err
			} else if load == nil {
				return errors.New("the cluster has no unfinished bulk load")
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "abandoned the load from %.64q to %.64q\n", load.Start, load.End)
			return err
		},
	}
}
