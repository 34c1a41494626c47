package engine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

func TestOutcomePagesAdvanceWithoutSelectedOutcome(t *testing.T) {
	e := openEngine(t, Options{MemoryBytes: 64 << 20})
	changes := makeSoakBatch(e, 2*maxSkippedOutcomes)
	slices.SortFunc(changes.Outcomes, func(a, b txn.Record) int { return bytes.Compare(a, b) })
	require.NoError(t, e.Apply(t.Context(), changes, nil))
	// Outcomes are not cached after a restart.
	e = reopenEngine(t, e)
	expected := [][]byte{changes.Outcomes[2*maxSkippedOutcomes-1], changes.Outcomes[2*maxSkippedOutcomes]}
	isSelected := func(id []byte) bool { return txn.ID(id) == txn.ID(expected[0]) || txn.ID(id) == txn.ID(expected[1]) }
	reader := e.NewOutcomeReader(txn.Range{}, isSelected, PageOptions{MaxBytes: 1 << 20, IsPacked: true})

	page, err := reader.ReadPage()
	require.NoError(t, err)
	require.Empty(t, page.Outcomes)
	require.Equal(t, []byte(changes.Outcomes[maxSkippedOutcomes][:idBytes]), page.ResumeKey)
	var actual [][]byte
	for !page.Last {
		page, err = reader.ReadPage()
		require.NoError(t, err)
		actual = slices.Concat(actual, page.Outcomes)
	}
	require.Equal(t, expected, actual)
}
