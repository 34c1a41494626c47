package barrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestBacklogOfQueriesFillsFurtherRounds(t *testing.T) {
	view := newRelayView("a", "b", "c")
	getView := func() *membership.View { return view }
	quorum := NewQuorum(t.Context(), getView, nil, nil, partition.NewEnqueuer(nil, getView, &partition.Set{}, 0))
	// The rounds in flight wait for an election.
	quorum.inFlightCount = maxRounds
	request := Request{IsFresh: true, Queries: [][]byte{make([]byte, maxRoundQueryBytes/2)}}
	for index := range 2 * maxWaitingRounds {
		round, answerIndex, err := quorum.Start(request)
		require.NoError(t, err)
		require.Same(t, quorum.waiting[index/2], round)
		require.Equal(t, index%2, answerIndex)
	}
	_, answerIndex, err := quorum.Start(request)
	require.NoError(t, err)
	require.Negative(t, answerIndex)
	require.Len(t, quorum.waiting, maxWaitingRounds)
}
