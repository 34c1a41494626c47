package engine

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// The reads cover the snapshots before a group, while it is applied, and then those inside it.
func TestGroupsMatchModel(t *testing.T) {
	const maxGroupSize, readsPerGroup = 30, 40
	for seed, memoryBytes := range []int64{2 << 20, 64 << 20} {
		t.Run(fmt.Sprint("memory=", memoryBytes), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			s := &simulation{t: t, random: random, model: newModel(random, 2500), fs: vfs.NewCrashableMem()}
			s.options = Options{FS: s.fs, MemoryBytes: memoryBytes, CheckpointInterval: 50 * time.Millisecond}
			s.engine = openEngine(t, s.options)
			checkReads := func(random *rand.Rand) {
				for range readsPerGroup {
					if err := s.checkRandomRead(random); err != nil {
						t.Error(err)
					}
				}
			}
			for index := range batchesPerRound / 5 {
				group := make([]*store.Changes, 1+random.IntN(maxGroupSize))
				for offset := range group {
					group[offset] = s.model.appendBatch(random, index%4 == 3)
				}
				var reader sync.WaitGroup
				reader.Go(func() { checkReads(rand.New(rand.NewPCG(uint64(index), 1))) })
				require.NoError(t, s.engine.ApplyGroup(t.Context(), group))
				reader.Wait()
				checkReads(random)
				ageSnapshots(s.engine, random.IntN(2*maxGroupSize))
			}
			s.crashAndReplay()
			s.checkPages()
			require.Positive(t, s.oldReadCount.Load())
		})
	}
}

func TestGroupWithGapChangesNothing(t *testing.T) {
	e := openEngine(t, Options{})
	key := []byte("key")
	group := []*store.Changes{makeNextBatch(e, makePut(key, key)), {Batch: &pb.Batch{Sequence: 3, LastVersion: 1}}}
	require.ErrorIs(t, e.ApplyGroup(t.Context(), group), txn.ErrBatchGap)
	require.NoError(t, e.Apply(t.Context(), makeNextBatch(e), nil))
	page, err := e.ReadRowPage(txn.Range{}, 1000)
	require.NoError(t, err)
	require.Empty(t, page.Rows)
}
