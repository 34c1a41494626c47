package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
)

// periodicCluster has one batch every 100 ms.
type periodicCluster struct{ Cluster }

func (periodicCluster) FollowChanges(_ context.Context, sequence uint64, visit func(*pb.ChangeBatch) error) (err error) {
	for batchTime := time.Now(); err == nil; batchTime = batchTime.Add(100 * time.Millisecond) {
		time.Sleep(time.Until(batchTime))
		sequence++
		err = visit(&pb.ChangeBatch{Sequence: sequence, FirstVersion: sequence, LastVersion: sequence, Time: batchTime.UnixMicro()})
	}
	return err
}

// highLatencyStore takes longer than segmentInterval for each write.
type highLatencyStore struct{ objectstore.Store }

func (s highLatencyStore) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(1200 * time.Millisecond)
	return s.Store.Put(ctx, name, data)
}

func TestSlowWritesDoNotAccumulateLag(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const lastSequence = 400
		a := NewArchiver(periodicCluster{}, highLatencyStore{openDirectory(t)}, testConfig)
		archived, maxLag := Position{Time: time.Now().UnixMicro()}, time.Duration(0)
		require.NoError(t, a.archiveLog(t.Context(), archived, lastSequence, func(end Position) {
			archived, maxLag = end, max(maxLag, time.Since(time.UnixMicro(archived.Time)))
		}))
		require.EqualValues(t, lastSequence, archived.Sequence)
		require.Less(t, maxLag, 3*time.Second)
	})
}
