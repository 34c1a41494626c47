//go:build unix

package test

import (
	"context"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

// TestBackupUnderLoad records the restored keys as a scan of the source cluster that ran during
// the backup. The checker then verifies that they are one fresh snapshot.
func TestBackupUnderLoad(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{
		{"three", "sharded"}, {"sharded", "three"}, {"postgres", "postgres"}, {"three", "postgres"},
		{"postgres", "three"},
	} {
		sourceLayout, targetLayout := pair[0], pair[1]
		t.Run(sourceLayout+" to "+targetLayout, func(t *testing.T) {
			t.Parallel()
			source, _ := layouts[sourceLayout](t)
			stop := startWorkload(t, source.Clients, 1)
			time.Sleep(2 * time.Second)
			path := filepath.Join(source.GetDirectory(), "backup")
			backup := history.Operation{
				Method: history.MethodScan, Node: "backup", Scan: &history.Scan{Limit: seqkv.MaxScanRows},
				Start: source.Recorder.Now(),
			}
			output, err := source.RunCommand(t.Context(), "backup", "--json", "--output", path, "--stores",
				strings.Join(source.StoreAddresses, ","))
			require.NoError(t, err)
			backup.End = source.Recorder.Now()
			var summary struct{ Version json.Number }
			require.NoError(t, json.Unmarshal(output, &summary))
			version, err := summary.Version.Int64()
			require.NoError(t, err)
			time.Sleep(500 * time.Millisecond)
			stop()

			target, _ := layouts[targetLayout](t)
			restoreStart := time.Now()
			_, err = target.RunCommand(t.Context(), "restore", "--input", path, "--stores",
				strings.Join(target.StoreAddresses, ","))
			require.NoError(t, err)
			restored := callUntilAnswered(t, func(ctx context.Context) history.Operation {
				return target.Clients[0].Scan(ctx, *backup.Scan, nil)
			})
			require.NotNil(t, restored.Snapshot, restored.ErrorText)
			require.False(t, restored.Snapshot.More)
			backup.Snapshot = &history.Snapshot{Version: uint64(version), Items: restored.Snapshot.Items}
			source.Recorder.Add(backup)
			checkHistory(t, source, faultFree)

			checkRestoredOutcomes(t, source, target, backup, restoreStart)
			lastVersion := read(t, source.Clients[0], "key").Version
			require.Greater(t, lastVersion, backup.Snapshot.Version, "the load ended before the backup")
			require.Greater(t, commit(t, target.Clients[1], newPut("key", "")).Version, lastVersion)
			sourceStatus, err := source.GetStatus(t.Context())
			require.NoError(t, err)
			targetStatus, err := target.GetStatus(t.Context())
			require.NoError(t, err)
			require.NotEqual(t, sourceStatus.ClusterId, targetStatus.ClusterId)
		})
	}
}

// checkRestoredOutcomes requires target to have each outcome that precedes the backup. A later
// commit must be expired, or be undecided if its ID is dated after the restore.
func checkRestoredOutcomes(
	t *testing.T,
	source, target *harness.Cluster,
	backup history.Operation,
	restoreStart time.Time,
) {
	isChecked := make(map[string]bool)
	for _, operation := range source.Recorder.GetOperations() {
		expected := operation.Outcome
		if expected == nil || isChecked[expected.ID] {
			continue
		}
		isChecked[expected.ID] = true
		id, err := seqkv.ParseID(expected.ID)
		require.NoError(t, err)
		lookup := callUntilAnswered(t, func(ctx context.Context) history.Operation {
			return target.Clients[3].LookupOutcome(ctx, expected.ID)
		})
		isCommitted := expected.Status == history.Committed
		switch {
		case operation.End < backup.Start || (isCommitted && expected.Version <= backup.Snapshot.Version):
			require.Equal(t, expected, lookup.Outcome, lookup.ErrorText)
		case !isCommitted && lookup.Outcome != nil:
			require.Equal(t, expected, lookup.Outcome)
		case id.Time() < restoreStart.UnixMicro():
			_, err := target.Clients[3].DB.GetOutcome(t.Context(), id)
			require.ErrorIs(t, err, seqkv.ErrIDExpired, "%+v", expected)
		default:
			require.Nil(t, lookup.Outcome)
		}
	}
}
