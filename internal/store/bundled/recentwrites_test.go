package bundled

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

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
