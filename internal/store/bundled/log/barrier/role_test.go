package barrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
)

func TestRoundRaisesTheRoleGeneration(t *testing.T) {
	quorum := &Quorum{}
	for _, generation := range []uint64{3, 2} {
		round := quorum.newRound()
		round.isFresh = true
		leader := &clusterpb.ProbeReply{Term: 5, Head: &clusterpb.Head{Sequence: 7, RoleGeneration: generation}, Voters: []string{"a"}}
		require.Equal(t, 7, runProbe(t, round, consensus.ReadConfirmedByLeader, []testVote{{"a", leader}}))
		require.EqualValues(t, 3, quorum.GetRoleGeneration())
	}
}
