package frontend

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// WatchHeartbeatInterval is the longest silence of a watch in the network API. It exceeds
// txn.ProgressInterval, so that a node with few watches needs heartbeats only while the cluster is idle.
const WatchHeartbeatInterval = txn.ProgressInterval * 3 / 2

const (
	// watchBytes is the memory of a watch without events.
	watchBytes = 4 << 10
	// changeOverheadBytes is the memory of a decoded change besides its keys and value.
	changeOverheadBytes = 128
)

// GetEventBytes returns the memory of event, for the codec to charge.
func GetEventBytes(event *txn.Event) (byteCount int) {
	for _, change := range event.Changes {
		byteCount += change.GetSize() + changeOverheadBytes
	}
	return byteCount + len(event.Label)
}

// Watch implements Database. The whole range must be within the token's prefixes, for as long as the watch
// lasts. Its Next repeats the last version as a progress mark after WatchHeartbeatInterval, and fails
// instead if the node cannot serve, so that the client moves to another one. The events that it buffers count
// against Gateway.Budget. When they are refused or evicted, it continues from the log.
func (s *Session) Watch(ctx context.Context, request txn.WatchRequest) (txn.Watcher, error) {
	call := func(Database, *security.Principal) (*sessionWatcher, error) {
		keyRange, err := request.GetRange()
		if err != nil {
			return nil, err
		}
		w := &sessionWatcher{ctx: ctx, session: s, keyRange: keyRange, previousValues: request.PreviousValues}
		if err := w.authorize(); err != nil {
			return nil, err
		}
		return w, w.openSource(request, budget.PriorityWatch)
	}
	watcher, err := runCall(s, MethodWatch, false, call)
	if err != nil {
		return nil, err
	}
	return watcher, nil
}

// watchSource is a watch of the database. It is evictable except during Next.
type watchSource struct {
	txn.Watcher
	reservation *budget.Reservation
}

func (s watchSource) Close() {
	s.Watcher.Close()
	s.reservation.Release()
}

type sessionWatcher struct {
	// ctx is the argument of Watch.
	ctx      context.Context
	session  *Session
	keyRange txn.Range
	// previousValues is that of the request.
	previousValues bool
	// version is that of the last event, if hasStarted is set.
	version    uint64
	hasStarted bool

	// mutex orders Close and the replacement of source.
	mutex    sync.Mutex
	source   watchSource
	isClosed bool
}

func (w *sessionWatcher) openSource(request txn.WatchRequest, priority budget.Priority) error {
	gateway := w.session.gateway
	database, refusal := gateway.getDatabase()
	if refusal != nil {
		return refusal
	}
	source := watchSource{reservation: gateway.Budget.NewReservation()}
	err := source.reservation.Add(watchBytes, priority)
	if err == nil {
		source.Watcher, err = database.Watch(budget.NewContext(w.ctx, source.reservation), request)
	}
	if err != nil {
		source.reservation.Release()
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.source = source; w.isClosed {
		source.Close()
	}
	return nil
}

// receiveEvent returns the next event of the source. If the budget has ended that, it returns the first event
// of a new one, which repeats the last version.
func (w *sessionWatcher) receiveEvent(ctx context.Context) (*txn.Event, error) {
	if w.source.reservation.EndWait() {
		event, err := w.source.Next(ctx)
		if !errors.Is(err, txn.ErrOverloaded) {
			return event, err
		}
	}
	w.source.Close()
	request := txn.WatchRequest{
		Start: w.keyRange.Start, End: w.keyRange.End, AfterVersion: w.version, HasAfterVersion: true,
		PreviousValues: w.previousValues,
	}
	for !w.getIsClosed() {
		// The watches of one range are refused together, and must not return together.
		if !wakeup.Sleep(ctx, rand.N(budget.StallTimeout)) {
			return nil, ctx.Err()
		}
		if err := w.openSource(request, budget.PriorityFirstCall); err == nil {
			return w.source.Next(ctx)
		} else if !errors.Is(err, txn.ErrOverloaded) {
			return nil, err
		}
	}
	return nil, txn.ErrWatchClosed
}

func (w *sessionWatcher) getIsClosed() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isClosed
}

func (w *sessionWatcher) Buffered() int { return w.source.Buffered() }

func (w *sessionWatcher) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.source.Close()
}

func (w *sessionWatcher) authorize() error {
	principal, err := w.session.Authorize(MethodWatch)
	if err != nil {
		return err
	}
	if !principal.AllowsRange(w.keyRange) {
		return newRangeRefusal("watch", w.keyRange)
	}
	return nil
}

func (w *sessionWatcher) Next(ctx context.Context) (*txn.Event, error) {
	waitContext := ctx
	if w.hasStarted && w.Buffered() == 0 {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithDeadline(ctx, time.Now().Add(WatchHeartbeatInterval))
		defer cancel()
	}
	event, err := w.receiveEvent(waitContext)
	if ctx.Err() != nil && err != nil {
		return nil, err
	}
	if err != nil && txn.AsError(err).Code == txn.CodeDeadlineExceeded {
		event, err = &txn.Event{Version: w.version}, nil
	}
	if err == nil && w.hasStarted && event.Version == w.version {
		// The database also repeats its last version, even while it reaches no store.
		err = w.session.CheckReady()
	}
	if err == nil {
		err = w.authorize()
	}
	if err != nil {
		w.Close()
		return nil, MethodWatch.CountError(err)
	}
	w.version, w.hasStarted = event.Version, true
	w.source.reservation.BeginWait(w.source.Watcher.Close)
	return event, nil
}
