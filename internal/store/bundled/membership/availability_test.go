package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
)

// newHealthyAvailability has one partition on "a", "b" and "c", and one shard on "b", "c" and "d".
func newHealthyAvailability() Availability {
	extent := &clusterpb.Extent{SlotEnd: 1}
	a := Availability{Reports: map[string]*clusterpb.Report{}, Topology: &clusterpb.Topology{
		ReplicaCount: 3,
		Partitions: []*clusterpb.Partition{
			{Placement: &clusterpb.Placement{Members: []string{"a", "b", "c"}}, IsCreated: true},
		},
		Shards: []*clusterpb.Shard{{Extent: extent, Placement: &clusterpb.Placement{Members: []string{"b", "c", "d"}}}},
	}}
	for _, name := range []string{"a", "b", "c", "d"} {
		a.Topology.Processes = append(a.Topology.Processes, &clusterpb.Process{Name: name, Address: name + ":1"})
		a.Reports[name] = &clusterpb.Report{
			Name: name, Extents: []*clusterpb.Extent{extent},
			Replicas: []*clusterpb.ReplicaReport{{Role: string(consensus.RoleFollower), IsCurrent: true}},
		}
	}
	return a
}

func TestCheckStop(t *testing.T) {
	for name, test := range map[string]struct {
		change func(reports map[string]*clusterpb.Report)
		// needed has the stores that cannot stop.
		needed []string
	}{
		"healthy":           {func(map[string]*clusterpb.Report) {}, nil},
		"voter unreachable": {func(r map[string]*clusterpb.Report) { delete(r, "a") }, []string{"b", "c"}},
		"voter stopping":    {func(r map[string]*clusterpb.Report) { r["a"].IsStopping = true }, []string{"b", "c"}},
		"voter behind": {
			func(r map[string]*clusterpb.Report) { r["a"].Replicas[0].IsCurrent = false }, []string{"b", "c"},
		},
		"voter demoted": {
			func(r map[string]*clusterpb.Report) { r["a"].Replicas[0].Role = string(consensus.RoleLearner) },
			[]string{"b", "c"},
		},
		"voter that only the leader knows to be unusable": {
			func(r map[string]*clusterpb.Report) { r["b"].Replicas[0].UnusableMembers = []string{"a"} },
			[]string{"b", "c"},
		},
		"one copy lost": {func(r map[string]*clusterpb.Report) { delete(r, "d") }, nil},
		"link between two voters down": {
			func(r map[string]*clusterpb.Report) { r["b"].UnreachableNames = []string{"c"} }, []string{"a"},
		},
		"link between two voters stalled": {
			func(r map[string]*clusterpb.Report) { r["b"].StalledPeers = []string{"c"} }, []string{"a"},
		},
		"copy behind":         {func(r map[string]*clusterpb.Report) { r["d"].Lag = 10e6 }, []string{"b", "c"}},
		"copy on a full disk": {func(r map[string]*clusterpb.Report) { r["d"].IsDiskFull = true }, []string{"b", "c"}},
		"copy replaying":      {func(r map[string]*clusterpb.Report) { r["d"].Lag = LagReplaying }, nil},
		"all copies on full disks": {
			func(r map[string]*clusterpb.Report) {
				r["b"].IsDiskFull, r["c"].IsDiskFull, r["d"].IsDiskFull = true, true, true
			},
			nil,
		},
		"last copy that keeps up": {
			func(r map[string]*clusterpb.Report) { r["b"].Lag, r["c"].Extents = 10e6, nil }, []string{"d"},
		},
		"last warm copy": {
			func(r map[string]*clusterpb.Report) {
				r["b"].Readiness, r["c"].Readiness = clusterpb.Readiness_READINESS_WARMING, clusterpb.Readiness_READINESS_WARMING
			},
			[]string{"d"},
		},
		"last copy": {
			func(r map[string]*clusterpb.Report) { r["b"].Lag, r["c"].Extents = LagReplaying, nil }, []string{"d"},
		},
	} {
		a := newHealthyAvailability()
		test.change(a.Reports)
		var actual []string
		for _, process := range a.Topology.Processes {
			if a.CheckStop(process.Name) != nil {
				actual = append(actual, process.Name)
			}
		}
		require.Equal(t, test.needed, actual, name)
		require.Equal(t, test.needed == nil, a.CheckAnyStop() == nil, name)
	}
}

func TestStopInTurnUsesTheReportOfAStoppingLeader(t *testing.T) {
	a := newHealthyAvailability()
	a.Topology.ReplicaCount, a.Topology.Partitions[0].Placement.Members = 5, []string{"a", "b", "c", "d", "e"}
	a.Topology.Processes = append(a.Topology.Processes, &clusterpb.Process{Name: "e"})
	a.Reports["e"] = a.Reports["d"].CloneVT()
	a.Reports["a"].IsStopRequested, a.Reports["b"].IsStopRequested = true, true
	require.NoError(t, a.CheckStopInTurn("b"))
	a.Reports["a"].Replicas[0].UnusableMembers = []string{"e"}
	require.NoError(t, a.CheckStopInTurn("a"))
	require.ErrorContains(t, a.CheckStopInTurn("b"), `"a" is shutting down, "e" is catching up`)
}

// No replica is recovering, and the demoted one has not heard of its demotion.
func TestRemedyIsOfferedToRunningReplicasWithoutQuorum(t *testing.T) {
	a := newHealthyAvailability()
	a.Reports["b"].Replicas[0].LacksQuorum = true
	require.Empty(t, a.DescribeRemedy())
	delete(a.Reports, "a")
	require.Regexp(t, `await stores \["a"\].*seqkv cluster recover --stores b:1,c:1$`, a.DescribeRemedy())
	a.Reports["c"].Replicas[0].Role = string(consensus.RoleLeader)
	require.Empty(t, a.DescribeRemedy())
}

func TestRemedyIsOfferedForEmptyDirectories(t *testing.T) {
	a := newHealthyAvailability()
	a.Reports["b"].Replicas[0].Role = string(consensus.RoleRecovering)
	require.Empty(t, a.DescribeRemedy())
	a.Reports["b"].Replicas[0].HasEmptyQuorum = true
	require.Regexp(t, `empty directories.*seqkv cluster recover --stores a:1,b:1,c:1$`, a.DescribeRemedy())
}

func TestRemedyDependsOnTheRunningMajority(t *testing.T) {
	a := newHealthyAvailability()
	delete(a.Reports, "a")
	require.Empty(t, a.DescribeRemedy())
	a.Reports["b"].Replicas[0].Role = string(consensus.RoleRecovering)
	require.Regexp(t, `await stores \["a"\].*seqkv cluster recover --stores b:1,c:1$`, a.DescribeRemedy())
	delete(a.Reports, "c")
	require.Regexp(t, `await stores \["a" "c"\].*empty --data-dir$`, a.DescribeRemedy())
}
