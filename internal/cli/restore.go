package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/bench"
	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
)

// maxRestoreClockOffset is also the offset above which the status warns of a store's clock.
const maxRestoreClockOffset = 30 * time.Second

// getRestoreFoldBytes returns the size of each of the two buffers in which a restore merges the changes of a key.
func getRestoreFoldBytes() int {
	const minBytes, maxBytes, memoryDivisor = 64 << 20, 4 << 30, 16
	memoryBytes := cmp.Or(platform.GetMemoryBytes(), fallbackMemoryBytes)
	return int(min(max(memoryBytes/memoryDivisor, minBytes), maxBytes, math.MaxInt))
}

func init() { registerCommand(newRestoreCommand) }

// restoreSource is a backup or a state of an archive that has been checked.
type restoreSource struct {
	clusterID   string
	result      jsonObject
	description string
	restore     func(store.Log, *archive.BulkTarget) (uint64, error)
}

func newRestoreCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore (--input FILE | --from DIRECTORY_OR_URL)",
		Short: "Restore a backup, or a version in an archive, into a new cluster",
		Long: `Check a backup or an archive, and then write it into a new cluster that has no commits. The cluster serves
nothing until the restore is complete. Its versions continue above any that the old cluster issued.`,
		GroupID: groupOperate,
		Args:    cobra.MaximumNArgs(1),
	}
	storeFlags, from, flags := app.addStoreClientFlags(command), addLocationFlags(command, "from"), command.Flags()
	path := flags.StringP("input", "i", "", "file that 'seqkv backup' wrote, or - for standard input; or the argument")
	isVerifyOnly := flags.Bool("verify-only", false, "check the backup or archive and contact no cluster")
	untilVersion := flags.Uint64("until-version", 0, "with --from: the last version to restore (default: all)")
	untilTime := flags.String("until-time", "", "with --from: restore the commits through this time (RFC 3339)")
	isLocalClockIgnored := flags.Bool("ignore-local-clock", false, "do not compare the new cluster's time with this machine's")
	part := bench.Whole
	flags.Var(&part, "part", "restore only share I of N, with one process per share, all at the same time")
	var minBulkBytes int64
	addMinBulkSizeFlag(command, &minBulkBytes)
	command.MarkFlagsMutuallyExclusive("until-version", "until-time")
	command.MarkFlagsMutuallyExclusive("part", "verify-only")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var point archive.RestorePoint
		if flags.Changed("until-version") {
			point.Version = untilVersion
		} else if flags.Changed("until-time") {
			point.Time = new(time.Time)
			if *point.Time, err = parseTimeFlag("until-time", *untilTime); err != nil {
				return err
			}
		}
		if *path != "" {
			arguments = append(arguments, *path)
		}
		var verify func() (*restoreSource, error)
		switch {
		case from.location != "" && len(arguments) == 0:
			objects, err := from.openStore()
			if err != nil {
				return err
			}
			if !*isVerifyOnly {
				release, err := archive.SuspendRetention(command.Context(), objects)
				if err != nil {
					return fmt.Errorf("%s: %w", from.location, err)
				}
				defer release()
			}
			verify = func() (*restoreSource, error) {
				return verifyArchive(command, objects, from.location, point, part.ConvertToBulk(), *isVerifyOnly)
			}
		case from.location != "" || len(arguments) != 1:
			return newUsageError("expected one backup file, as --input or as the argument, or else --from")
		case point != archive.RestorePoint{}:
			return newUsageError("--until-version and --until-time require --from")
		default:
			input := command.InOrStdin()
			if arguments[0] != "-" {
				file, err := os.Open(arguments[0])
				if err != nil {
					return newUsageError("%w", err)
				}
				defer file.Close()
				input = file
			}
			verify = func() (*restoreSource, error) { return verifyBackup(command, input, arguments[0], *isVerifyOnly) }
		}
		var target *client.Client
		// A wrong address is reported before the check, which reads everything.
		if !*isVerifyOnly {
			if target, err = storeFlags.openClient(command); err != nil {
				return err
			}
			defer target.Close()
			if err := checkRestoreClock(time.UnixMicro(target.Now()), app.WallClock()); err != nil && !*isLocalClockIgnored {
				return err
			}
		}
		source, err := verify()
		if err != nil {
			return err
		}
		text := "verified " + source.description
		if !*isVerifyOnly {
			version, err := restoreInto(command, source, archive.BulkTarget{Cluster: target, MinBytes: minBulkBytes, Part: part.ConvertToBulk()})
			if err != nil {
				return err
			} else if part.Number > 1 {
				text = fmt.Sprintf("stored part %s of %s\npart 1 completes the restore", &part, source.description)
			} else {
				source.result["restored_version"] = version
				text = fmt.Sprintf("restored %s\nthe next commit gets version %d", source.description, version+1)
			}
		}
		return printResult(command.OutOrStdout(), storeFlags.isJSON, source.result, text)
	}
	return command
}

// checkRestoreClock compares two clocks, because the versions, deadlines and expired IDs of a restored cluster all depend
// on clusterTime, and nothing in the restored data bounds it.
func checkRestoreClock(clusterTime, localTime time.Time) error {
	if clusterTime.Sub(localTime).Abs() <= maxRestoreClockOffset {
		return nil
	}
	return fmt.Errorf("the new cluster's time is %s and this machine's is %s, limit of their difference is %s; correct the "+
		"clocks, and start a new cluster if its time is the wrong one, or else add --ignore-local-clock",
		clusterTime.UTC().Format(time.RFC3339), localTime.UTC().Format(time.RFC3339), maxRestoreClockOffset)
}

func restoreInto(command *cobra.Command, source *restoreSource, target archive.BulkTarget) (uint64, error) {
	status, err := target.Cluster.GetStatus(command.Context())
	if err != nil {
		return 0, err
	}
	if status.ClusterId == source.clusterID {
		return 0, errors.New("the data was taken from this cluster; restore requires a new cluster")
	}
	clusterLog := target.Cluster.OpenLog()
	defer clusterLog.Close()
	log := bulkload.NewRestoreLog(command.Context(), clusterLog, target.Cluster.GetEndpoint(), status, command.ErrOrStderr())
	if err := bulkload.CheckSupport(status); err != nil && target.Part.Count > 1 {
		return 0, fmt.Errorf("--part: %w", err)
	} else if err != nil {
		return source.restore(log, nil)
	}
	target.StoreAddresses = bulkload.GetStoreAddresses(status)
	return source.restore(log, &target)
}

func verifyArchive(
	command *cobra.Command, objects objectstore.Store, location string, point archive.RestorePoint, part bulkload.Part,
	isVerifyOnly bool,
) (*restoreSource, error) {
	plan, err := archive.PlanRestoreOfPart(command.Context(), objects, point, part, command.ErrOrStderr())
	if err == nil && isVerifyOnly && point == (archive.RestorePoint{}) {
		err = plan.VerifyEarlierVersions(command.Context(), command.ErrOrStderr())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	return &restoreSource{
		clusterID: plan.ClusterID,
		result: jsonObject{
			"cluster_id": plan.ClusterID, "version": plan.Target.Version,
			"time": time.UnixMicro(plan.Target.Time).UTC(),
		},
		description: fmt.Sprintf("archive of cluster %s at %s", formatBytes([]byte(plan.ClusterID)), plan.Target),
		restore: func(log store.Log, target *archive.BulkTarget) (uint64, error) {
			plan.Bulk = target
			return plan.Restore(command.Context(), log, getRestoreFoldBytes(), command.ErrOrStderr())
		},
	}, nil
}

// verifyBackup checks input. A pipe can be read only once, so it is checked while it is restored.
func verifyBackup(command *cobra.Command, input io.Reader, path string, isVerifyOnly bool) (*restoreSource, error) {
	ctx, progressOutput, source := command.Context(), command.ErrOrStderr(), &restoreSource{}
	describe := func(summary archive.Summary) {
		source.clusterID, source.result, source.description = summary.ClusterID, newBackupJSON(summary),
			formatBackup(summary)
	}
	var offset, byteCount int64
	file, isFile := input.(*os.File)
	if isFile {
		info, err := file.Stat()
		if err != nil || info.IsDir() {
			return nil, newUsageError("%q is not a backup file; use --from for an archive", path)
		}
		// Standard input may be a file whose start another program has read.
		offset, err = file.Seek(0, io.SeekCurrent)
		isFile, byteCount = err == nil && info.Mode().IsRegular(), info.Size()-offset
	}
	if !isFile && !isVerifyOnly {
		source.restore = func(log store.Log, target *archive.BulkTarget) (uint64, error) {
			if target != nil && target.Part.Count > 1 {
				return 0, newUsageError("--part requires a regular file, but %q is none", path)
			}
			summary, version, err := archive.RestoreStream(ctx, log, input, progressOutput)
			describe(summary)
			return version, err
		}
		return source, nil
	}
	if !isFile {
		summary, err := archive.Verify(ctx, input, byteCount, progressOutput)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		describe(summary)
		return source, nil
	}
	debug.SetGCPercent(bulkGCPercent)
	backup, err := archive.OpenBackupFile(ctx, io.NewSectionReader(file, offset, byteCount), progressOutput)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	describe(backup.Summary)
	source.restore = func(log store.Log, target *archive.BulkTarget) (uint64, error) {
		return backup.Restore(ctx, log, target, progressOutput)
	}
	return source, nil
}
