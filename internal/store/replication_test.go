package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// pairMember is the state of one cluster of a pair.
type pairMember struct {
	t *testing.T
	*pb.State
	identity *pb.PeerCluster
}

func newPairMember(t *testing.T, name string) *pairMember {
	return &pairMember{
		t: t, State: &pb.State{ClusterVersion: wire.ClusterVersion6},
		identity: &pb.PeerCluster{ClusterId: name, Addresses: []string{name + ":7500"}},
	}
}

// applyUpdate also checks that a refusal changes nothing, and that the role generation never falls.
func (m *pairMember) applyUpdate(update *pb.Update) error {
	before := m.CloneVT()
	err := ApplyUpdate(m.State, update)
	require.True(m.t, err == nil || before.EqualVT(m.State), "a refused update changed the state")
	require.GreaterOrEqual(m.t, GetRoleGeneration(m.State), GetRoleGeneration(before))
	return err
}

func (m *pairMember) applyAction(action pb.ReplicationUpdate_Action, term uint64, peer *pairMember) error {
	return m.applyUpdate(&pb.Update{Kind: pb.Update_KIND_REPLICATION, Epoch: m.Epoch, Replication: &pb.ReplicationUpdate{
		Action: action, Term: term, Peer: peer.identity, Succession: peer.Replication.GetSuccession(),
		Position: &pb.ReplicationPosition{Sequence: peer.Sequence, Version: peer.Version},
	}})
}

func (m *pairMember) newBatch(lastVersion uint64) *pb.Batch {
	return &pb.Batch{Epoch: m.Epoch, Sequence: m.Sequence + 1, FirstVersion: m.Version + 1, LastVersion: lastVersion}
}

// commitVersion acquires the lease and commits one version.
func (m *pairMember) commitVersion() error {
	if err := m.applyUpdate(&pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: m.Epoch, Candidate: &pb.Candidate{Origin: 1}}); err != nil {
		return err
	}
	_, err := ApplyBatch(m.State, m.newBatch(m.Version+1))
	return err
}

func (m *pairMember) catchUp(primary *pairMember) {
	batch := m.newBatch(primary.Version)
	batch.Replicated = &pb.ReplicatedChanges{Position: &pb.ReplicationPosition{Sequence: primary.Sequence, Version: primary.Version}}
	if m.Restoring {
		batch.Restore = &pb.Dump{RestoreTime: 1, Last: true}
	}
	_, err := ApplyBatch(m.State, batch)
	require.NoError(m.t, err)
}

func (m *pairMember) promote() error {
	batch := NewRestartBatch(m.State, m.Version, 0, 1e15)
	batch.Replicated = &pb.ReplicatedChanges{IsPromotion: true}
	require.NoError(m.t, ValidateBatch(batch))
	_, err := ApplyBatch(m.State, batch)
	return err
}

// newPair returns a standby that has not copied anything.
func newPair(t *testing.T) (primary, standby *pairMember) {
	primary, standby = newPairMember(t, "east"), newPairMember(t, "west")
	require.NoError(t, primary.commitVersion())
	for range 2 {
		require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_ATTACH, 0, standby))
		require.NoError(t, standby.applyAction(pb.ReplicationUpdate_ACTION_BEGIN_COPY, 0, primary))
	}
	return primary, standby
}

func TestSwitchHasOnePrimaryAtEachStep(t *testing.T) {
	primary, standby := newPair(t)
	for term := range uint64(3) {
		standby.catchUp(primary)
		require.NoError(t, primary.commitVersion())
		require.ErrorIs(t, standby.commitVersion(), txn.ErrFenced)
		late := primary.newBatch(primary.Version + 1)
		for range 2 {
			require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_FENCE, term, standby))
		}
		_, err := ApplyBatch(primary.State, late)
		require.ErrorIs(t, err, txn.ErrFenced)
		require.ErrorIs(t, primary.commitVersion(), txn.ErrFenced)
		require.ErrorIs(t, standby.applyAction(pb.ReplicationUpdate_ACTION_TAKE_OVER, term, primary), txn.ErrFenced,
			"the standby lacks the last batch")
		standby.catchUp(primary)
		for range 2 {
			require.NoError(t, standby.applyAction(pb.ReplicationUpdate_ACTION_TAKE_OVER, term, primary))
		}
		takeover := &pb.ReplicationPosition{Sequence: standby.Sequence, Version: primary.Version}
		require.NoError(t, standby.commitVersion())
		require.Equal(t, primary.Version+1, standby.Version)
		for range 2 {
			require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_YIELD, term+1, standby))
		}
		require.Equal(t, pb.Replication_ROLE_STANDBY, primary.Replication.Role)
		require.True(t, takeover.EqualVT(primary.Replication.Position))
		require.ErrorIs(t, standby.applyAction(pb.ReplicationUpdate_ACTION_FENCE, term, primary), txn.ErrFenced,
			"the update is from the previous term")
		primary, standby = standby, primary
	}
}

func TestPromotionDeposesThePrimary(t *testing.T) {
	primary, standby := newPair(t)
	require.ErrorIs(t, standby.promote(), txn.ErrBatchGap, "the copy is incomplete")
	standby.catchUp(primary)
	require.NoError(t, primary.commitVersion())
	require.NoError(t, standby.promote())
	require.NoError(t, standby.commitVersion())
	require.Greater(t, standby.Version, uint64(1e15))
	require.ErrorIs(t, standby.promote(), txn.ErrBatchGap)
	require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_YIELD, 1, standby))
	require.Equal(t, pb.Replication_ROLE_DEPOSED, primary.Replication.Role)
	require.Equal(t, uint64(1), primary.Replication.Succession.Version)
	require.ErrorIs(t, primary.commitVersion(), txn.ErrFenced)
	require.ErrorIs(t, primary.promote(), txn.ErrBatchGap)
	require.ErrorContains(t, NewStandbyError(primary.State), `"west" at west:7500`)
}

func TestPromotedFencedPrimaryOutranksItsSuccessor(t *testing.T) {
	primary, standby := newPair(t)
	require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_FENCE, 0, standby))
	standby.catchUp(primary)
	require.NoError(t, standby.applyAction(pb.ReplicationUpdate_ACTION_TAKE_OVER, 0, primary))
	require.NoError(t, primary.promote())
	require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_YIELD, standby.Replication.Term, standby))
	require.NoError(t, standby.applyAction(pb.ReplicationUpdate_ACTION_YIELD, primary.Replication.Term, primary))
	require.NoError(t, primary.commitVersion())
	require.Equal(t, pb.Replication_ROLE_DEPOSED, standby.Replication.Role)
}

func TestPairRefusesWhatWouldMakeItDiffer(t *testing.T) {
	primary, standby := newPair(t)
	load := &pb.Update{Kind: pb.Update_KIND_BULK_LOAD, BulkLoad: &pb.BulkLoad{
		Number: 1, Start: []byte("a"), End: []byte("b"), RequestedPhase: pb.BulkLoad_PHASE_RESERVED,
	}}
	require.ErrorContains(t, primary.applyUpdate(load), `the standby cluster "west" would lack its rows`)
	require.ErrorIs(t, standby.applyUpdate(load), txn.ErrIncompatible)
	require.ErrorIs(t, standby.applyUpdate(&pb.Update{Kind: pb.Update_KIND_BEGIN_RESTORE}), txn.ErrIncompatible)
	third := newPairMember(t, "north")
	require.ErrorIs(t, primary.applyAction(pb.ReplicationUpdate_ACTION_ATTACH, 0, third), txn.ErrFenced)
	require.ErrorIs(t, primary.applyAction(pb.ReplicationUpdate_ACTION_FENCE, 0, third), txn.ErrFenced)
	require.ErrorIs(t, primary.applyAction(pb.ReplicationUpdate_ACTION_BEGIN_COPY, 0, third), txn.ErrFenced)

	standby.catchUp(primary)
	require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_DETACH, 0, standby))
	require.ErrorIs(t, primary.applyAction(pb.ReplicationUpdate_ACTION_REPORT, 0, standby), txn.ErrFenced)
	require.NoError(t, primary.applyUpdate(load))
	require.ErrorIs(t, primary.applyAction(pb.ReplicationUpdate_ACTION_ATTACH, 0, third), txn.ErrFenced)
	require.NoError(t, standby.promote())
	require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_YIELD, 1, standby))
	require.True(t, IsPrimary(primary.State), "a removed standby deposed its former primary")
}

func TestReplicatedBatchKeepsTheOrderOfWrites(t *testing.T) {
	id, key := txn.NewID(1e15), []byte("key")
	events := []*txn.Event{
		{Version: 5, ID: id, Changes: []txn.Change{{Kind: txn.MutationPut, Key: key, Value: []byte("value"), ExpireTime: 9}}},
		{Version: 7, Changes: []txn.Change{{Kind: txn.MutationDeleteRange, Key: key, End: []byte("z")}}},
	}
	record := txn.AppendRecord(nil, id, txn.Hash{}, txn.StatusCommitted, 5, 0, nil)
	batch := &pb.Batch{
		FirstVersion: 5, LastVersion: 7, Spans: []*pb.Span{{Count: 1}}, Results: AppendResult(nil, StatusSkipped, nil),
		Replicated: &pb.ReplicatedChanges{Outcomes: txn.AppendBytes(nil, record)},
	}
	for _, event := range events {
		batch.Replicated.Events = txn.AppendBytes(batch.Replicated.Events, txn.AppendEvent(nil, event))
	}
	require.NoError(t, ValidateBatch(batch))
	var changes Changes
	require.NoError(t, changes.Expand(batch, []txn.Entry{nil}))
	require.Equal(t, []txn.Record{record}, changes.Outcomes)
	count := 0
	for event := range changes.ListEvents() {
		require.Equal(t, events[count], event)
		count++
	}
	require.Equal(t, len(events), count)

	for name, damage := range map[string]func(*pb.Batch){
		"malformed block":       func(b *pb.Batch) { b.Replicated.HasCompressedEvents = true },
		"event after the batch": func(b *pb.Batch) { b.LastVersion = 6 },
		"event before it":       func(b *pb.Batch) { b.FirstVersion = 6 },
		"truncated event":       func(b *pb.Batch) { b.Replicated.Events = b.Replicated.Events[:len(b.Replicated.Events)-1] },
		"truncated outcome":     func(b *pb.Batch) { b.Replicated.Outcomes = b.Replicated.Outcomes[:20] },
		"decided entry":         func(b *pb.Batch) { b.Results = AppendResult(nil, txn.StatusAborted, nil) },
		"missing result":        func(b *pb.Batch) { b.Results = nil },
	} {
		damaged := batch.CloneVT()
		damage(damaged)
		require.ErrorIs(t, ValidateBatch(damaged), txn.ErrInvalidArgument, name)
	}
}

func TestCompressedEventsExpandToTheSameWrites(t *testing.T) {
	for valueBytes, isCompressed := range map[int]bool{txn.MaxValueBytes: true, maxCompressedEventBytes: false} {
		expected := &txn.Event{Version: 1, Changes: []txn.Change{{Kind: txn.MutationPut, Key: []byte("key"), Value: make([]byte, valueBytes)}}}
		batch := &pb.Batch{
			FirstVersion: 1, LastVersion: 1, Replicated: &pb.ReplicatedChanges{Events: txn.AppendBytes(nil, txn.AppendEvent(nil, expected))},
		}
		CompressEvents(batch.Replicated)
		require.Equal(t, isCompressed, batch.SizeVT() < valueBytes)
		var changes Changes
		require.NoError(t, changes.Expand(batch, nil))
		require.Equal(t, []*txn.Event{expected}, slices.Collect(changes.ListEvents()))
		if isCompressed {
			require.NoError(t, ValidateBatch(batch))
			require.Greater(t, changes.GetMemoryBytes(), valueBytes, "the size of the batch does not limit the memory of its writes")
		}
	}
}

func TestRepeatedStartStoresTheAddressesOfThePrimary(t *testing.T) {
	primary, standby := newPair(t)
	standby.catchUp(primary)
	for _, action := range []pb.ReplicationUpdate_Action{pb.ReplicationUpdate_ACTION_BEGIN_COPY, pb.ReplicationUpdate_ACTION_DISCARD_FALLBACK} {
		primary.identity.Addresses = []string{action.String() + ":7500"}
		expected := standby.Replication.CloneVT()
		expected.Peer = primary.identity
		require.NoError(t, standby.applyAction(action, 0, primary))
		require.True(t, expected.EqualVT(standby.Replication), "the standby has %v after %s", standby.Replication, action)
	}
}
