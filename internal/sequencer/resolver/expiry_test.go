package resolver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/txn"
)

// failOverAndCommit runs mutations at the cluster time now on a new resolver, which has loaded no deadline.
func failOverAndCommit(t *testing.T, s *sequencertest.Store, now int64, mutations ...txn.Mutation) *pb.Batch {
	r := resolver.New(resolver.DefaultLimits, s.State, 1)
	defer r.Close()
	cursor, b := s.State.Sequence, r.NewBatch()
	s.Enqueue(0, encode(txn.Transaction{Mutations: mutations}), now)
	addEntry(b, s.GetChunk(0, cursor, 1).Entries[0], now)
	r.ObserveTime(resolver.Time{Cluster: now})
	var results []*pb.ReadResult
	for _, request := range r.Prepare(b) {
		results = append(results, s.Read(request, s.State.Sequence))
	}
	require.NoError(t, r.Supply(b, results))
	write := r.Resolve(resolver.Time{Cluster: now}, 1)
	write.Spans = []*pb.Span{{Start: cursor, Count: 1}}
	refusal, violation := s.Commit(write)
	require.NoError(t, refusal)
	require.NoError(t, violation)
	return write
}

func newExpiringPut(key string) txn.Mutation {
	return txn.Mutation{Kind: txn.MutationPut, Key: []byte(key), TTL: time.Millisecond}
}

func TestExpiryPrecedesRangeDelete(t *testing.T) {
	s := sequencertest.NewStore(1)
	failOverAndCommit(t, s, startTime.Cluster, newExpiringPut("a"), newExpiringPut("c"))
	write := failOverAndCommit(t, s, startTime.Cluster+1000,
		txn.Mutation{Kind: txn.MutationDeleteRange, Key: []byte("a"), End: []byte("b")})
	require.Equal(t, [][]byte{[]byte("a")}, write.ExpiredKeys)
	require.Equal(t, write.FirstVersion+1, write.LastVersion)
}

func TestSuccessorWithEarlierClockSetsNoDeadlineThatHasPassed(t *testing.T) {
	s := sequencertest.NewStore(1)
	s.State.ExpiredThrough = startTime.Cluster + time.Second.Microseconds()
	write := failOverAndCommit(t, s, startTime.Cluster, newExpiringPut("a"))
	require.Equal(t, s.State.ExpiredThrough, write.Time)
	require.Equal(t, write.Time+1000, s.State.MaxExpireTime)
}
