package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/store/resend"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// updateAttemptTimeout is the time after which an update is tried on another store process.
	// It leaves room for several attempts within one lease.
	updateAttemptTimeout = 600 * time.Millisecond
	// beginRestoreTimeout replaces it for BEGIN_RESTORE, whose repetition fences the epoch of the first attempt.
	beginRestoreTimeout = 5 * time.Second
	// maxLeaseLinks limits the connections that a Log keeps for updates.
	maxLeaseLinks = 8
)

// Log is the store.Log of one standby or holder. Updates, batches and each stream have their own
// connections, so a renewal never waits behind the drain.
type Log struct {
	client *Client
	ctx    context.Context
	cancel context.CancelFunc

	// updateTurn admits one update at a time, and guards the fields below it.
	updateTurn  chan struct{}
	updateRoute route
	// leaseLinks stay open until Close, because closing one vacates the slot that it renewed.
	leaseLinks map[string]*link

	checkOnce, commitOnce sync.Once
	commits               resend.Queue[*pb.Batch, *link]
	commitRoute           commitRoute
}

var _ store.Log = (*Log)(nil)

// OpenLog returns a Log, which connects on first use.
func (c *Client) OpenLog() *Log {
	l := &Log{
		client: c, updateTurn: make(chan struct{}, 1),
		updateRoute: route{client: c, failures: newFailureTimes(timing.ElectionGrace)},
		leaseLinks:  make(map[string]*link),
	}
	l.commits.Route = &l.commitRoute
	l.ctx, l.cancel = context.WithCancel(c.ctx)
	c.logCount.Add(1)
	context.AfterFunc(l.ctx, func() { c.logCount.Add(-1) })
	return l
}

// Close ends every call in progress and makes the store vacate this node's lease slot.
func (l *Log) Close() { l.cancel() }

// Now implements store.Log.
func (l *Log) Now() int64 { return l.client.Now() }

// ReadClock implements store.Log.
func (l *Log) ReadClock() clustertime.Reading { return l.client.readClock() }

// bindContext returns a child of ctx that also ends at Close.
func (l *Log) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(l.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// Read implements store.Log. It retries until ctx ends.
func (l *Log) Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult {
	return store.ReadEachInParts(ctx, func(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResult, error) {
		result, err := l.client.Read(ctx, request)
		for isRetryable(err) && ctx.Err() == nil && l.ctx.Err() == nil {
			result, err = l.client.Read(ctx, request)
		}
		return result, err
	}, requests)
}

// Update implements store.Log. It retries until ctx ends, so an update may be refused because an
// earlier attempt applied it.
func (l *Log) Update(ctx context.Context, update *pb.Update) (*pb.State, error) {
	l.checkOnce.Do(func() { go l.requestChecks() })
	ctx, cancel := l.bindContext(ctx)
	defer cancel()
	select {
	case l.updateTurn <- struct{}{}:
		defer func() { <-l.updateTurn }()
	case <-ctx.Done():
		return nil, txn.AsError(ctx.Err())
	}
	var answer *pb.UpdateResult
	// A late answer to an earlier attempt is as good as the answer to the current one.
	answers := make(chan *pb.UpdateResult, 1)
	var attempts []Request
	timeout := updateAttemptTimeout
	if update.Kind == pb.Update_KIND_BEGIN_RESTORE {
		timeout = beginRestoreTimeout
	}
	l.updateRoute.run(ctx, func(ctx context.Context, address string) bool {
		ctx, cancel := context.WithTimeout(ctx, l.updateRoute.scaleTimeout(timeout))
		defer cancel()
		if leaseLink, err := l.getLeaseLink(ctx, address); err == nil {
			attempts = append(attempts, startUpdate(leaseLink, update, answers, cancel))
			select {
			case answer = <-answers:
			case <-ctx.Done():
			}
		}
		if answer == nil && len(answers) > 0 {
			answer = <-answers
		}
		return answer != nil
	})
	for _, attempt := range attempts {
		attempt.Forget()
	}
	if answer == nil {
		return nil, txn.AsError(ctx.Err())
	}
	l.updateRoute.recordSuccess()
	return answer.State, wire.DecodeError(answer.Error)
}

func (l *Log) requestChecks() {
	// The primary link brings the news of an election, and has no late requests to reveal its failure if the
	// node only sequences.
	for wakeup.Sleep(l.ctx, timing.CommitHeartbeatInterval) {
		l.client.requestCheck()
	}
}

// startUpdate sends update. It passes a definite result to answers, and calls fail after any other.
func startUpdate(leaseLink *link, update *pb.Update, answers chan<- *pb.UpdateResult, fail func()) Request {
	defer leaseLink.Flush()
	id := leaseLink.Start(wire.Frame{Type: store.TypeUpdate}, update, func(frame wire.Frame, err error) {
		result := &pb.UpdateResult{}
		if err != nil || leaseLink.Parse(frame, result) != nil || !isDefinite(wire.DecodeError(result.Error)) {
			fail()
			return
		}
		select {
		case answers <- result:
		default:
		}
	})
	return Request{link: leaseLink, id: id}
}

func isDefinite(err error) bool {
	return err == nil || errors.Is(err, txn.ErrFenced) || errors.Is(err, txn.ErrIncompatible) ||
		errors.Is(err, txn.ErrMalformed) || errors.Is(err, txn.ErrPermissionDenied) || errors.Is(err, txn.ErrInvalidArgument)
}

func (l *Log) getLeaseLink(ctx context.Context, address string) (*link, error) {
	if existing := l.leaseLinks[address]; existing != nil && existing.Context().Err() == nil {
		return existing, nil
	}
	if len(l.leaseLinks) >= maxLeaseLinks {
		l.closeIdlestLeaseLink()
	}
	leaseLink, err := l.client.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(l.ctx, leaseLink.Close)
	context.AfterFunc(leaseLink.Context(), func() { stop() })
	l.leaseLinks[address] = leaseLink
	return leaseLink, nil
}

func (l *Log) closeIdlestLeaseLink() {
	var idlest *link
	for _, leaseLink := range l.leaseLinks {
		if idlest == nil || leaseLink.GetIdleTime() > idlest.GetIdleTime() {
			idlest = leaseLink
		}
	}
	idlest.Close()
	delete(l.leaseLinks, idlest.address)
}
