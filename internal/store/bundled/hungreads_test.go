package bundled

import (
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/timing"
)

func matchReads(pathSuffix string) func(errorfs.Op) bool {
	return func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, pathSuffix)
	}
}

func TestStoreWithHungTableReadsShedsNodesAndReadsOtherCopies(t *testing.T) {
	t.Parallel()
	shape, stalls := withDiskStalls(defaultLayout, matchReads(".sst"))
	c, _ := startColdCluster(t, shape)
	faulty, ctx := c.processes[1], c.newContext()
	endStall := stalls[faulty.name].begin(t)
	hungResults := make(chan []*pb.ReadResult, 1)
	go func() {
		hungResults <- faulty.shards.ReadParts(ctx, []*pb.ReadRequest{newPlayerRequest(coldPlayerCount - 1)})
	}()
	c.waitForProblem(faulty, "reads of its table files do not return")
	require.EqualValues(t, health.MaxPenalty, faulty.cluster.GetView().Local.Penalty)
	require.Nil(t, faulty.Read(ctx, []*pb.ReadRequest{newPlayerRequest(coldPlayerCount - 1)})[0].Error)
	endStall()
	require.Nil(t, (<-hungResults)[0].Error)
	c.waitUntil(faulty.CheckReady)
}

func TestStallOfAllDisksMarksNoStoreSlow(t *testing.T) {
	t.Parallel()
	shape, stalls := withDiskStalls(defaultLayout, matchReads(".sst"))
	c, _ := startColdCluster(t, shape)
	reader, ctx := c.processes[1], c.newContext()
	var read sync.WaitGroup
	// Cleanups run in reverse order, so the stalls end first.
	t.Cleanup(read.Wait)
	var endStalls []func()
	for _, stall := range stalls {
		endStalls = append(endStalls, stall.begin(t))
	}
	read.Go(func() { reader.shards.ReadParts(ctx, []*pb.ReadRequest{newPlayerRequest(coldPlayerCount - 1)}) })
	getLatency := func() time.Duration {
		for _, process := range c.processes {
			require.False(t, process.cluster.GetView().Local.HasSlowTables, "reads avoid %s", process.name)
		}
		return time.Duration(reader.cluster.GetView().Local.TableReadLatency) * time.Microsecond
	}
	c.waitUntil(func() error {
		if getLatency() < timing.CallTimeout {
			return errors.New("the read has not hung for timing.CallTimeout")
		}
		return nil
	})
	for _, endStall := range endStalls {
		endStall()
	}
	c.waitUntil(func() error {
		if getLatency() >= timing.CallTimeout {
			return errors.New("the read still counts as hung")
		}
		return nil
	})
}

func TestHistoryFailsWhileLogReadsHang(t *testing.T) {
	t.Parallel()
	shape, stalls := withDiskStalls(defaultLayout, matchReads(".segment"))
	installStall := shape.configure
	c := startCluster(t, withConfig(shape, func(config *Config) {
		installStall(config)
		config.FeedRetention = store.DefaultFeedRetention
	}))
	w, faulty := c.startWorkload(), c.processes[1]
	// The first batches leave the log's cache.
	value := make([]byte, 128<<10)
	for byteCount := 0; byteCount < 2*faulty.config.getLogCacheBytes(1); byteCount += len(value) {
		_, _ = rand.Read(value)
		w.Apply(w.NewWinner(storetest.Put("key", string(value))))
	}
	w.checkAll()
	stalls[faulty.name].begin(t)
	errs := make(chan error, 1)
	ctx := c.newContext()
	go func() {
		errs <- faulty.FollowChanges(ctx, 0, func(*store.Changes) error { return errors.New("a batch was read") })
	}()
	select {
	case err := <-errs:
		require.ErrorIs(t, err, store.ErrHistoryStalled)
	case <-ctx.Done():
		require.Fail(t, "FollowChanges has not returned")
	}
}
