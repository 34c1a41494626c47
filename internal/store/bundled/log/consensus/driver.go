package consensus

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxApplyBytes limits the entries of one StateMachine.Apply call.
	maxApplyBytes = 4 << 20
	// housekeepingTicks is the interval at which gauges are set and idle links closed.
	housekeepingTicks = 100
)

// update runs input on the calling goroutine and then carries out the replica's output, so that a
// proposal or a received message reaches the network without a goroutine switch. It returns false,
// without running input, if the replica has stopped.
func (l *Log) update(input func(*replica)) bool {
	r := l.replica
	l.mutex.Lock()
	if l.isStopped {
		l.mutex.Unlock()
		return false
	}
	input(r)
	if r.err != nil {
		l.isStopped, r.outbox = true, nil
		r.failReads(r.now, l.newStoppedError(r.err))
		l.cancel(r.err)
	}
	if r.hasBatch() {
		wakeup.Notify(l.writable)
	}
	if l.backlogDrained != nil && !r.isLeaderWithBacklog() {
		close(l.backlogDrained)
		l.backlogDrained = nil
	}
	conns := make([]*wire.Conn, 0, 2*maxMembers)
	for _, outgoing := range r.outbox {
		links := l.getLinks(outgoing.address)
		selected := links.control
		if isBulkMessage(outgoing.message) {
			selected = links.bulk
		}
		if conn := selected.write(outgoing.message); conn != nil && !slices.Contains(conns, conn) {
			conns = append(conns, conn)
		}
	}
	clear(r.outbox)
	r.outbox = r.outbox[:0]
	l.publishProgress()
	finishedReads := r.finishedReads
	r.finishedReads = nil
	l.mutex.Unlock()

	for _, conn := range conns {
		conn.Flush()
	}
	for _, read := range finishedReads {
		read.done(read.index, read.err)
	}
	return true
}

// publishProgress wakes the applier if the commit index or the leader has changed.
func (l *Log) publishProgress() {
	r := l.replica
	if r.leaderVersion != l.publishedLeaderVersion || r.term != l.leader.Load().Term {
		l.publishedLeaderVersion = r.leaderVersion
		l.leader.Store(new(r.getLeader()))
		wakeup.Notify(l.applicable)
	}
	if r.commit != l.publishedCommit {
		l.publishedCommit = r.commit
		wakeup.Notify(l.applicable)
	}
}

// stop ends the replica with cause, unless it has stopped already.
func (l *Log) stop(cause error) { l.update(func(r *replica) { r.err = cause }) }

func (l *Log) newStoppedError(cause error) error {
	return txn.ErrUnavailable.Withf("replica %q has stopped: %w", l.config.Name, cause)
}

// await returns false if the replica stops before the channel delivers.
func await[T any](l *Log, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *Log) runTicker() {
	ticker := time.NewTicker(timing.TickInterval)
	defer ticker.Stop()
	for await(l, ticker.C) {
		l.update(func(r *replica) {
			r.isDiskFull = l.isSpaceLow.Load() || l.isWriteRefused.Load()
			r.hasHungRead = l.hungReadCount.Load() > 0
			r.isPairCommitEnabled = l.config.HasPairCommit != nil && l.config.HasPairCommit()
			if l.config.GetPreferredLeader != nil {
				r.preferredName = l.config.GetPreferredLeader()
			}
			r.tick()
			if r.now%housekeepingTicks == 0 {
				l.closeIdleLinks()
				l.metrics.setGauges(l.getStatus())
			}
		})
	}
}

// runWriter performs the group commits: whatever arrives during one sync shares the next.
func (l *Log) runWriter() {
	for await(l, l.writable) {
		var next *batch
		l.update(func(r *replica) { next = r.takeBatch() })
		for next != nil {
			if err := l.writeBatch(next); err != nil {
				l.stop(err)
				return
			}
			next = nil
			l.update(func(r *replica) {
				r.finishBatch()
				next = r.takeBatch()
			})
		}
	}
}

// writeBatch retries while the disk is full. Any other failure stops the replica, which then has
// acknowledged nothing of the batch.
func (l *Log) writeBatch(next *batch) error {
	for isWritten := false; ; {
		start := time.Now()
		err := l.disk.SaveLoss(next.requiredPosition)
		if err == nil && !isWritten {
			err = l.disk.WriteBatch(next.writes, next.state, next.weight)
			isWritten = err == nil
		}
		if err == nil && next.isLogComplete {
			err = l.disk.ClearLoss()
		}
		isFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
		if l.isWriteRefused.Swap(isFull) != isFull {
			l.logger.Warn("disk state changed", "is_disk_full", isFull, "error", err)
		}
		if !isFull {
			l.metrics.syncSeconds.Observe(time.Since(start).Seconds())
			return err
		}
		if !await(l, time.After(timing.MaxRetryDelay)) {
			return err
		}
	}
}

func (l *Log) runMaintenance() {
	ticker := time.NewTicker(timing.HeartbeatInterval)
	defer ticker.Stop()
	for await(l, ticker.C) {
		isLow := l.disk.IsDiskFull()
		if l.isSpaceLow.Swap(isLow) != isLow {
			l.logger.Warn("free disk space crossed the reserve", "is_disk_full", isLow)
		}
		if l.disk.HasQuarantinedFiles() && l.hasReplacedDamagedLog() {
			if err := l.disk.ReleaseQuarantine(); err != nil {
				l.logger.Warn("cannot delete the log files that were set aside", "error", err)
			}
		}
		isNeeded := l.config.IsSpaceNeeded != nil && l.config.IsSpaceNeeded()
		// A spare file holds no data, so a failure here costs only speed.
		if err := l.disk.MaintainSpares(l.ctx, isLow || isNeeded || l.isWriteRefused.Load()); err != nil {
			spareFailureLog.Do(func() { l.logger.Warn("cannot maintain spare log files", "error", err) })
		}
	}
}

// hasReplacedDamagedLog is false after a forced recovery, which may lack entries that the damaged log has.
func (l *Log) hasReplacedDamagedLog() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.replica.checkReady() == nil && !l.replica.wasForced
}

// runApplier feeds the state machine. It reads the log like any other consumer, so a slow state
// machine costs no memory and does not delay elections or replication.
func (l *Log) runApplier() {
	machine := l.config.StateMachine
	observed := l.leader.Load()
	var applied uint64
	var entries []Entry
	for {
		var snapshot *logpb.Snapshot
		clear(entries)
		entries = entries[:0]
		isRunning := l.update(func(r *replica) {
			r.applied = applied
			if !r.isCaughtUp {
				r.advance()
			}
			if applied < r.log.snapshot.Index {
				snapshot = r.log.snapshot
			} else {
				entries = r.log.collectEntries(entries, applied+1, r.commit+1, maxApplyBytes)
			}
		})
		if !isRunning {
			return
		}
		if leader := l.leader.Load(); leader != observed && snapshot == nil {
			l.observeLeader(observed, leader)
			observed = leader
		}
		var err error
		switch {
		case snapshot != nil:
			err, applied = machine.Restore(snapshot.Index, snapshot.Data), snapshot.Index
		case len(entries) == 0:
			await(l, l.applicable)
		case l.loadEntries(entries) == nil:
			err, applied = machine.Apply(entries), entries[len(entries)-1].Index
		}
		if err != nil {
			l.stop(fmt.Errorf("apply log through index %d: %w", applied, err))
		}
	}
}

func (l *Log) observeLeader(previous, current *Leader) {
	if current.ID != 0 && (current.ID != previous.ID || current.Term != previous.Term) {
		l.metrics.leaderChanges.Inc()
		l.logger.Info("leader changed", "leader", current.Name, "term", current.Term)
	}
	l.config.StateMachine.ObserveLeader(*current)
}

// loadEntries replaces placeholder data.
func (l *Log) loadEntries(entries []Entry) (err error) {
	for offset := 0; offset < len(entries) && err == nil; offset++ {
		// A restarted replica reads its whole log, which takes 1.7 times as long with a system call per entry.
		stored := l.findAdjacentEntries(entries[offset].Index, len(entries)-offset, func(next int) (uint64, bool) {
			entry := &entries[offset+next]
			return entry.Term, isPlaceholder(entry.Data) && entry.Index == entries[offset].Index+uint64(next)
		})
		if len(stored) > 1 {
			loaded := wal.ReadEntries(entries[offset].Index, stored)
			for next, data := range loaded {
				entries[offset+next].Data = data
			}
			// Only the entry that has failed, if any, is read by itself.
			offset += min(len(loaded), len(stored)-1)
		}
		if entry := &entries[offset]; isPlaceholder(entry.Data) {
			entry.Data, err = l.loadEntry(position{term: entry.Term, index: entry.Index})
		}
	}
	return err
}

// loadEntry reads an entry outside the mutex. It returns txn.ErrTruncated if the entry has left the
// log. Any other failure stops the replica; the next start sets the damaged part aside.
func (l *Log) loadEntry(expected position) ([]byte, error) {
	stored, isPresent := l.findSlot(expected)
	if isPresent && stored.entry != nil {
		return stored.entry.Data, nil
	}
	if isPresent {
		data, err := stored.location.ReadEntry(expected.index, expected.term, stored.size)
		if err == nil {
			return data, nil
		}
		// The file may have been recycled during the read.
		if current, isPresent := l.findSlot(expected); isPresent && current.location == stored.location {
			l.stop(err)
			return nil, l.newStoppedError(err)
		}
	}
	return nil, txn.ErrTruncated.Withf("entry %d is no longer in the log", expected.index)
}

func (l *Log) findSlot(expected position) (slot, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if log := l.replica.log; expected.index > log.snapshot.Index && log.getTerm(expected.index) == expected.term {
		return *log.getSlot(expected.index), true
	}
	return slot{}, false
}
