package shard

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// SnapshotRenewalInterval separates two renewals of a snapshot that one process keeps reading.
	SnapshotRenewalInterval = txn.SnapshotIdleTimeout / 10
	// pinInterval is how long a pin counts toward txn.MaxSnapshots at least. Each pin forces a checkpoint,
	// so this limits their rate.
	pinInterval = 15 * time.Second
)

var (
	openSnapshots = metrics.NewGauge("seqkv_store_long_snapshots", "Long snapshots that this store has pinned.")
	errNotPinned  = txn.ErrSnapshotExpired.Withf("long snapshot was released, has expired or has lost a shard")
)

// pin is this process's part of one long snapshot.
type pin struct {
	purpose  pinPurpose
	sequence uint64
	copies   *copySet
	loss     *clusterpb.Loss
	// The pin ends once the disk has less than minFreeBytes.
	minFreeBytes int64
	// maxSpareBytes is the largest datadir.SpareSpace since the first commit after the pin. It and renewalTime are
	// guarded by pinSet.mutex.
	maxSpareBytes             int64
	creationTime, renewalTime time.Time

	// mutex keeps export, which is nil after the release, open during reads.
	mutex  sync.RWMutex
	export *engine.Export
}

// findExpiryCause returns why p must end, or "".
func (p *pin) findExpiryCause(now time.Time, freeBytes int64) string {
	switch {
	case p.purpose != pinForReads && now.Sub(p.renewalTime) > CopyIdleTimeout:
		return "its copy has stopped"
	case p.purpose != pinForReads:
		// A full disk must not prevent a backup, and a large one may take days. findSpaceCause limits its cost.
		return ""
	case now.Sub(p.renewalTime) > txn.SnapshotIdleTimeout+SnapshotRenewalInterval:
		return "it is not being read"
	case now.Sub(p.creationTime) > txn.MaxSnapshotLifetime:
		return "it has reached its maximum lifetime"
	case freeBytes < p.minFreeBytes:
		return "half of the disk space that was free at its creation is used"
	default:
		return ""
	}
}

func (p *pin) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.export != nil {
		p.export.Close()
		p.export = nil
		openSnapshots.Dec()
	}
}

// pinSet has the pins of one Store by snapshot ID, and those released within pinInterval of their creation.
type pinSet struct {
	mutex sync.Mutex
	byID  map[uint64]*pin
}

// getPin returns nil for an unknown id. It restarts the idle timeout.
func (s *pinSet) getPin(id uint64) *pin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.byID[id]
	if p != nil {
		p.renewalTime = time.Now()
	}
	return p
}

// countPins requires s.mutex.
func (s *pinSet) countPins(purpose pinPurpose) (count int) {
	for _, p := range s.byID {
		if p.purpose == purpose {
			count++
		}
	}
	return count
}

func (s *pinSet) listPins() []*pin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.byID))
}

// expirePins releases the pins that are over their budget, and forgets the released ones.
func (s *pinSet) expirePins(now time.Time, freeBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, p := range s.byID {
		p.mutex.RLock()
		isReleased := p.export == nil
		p.mutex.RUnlock()
		if cause := p.findExpiryCause(now, freeBytes); cause != "" && !isReleased {
			slog.Warn("dropping a long snapshot", "cause", cause, "age", now.Sub(p.creationTime))
			p.release()
		} else if isReleased && (p.purpose != pinForReads || now.Sub(p.creationTime) >= pinInterval) {
			delete(s.byID, id)
		}
	}
}

func (d *Store) runPinExpiry() {
	for wakeup.SleepUntilTick(d.ctx, timing.MaintenanceInterval) {
		freeBytes := d.config.Directory.GetFreeBytes()
		if d.config.Directory.IsFull() {
			freeBytes = 0
		}
		d.pins.releaseCostlyPins(d.config.Directory.GetSpareSpace(), d.engine.GetApplied().Version)
		d.pins.expirePins(time.Now(), freeBytes)
	}
}

// createPin pins the state after the batch with sequence, and returns the extents that it has.
func (d *Store) createPin(id, sequence uint64, purpose pinPurpose) (topology.ExtentSet, error) {
	if err := d.awaitApplied(d.ctx, sequence, timing.AttemptTimeout); err != nil {
		return nil, err
	}
	d.pins.mutex.Lock()
	defer d.pins.mutex.Unlock()
	copies, loss := d.loadCopies()
	switch {
	case d.ctx.Err() != nil || len(copies.served) == 0 || d.pins.byID[id] != nil:
		return nil, errNotHeld
	case sequence < d.completeSequence.Load():
		return nil, ErrRestoring
	case d.config.Directory.IsFull() && purpose == pinForReads:
		return nil, txn.ErrDiskFull.Withf("store disk is too full for a long snapshot")
	case d.pins.countPins(purpose) >= txn.MaxSnapshots:
		return nil, txn.ErrOverloaded.Withf("%d long snapshots are open or were created within %s, which is the limit",
			txn.MaxSnapshots, pinInterval)
	}
	export, err := d.engine.OpenExport(&sequence)
	if err != nil {
		return nil, err
	}
	// Rows are deleted only after their extent has left the served ones.
	if d.copies.Load() != copies {
		export.Close()
		return nil, errNotHeld
	}
	if purpose == pinForReads {
		export.ReleaseOutcomes()
	}
	extents, now := joinExtents(copies.served, sequence), time.Now()
	d.pins.byID[id] = &pin{
		purpose: purpose, sequence: sequence, copies: newCopySet(extents), loss: loss, export: export,
		minFreeBytes: d.config.Directory.GetFreeBytes() / 2, creationTime: now, renewalTime: now,
		maxSpareBytes: d.config.Directory.GetSpareSpace().ByteCount,
	}
	openSnapshots.Inc()
	return extents, nil
}

// joinExtents returns those of served that are complete at sequence. Adjacent ones are joined, so that
// they still serve a scan after their shards have merged.
func joinExtents(served topology.ExtentSet, sequence uint64) (joined topology.ExtentSet) {
	for _, extent := range served {
		switch last := len(joined) - 1; {
		case extent.FromSequence > sequence:
		case last >= 0 && bytes.Equal(joined[last].End, extent.Start):
			joined[last].End, joined[last].SlotEnd = extent.End, extent.SlotEnd
		default:
			joined = append(joined, extent.CloneVT())
		}
	}
	return joined
}

// readPin serves a request that names a long snapshot.
func (d *Store) readPin(ctx context.Context, request *pb.ReadRequest) *pb.ReadResult {
	p := d.pins.getPin(request.SnapshotId)
	if p == nil {
		return store.NewFailedResult(errNotPinned)
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.export == nil {
		return store.NewFailedResult(d.getMissingPinError())
	} else if request.Version == nil || *request.Version != p.export.Position.Version ||
		!p.copies.canServe(request, request.Version) {
		return store.NewFailedResult(errNotPinned)
	}
	result := p.export.Read(ctx, request)
	if isAffected(p.loss, request, result) {
		return store.NewFailedResult(errLost)
	}
	return result
}

// ServeSnapshot answers a peer's transport.TypeSnapshot request.
func (m *Manager) ServeSnapshot(conn *wire.Conn, frame wire.Frame) (err error) {
	var request pb.SnapshotRequest
	if err := conn.Parse(frame, &request); err != nil {
		return err
	}
	data, reply := m.data.Load(), &clusterpb.PinnedExtents{}
	if data == nil {
		return errNotHeld
	}
	if p := data.pins.getPin(request.Id); request.Kind == pb.SnapshotRequest_KIND_CREATE {
		reply.Extents, err = data.createPin(request.Id, request.Sequence, pinForReads)
	} else if request.Kind == pb.SnapshotRequest_KIND_RELEASE && p != nil {
		p.release()
	} else if p != nil {
		reply.Extents = p.copies.served
	}
	if err == nil {
		conn.Send(wire.Frame{Type: wire.TypeReply}, reply)
	}
	return err
}

// SendSnapshotRequest sends request to the process at address, and returns the extents that a new or renewed pin has.
func (c *ExportClient) SendSnapshotRequest(
	ctx context.Context, address string, request *pb.SnapshotRequest,
) ([]*clusterpb.Extent, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.AttemptTimeout)
	defer cancel()
	stream, err := transport.OpenStream(ctx, c.endpoint, address, timing.AttemptTimeout,
		transport.TypeSnapshot, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	reply := &clusterpb.PinnedExtents{}
	err = stream.Receive(reply, timing.AttemptTimeout)
	return reply.Extents, err
}
