// Package clustercopy reads a running cluster of the bundled store at one version, from all of its stores in parallel.
// The stores encode and compress the pages. Backups, the bases of an archive and standbys are built on it. See
// docs/internals/archive.md.
package clustercopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxPinAttempts limits the batches that OpenSnapshot tries to pin on all shards.
	maxPinAttempts = 10
	// renewalInterval also bounds the time until a lost pin is noticed.
	renewalInterval = shard.CopyIdleTimeout / 30
	// checkpointTimeout limits the wait for the checkpoint of a pin, which may follow another one.
	checkpointTimeout = 4 * timing.TransferTimeout
	// By default, readsPerStore pages of each store are in flight, up to maxDefaultConcurrency in all.
	readsPerStore         = 4
	maxDefaultConcurrency = 64
)

var allKeys = txn.RangeSet{{}}

// Options configures a Snapshot.
type Options struct {
	// Concurrency is the number of ranges that are read at a time. Zero chooses it by the number of stores.
	Concurrency int
	// YieldsToErasure lets an erasure end the snapshot. Otherwise the erasure waits for Close.
	YieldsToErasure bool
	// IsForStandby names the copy in the audit log. Without it, that has an archive base if YieldsToErasure, or a backup.
	IsForStandby bool
}

// Snapshot is the state of a cluster after one batch. Each store that has applied it keeps it, also after its shards have
// moved, until that store crashes. A read fails with txn.ErrSnapshotExpired once no store has a part of it.
type Snapshot struct {
	Sequence, Version    uint64
	Horizon, RestoreTime int64
	// MaxExpireTime is an upper bound of the deadlines of the rows, and MaxIDTime of the dates of the outcomes.
	MaxExpireTime, MaxIDTime int64
	// ReplicaSetCount is the number of stores with shards, divided by the number of replicas, and at least 1.
	ReplicaSetCount int
	// EstimatedBytes is about the sum of Page.ByteCount over all rows and outcomes.
	EstimatedBytes int64

	id          uint64
	clusterID   string
	concurrency int
	holders     []*holder
	// slots are those of the whole cluster.
	slots txn.RangeSet
	// cells ascend from the empty key.
	cells []bulkload.Cell

	// mutex guards the mutable fields of holders.
	mutex        sync.Mutex
	stopRenewals context.CancelFunc
	renewals     sync.WaitGroup
}

// OpenSnapshot pins a batch that includes every commit that was acknowledged before the call. It returns
// txn.ErrIncompatible on PostgreSQL and before cluster version 6. The caller must close the result.
func OpenSnapshot(ctx context.Context, cluster *client.Client, options Options) (s *Snapshot, err error) {
	status, err := cluster.GetStatus(ctx)
	if err != nil {
		return nil, err
	} else if bulkload.CheckSupport(status) != nil {
		return nil, txn.ErrIncompatible.Withf("a parallel copy requires the bundled store at cluster version 6")
	}
	operator := admin.NewOperator(cluster.GetEndpoint(), bulkload.GetStoreAddresses(status))
	for attemptCount := 1; ; attemptCount++ {
		s = &Snapshot{id: rand.Uint64(), clusterID: status.ClusterId, concurrency: options.Concurrency}
		if err = s.pinShards(ctx, cluster, operator, options); err == nil {
			break
		}
		s.Close()
		if !errors.Is(err, txn.ErrUnavailable) || attemptCount == maxPinAttempts || !wakeup.Sleep(ctx, timing.MaxRetryDelay) {
			return nil, err
		}
	}
	renewalContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	s.stopRenewals = stop
	for _, h := range s.holders {
		s.renewals.Go(func() { s.renewPin(renewalContext, h) })
	}
	if err = s.listCells(ctx); err == nil {
		status, err = s.fetchLaterStatus(ctx, cluster)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	s.MaxExpireTime, s.MaxIDTime = status.State.MaxExpireTime, status.State.MaxIdTime
	return s, nil
}

// fetchLaterStatus returns a status whose state includes s.
func (s *Snapshot) fetchLaterStatus(ctx context.Context, cluster *client.Client) (*pb.StoreStatus, error) {
	for deadline := time.Now().Add(timing.TransferTimeout); ; {
		status, err := cluster.GetStatus(ctx)
		if err == nil && status.GetState() != nil && status.State.Sequence >= s.Sequence {
			return status, nil
		} else if time.Now().After(deadline) || !wakeup.Sleep(ctx, timing.HeartbeatInterval) {
			return nil, cmp.Or(ctx.Err(), err, error(txn.ErrUnavailable.Withf("the store's status is behind batch %d", s.Sequence)))
		}
	}
}

// pinShards sets s.holders to the stores that have pinned a fresh batch, and fails unless they have everything.
func (s *Snapshot) pinShards(ctx context.Context, cluster *client.Client, operator *admin.Operator, options Options) error {
	description, err := operator.Describe(ctx)
	if err != nil {
		return err
	} else if description.Topology == nil {
		return membership.ErrNotInitialized
	}
	layout := description.Topology
	var names []string
	for _, assignment := range layout.Shards {
		s.slots = s.slots.Add(shard.GetSlotRanges(topology.ExtentSet{assignment.Extent})...)
		names = append(names, topology.GetHolders(assignment.Placement)...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		s.holders = append(s.holders,
			&holder{endpoint: cluster.GetEndpoint(), name: name, address: topology.FindProcess(layout, name).Address})
	}
	s.ReplicaSetCount = max(len(s.holders)/int(layout.ReplicaCount), 1)
	s.concurrency = cmp.Or(s.concurrency, min(readsPerStore*len(s.holders), maxDefaultConcurrency))
	head, err := cluster.Read(ctx, &pb.ReadRequest{})
	if err != nil {
		return err
	}
	s.Sequence = head.Sequence
	reports, errs := s.broadcast(ctx, &clusterpb.PinRequest{
		Kind: clusterpb.PinRequest_KIND_CREATE, Id: s.id, Sequence: s.Sequence, YieldsToErasure: options.YieldsToErasure,
		IsForStandby: options.IsForStandby,
	})
	for index, h := range s.holders {
		if report := &reports[index]; errs[index] == nil {
			h.rows, h.slots = topology.DecodeRanges(report.Rows), topology.DecodeRanges(report.Slots)
			s.Version, s.Horizon, s.RestoreTime = report.Version, report.Horizon, report.RestoreTime
		} else if errors.Is(errs[index], txn.ErrPermissionDenied) {
			return errs[index]
		}
	}
	if !s.isComplete() {
		return txn.ErrUnavailable.Withf("cannot pin batch %d on every shard: %v", s.Sequence, cmp.Or(errs...))
	}
	return nil
}

// broadcast returns the answer of each holder to request, which takes no disk access.
func (s *Snapshot) broadcast(ctx context.Context, request *clusterpb.PinRequest) ([]clusterpb.PinReport, []error) {
	reports, errs := make([]clusterpb.PinReport, len(s.holders)), make([]error, len(s.holders))
	var calls sync.WaitGroup
	for index, h := range s.holders {
		calls.Go(func() { errs[index] = h.managePin(ctx, request, &reports[index], timing.RequestTimeout) })
	}
	calls.Wait()
	return reports, errs
}

// isComplete reports whether the pins that are not known to be lost have all rows and outcomes.
func (s *Snapshot) isComplete() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var rows, slots []txn.Range
	for _, h := range s.holders {
		rows, slots = append(rows, h.rows...), append(slots, h.slots...)
	}
	return txn.NewRangeSet(rows...).Covers(txn.Range{}) && len(s.slots.Subtract(txn.NewRangeSet(slots...))) == 0
}

// renewPin runs until ctx ends or the pin is lost.
func (s *Snapshot) renewPin(ctx context.Context, h *holder) {
	request := &clusterpb.PinRequest{Kind: clusterpb.PinRequest_KIND_RENEW, Id: s.id}
	for wakeup.Sleep(ctx, renewalInterval) {
		if err := h.managePin(ctx, request, &clusterpb.PinReport{}, timing.RequestTimeout); errors.Is(err, txn.ErrSnapshotExpired) {
			s.recordFailure(h, err)
			return
		}
	}
}

// listCells takes the cells of each range from the first store that has made its checkpoint.
func (s *Snapshot) listCells(ctx context.Context) error {
	type answer struct {
		report *clusterpb.PinReport
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer func() { cancel(); calls.Wait() }()
	answers := make(chan answer, len(s.holders))
	for _, h := range s.holders {
		calls.Go(func() {
			report, request := &clusterpb.PinReport{}, &clusterpb.PinRequest{Kind: clusterpb.PinRequest_KIND_LIST_CELLS, Id: s.id}
			answers <- answer{report, h.managePin(ctx, request, report, checkpointTimeout)}
		})
	}
	var failure error
	var outcomeBytes, answerCount int64
	unlisted := allKeys
	for range s.holders {
		next := <-answers
		if failure = cmp.Or(failure, next.err); next.err != nil {
			continue
		}
		rows := topology.DecodeRanges(next.report.Rows)
		for _, keyRange := range unlisted.Intersect(rows) {
			s.addCells(keyRange, next.report.Cells)
		}
		outcomeBytes, answerCount = outcomeBytes+next.report.OutcomeBytes, answerCount+1
		if unlisted = unlisted.Subtract(rows); len(unlisted) == 0 {
			s.EstimatedBytes += outcomeBytes / answerCount * int64(s.ReplicaSetCount)
			slices.SortFunc(s.cells, func(a, b bulkload.Cell) int { return bytes.Compare(a.Start, b.Start) })
			return nil
		}
	}
	return cmp.Or(ctx.Err(), error(txn.ErrUnavailable.Withf("no store has made a checkpoint of the keys from %.64q: %v",
		unlisted[0].Start, failure)))
}

// addCells adds the part of cells, which are those of one store, that is in keyRange.
func (s *Snapshot) addCells(keyRange txn.Range, cells []*clusterpb.PinnedCell) {
	for index, cell := range cells {
		start := cell.Start
		if index+1 < len(cells) && bytes.Compare(cells[index+1].Start, keyRange.Start) <= 0 {
			continue
		} else if bytes.Compare(start, keyRange.Start) < 0 {
			start = keyRange.Start
		}
		if keyRange.Contains(start) {
			s.cells = append(s.cells, bulkload.Cell{Start: start, ByteCount: cell.ByteCount})
			s.EstimatedBytes += cell.ByteCount
		}
	}
}

// Close releases the pins. A store that misses that drops its pin after shard.CopyIdleTimeout.
func (s *Snapshot) Close() {
	if s.stopRenewals != nil {
		s.stopRenewals()
	}
	s.renewals.Wait()
	s.broadcast(context.Background(), &clusterpb.PinRequest{Kind: clusterpb.PinRequest_KIND_RELEASE, Id: s.id})
	s.closeConnections()
}
