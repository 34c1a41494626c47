package bundled

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// knownIssueTimeout limits a wait that is expected not to end.
const knownIssueTimeout = 10 * time.Second

// startWithLostBlock returns a cluster whose copies have all lost the same block.
func startWithLostBlock(t *testing.T) (c *testCluster, w *workload, loss *clusterpb.Loss) {
	c = startCluster(t, withConfig(defaultLayout, useFrequentScrubs))
	w = c.startWorkload()
	w.writeMarkedRows()
	c.restartAll(func(process *testProcess) { require.Positive(t, damageRow(t, process, 700)) })
	c.waitForEach(func(process *testProcess) error {
		if loss = process.cluster.GetView().Local.GetLoss(); loss == nil {
			return fmt.Errorf("%s has not finished its repair", process.name)
		}
		return nil
	})
	return c, w, loss
}

func TestStoreIsReplacedAlthoughAllCopiesHaveLostABlock(t *testing.T) {
	t.Parallel()
	c, w, _ := startWithLostBlock(t)
	w.applyBatches(1)
	joiner := c.addProcess()
	c.start(joiner)
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{
		AddAddresses: []string{joiner.config.Address}, RemoveNames: []string{c.processes[2].name},
	})
	require.NoError(t, err)
	require.NoError(t, c.operator.WaitUntilSettled(c.newContext(), version, func(topology.Progress) {}))
	read := func(index int) *pb.ReadResult {
		return joiner.shards.ReadParts(c.newContext(), []*pb.ReadRequest{storetest.NewKeyRequest(getMarkedKey(index))})[0]
	}
	require.Contains(t, string(read(0).Values), string(getMarkedValue(0)))
	require.ErrorIs(t, wire.DecodeError(read(700).Error), engine.ErrCorrupt)
}

func TestRangeDeleteEndsLossOfAllCopies(t *testing.T) {
	t.Parallel()
	c, w, loss := startWithLostBlock(t)
	require.Len(t, loss.Rows, 1)
	start, end := string(loss.Rows[0].Start), string(loss.Rows[0].End)
	w.Backends = c.getBackends()
	w.Apply(w.NewWinner(storetest.DeleteRange(start, end), storetest.Put(start+"/new", "value")))
	c.waitUntilRepaired()
	w.checkAll()
	result := c.processes[0].Read(c.newContext(), []*pb.ReadRequest{newDeadlineScan()})[0]
	require.Nil(t, result.Error)
}

func newDeadlineScan() *pb.ReadRequest {
	return &pb.ReadRequest{ExpiryScan: &pb.ExpiryScan{
		Start: store.AppendExpiryEntry(nil, 0, nil), End: store.AppendExpiryEntry(nil, txn.MaxExpireTime, nil), Limit: 1,
	}}
}

func TestKnownIssueBlockLostOnAllCopiesAffectsOtherWork(t *testing.T) {
	t.Parallel()
	const issueID = "lost-block-affects-other-work"
	c, w, loss := startWithLostBlock(t)
	newKey := string(loss.Rows[0].Start) + "/new"
	w.Backends = c.getBackends()
	w.Apply(w.NewWinner(storetest.Put(newKey, "value")))
	for name, request := range map[string]*pb.ReadRequest{
		"read of a new key": storetest.NewKeyRequest(newKey),
		"scan of deadlines": newDeadlineScan(),
	} {
		var symptom error
		c.waitUntil(func() error {
			if result := c.processes[0].Read(c.newContext(), []*pb.ReadRequest{request})[0]; result.Error != nil {
				err := wire.DecodeError(result.Error)
				if !errors.Is(err, engine.ErrCorrupt) {
					return err
				}
				symptom = fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
		knownissue.ExpectFailure(t, issueID, symptom)
	}
}

// removePositionTables restarts a single store with only the table that has the marked rows.
func removePositionTables(t *testing.T, hasParity bool) (*testCluster, *workload) {
	c := startCluster(t, clusterShape{processCount: 1, replicaCount: 1, configure: useLogUntilDurable})
	w, process := c.startWorkload(), c.processes[0]
	w.writeMarkedRows()
	c.stop(process)
	rowTables := findTables(t, process, getMarkedValue(0)[500:508])
	require.NotEmpty(t, rowTables)
	for path := range findTables(t, process, nil) {
		if _, hasRow := rowTables[path]; !hasRow {
			require.NoError(t, process.config.FS.Remove(path))
		}
	}
	if !hasParity {
		removeParityFiles(t, &process.config)
	}
	c.start(process)
	return c, w
}

func TestPositionLostOnAllCopiesIsRestored(t *testing.T) {
	t.Parallel()
	c, w := removePositionTables(t, true)
	c.waitUntilRepaired()
	w.checkAll()
}

func TestKnownIssuePositionWithoutParityLosesAllRows(t *testing.T) {
	t.Parallel()
	c, _ := removePositionTables(t, false)
	process := c.processes[0]
	var symptom error
	for deadline := time.Now().Add(knownIssueTimeout); time.Now().Before(deadline); time.Sleep(testPollInterval) {
		result := process.Read(c.newContext(), []*pb.ReadRequest{storetest.NewKeyRequest(getMarkedKey(0))})[0]
		if symptom = nil; result.Error == nil {
			break
		}
		symptom = wire.DecodeError(result.Error)
		require.ErrorIs(t, symptom, txn.ErrUnavailable)
	}
	knownissue.ExpectFailure(t, "position-lost-on-all-copies", symptom)
}
