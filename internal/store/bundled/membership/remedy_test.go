package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
)

func TestRemedyCountsNoStoreThatHasNotJoinedTheGroup(t *testing.T) {
	a := newHealthyAvailability()
	a.Topology.Partitions[0].Placement = &clusterpb.Placement{Members: []string{"d", "b", "c"}, Leaving: []string{"a"}}
	emptied := a.Reports["a"]
	delete(a.Reports, "a")
	delete(a.Reports, "b")
	a.Reports["c"].Replicas[0].LacksQuorum = true
	a.Reports["d"].Replicas[0].Role = string(consensus.RoleUninitialized)
	require.Regexp(t, `await stores \["a" "b"\].*empty --data-dir$`, a.DescribeRemedy())
	emptied.Replicas[0].Role = string(consensus.RoleRecovering)
	a.Reports["a"] = emptied
	require.Regexp(t, `seqkv cluster recover --stores a:1,c:1$`, a.DescribeRemedy())
}

func TestRemedyNamesObstacleOfForcedRecovery(t *testing.T) {
	a := newHealthyAvailability()
	a.Reports["b"].Replicas[0].Role, a.Reports["b"].Replicas[0].RecoveryObstacle = string(consensus.RoleLeader), "reason"
	require.Equal(t, "the forced recovery is not complete: reason", a.DescribeRemedy())
}
