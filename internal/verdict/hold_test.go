package verdict

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func (n *relayedNode) newVerdicts(number byte) []store.Verdict {
	return []store.Verdict{{Origin: n.origin, Record: newCommitRecord(number)}}
}

// requireNoResult publishes a verdict behind all earlier frames of the link, which must be the next that n gets.
func (f *relayFixture) requireNoResult(n *relayedNode) {
	f.t.Helper()
	f.publisher.Publish(n.newVerdicts(255))
	require.Equal(f.t, txn.ID{255}, (<-n.results).Outcome.ID)
}

func startLinkedRelay(t *testing.T) (*relayFixture, *relayedNode) {
	f := startRelay(t)
	node := f.connectNode()
	f.publisher.SetActive(true)
	node.waitForState(true)
	return f, node
}

func TestHeldVerdictNeedsTheCommitOfItsOwnEpochAndHistory(t *testing.T) {
	f, node := startLinkedRelay(t)
	first := store.CommitPosition{History: 7, Epoch: 3, Sequence: 10}
	second := store.CommitPosition{History: 7, Epoch: 3, Sequence: 11}
	f.publisher.Hold(first, node.newVerdicts(1))
	f.publisher.Hold(second, node.newVerdicts(2))
	f.requireNoResult(node)
	for _, other := range []store.CommitPosition{
		{History: 7, Epoch: 3, Sequence: 9}, {History: 7, Epoch: 4, Sequence: 12}, {History: 7, Epoch: 2, Sequence: 12},
		{History: 8, Epoch: 3, Sequence: 12}, {Epoch: 3, Sequence: 12},
	} {
		require.Empty(t, f.ObserveCommit(other), "%+v", other)
	}
	require.Len(t, f.ObserveCommit(first), 1)
	require.Equal(t, txn.ID{1}, (<-node.results).Outcome.ID)

	// The sequencer's report repeats no verdict, and needs no later frame.
	f.publisher.Release(first, node.newVerdicts(1))
	f.requireNoResult(node)
	f.publisher.Release(second, node.newVerdicts(2))
	require.Equal(t, txn.ID{2}, (<-node.results).Outcome.ID)
	f.requireNoResult(node)
}

func TestReportMayPrecedeItsVerdicts(t *testing.T) {
	f, node := startLinkedRelay(t)
	f.ObserveCommit(store.CommitPosition{Epoch: 3, Sequence: 11})
	f.ObserveCommit(store.CommitPosition{Epoch: 3, Sequence: 9})
	f.publisher.Hold(store.CommitPosition{Epoch: 3, Sequence: 10}, node.newVerdicts(1))
	require.Equal(t, txn.ID{1}, (<-node.results).Outcome.ID)
}

func TestLaterEpochDiscardsHeldVerdicts(t *testing.T) {
	f, node := startLinkedRelay(t)
	f.publisher.Hold(store.CommitPosition{Epoch: 3, Sequence: 10}, node.newVerdicts(1))
	position := store.CommitPosition{Epoch: 4, Sequence: 10}
	f.publisher.Hold(position, node.newVerdicts(2))
	f.publisher.Release(position, node.newVerdicts(2))
	require.Equal(t, txn.ID{2}, (<-node.results).Outcome.ID)
	f.requireNoResult(node)
}

func TestLinkThatOpensBeforeTheCommitGetsTheVerdicts(t *testing.T) {
	f, node := startLinkedRelay(t)
	position := store.CommitPosition{Epoch: 3, Sequence: 10}
	f.publisher.Hold(position, node.newVerdicts(1))
	f.publisher.listLinks(false)[0].Close()
	node.waitForState(false)
	node.waitForState(true)
	f.publisher.Release(position, node.newVerdicts(1))
	require.Equal(t, txn.ID{1}, (<-node.results).Outcome.ID)
	f.requireNoResult(node)
}

func TestFollowerReportsOnlyToTheRelaysOfTheBatch(t *testing.T) {
	f, node := startLinkedRelay(t)
	position, tags := store.CommitPosition{Epoch: 3, Sequence: 10}, []uint32{store.GetRelayTag(node.origin)}
	f.publisher.Hold(position, node.newVerdicts(1))
	f.publisher.ReportCommit(store.CommitReport{Position: position, RelayTags: []uint32{tags[0] + 1}})
	f.publisher.ReportCommit(store.CommitReport{Position: position, RelayTags: tags, IsLeader: true})
	f.requireNoResult(node)
	f.publisher.ReportCommit(store.CommitReport{Position: position, RelayTags: tags})
	require.Equal(t, txn.ID{1}, (<-node.results).Outcome.ID)
}

func TestOnlyReplicaOfThreeHoldsVerdicts(t *testing.T) {
	verdicts := []store.Verdict{{Origin: 9 << 32}, {Origin: 4 << 32}, {Origin: 9<<32 + 2}}
	for _, test := range []struct {
		logAddresses   []string
		clusterVersion uint32
		expected       []uint32
	}{
		{[]string{"", "local", ""}, wire.ClusterVersion6, []uint32{4, 9}},
		{[]string{"", "local", ""}, wire.ClusterVersion6 - 1, nil},
		{[]string{"", "local", "", "", ""}, wire.ClusterVersion6, nil},
		{[]string{"", "", ""}, wire.ClusterVersion6, nil},
	} {
		publisher, batch := NewPublisher(&wire.Endpoint{Address: "local"}, testOrigin, nil), &pb.Batch{}
		// A closed publisher dials nobody.
		publisher.Close()
		publisher.ObserveView(&pb.View{LogAddresses: test.logAddresses, State: &pb.State{ClusterVersion: test.clusterVersion}})
		require.Equal(t, test.expected != nil, publisher.TagRelays(batch, verdicts), "%+v", test)
		require.Equal(t, test.expected, batch.RelayTags)
	}
}
