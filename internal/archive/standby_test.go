package archive

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// standbyCluster refuses fresh reads and pages until isPrimary is set.
type standbyCluster struct {
	Cluster
	isPrimary        atomic.Bool
	reportedSequence atomic.Uint64
}

func (c *standbyCluster) Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResult, error) {
	if !c.isPrimary.Load() && !request.AcceptsLag {
		return nil, txn.ErrStandby
	}
	return c.Cluster.Read(ctx, request)
}

func (c *standbyCluster) ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error {
	if !c.isPrimary.Load() {
		return txn.ErrStandby
	}
	return c.Cluster.ReadPages(ctx, request, emit)
}

func (c *standbyCluster) ReportArchiverProgress(_ string, sequence uint64) {
	c.reportedSequence.Store(sequence)
}

// An erasure waits for the reported progress.
func TestArchiverOfStandbyAdvancesAfterGap(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	stop := startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, source.put("key", "before").Version)
	stop()
	source.put("key", "lost")
	standby := &standbyCluster{Cluster: (&hookedCluster{Cluster: source.client}).truncateLog(t)}
	startArchiver(t, standby, objects, testConfig)
	for range 2 {
		source.put("key", "replicated")
		head, err := source.client.Read(t.Context(), &pb.ReadRequest{})
		require.NoError(t, err)
		require.Eventually(t, func() bool { return standby.reportedSequence.Load() >= head.Sequence }, time.Minute, 20*time.Millisecond)
	}
	standby.isPrimary.Store(true)
	waitForVersion(t, objects, source.put("other", "after").Version)
	require.Equal(t, state{"key": "4:replicated", "other": "5:after"}, replayState(t, objects, RestorePoint{}, 1))
}

// copyingCluster has the status of a standby that copies, at the first request only.
type copyingCluster struct {
	Cluster
	isComplete atomic.Bool
}

func (c *copyingCluster) GetStatus(ctx context.Context) (*pb.StoreStatus, error) {
	if c.isComplete.Swap(true) {
		return c.Cluster.GetStatus(ctx)
	}
	replication := &pb.Replication{Role: pb.Replication_ROLE_STANDBY, Copy: &pb.CopyProgress{}}
	return &pb.StoreStatus{State: &pb.State{Restoring: true, Replication: replication}}, nil
}

func TestArchiverWaitsForCopyOfStandby(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	startArchiver(t, &copyingCluster{Cluster: source.client}, objects, testConfig)
	waitForVersion(t, objects, source.put("key", "value").Version)
}
