package archive

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

// addEvents appends segments until the archive has count further commits, or a few more.
func (m *modelArchive) addEvents(count int, drawChanges func() []txn.Change) {
	for expectedCount := len(m.events) + count; len(m.events) < expectedCount; {
		m.addSegment(1, 1, true, drawChanges)
	}
}

// A query includes the segments after an old index, and omits those after a recent one.
func TestNextPageSkipsNothingAfterTheIndexHasAdvanced(t *testing.T) {
	t.Parallel()
	m := newModelArchive(t, openDirectory(t), 1)
	putCounter := func() []txn.Change { return []txn.Change{{Kind: txn.MutationPut, Key: []byte("counter")}} }
	// The index then counts as recent, however long this test takes.
	m.end.Time = time.Now().Add(time.Hour).UnixMicro()
	m.addEvents(5, putCounter)
	m.indexEachSegment()
	m.addEvents(5, putCounter)

	reader := NewReader(m.objects)
	for _, isOldestFirst := range []bool{false, true} {
		request := txn.HistoryRequest{Prefix: []byte("counter"), Limit: 1, ContinueVersion: m.end.Version - 1, OldestFirst: isOldestFirst}
		page, err := reader.ReadHistory(t.Context(), modelClusterID, request)
		require.NoError(t, err)
		require.Len(t, page.Entries, 1)
		require.Equal(t, request.ContinueVersion, page.Entries[0].Version)
	}
	_, err := reader.ReadHistory(t.Context(), modelClusterID, txn.HistoryRequest{ContinueVersion: m.end.Version + 1})
	require.ErrorIs(t, err, txn.ErrUnavailable, "the previous page is from an archive that is ahead")
}

func TestRemovedKeysStayWithinTheLimitOfAResponse(t *testing.T) {
	t.Parallel()
	const rangeCount, keyCount = 6, 900
	m := newModelArchive(t, openDirectory(t), 1)
	var deletes []txn.Change
	for rangeIndex := range rangeCount {
		prefix := fmt.Sprintf("long/%d/", rangeIndex)
		m.addEvents(1, func() (changes []txn.Change) {
			for index := range keyCount {
				changes = append(changes, txn.Change{Kind: txn.MutationPut, Key: fmt.Appendf(nil, "%s%01000d", prefix, index)})
			}
			return changes
		})
		keyRange := txn.PrefixRange([]byte(prefix))
		deletes = append(deletes, txn.Change{Kind: txn.MutationDelete, Key: []byte(prefix)},
			txn.Change{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End})
	}
	m.addEvents(1, func() []txn.Change { return deletes })
	m.indexEachSegment()

	page, err := NewReader(m.objects).ReadHistory(t.Context(), modelClusterID, txn.HistoryRequest{Prefix: []byte("long/"), Limit: 1})
	require.NoError(t, err)
	require.LessOrEqual(t, page.Entries[0].GetSize(), usualResponseBytes)
	var ranges []string
	deleteCount := 0
	for _, change := range page.Entries[0].Changes {
		if deleteCount++; change.Kind == txn.MutationDeleteRange {
			ranges, deleteCount = append(ranges, fmt.Sprint(deleteCount-1, " ", change.Previous != nil)), 0
		}
	}
	require.Equal(t, []string{"901 true", "901 true", "901 true", "1 false", "1 false", "1 false"}, ranges)
}

func TestLowestSinceSelectsEveryCommit(t *testing.T) {
	t.Parallel()
	m := newModelArchive(t, openDirectory(t), 1)
	m.addEvents(3, m.drawChanges)
	entries, err := readAllEntries(t, m.objects, txn.HistoryRequest{Since: math.MinInt64})
	require.NoError(t, err)
	require.Len(t, entries, len(m.events))
}

// The first base of a cluster without a batch has no time.
func TestScanAwaitsTheFirstCommitOfANewCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := &modelArchive{repository: &repository{objects: openDirectory(t), clusterID: modelClusterID}, t: t}
		require.NoError(t, m.claimDestination(t.Context()))
		m.addBase(false)
		startTime := time.Now()
		_, err := NewReader(m.objects).ScanAsOf(t.Context(), modelClusterID, txn.ScanAsOfRequest{Version: 1, HasVersion: true})
		require.ErrorIs(t, err, txn.ErrSnapshotUnknown)
		require.GreaterOrEqual(t, time.Since(startTime), maxArchiveWait)
	})
}
