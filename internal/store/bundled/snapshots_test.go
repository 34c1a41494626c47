package bundled

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func (c *testCluster) createLongSnapshot() (snapshot *pb.SnapshotResult) {
	c.waitUntil(func() (err error) {
		snapshot, err = c.processes[0].ManageSnapshot(c.newContext(), &pb.SnapshotRequest{Kind: pb.SnapshotRequest_KIND_CREATE})
		return err
	})
	return snapshot
}

func TestLongSnapshotOutlivesPlannedRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	w.Apply(w.NewWinner(storetest.Put("gold", "old")))
	snapshot := c.createLongSnapshot()
	w.Apply(w.NewWinner(storetest.Put("gold", "new")))
	request := &pb.ReadRequest{SnapshotId: snapshot.Id, Version: &snapshot.Version, Keys: [][]byte{[]byte("gold")}}
	for _, processes := range [][]*testProcess{c.processes[:1], c.processes[1:2], c.processes[2:], c.processes} {
		for _, process := range processes {
			require.NoError(t, process.PrepareRestart(c.newContext()))
		}
		c.restartWithChange(processes, func(*Config) {})
		c.waitForEach(func(process *testProcess) error {
			result := process.Read(c.newContext(), []*pb.ReadRequest{request})[0]
			if result.Error != nil {
				require.NotErrorIs(t, wire.DecodeError(result.Error), txn.ErrSnapshotExpired)
				return wire.DecodeError(result.Error)
			}
			require.Contains(t, string(result.Values), "old")
			return nil
		})
	}
	_, err := c.processes[0].ManageSnapshot(c.newContext(), &pb.SnapshotRequest{Kind: pb.SnapshotRequest_KIND_RELEASE, Id: snapshot.Id})
	require.NoError(t, err)
	c.waitUntil(func() error {
		if result := c.processes[0].Read(c.newContext(), []*pb.ReadRequest{request})[0]; result.Error.GetReason() != txn.ErrSnapshotExpired.Reason {
			return errors.New("the released snapshot has not expired")
		}
		return nil
	})
}

func TestLongSnapshotOutlivesMergeOfShardsFromDifferentStores(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 6, splitKeys: []string{"m"}})
	w := c.startWorkload()
	first, second := []string{"store-1", "store-2", "store-3"}, []string{"store-4", "store-5", "store-6"}
	placeShards := func(members ...[]string) {
		c.commitTopologyChange(func(layout *clusterpb.Topology) {
			for index, shard := range layout.Shards {
				leaving := slices.DeleteFunc(shard.Placement.Members, func(name string) bool {
					return slices.Contains(members[index], name)
				})
				shard.Placement = &clusterpb.Placement{Members: members[index], Leaving: leaving}
			}
		})
		c.waitUntilSettled(c.getTopology().Version)
	}
	placeShards(first, second)
	w.Apply(w.NewWinner(storetest.Put("a", "old"), storetest.Put("z", "old")))
	snapshot := c.createLongSnapshot()
	w.Apply(w.NewWinner(storetest.Put("a", "new"), storetest.Put("z", "new")))
	placeShards(first, first)
	c.commitTopologyChange(func(layout *clusterpb.Topology) { mergeShards(layout, 0) })
	c.checkpointExtents()

	for _, request := range []*pb.ReadRequest{
		{Keys: [][]byte{[]byte("a"), []byte("z")}}, {Scan: &pb.ScanRange{Limit: 5}}, {Scan: &pb.ScanRange{Limit: 5, Reverse: true}},
	} {
		request.SnapshotId, request.Version = snapshot.Id, &snapshot.Version
		c.waitForEach(func(process *testProcess) error {
			result := process.Read(c.newContext(), []*pb.ReadRequest{request})[0]
			if result.Error != nil {
				require.NotErrorIs(t, wire.DecodeError(result.Error), txn.ErrSnapshotExpired)
				return wire.DecodeError(result.Error)
			}
			values := string(result.Values)
			for _, row := range result.Rows {
				values += string(row.Value)
			}
			require.Equal(t, 2, strings.Count(values, "old"), values)
			return nil
		})
	}
}
