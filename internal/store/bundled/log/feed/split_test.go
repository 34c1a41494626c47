package feed

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// fixedCluster has only a topology.
type fixedCluster struct {
	Cluster
	layout *clusterpb.Topology
}

func (c *fixedCluster) GetTopology() *clusterpb.Topology { return c.layout }

// newExtents divides all keys at splitKeys, and the slots evenly.
func newExtents(splitKeys ...string) (extents topology.ExtentSet) {
	bounds, slotCount := slices.Concat([]string{""}, splitKeys, []string{""}), uint64(math.MaxUint32+1)
	for index := range uint64(len(splitKeys) + 1) {
		extents = append(extents, &clusterpb.Extent{
			Start: []byte(bounds[index]), End: []byte(bounds[index+1]),
			SlotStart: slotCount * index / uint64(len(bounds)-1), SlotEnd: slotCount * (index + 1) / uint64(len(bounds)-1),
		})
	}
	return extents
}

func newLayout(shards topology.ExtentSet) *clusterpb.Topology {
	layout := &clusterpb.Topology{}
	for _, extent := range shards {
		layout.Shards = append(layout.Shards, &clusterpb.Shard{Extent: extent})
	}
	return layout
}

// drawBatch returns a batch of entryCount winners and queries with every kind of write.
func drawBatch(random *rand.Rand, entryCount int) (*pb.Batch, [][]byte) {
	drawKey := func() []byte { return fmt.Appendf(nil, "key/%c%d", 'a'+random.IntN(8), random.IntN(100)) }
	batch, entries := &pb.Batch{FirstVersion: 1, Time: 1}, [][]byte{}
	for index := range entryCount {
		transaction := txn.Transaction{ID: txn.ID{byte(index), byte(index >> 8)}, ReadKeys: [][]byte{drawKey()}}
		if index%10 == 0 {
			entries = append(entries, txn.EncodeQuery(transaction.ID, 1))
			batch.Results = store.AppendResult(batch.Results, txn.StatusAborted, nil)
			continue
		}
		if index%3 == 0 {
			transaction.IdempotencyKey, transaction.IdempotencyTTL = drawKey(), time.Minute
		}
		outcome := txn.Outcome{Status: txn.StatusCommitted}
		for mutationIndex := range random.IntN(6) {
			mutation := txn.Mutation{Kind: txn.MutationPut, Key: drawKey()}
			switch random.IntN(8) {
			case 0:
				mutation.Kind, mutation.End = txn.MutationDeleteRange, slices.MaxFunc([][]byte{
					drawKey(), append(bytes.Clone(mutation.Key), 0)}, bytes.Compare)
			case 1:
				mutation.Kind, mutation.Delta = txn.MutationAdd, 1
				outcome.AddResults = append(outcome.AddResults, txn.AddResult{Index: mutationIndex, Number: random.Int64()})
			case 2:
				mutation.Kind = txn.MutationDelete
			default:
				mutation.Value = bytes.Repeat([]byte{byte(index)}, 1<<random.IntN(12))
			}
			transaction.Mutations = append(transaction.Mutations, mutation)
		}
		entries = append(entries, txn.EncodeEntry(&transaction, 1))
		batch.Results = store.AppendResult(batch.Results, outcome.Status, txn.AppendDetail(nil, &outcome))
		batch.LastVersion++
	}
	return batch, entries
}

func expandWithin(t *testing.T, batch *pb.Batch, encoded [][]byte, extents topology.ExtentSet) *store.Changes {
	entries, changes := make([]txn.Entry, len(encoded)), new(store.Changes)
	for index, entry := range encoded {
		if len(entry) > 0 {
			entries[index] = entry
		}
	}
	require.NoError(t, changes.Expand(batch, entries))
	filterChanges(changes, extents, nil)
	return changes
}

func TestRoutedEntriesHaveAllChangesWithinExtents(t *testing.T) {
	cluster := &fixedCluster{}
	source := New(t.Context(), nil, cluster, nil, Limits{})
	shards, otherShards := newExtents("key/b", "key/d5", "key/f"), newExtents("key/c3", "key/g")
	var routers []*entryRouter
	for _, extents := range []topology.ExtentSet{shards[:1], {shards[1], shards[3]}, otherShards[1:2], shards} {
		routers = append(routers, &entryRouter{feed: source, extents: extents})
	}
	batch, entries := drawBatch(rand.New(rand.NewPCG(1, 2)), 500)
	for _, cluster.layout = range []*clusterpb.Topology{nil, newLayout(shards), newLayout(otherShards)} {
		for _, router := range routers {
			chunk := &pb.Chunk{Entries: slices.Clone(entries)}
			require.NoError(t, router.routeChunk(chunk))
			expected := expandWithin(t, batch, entries, router.extents)
			actual := expandWithin(t, batch, chunk.Entries, router.extents)
			require.NotEmpty(t, expected.Writes)
			require.Equal(t, expected.Writes, actual.Writes)
			require.Equal(t, expected.Outcomes, actual.Outcomes)
		}
	}
}

func TestEntryIsSplitOnceForAllReceivers(t *testing.T) {
	shards := newExtents("b", "c", "d")
	source := New(t.Context(), nil, &fixedCluster{layout: newLayout(shards)}, nil, Limits{})
	id := txn.ID{1}
	entry := txn.EncodeEntry(&txn.Transaction{ID: id, Mutations: []txn.Mutation{
		{Kind: txn.MutationPut, Key: []byte("a"), Value: []byte("first")},
		{Kind: txn.MutationPut, Key: []byte("c"), Value: []byte("second")},
	}}, 1)
	for index := range shards {
		router, chunk := entryRouter{feed: source, extents: shards[index : index+1]}, &pb.Chunk{Entries: [][]byte{entry}}
		require.NoError(t, router.routeChunk(chunk))
		routed := chunk.Entries[0]
		require.Equal(t, index == 0, bytes.Contains(routed, []byte("first")))
		require.Equal(t, index == 2, bytes.Contains(routed, []byte("second")))
		require.Equal(t, index%2 == 0 || router.extents.ContainsID(id[:]), len(routed) > 0)
		require.Equal(t, index == 0, router.transaction.ID == id, "only the first receiver decodes")
	}
}

func TestRoutedEntryIsNoLargerThanOriginal(t *testing.T) {
	prefix := string(bytes.Repeat([]byte("k"), 1000))
	shards := newExtents(prefix + "b")
	var transaction txn.Transaction
	for index := range 100 {
		key := fmt.Appendf(nil, "%s%c%d", prefix, 'a'+index%2, index)
		transaction.Mutations = append(transaction.Mutations, txn.Mutation{Kind: txn.MutationDelete, Key: key})
	}
	entry := txn.EncodeEntry(&transaction, 1)
	source := New(t.Context(), nil, &fixedCluster{layout: newLayout(shards)}, nil, Limits{})
	router, chunk := entryRouter{feed: source, extents: shards[:1]}, &pb.Chunk{Entries: [][]byte{entry}}
	require.NoError(t, router.routeChunk(chunk))
	require.EqualValues(t, entry, chunk.Entries[0])
	require.Zero(t, source.getSplitCache()[1].getMemoryBytes())
}
