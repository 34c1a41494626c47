package archive

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// putHistory writes an empty base at start, and segments with batchCounts batches. Each puts a key named after its version.
func putHistory(t *testing.T, r *repository, start Position, batchCounts ...int) {
	base := newManifest(start, 1)
	require.NoError(t, r.putJSON(t.Context(), base.name, base))
	for _, batchCount := range batchCounts {
		s, records := segment{start, start}, []byte(nil)
		for range batchCount {
			version := s.end.Version + 1
			event := &txn.Event{Version: version, Changes: []txn.Change{{Kind: txn.MutationPut, Key: fmt.Append(nil, version)}}}
			batch := &pb.ChangeBatch{
				Sequence: s.end.Sequence + 1, FirstVersion: version, LastVersion: version, Events: [][]byte{txn.AppendEvent(nil, event)},
			}
			var err error
			records, err = appendMessage(records, batch)
			require.NoError(t, err)
			s.end = getPositionAfter(batch)
		}
		require.NoError(t, r.putRecords(t.Context(), s.getName(), records))
		start = s.end
	}
}

func TestSegmentsOfDiscardedHistoryAreNotJoined(t *testing.T) {
	t.Parallel()
	// The discarded history ends inside the new one, or after it.
	for _, discardedCount := range []int{2, 5} {
		a := NewArchiver(disconnectedCluster{}, openDirectory(t), testConfig)
		a.clusterID = "00000000-0000-0000-0000-000000000001"
		require.NoError(t, a.claimDestination(t.Context()))
		putHistory(t, &a.repository, Position{Sequence: 10, Version: 100}, 2, 2)
		putHistory(t, &a.repository, Position{Sequence: 11, Version: 0}, discardedCount)

		require.Equal(t, state{"101": "101:", "102": "102:", "103": "103:", "104": "104:"},
			replayState(t, a.objects, RestorePoint{}, 1))
		require.Equal(t, state{"1": "1:", "2": "2:"}, replayState(t, a.objects, RestorePoint{Version: new(uint64(2))}, 1))
		_, err := PlanRestore(t.Context(), a.objects, RestorePoint{Version: new(uint64(50))}, io.Discard)
		require.ErrorIs(t, err, ErrDamaged)
		var versions []uint64
		entries, err := readAllEntries(t, a.objects, txn.HistoryRequest{OldestFirst: true})
		for _, entry := range entries {
			versions = append(versions, entry.Version)
		}
		require.ErrorIs(t, err, ErrDamaged)
		require.Len(t, versions, discardedCount+4)
		require.IsIncreasing(t, versions)
		c, err := a.loadCatalog(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 100, a.findOldestRetained(c).End.Version)
		require.EqualValues(t, 100, c.findNewest(c.bases, c.head).End.Version)
	}
}

// recoveredCluster serves pages of a new history, whose sequence the log of the discarded one has passed.
type recoveredCluster struct{ Cluster }

func (recoveredCluster) ReadPages(_ context.Context, _ *pb.PageRequest, emit func(*pb.Dump) error) error {
	return emit(&pb.Dump{Sequence: 1, Version: 1 << 50, Last: true})
}

func TestBaseWithPagesOfNewHistoryIsNeitherPublishedNorRestored(t *testing.T) {
	t.Parallel()
	a := newSteppedArchiver(t)
	a.addBase()
	a.cluster = recoveredCluster{a.cluster}
	base := newManifest(*a.archived.Load(), a.cluster.Now())
	require.NoError(t, a.writeParts(t.Context(), base))
	ctx, cancel := context.WithTimeout(t.Context(), 4*pollInterval)
	defer cancel()
	assert.ErrorIs(t, a.takeBase(ctx, base), context.DeadlineExceeded)

	// An earlier release has published it.
	require.NoError(t, a.putJSON(t.Context(), base.name, base))
	_, err := PlanRestore(t.Context(), a.objects, RestorePoint{}, io.Discard)
	require.ErrorContains(t, err, "--until-version 1")
	a.requireRestorable(1)
}

// lateSegmentCluster calls onRead while it answers with the head of a new history.
type lateSegmentCluster struct {
	disconnectedCluster
	onRead func()
}

func (c lateSegmentCluster) Read(context.Context, *pb.ReadRequest) (*pb.ReadResult, error) {
	c.onRead()
	return &pb.ReadResult{Sequence: 12, Version: 1 << 50}, nil
}

func TestDiscardedSegmentWrittenAfterReadOfHeadStopsArchiver(t *testing.T) {
	t.Parallel()
	a := NewArchiver(nil, openDirectory(t), testConfig)
	a.setArchived(Position{Sequence: 10, Version: 1})
	a.cluster = lateSegmentCluster{onRead: func() { a.setArchived(Position{Sequence: 110, Version: 101}) }}
	ctx, cancel := context.WithTimeout(t.Context(), faultTimeout)
	defer cancel()
	require.ErrorIs(t, a.trackHead(ctx), errDiverged)
}
