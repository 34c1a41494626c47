package shard

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxRefreshedBytes is the size of a store from which the rows since its last checkpoint do not decide whether anything
// moves. A large, busy cluster is thus spared a checkpoint on all stores at once.
const maxRefreshedBytes = 1 << 30

var (
	errNotMeasured = txn.ErrUnavailable.Withf("store has not measured its shards yet")
	errMeasuring   = txn.ErrUnavailable.Withf("store is measuring its shards for another request")
)

// shardSize depends only on its sizeInputs and on the tables of the shard. Its splitKey takes hundreds of reads to find.
type shardSize struct {
	tablesHash, rowBytes uint64
	splitKey             []byte
}

type sizeInputs struct{ start, end, appendKey string }

// runSampling measures the totals that reports carry. It samples keys only while there is a choice of placement.
func (d *Store) runSampling() {
	for wakeup.Sleep(d.ctx, d.config.BalanceInterval) {
		isEnabled := d.config.Cluster.GetView().IsSharded && d.hasCaughtUp.Load()
		d.load.Store(uint64(d.sampler.finishWindow(time.Now(), isEnabled)))
		// The engine reports the damage that an estimate finds.
		rowBytes, _ := d.engine.EstimateRowBytes(txn.Range{})
		outcomeBytes, _ := d.engine.EstimateOutcomeBytes()
		d.storedBytes.Store(rowBytes + outcomeBytes)
	}
}

// ServeUsage answers a transport.TypeUsage request on another goroutine.
func (m *Manager) ServeUsage(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.UsageRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	go func() {
		usage, err := m.MeasureUsage(&request)
		conn.Reply(frame, usage, err)
	}()
	return nil
}

// MeasureUsage measures the shards of which this process has a complete copy. It may read from the disk.
func (m *Manager) MeasureUsage(request *clusterpb.UsageRequest) (*clusterpb.Usage, error) {
	if !m.usageMutex.TryLock() {
		return nil, errMeasuring
	}
	defer m.usageMutex.Unlock()
	data := m.data.Load()
	if data == nil {
		return nil, errNotMeasured
	}
	samples, seconds, latestSeconds := data.sampler.getSamples()
	if seconds == 0 {
		return nil, errNotMeasured
	}
	isPreliminary := m.refreshSizes(data)
	outcomeBytes, err := data.engine.EstimateOutcomeBytes()
	if err != nil {
		return nil, err
	}
	usage := &clusterpb.Usage{OutcomeBytes: outcomeBytes, IsPreliminary: isPreliminary}
	sizes := make(map[sizeInputs]shardSize, len(data.shardSizes))
	for _, shard := range m.config.Cluster.GetTopology().Shards {
		if topology.FindExtent(data.GetExtents(), shard.Extent) == nil {
			continue
		}
		keyRange := topology.GetRange(shard.Extent)
		measured, appendKey := samples.MeasureLoad(keyRange, seconds, latestSeconds)
		inputs := sizeInputs{start: string(keyRange.Start), end: string(keyRange.End), appendKey: string(appendKey)}
		size, err := data.updateShardSize(keyRange, data.shardSizes[inputs])
		if err != nil {
			return nil, err
		}
		measured.RowBytes = size.rowBytes
		if size.rowBytes >= request.SplitBytes {
			if size.splitKey == nil {
				if size.splitKey, err = data.findSizeSplitKey(keyRange, size.rowBytes, appendKey); err != nil {
					return nil, err
				}
			}
			measured.SizeSplitKey = size.splitKey
		}
		sizes[inputs], usage.Shards = size, append(usage.Shards, measured)
	}
	data.shardSizes = sizes
	return usage, nil
}

// refreshSizes starts a checkpoint when a process begins to balance, and reports whether one is running. Sizes have only
// the rows of a checkpoint, so the planner would otherwise find a freshly loaded cluster empty. It requires m.usageMutex.
func (m *Manager) refreshSizes(data *Store) (isRunning bool) {
	var names []string
	for _, process := range m.config.Cluster.GetTopology().Processes {
		if process.IsBalancing {
			names = append(names, process.Name)
		}
	}
	isNew := func(name string) bool { return !slices.Contains(m.balancingNames, name) }
	if slices.ContainsFunc(names, isNew) && data.storedBytes.Load() < maxRefreshedBytes {
		m.sizeCheckpointCount.Add(1)
		go func() {
			defer m.sizeCheckpointCount.Add(-1)
			// The engine reports a failure, after which the sizes are as good as they get.
			_, _ = data.engine.Checkpoint(data.ctx)
		}()
	}
	m.balancingNames = names
	return m.sizeCheckpointCount.Load() > 0
}

// updateShardSize measures keyRange again if its tables have changed since previous, which may be zero. It keeps the
// split key while that is near the middle.
func (d *Store) updateShardSize(keyRange txn.Range, previous shardSize) (size shardSize, err error) {
	if size.tablesHash, err = d.engine.HashRowTables(keyRange); err != nil || size.tablesHash == previous.tablesHash {
		return previous, err
	}
	if size.rowBytes, err = d.engine.EstimateRowBytes(keyRange); err != nil || previous.splitKey == nil {
		return size, err
	}
	lowerBytes, err := d.engine.EstimateRowBytes(txn.Range{Start: keyRange.Start, End: previous.splitKey})
	if size.rowBytes*35/100 <= lowerBytes && lowerBytes <= size.rowBytes*65/100 {
		size.splitKey = previous.splitKey
	}
	return size, err
}

// findSizeSplitKey returns a short key near the middle of the rowBytes in keyRange, or nil. If appendKey is above the
// middle it returns that, because the part that will grow is then cheap to move.
func (d *Store) findSizeSplitKey(keyRange txn.Range, rowBytes uint64, appendKey []byte) ([]byte, error) {
	if appendKey != nil {
		upperBytes, err := d.engine.EstimateRowBytes(txn.Range{Start: appendKey, End: keyRange.End})
		if err != nil || upperBytes < rowBytes/2 {
			return appendKey, err
		}
	}
	low, err := d.engine.FindKeyAtSize(keyRange, rowBytes*35/100, rowBytes*45/100)
	if err != nil {
		return nil, err
	}
	high, err := d.engine.FindKeyAtSize(keyRange, rowBytes*55/100, rowBytes*65/100)
	return txn.FindSeparator(low, high), err
}
