package seqkv_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/seqkvtest"
)

// Each size takes another lane, or is split in the log.
func TestEverySizeClassIsWrittenAndReadWhole(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		const valueBytes = 10_000
		for _, rowCount := range []int{3, 4, 50, 60, 400} {
			prefix, content := fmt.Appendf(nil, "%03d/", rowCount), make([]byte, rowCount*valueBytes)
			_, _ = rand.Read(content)
			expected := slices.Collect(slices.Chunk(content, valueBytes))
			var keys [][]byte
			for index := range expected {
				keys = append(keys, fmt.Appendf(slices.Clone(prefix), "%03d", index))
			}
			_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
				for index, key := range keys {
					tx.Put(key, expected[index])
				}
				return nil
			})
			require.NoError(t, err)

			read, err := other.Read(t.Context(), seqkv.ReadRequest{Keys: keys})
			require.NoError(t, err)
			page, err := db.Scan(t.Context(), seqkv.ScanRequest{Prefix: prefix})
			require.NoError(t, err)
			require.False(t, page.More)
			for _, items := range [][]seqkv.Item{read.Entries, page.Entries} {
				isEqual := func(item seqkv.Item, value []byte) bool { return slices.Equal(item.Value, value) }
				require.True(t, slices.EqualFunc(items, expected, isEqual), "%d rows differ", rowCount)
			}
		}
	})
}

func TestLargeOutcomeIsLookedUpInTheLargeLane(t *testing.T) {
	getLargeReadCount := func() (count uint64) {
		families, err := metrics.Registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			for _, metric := range family.Metric {
				if len(metric.Label) == 1 && metric.Label[0].GetValue() == "large_read" {
					count += metric.Histogram.GetSampleCount()
				}
			}
		}
		return count
	}
	db := seqkvtest.StartCluster(t).DB
	condition := seqkv.Condition{Kind: seqkv.ConditionExists, Key: make([]byte, 100)}
	expected, err := db.Commit(t.Context(),
		&seqkv.Transaction{ID: db.NewID(), Conditions: slices.Repeat([]seqkv.Condition{condition}, 1000)})
	require.NoError(t, err)
	initialCount := getLargeReadCount()
	actual, err := db.LookupOutcome(t.Context(), expected.ID)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Eventually(t, func() bool { return getLargeReadCount() > initialCount }, 10*time.Second, time.Millisecond)
}
