package archive

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/txn"
)

// The retention and the indexer get each listing at once, so segments can be deleted before the start of the index advances.
func TestKnownIssueHistoryReportsExpiredVersionsAsMissing(t *testing.T) {
	t.Parallel()
	a := archiveTwoBases(t)
	require.NoError(t, BuildIndex(t.Context(), a.objects, false, io.Discard))
	readHistory := func() error {
		_, err := readAllEntries(t, a.objects, txn.HistoryRequest{})
		return err
	}
	require.NoError(t, readHistory())
	require.NoError(t, a.expireOlderBases())
	symptom := readHistory()
	if symptom != nil {
		require.ErrorContains(t, symptom, "lacks version")
	}
	require.NoError(t, BuildIndex(t.Context(), a.objects, false, io.Discard))
	require.NoError(t, readHistory())
	knownissue.ExpectFailure(t, "history-reports-expired-versions", symptom)
}
