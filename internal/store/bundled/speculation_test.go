package bundled

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestFilterHistoryConfirmsOnlyUnwrittenKeys(t *testing.T) {
	filter := store.NewWriteFilter(1)
	filter.Add(store.HashFilterKey([]byte("written")))
	var history filterHistory
	history.add(&pb.Batch{Sequence: 2, FirstVersion: 1, LastVersion: 1, WriteFilter: filter})
	history.add(&pb.Batch{Sequence: 3, FirstVersion: 2, LastVersion: 1})
	history.add(&pb.Batch{Sequence: 4, FirstVersion: 2, LastVersion: 2})
	history.add(&pb.Batch{Sequence: 5, FirstVersion: 3, LastVersion: 2, Restore: &pb.Dump{}})
	other, both := [][]byte{[]byte("other")}, [][]byte{[]byte("other"), []byte("written")}
	require.True(t, history.isUnwritten(other, 1, 3))
	require.True(t, history.isUnwritten(both, 2, 3))
	require.False(t, history.isUnwritten(both, 1, 3), "batch 2 writes a key")
	require.False(t, history.isUnwritten(other, 0, 2), "batch 1 is unknown")
	require.False(t, history.isUnwritten(other, 3, 4), "batch 4 has no filter")
	require.False(t, history.isUnwritten(other, 4, 5), "batch 5 restores rows")
	history.add(&pb.Batch{Sequence: 2 + filterHistoryLength, FirstVersion: 3, LastVersion: 2})
	require.False(t, history.isUnwritten(both, 1, 2), "batch 2 was replaced")
}

func TestSpeculativeReadOfWrittenKeyIsNotConfirmed(t *testing.T) {
	cluster := startCluster(t, shardedLayout)
	driver := storetest.NewDriver(t, cluster.getBackends())
	driver.Apply(driver.NewWinner(storetest.Put("a", "1"), storetest.Put("h", "1"), storetest.Put("z", "1")))
	reader, ctx := cluster.processes[4].Backend, cluster.newContext()
	filters := &reader.data.Load().filters
	require.NoError(t, filters.published.waitFor(ctx, driver.State.Sequence, storetest.Timeout))
	requests := []*pb.ReadRequest{storetest.NewKeyRequest("a", "z"), storetest.NewKeyRequest("a", "h"), storetest.NewKeyRequest("new")}
	speculation := reader.readSpeculatively(ctx, requests)
	require.NotNil(t, speculation)

	driver.Apply(driver.NewWinner(storetest.Delete("h"), storetest.Put("new", "2")))
	require.NoError(t, filters.published.waitFor(ctx, driver.State.Sequence, storetest.Timeout))
	results := make([]*pb.ReadResult, len(requests))
	speculation.confirm(ctx, head{sequence: driver.State.Sequence, version: driver.State.Version}, results)
	require.Equal(t, []*pb.ReadResult{nil, nil}, results[1:])
	require.Equal(t, driver.State.Version, results[0].Version)
	require.Equal(t, driver.GetModel().Get("a", "z"), driver.DecodeValues(requests[0], results[0]))
}

func TestCallsThatShareFrameGetOwnResults(t *testing.T) {
	const keyCount = 64
	cluster := startCluster(t, shardedLayout)
	driver := storetest.NewDriver(t, cluster.getBackends())
	decision := driver.NewWinner()
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("%c%d", 'a'+index%26, index))
		decision.Transaction.Mutations = append(decision.Transaction.Mutations, storetest.Put(keys[index], keys[index]))
	}
	driver.Apply(decision)
	reader := cluster.processes[0].Backend
	for _, p := range reader.routing.Load().peers {
		p.roundTrip.Store(int64(maxForwardInterval))
	}
	requests, results := make([]*pb.ReadRequest, keyCount), make([]*pb.ReadResult, keyCount)
	var readers sync.WaitGroup
	for index := range keyCount {
		requests[index] = storetest.NewKeyRequest(keys[index:]...)
		readers.Go(func() { results[index] = driver.Read(reader, requests[index]) })
	}
	readers.Wait()
	for index := range keyCount {
		require.Equal(t, driver.GetModel().Get(keys[index:]...), driver.DecodeValues(requests[index], results[index]))
	}
}
