package bundled

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestSpeculativeReadOfWrittenKeyIsNotConfirmed(t *testing.T) {
	cluster := startCluster(t, shardedLayout)
	driver := storetest.NewDriver(t, cluster.getBackends())
	driver.Apply(driver.NewWinner(storetest.Put("a", "1"), storetest.Put("h", "1"), storetest.Put("z", "1")))
	reader, ctx := cluster.processes[4].Backend, cluster.newContext()
	filters := reader.shards.GetStore().GetFilters()
	require.NoError(t, filters.Published.WaitFor(ctx, driver.State.Sequence, storetest.Timeout))
	requests := []*pb.ReadRequest{
		storetest.NewKeyRequest("a", "z"),
		storetest.NewKeyRequest("a", "h"),
		storetest.NewKeyRequest("new"),
	}
	speculation := reader.router.ReadSpeculatively(ctx, requests)
	require.NotNil(t, speculation)

	driver.Apply(driver.NewWinner(storetest.Delete("h"), storetest.Put("new", "2")))
	require.NoError(t, filters.Published.WaitFor(ctx, driver.State.Sequence, storetest.Timeout))
	results := make([]*pb.ReadResult, len(requests))
	speculation.Confirm(ctx, partition.Head{Sequence: driver.State.Sequence, Version: driver.State.Version}, results)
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
	for _, p := range reader.cluster.GetView().Peers {
		p.SetRoundTrip(membership.MaxCoalescingInterval)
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
