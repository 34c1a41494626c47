package shard

import (
	"context"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// Complete copies take the runs of a bulk load from the process that loads them. What a copy lacks at the activation
// becomes a part of its loss, and is imported from its peers as after disk damage. See docs/internals/bulk-loads.md.

// ServeRun receives the run whose first chunk is in frame, and answers its last chunk.
func (m *Manager) ServeRun(conn *wire.Conn, frame wire.Frame) error {
	chunk := &clusterpb.RunChunk{}
	if err := conn.Parse(frame, chunk); err != nil {
		return err
	}
	defer sendKeepalives(conn, frame.Type)()
	data, err := m.awaitStaging(chunk.LoadNumber)
	var receiver *engine.RunReceiver
	if err == nil {
		receiver, err = data.newRunReceiver(topology.DecodeRange(chunk.Range))
	}
	closeReceiver := func() {}
	if err == nil {
		closeReceiver = sync.OnceFunc(receiver.Close)
		defer closeReceiver()
		// The engine cannot close before the receiver.
		defer context.AfterFunc(data.ctx, conn.Close)()
	}
	for {
		if err == nil && len(chunk.Table)+len(chunk.Deadlines) > 0 {
			err = data.checkRunSpace(chunk.SizeVT())
		}
		if err == nil {
			err = receiver.AddChunk(conn.Context(), chunk)
		}
		if err != nil {
			// Other runs may fit into the space of this one.
			closeReceiver()
		}
		if chunk.IsLast {
			conn.Reply(frame, nil, err)
			return nil
		}
		var receiveErr error
		if frame, receiveErr = conn.ReceiveWithin(timing.TransferTimeout); receiveErr != nil {
			return receiveErr
		}
		chunk = &clusterpb.RunChunk{}
		if err := conn.Parse(frame, chunk); err != nil {
			return err
		}
	}
}

// sendKeepalives sends empty frames of frameType until stop is called. They let a loader tell a store that waits for its
// disk from one that has failed.
func sendKeepalives(conn *wire.Conn, frameType wire.Type) (stop func()) {
	ctx, stop := context.WithCancel(conn.Context())
	go func() {
		for wakeup.Sleep(ctx, timing.StallTimeout) {
			conn.Send(wire.Frame{Type: frameType}, nil)
		}
	}()
	return stop
}

// awaitStaging returns the Store once that takes runs of the load with number.
func (m *Manager) awaitStaging(number uint64) (*Store, error) {
	data := m.data.Load()
	if data == nil {
		return nil, errNotHeld
	}
	ctx, cancel := context.WithTimeout(data.ctx, timing.AttemptTimeout)
	defer cancel()
	for !data.engine.GetApplied().Bulk.IsStaging(number) {
		if !wakeup.Sleep(ctx, timing.PollInterval) {
			return nil, txn.ErrUnavailable.Withf("storage takes no runs of bulk load %d", number)
		}
	}
	return data, nil
}

func (d *Store) newRunReceiver(keyRange txn.Range) (*engine.RunReceiver, error) {
	switch {
	case d.GetExtents().FindRange(keyRange) == nil:
		return nil, errNotHeld
	case d.config.Directory.IsFull():
		return nil, txn.ErrDiskFull.Withf("the disk of store %q is full", d.config.Name)
	}
	return d.engine.NewRunReceiver()
}

// checkRunSpace returns txn.ErrDiskFull if byteCount more bytes of a run would take space that commits need. It measures
// the disk each time, because concurrent runs can fill the reserve between two periodic measurements.
func (d *Store) checkRunSpace(byteCount int) error {
	directory := d.config.Directory
	directory.MeasureUsage()
	directory.SetCompactionBytes(d.engine.EstimateCompactionBytes())
	spare := directory.GetSpareSpace()
	if d.config.Cluster.GetState().GetRestoring() {
		// A restore has no commits, and must fit on disks as large as those that had its rows.
		spare.HeadroomBytes = 0
	}
	if spare.ByteCount-int64(byteCount) < spare.HeadroomBytes {
		return txn.ErrDiskFull.Withf("the disk of store %q is too full for the load: it has %d MiB free, and keeps %d MiB for "+
			"commits and compactions", d.config.Name, directory.GetFreeBytes()>>20,
			(directory.GetFreeBytes()-spare.ByteCount+spare.HeadroomBytes)>>20)
	}
	return nil
}

// ServeStaging answers a transport.TypeStaging request.
func (m *Manager) ServeStaging(conn *wire.Conn, frame wire.Frame) error {
	var request clusterpb.StagingRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	defer sendKeepalives(conn, frame.Type)()
	data, err := m.awaitStaging(request.LoadNumber)
	if err != nil {
		return err
	}
	served, staged := data.GetExtents().GetRanges(), data.engine.GetApplied().Bulk.GetStaged(request.LoadNumber)
	if request.NeedsCheckpoint && len(staged.Subtract(data.engine.GetDurable().Bulk.GetStaged(request.LoadNumber))) > 0 {
		if _, err := data.engine.Checkpoint(conn.Context()); err != nil {
			return err
		}
	}
	conn.Reply(frame, &clusterpb.StagingReport{
		Served: topology.EncodeRanges(served), Staged: topology.EncodeRanges(staged.Intersect(served)),
		Ready: topology.EncodeRanges(data.engine.GetReadyRanges(request.LoadNumber).Intersect(served)),
	}, nil)
	return nil
}

// addMissingRows returns the union of loss and the rows of served that bulk says are missing.
func addMissingRows(loss *clusterpb.Loss, bulk *engine.BulkState, served topology.ExtentSet) *clusterpb.Loss {
	if len(bulk.GetMissing()) == 0 {
		return loss
	}
	return addLoss(loss, engine.Loss{Rows: bulk.Missing.Intersect(served.GetRanges())})
}

// adoptMissingRows makes the missing rows of the served extents a part of the loss, and forgets those of the shards
// that layout does not assign to this process. previous is the result of the last call. No import may be running.
func (d *Store) adoptMissingRows(layout *clusterpb.Topology, previous *engine.BulkState) (*engine.BulkState, error) {
	bulk, served := d.engine.GetApplied().Bulk, d.GetExtents()
	if len(bulk.GetMissing()) == 0 {
		return bulk, nil
	}
	if bulk.Load.ActivationSequence != previous.GetLoad().GetActivationSequence() {
		for _, missing := range bulk.Missing {
			d.forgetDeletedLoss(missing)
		}
	}
	d.loss.Store(addMissingRows(d.loss.Load(), bulk, served))
	held := served.GetRanges()
	for _, shard := range layout.Shards {
		if topology.IsHolder(shard.Placement, d.config.Name) {
			held = held.Add(topology.GetRange(shard.Extent))
		}
	}
	if foreign := bulk.Missing.Subtract(held); len(foreign) > 0 {
		return bulk, d.engine.ClearMissing(bulk, foreign)
	}
	return bulk, nil
}

// clearMissingRows follows the import of all that served has lost, except for remaining. adopted is the result of
// adoptMissingRows before that import.
func (d *Store) clearMissingRows(adopted *engine.BulkState, served topology.ExtentSet, remaining *clusterpb.Loss) error {
	imported := adopted.GetMissing().Intersect(served.GetRanges()).Subtract(topology.DecodeRanges(remaining.GetRows()))
	if len(imported) == 0 {
		return nil
	}
	if err := d.engine.ClearMissing(adopted, imported); err != nil {
		return err
	}
	return d.makeCheckpoint()
}

// newBulkState returns that of an empty engine at the head of the log.
func newBulkState(state *pb.State) *engine.BulkState {
	if state.BulkLoad == nil {
		return nil
	}
	return &engine.BulkState{Load: state.BulkLoad}
}
