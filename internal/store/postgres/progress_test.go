package postgres

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A queue trims its prefix with every commit, so each range delete covers all earlier ones.
func TestNestedRangeDeletesTakeLinearMemory(t *testing.T) {
	const deleteCount, deletesPerBatch = 4000, 10
	formatKey := func(index int) string { return fmt.Sprintf("q/%06d", index) }
	s := newSegment(0, 0)
	for index := range deleteCount {
		s.deleteRange("q/", formatKey(index+1), uint64(1+index/deletesPerBatch))
	}
	require.Less(t, s.byteCount, int64(deleteCount<<10))
	for index := range deleteCount {
		key, sequence := formatKey(index), uint64(1+index/deletesPerBatch)
		_, isDeletedBefore := s.findWrite(key, hashKey(key), sequence-1)
		_, isDeleted := s.findWrite(key, hashKey(key), sequence)
		require.True(t, isDeleted && !isDeletedBefore, "key %s", key)
	}
}

func TestAbandonedFetchesAreDropped(t *testing.T) {
	g := &Gateway{ctx: t.Context(), fetchQueue: make(chan *fetchJob, maxQueuedFetches)}
	abandoned, cancel := context.WithCancel(t.Context())
	cancel()
	for range maxQueuedFetches - 1 {
		_, err := g.fetch(abandoned, &lookup{keys: make([]keyLookup, 10)})
		require.ErrorIs(t, err, context.Canceled)
	}
	expected := &fetchJob{ctx: t.Context(), lookups: []*lookup{{}}}
	g.fetchQueue <- expected
	jobs, lookups := g.takeFetchJobs()
	require.Len(t, jobs, 1)
	require.Same(t, expected, jobs[0])
	require.Equal(t, expected.lookups, lookups)
}
