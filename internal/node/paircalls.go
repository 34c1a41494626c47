package node

import (
	"bytes"
	"context"
	"errors"
	"sync"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// The methods of Pair are those of Node.

// repeatOnPrimary is callPrimary for a method whose repetition is harmless.
func repeatOnPrimary[Request, Result any](
	ctx context.Context, p *Pair, method func(*Node, context.Context, Request) (Result, error), request Request,
) (Result, error) {
	result, _, err := callPrimary(ctx, p, func(ctx context.Context, current *tenure) (Result, error) {
		return method(current.node, ctx, request)
	})
	return result, err
}

func (p *Pair) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	return repeatOnPrimary(ctx, p, (*Node).Read, request)
}

func (p *Pair) Scan(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	return repeatOnPrimary(ctx, p, (*Node).Scan, request)
}

// Commit resends transaction to a new primary, which has the outcome that the previous one gave it, if any.
func (p *Pair) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	outcome, mayHaveEffect, err := callPrimary(ctx, p, func(ctx context.Context, current *tenure) (*txn.Outcome, error) {
		return current.node.Commit(ctx, transaction)
	})
	if err == nil {
		return outcome, nil
	} else if mayHaveEffect && !errors.Is(err, txn.ErrIDReused) && ctx.Err() == nil {
		// A refusal speaks only for the resend.
		err = txn.ErrUnavailable.Withf("the primary has changed during the call, and its successor answered: %v", err)
	}
	return nil, txn.AsError(err).WithID(transaction.ID)
}

func (p *Pair) GetOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	return repeatOnPrimary(ctx, p, (*Node).GetOutcome, id)
}

func (p *Pair) LookupOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	return repeatOnPrimary(ctx, p, (*Node).LookupOutcome, id)
}

// CreateSnapshot returns a long snapshot that ends with the term.
func (p *Pair) CreateSnapshot(ctx context.Context) (txn.SnapshotID, error) {
	id, _, err := callPrimary(ctx, p, func(ctx context.Context, current *tenure) (txn.SnapshotID, error) {
		return current.node.CreateSnapshot(ctx)
	})
	return id, err
}

func (p *Pair) ReleaseSnapshot(ctx context.Context, id txn.SnapshotID) error {
	return p.tenure.Load().node.ReleaseSnapshot(ctx, id)
}

func (p *Pair) GetStatus(ctx context.Context) (*pb.StoreStatus, *pb.SequencerStatus, error) {
	return p.tenure.Load().node.GetStatus(ctx)
}

func (p *Pair) GetTop(ctx context.Context, request activity.Request) (*seqkvv1.Top, error) {
	return p.tenure.Load().node.GetTop(ctx, request)
}

func (p *Pair) NewID() txn.ID { return p.tenure.Load().node.NewID() }

func (p *Pair) CheckOpen() error {
	if p.isClosing.Load() {
		return client.ErrClosed
	}
	return nil
}

func (p *Pair) CheckReady() error {
	if current := p.tenure.Load(); current.isPrimary {
		return current.node.CheckReady()
	}
	return txn.AsError(errNoPrimary)
}

func (p *Pair) ReserveAdmission(ctx context.Context) (*flow.Reservation, error) {
	return p.tenure.Load().node.ReserveAdmission(ctx)
}

func (p *Pair) CheckContention(ctx context.Context, transaction *txn.Transaction) error {
	return p.tenure.Load().node.CheckContention(ctx, transaction)
}

// Watch starts a watch that continues across a switch. A promotion ends it with txn.ErrHistoryTruncated.
func (p *Pair) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	request.Prefix, request.Start, request.End = bytes.Clone(request.Prefix), bytes.Clone(request.Start), bytes.Clone(request.End)
	w := &pairWatcher{pair: p, request: request}
	w.ctx, w.cancel = context.WithCancel(context.WithoutCancel(ctx))
	if err := w.openWatcher(ctx); err != nil {
		w.cancel()
		return nil, err
	}
	return w, nil
}

// pairWatcher implements txn.Watcher on the watchers of successive primaries.
type pairWatcher struct {
	pair *Pair
	// ctx has the values of the context of Pair.Watch, and ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
	// request continues after the last event that Next has returned.
	request txn.WatchRequest
	tenure  *tenure
	// promisedCount is the number of events that Buffered has promised.
	promisedCount int
	err           error

	mutex   sync.Mutex
	watcher txn.Watcher
}

func (w *pairWatcher) openWatcher(ctx context.Context) error {
	watcher, _, err := callPrimary(ctx, w.pair, func(ctx context.Context, current *tenure) (txn.Watcher, error) {
		watcher, err := current.node.Watch(ctx, w.request)
		if err == nil {
			w.tenure = current
		}
		return watcher, err
	})
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watcher = watcher; w.ctx.Err() != nil {
		watcher.Close()
	}
	return nil
}

// Next implements txn.Watcher.
func (w *pairWatcher) Next(ctx context.Context) (*txn.Event, error) {
	for w.err == nil && ctx.Err() == nil {
		if w.promisedCount == 0 && w.request.HasAfterVersion && w.tenure.ctx.Err() != nil {
			w.resume(ctx)
			continue
		}
		nextContext, cancel := context.WithCancel(ctx)
		stop := func() bool { return true }
		// The first mark is there at once, and has the version at which a resumed watch must start.
		if w.promisedCount == 0 && w.request.HasAfterVersion {
			stop = context.AfterFunc(w.tenure.ctx, cancel)
		}
		event, err := w.watcher.Next(nextContext)
		wasInterrupted := !stop()
		cancel()
		switch {
		case err != nil && !wasInterrupted:
			return nil, err
		case err == nil:
			w.request.AfterVersion, w.request.HasAfterVersion = event.Version, true
			if len(event.Changes) > 0 {
				w.promisedCount = max(w.promisedCount-1, 0)
			}
			return event, nil
		}
	}
	if w.err != nil {
		return nil, w.err
	}
	return nil, txn.AsError(ctx.Err())
}

// resume makes one attempt to continue on the next primary, and sets w.err if no other can succeed.
func (w *pairWatcher) resume(ctx context.Context) {
	w.watcher.Close()
	openContext, cancel := context.WithCancel(w.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	switch err := w.openWatcher(openContext); {
	case w.ctx.Err() != nil:
		w.err = txn.ErrWatchClosed
	case w.pair.ctx.Err() != nil:
		w.err = client.ErrClosed
	case err == nil || ctx.Err() != nil:
	case errors.Is(err, txn.ErrUnavailable) || errors.Is(err, txn.ErrDeadlineExceeded):
		wakeup.Sleep(openContext, timing.MaxRetryDelay)
	default:
		w.err = err
	}
}

// Buffered implements txn.Watcher.
func (w *pairWatcher) Buffered() int {
	if w.tenure.ctx.Err() == nil {
		w.promisedCount = w.watcher.Buffered()
	}
	return w.promisedCount
}

// Close implements txn.Watcher.
func (w *pairWatcher) Close() {
	w.cancel()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.watcher.Close()
}
