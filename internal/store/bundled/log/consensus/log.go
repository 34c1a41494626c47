package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// ErrClosed is the cause of Log.Context after Close.
var ErrClosed = errors.New("log is closed")

// Log is one replica. Its methods are safe for concurrent use.
type Log struct {
	config  Config
	logger  *slog.Logger
	metrics *groupMetrics
	disk    *wal.WAL
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	// closeOnce waits for the workers and closes the files.
	closeOnce func() error

	// writable wakes the writer, and applicable the applier.
	writable, applicable       chan struct{}
	leader                     atomic.Pointer[Leader]
	isSpaceLow, isWriteRefused atomic.Bool
	// hungReadCount is the number of links that have waited timing.CallTimeout for one read from the disk.
	hungReadCount atomic.Int32

	// mutex is never held during disk I/O, a send or a callback.
	mutex                                   sync.Mutex
	replica                                 *replica
	isStopped                               bool
	links                                   map[string]*peerLinks
	inbound                                 map[inboundKey]*wire.Conn
	publishedCommit, publishedLeaderVersion uint64
	// backlogDrained is nil unless a call of RunAfterBacklog waits for it to be closed.
	backlogDrained chan struct{}
}

// Open loads the log files and starts recovery. It does not wait for peers.
func Open(config Config) (*Log, error) {
	if config.Name == "" || config.Address == "" || config.Dir == "" || config.CacheBytes < 0 {
		return nil, txn.ErrInvalidArgument.Withf(
			"log needs a name, an address, a directory and a cache size of at least 0; got %q, %q, %q and %d",
			config.Name, config.Address, config.Dir, config.CacheBytes)
	}
	logger := slog.With("group", config.Group, "replica", config.Name)
	// The log may be old or empty. Recovery does not depend on which.
	disk, contents, err := wal.Open(config.FS, config.Dir, logger)
	if err != nil {
		return nil, fmt.Errorf("open log in %s: %w", config.Dir, err)
	}
	entries, state, err := restoreEntryLog(contents)
	if err != nil {
		return nil, fmt.Errorf("open log in %s: %w", config.Dir, errors.Join(err, disk.Close()))
	}
	l := &Log{
		config: config, logger: logger, metrics: newGroupMetrics(config.Group), disk: disk,
		writable: make(chan struct{}, 1), applicable: make(chan struct{}, 1),
		replica: newReplica(&config, entries, state, logger, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		links:   map[string]*peerLinks{}, inbound: map[inboundKey]*wire.Conn{},
	}
	l.replica.hasLoss = l.replica.hasLoss || disk.HasLoss()
	isDamaged := l.replica.hasLoss || disk.HasQuarantinedFiles()
	l.replica.isIncomplete, l.replica.isCopy = isDamaged || config.IsCopy, !isDamaged && config.IsCopy
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.leader.Store(&Leader{Term: state.term})
	l.closeOnce = sync.OnceValue(func() error {
		l.workers.Wait()
		return disk.Close()
	})
	config.Endpoint.Handle(getServiceName(config.Group), l.serveLink)
	for _, worker := range []func(){l.runTicker, l.runWriter, l.runApplier, l.runMaintenance} {
		l.workers.Go(worker)
	}
	return l, nil
}

// call runs input unless the replica has stopped.
func (l *Log) call(input func(*replica) error) (err error) {
	if !l.update(func(r *replica) { err = input(r) }) {
		return l.newStoppedError(context.Cause(l.ctx))
	}
	return err
}

// Propose appends data, which must not be empty or be modified afterwards, and does not block.
// The entry is committed if and only if Apply delivers the returned index with the returned term.
// After an error (ErrNotLeader, txn.ErrOverloaded, txn.ErrDiskFull) nothing was appended.
func (l *Log) Propose(data []byte) (index, term uint64, err error) {
	return l.ProposeBlock(data, nil, false)
}

// ProposeControl is Propose for entries that let the log drain, such as batches and lease updates.
// They may use the memory and the disk space that are held in reserve.
func (l *Log) ProposeControl(data []byte) (index, term uint64, err error) {
	return l.ProposeAfter(data, 0, 0)
}

// ProposeAfter is ProposeControl, but returns txn.ErrFenced if the leader does not have the entry
// with requiredIndex and requiredTerm. So data commits only if that entry does.
func (l *Log) ProposeAfter(data []byte, requiredIndex, requiredTerm uint64) (index, term uint64, err error) {
	return l.propose(data, position{index: requiredIndex, term: requiredTerm},
		func(r *replica, data []byte) (position, error) { return r.propose(data, true) })
}

// RunAfterBacklog calls done at once, unless this replica leads and its disk has a backlog. It then calls it on another
// goroutine when either has ended. A leader commits on its followers' syncs, so only proposers that wait like this keep
// to the pace of its own disk.
func (l *Log) RunAfterBacklog(done func()) {
	l.mutex.Lock()
	if l.replica.isLeaderWithBacklog() && l.backlogDrained == nil {
		l.backlogDrained = make(chan struct{})
	}
	drained := l.backlogDrained
	l.mutex.Unlock()
	if drained == nil {
		done()
		return
	}
	l.metrics.backlogWaits.Inc()
	go func() {
		await(l, drained)
		done()
	}()
}

// HasEntry reports whether the log is known to have, or to have compacted, the given entry.
func (l *Log) HasEntry(index, term uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.replica.log.hasEntry(position{index: index, term: term})
}

func (l *Log) propose(
	data []byte, required position, appendEntry func(*replica, []byte) (position, error),
) (index, term uint64, err error) {
	if len(data) == 0 || len(data) > MaxEntryBytes {
		return 0, 0, txn.ErrInvalidArgument.Withf("entry has %d bytes, expected 1 to %d", len(data), MaxEntryBytes)
	}
	var appended position
	err = l.call(func(r *replica) (err error) {
		if required.term > r.term {
			return ErrNotLeader
		}
		if required.index != 0 && r.isAcceptingProposals() && !r.log.hasEntry(required) {
			return txn.ErrFenced.Withf("entry %d of term %d was lost in a change of the store leader",
				required.index, required.term)
		}
		appended, err = appendEntry(r, data)
		return err
	})
	return appended.index, appended.term, err
}

// ReadEntries returns the committed entries with indexes. It returns txn.ErrTruncated if one is not above the
// snapshot index.
func (l *Log) ReadEntries(indexes []uint64) ([]Entry, error) {
	entries, err := l.collectCommittedEntries(indexes)
	if err == nil {
		err = l.loadEntries(entries)
	}
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// ReadLeadingEntries is ReadEntries, but omits the remaining entries once reads from the disk have taken maxDuration.
func (l *Log) ReadLeadingEntries(indexes []uint64, maxDuration time.Duration) ([]Entry, error) {
	entries, err := l.collectCommittedEntries(indexes)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	for offset := range entries {
		if !isPlaceholder(entries[offset].Data) {
			continue
		}
		if err := l.loadEntries(entries[offset : offset+1]); err != nil {
			return nil, err
		}
		if time.Since(start) >= maxDuration {
			return entries[:offset+1], nil
		}
	}
	return entries, nil
}

// collectCommittedEntries is ReadEntries with placeholder data for evicted entries.
func (l *Log) collectCommittedEntries(indexes []uint64) ([]Entry, error) {
	entries := make([]Entry, 0, len(indexes))
	err := l.call(func(r *replica) error {
		for _, index := range indexes {
			if index <= r.log.snapshot.Index {
				return txn.ErrTruncated.Withf("entry %d is not above snapshot index %d", index, r.log.snapshot.Index)
			}
			if index > r.commit {
				return txn.ErrInvalidArgument.Withf("entry %d is above commit index %d", index, r.commit)
			}
			entries = r.log.collectEntries(entries, index, index+1, 0)
		}
		return nil
	})
	return entries, err
}

// Compact discards the entries through index, in the background. snapshot is the state after
// applying index, which may be any index that Apply has delivered. A replica that is further
// behind gets this snapshot. An index at or below the current snapshot is ignored.
func (l *Log) Compact(index uint64, snapshot []byte) error {
	if err := checkSnapshotSize(snapshot); err != nil {
		return err
	}
	return l.call(func(r *replica) error { return r.compact(index, snapshot) })
}

func checkSnapshotSize(snapshot []byte) error {
	if len(snapshot) > MaxSnapshotBytes {
		return txn.ErrInvalidArgument.Withf("snapshot has %d bytes, limit is %d", len(snapshot), MaxSnapshotBytes)
	}
	return nil
}

// GetLeader returns the current leader without locking.
func (l *Log) GetLeader() Leader { return *l.leader.Load() }

// GetStatus describes the replica.
func (l *Log) GetStatus() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getStatus()
}

func (l *Log) getStatus() Status {
	status := l.replica.getStatus()
	status.DiskBytes = l.disk.GetLiveBytes()
	if l.isStopped {
		status.Role = RoleStopped
	}
	return status
}

// GetOccupiedBytes returns the disk space of the segments and of the files that await recycling.
func (l *Log) GetOccupiedBytes() int64 { return l.disk.GetOccupiedBytes() }

// CheckReady returns nil if the replica has recovered, has a leader and has caught up with it.
func (l *Log) CheckReady() error { return l.call((*replica).checkReady) }

// Context ends when the replica stops. Its cause is the error that stopped it, such as a failed
// fsync, after which the process must exit.
func (l *Log) Context() context.Context { return l.ctx }

// Close stops the replica and waits for a running StateMachine call.
func (l *Log) Close() error {
	l.stop(ErrClosed)
	return l.closeOnce()
}
