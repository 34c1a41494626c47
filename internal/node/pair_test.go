package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

func TestPairUsesOnlyThePrimaryOfTheHighestTerm(t *testing.T) {
	newState := func(lineageID string, role pb.Replication_Role, term uint64) *pb.State {
		return &pb.State{Replication: &pb.Replication{LineageId: lineageID, Role: role, Term: term}}
	}
	const primary, standby = pb.Replication_ROLE_PRIMARY, pb.Replication_ROLE_STANDBY
	for _, test := range []struct {
		name          string
		first, second *pb.State
		lineageID     string
		minTerm       uint64
		expectedIndex int
	}{
		{"following", newState("a", standby, 0), newState("a", primary, 0), "", 0, 1},
		{"standby is down", newState("a", primary, 3), nil, "", 0, 0},
		{"fenced", newState("a", pb.Replication_ROLE_FENCED, 0), newState("a", standby, 0), "a", 0, -1},
		{"unfenced former primary", newState("a", primary, 0), newState("a", primary, 1), "a", 0, 1},
		{"only that answers", newState("a", primary, 0), nil, "a", 1, -1},
		{"stale view of a primary", newState("a", standby, 2), newState("a", primary, 1), "a", 0, -1},
		{"empty cluster at the addresses", &pb.State{}, nil, "", 0, -1},
		{"two pairs", newState("a", primary, 0), newState("b", primary, 5), "", 0, -1},
		{"another pair appears", newState("a", primary, 0), newState("b", primary, 5), "a", 0, 0},
	} {
		index, _, _ := findPrimary([]*pb.State{test.first, test.second}, test.lineageID, test.minTerm)
		require.Equal(t, test.expectedIndex, index, test.name)
	}
}
