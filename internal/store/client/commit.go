package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxRestoreTimeoutDoublings limits the timeout for one batch of a restore, which may cross a slow link.
const maxRestoreTimeoutDoublings = 5

type pendingCommit struct {
	batch *pb.Batch
	done  func(error)
}

// commitQueue holds the unacknowledged batches of a Log. The sequencer bounds their number.
type commitQueue struct {
	mutex   sync.Mutex
	pending []*pendingCommit
	// link is nil while there is no connection.
	link *link
	// lastProgress is when the oldest pending batch became the oldest, or was sent again.
	lastProgress time.Time
	// restoreStallCount is the number of times that a batch of a restore has timed out.
	restoreStallCount int
	isClosed          bool
}

// Commit implements store.Log. It retransmits until the batch is committed, fenced or found
// invalid, or Close.
func (l *Log) Commit(batch *pb.Batch, done func(error)) {
	l.commitOnce.Do(func() { go l.maintainCommitLink() })
	q := &l.commits
	commit := &pendingCommit{batch: batch, done: done}
	q.mutex.Lock()
	if q.isClosed {
		q.mutex.Unlock()
		go done(ErrClosed)
		return
	}
	if len(q.pending) == 0 {
		q.lastProgress = time.Now()
	}
	q.pending = append(q.pending, commit)
	commitLink := q.link
	if commitLink != nil {
		q.startCommit(commitLink, commit)
	}
	q.mutex.Unlock()
	if commitLink != nil {
		commitLink.Flush()
	}
}

func (q *commitQueue) startCommit(commitLink *link, commit *pendingCommit) {
	commitLink.Start(wire.Frame{Type: store.TypeCommit}, commit.batch, func(_ wire.Frame, err error) {
		if err != nil && !errors.Is(err, txn.ErrFenced) && !errors.Is(err, txn.ErrInvalidArgument) {
			commitLink.Close()
			return
		}
		q.mutex.Lock()
		index := slices.Index(q.pending, commit)
		if index >= 0 {
			q.pending, q.lastProgress = slices.Delete(q.pending, index, index+1), time.Now()
		}
		q.mutex.Unlock()
		if index >= 0 {
			commit.done(err)
		}
	})
}

// attachLink sends every pending batch on commitLink, which may be nil.
func (q *commitQueue) attachLink(commitLink *link) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.link, q.lastProgress = commitLink, time.Now()
	if commitLink != nil {
		for _, commit := range q.pending {
			q.startCommit(commitLink, commit)
		}
		commitLink.Flush()
	}
}

// isStalled reports whether the oldest batch has timed out. For a restore, that doubles the timeout.
func (q *commitQueue) isStalled() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// The batches then go to another store process. Repeating one is harmless: see store.ApplyBatch.
	timeout := timing.AttemptTimeout << min(q.restoreStallCount, maxRestoreTimeoutDoublings)
	isStalled := len(q.pending) > 0 && time.Since(q.lastProgress) > timeout
	if isStalled && q.pending[0].batch.Restore != nil {
		q.restoreStallCount++
	}
	return isStalled
}

func (l *Log) maintainCommitLink() {
	q := &l.commits
	r := route{client: l.client, failures: l.client.commitFailures}
	r.run(l.ctx, func(ctx context.Context, address string) bool {
		dialContext, cancel := context.WithTimeout(ctx, r.scaleTimeout(streamTimeout))
		commitLink, err := l.client.dial(dialContext, address)
		cancel()
		if err != nil {
			return false
		}
		defer commitLink.Close()
		q.attachLink(commitLink)
		defer q.attachLink(nil)
		for {
			select {
			case <-ctx.Done():
				return false
			case <-commitLink.Context().Done():
				return false
			case <-time.After(timing.HeartbeatInterval):
			}
			if q.isStalled() || commitLink.isLeaving.Load() {
				return false
			}
			r.recordSuccess()
		}
	})
	q.mutex.Lock()
	pending := q.pending
	q.pending, q.isClosed = nil, true
	q.mutex.Unlock()
	for _, commit := range pending {
		commit.done(ErrClosed)
	}
}
