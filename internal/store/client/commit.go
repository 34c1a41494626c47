package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/resend"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxRestoreTimeoutDoublings limits the timeout for one batch of a restore, which may cross a slow link.
const maxRestoreTimeoutDoublings = 5

var errCommitLinkClosed = txn.ErrUnavailable.Withf("the link of the batch has closed")

// commitRoute is the resend.Route of the batches of a Log. The sequencer bounds their number.
type commitRoute struct {
	// link is nil while there is no connection.
	link atomic.Pointer[link]
	// lastProgress is when the oldest outstanding batch became the oldest, or was sent again.
	lastProgress atomic.Pointer[time.Time]
	// restoreStallCount is the number of times that a batch of a restore has timed out. It belongs to maintainCommitLink.
	restoreStallCount int
}

// Commit implements store.Log. It retransmits until the batch is committed, fenced or found
// invalid, or Close.
func (l *Log) Commit(batch *pb.Batch, done func(error)) {
	l.commitOnce.Do(func() { go l.maintainCommitLink() })
	if _, exists := l.commits.GetOldest(); !exists {
		l.commitRoute.recordProgress()
	}
	l.commits.Submit(batch, time.Time{}, func(_ *pb.State, err error) { done(err) })
}

func (r *commitRoute) recordProgress() { r.lastProgress.Store(new(time.Now())) }

func (r *commitRoute) SelectTarget() *link { return r.link.Load() }

func (r *commitRoute) IsReachable(commitLink *link) bool {
	return commitLink != nil && commitLink.Context().Err() == nil
}

func (r *commitRoute) Flush(commitLink *link) {
	if commitLink != nil {
		commitLink.Flush()
	}
}

func (r *commitRoute) Send(commitLink *link, batch *pb.Batch, _ int, done resend.DoneFunc) error {
	commitLink.Start(wire.Frame{Type: store.TypeCommit}, batch, func(_ wire.Frame, err error) {
		if err != nil && !errors.Is(err, txn.ErrFenced) && !errors.Is(err, txn.ErrInvalidArgument) {
			commitLink.Close()
			err = errCommitLinkClosed
		} else {
			r.recordProgress()
		}
		done(nil, err)
	})
	return nil
}

// attachCommitLink sends every outstanding batch on commitLink, which may be nil.
func (l *Log) attachCommitLink(commitLink *link) {
	l.commitRoute.recordProgress()
	l.commitRoute.link.Store(commitLink)
	l.commits.Dispatch()
}

// isCommitStalled reports whether the oldest batch has timed out. For a restore, that doubles the timeout.
func (l *Log) isCommitStalled() bool {
	// The batches then go to another store process. Repeating one is harmless: see store.ApplyBatch.
	r := &l.commitRoute
	oldest, exists := l.commits.GetOldest()
	isStalled := exists &&
		time.Since(*r.lastProgress.Load()) > timing.AttemptTimeout<<min(r.restoreStallCount, maxRestoreTimeoutDoublings)
	if isStalled && oldest.Restore != nil {
		r.restoreStallCount++
	}
	return isStalled
}

func (l *Log) maintainCommitLink() {
	r := route{client: l.client, failures: l.client.commitFailures}
	r.run(l.ctx, func(ctx context.Context, address string) bool {
		dialContext, cancel := context.WithTimeout(ctx, r.scaleTimeout(streamTimeout))
		commitLink, err := l.client.dial(dialContext, address)
		cancel()
		if err != nil {
			return false
		}
		defer commitLink.Close()
		l.attachCommitLink(commitLink)
		defer l.attachCommitLink(nil)
		for {
			select {
			case <-ctx.Done():
				return false
			case <-commitLink.Context().Done():
				return false
			case <-time.After(timing.HeartbeatInterval):
			}
			if l.isCommitStalled() || commitLink.isLeaving.Load() {
				return false
			}
			r.recordSuccess()
		}
	})
	l.commits.Close(ErrClosed)
}
