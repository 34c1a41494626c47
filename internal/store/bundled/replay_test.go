package bundled

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// The backlog spans several groups of batches and several chunks of entries, and each key is written many times.
func TestRestartedStoreReplaysLongBacklog(t *testing.T) {
	const batchCount, batchSize, keyCount, valueBytes = 48, 100, 1500, 1000
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	for batch := range batchCount {
		decisions := make([]*storetest.Decision, batchSize)
		for offset := range decisions {
			index := batch*batchSize + offset
			value := fmt.Sprint(index, newRandomValue(valueBytes))
			decisions[offset] = w.NewWinner(storetest.Put(fmt.Sprint("key", index%keyCount), value))
		}
		w.Apply(decisions...)
	}
	c.restartProcesses()
	w.Backends = c.getBackends()
	w.CheckContent()
}

// The entries of all batches fit in one group, but their keys are 100 times as large without prefix compression.
func TestJoinerBoundsGroupByDecodedKeys(t *testing.T) {
	t.Parallel()
	const batchCount, keyCount, maxGroupBytes = 12, 1000, 6 << 20
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	start := w.State.Sequence
	getKey := func(sequence uint64, index int) string { return fmt.Sprint(strings.Repeat("k", 1000), sequence, index) }
	for range batchCount {
		mutations := make([]txn.Mutation, keyCount)
		for index := range mutations {
			mutations[index] = storetest.Delete(getKey(w.State.Sequence+1, index))
		}
		w.Apply(w.NewWinner(mutations...))
	}
	ctx, source, everything := c.newContext(), c.processes[0].feed, topology.ExtentSet{{SlotEnd: math.MaxUint64}}
	reader, joiner := source.NewBatchReader(start), source.NewJoiner()
	defer reader.Close()
	defer joiner.Close()
	var batches []pb.Batch
	for len(batches) < batchCount {
		next, err := reader.ReadBatches(ctx)
		require.NoError(t, err)
		batches = append(batches, next...)
	}
	for groupIndex := 0; len(batches) > 0; groupIndex++ {
		if groupIndex == 2 {
			joiner.CompleteHandover(joiner.NewHandover(ctx, everything))
		}
		group, err := joiner.JoinBatches(ctx, batches, everything)
		require.NoError(t, err)
		require.Less(t, len(group)*keyCount*len(getKey(0, 0)), maxGroupBytes)
		for index, changes := range group {
			require.Len(t, changes.Writes, keyCount)
			require.Equal(t, getKey(batches[index].Sequence, 0), string(changes.Writes[0].Key))
		}
		batches = batches[len(group):]
	}
}
