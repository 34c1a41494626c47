package node

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// watchRecordingDuration lets a watch that was closed resume with previous values for as long as the log has them.
	watchRecordingDuration = 2 * store.DefaultFeedRetention
	// recordingCheckInterval separates the checks of a watch that its range is still recorded.
	recordingCheckInterval = 10 * time.Second
	// endingRecordingDuration is how long the range of a deleted consumer stays, for a consumer that replaces it and
	// for the watches that relied on it.
	endingRecordingDuration = watchRecordingDuration
)

// RecordPreviousValues implements consumer.Database. An empty owner stands for watches, which any range covers. It returns
// once every later commit has its previous values.
func (n *Node) RecordPreviousValues(ctx context.Context, owner string, keyRange txn.Range, duration time.Duration) error {
	if !store.IsPrimary(n.getState()) {
		// A standby has those that its primary has recorded.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	if duration == 0 {
		return n.endRecordings(ctx, owner)
	}
	request := &pb.RecordedRange{Owner: owner, Start: keyRange.Start, End: keyRange.End}
	if recorded := n.findRecording(request, duration); recorded != nil && recorded.PendingUpdateCount == 0 {
		return nil
	}
	// The watches that start together make one request.
	select {
	case n.recordingTurn <- struct{}{}:
		defer func() { <-n.recordingTurn }()
	case <-ctx.Done():
		return n.store.NewTimeoutError(ctx, nil)
	}
	recorded := n.findRecording(request, duration)
	if recorded != nil && recorded.PendingUpdateCount == 0 {
		return nil
	}
	for hasSent := false; recorded == nil || recorded.PendingUpdateCount != 0; recorded = n.findRecording(request, duration) {
		// Another node may have shortened the range that an earlier view had as pending.
		if recorded == nil && !hasSent {
			if err := n.sendRecording(ctx, request, duration); err != nil {
				return err
			}
			hasSent = true
		}
		wakeup.Sleep(ctx, timing.TickInterval)
		if err := n.store.RefreshClock(ctx); err != nil {
			return err
		}
	}
	// The abort of a new ID follows the batches that the sequencer had resolved without the range.
	_, err := n.GetOutcome(ctx, n.NewID())
	return err
}

// findRecording returns a range of the last view that serves request for at least half of duration, or nil.
func (n *Node) findRecording(request *pb.RecordedRange, duration time.Duration) *pb.RecordedRange {
	ranges, minExpireTime := n.getState().GetRecordedRanges(), n.store.Now()+duration.Microseconds()/2
	index := slices.IndexFunc(ranges, func(recorded *pb.RecordedRange) bool {
		return recorded.ExpireTime >= minExpireTime && (store.IsSameRecording(recorded, request) || request.Owner == "" &&
			txn.NewRangeSet(store.GetRecordedKeys(recorded)).Covers(store.GetRecordedKeys(request)))
	})
	if index < 0 {
		return nil
	}
	return ranges[index]
}

func (n *Node) sendRecording(ctx context.Context, recorded *pb.RecordedRange, duration time.Duration) error {
	if err := store.CheckRecordingSupport(n.getState()); err != nil {
		return err
	}
	log, request := n.store.OpenLog(), recorded.CloneVT()
	defer log.Close()
	request.RequestTime = n.store.Now()
	request.ExpireTime = request.RequestTime + duration.Microseconds()
	_, err := log.Update(ctx, &pb.Update{Kind: pb.Update_KIND_RECORD, RecordedRange: request})
	return err
}

func (n *Node) endRecordings(ctx context.Context, owner string) error {
	if err := n.store.RefreshClock(ctx); err != nil {
		return err
	}
	for _, recorded := range n.getState().GetRecordedRanges() {
		if recorded.Owner == owner && recorded.ExpireTime > n.store.Now()+endingRecordingDuration.Microseconds() {
			if err := n.sendRecording(ctx, recorded, endingRecordingDuration); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordingWatcher keeps its range recorded while it is open.
type recordingWatcher struct {
	txn.Watcher
	stop context.CancelFunc
}

func (n *Node) newRecordingWatcher(watcher txn.Watcher, keyRange txn.Range) txn.Watcher {
	keyRange = txn.Range{Start: bytes.Clone(keyRange.Start), End: bytes.Clone(keyRange.End)}
	ctx, stop := context.WithCancel(n.ctx)
	go func() {
		for wakeup.Sleep(ctx, recordingCheckInterval) {
			if err := n.RecordPreviousValues(ctx, "", keyRange, watchRecordingDuration); err != nil && ctx.Err() == nil {
				slog.Warn("cannot renew the recording of previous values", "error", err)
			}
		}
	}()
	return &recordingWatcher{Watcher: watcher, stop: stop}
}

func (w *recordingWatcher) Close() {
	w.stop()
	w.Watcher.Close()
}

// RecordPreviousValues implements consumer.Database.
func (p *Pair) RecordPreviousValues(ctx context.Context, owner string, keyRange txn.Range, duration time.Duration) error {
	_, _, err := callPrimary(ctx, p, func(ctx context.Context, current *tenure) (struct{}, error) {
		return struct{}{}, current.node.RecordPreviousValues(ctx, owner, keyRange, duration)
	})
	return err
}
