package raftlog

import (
	"context"
	"errors"
)

// Log is one replica. Its methods are safe for concurrent use.
type Log struct{}

// Open loads the log files and starts recovery. It does not wait for peers.
func Open(config Config) (*Log, error) { return nil, errors.ErrUnsupported }

// Bootstrap turns the running, uninitialized replicas at addresses, which include this one, into a
// group whose state machines start with Restore(BootstrapIndex, snapshot). Call it on any one of
// them. If the group exists already, it changes nothing. It returns once this replica has recovered.
func (l *Log) Bootstrap(ctx context.Context, addresses []string, snapshot []byte) error {
	return errors.ErrUnsupported
}

// Propose appends data, which must not be empty or be modified afterwards, and does not block.
// The entry is committed if and only if Apply delivers the returned index with the returned term.
// After an error (ErrNotLeader, txn.ErrOverloaded, txn.ErrDiskFull) nothing was appended.
func (l *Log) Propose(data []byte) (index, term uint64, err error) {
	return 0, 0, errors.ErrUnsupported
}

// ProposeControl is Propose for entries that let the log drain, such as batches and lease updates.
// They may use the memory and the disk space that are held in reserve.
func (l *Log) ProposeControl(data []byte) (index, term uint64, err error) {
	return 0, 0, errors.ErrUnsupported
}

// RequestReadIndex calls done once, with an index at or above every entry that any replica had
// applied before the call, or with txn.ErrUnavailable after 3 s without a leader. The caller then
// waits until it has applied that index. Concurrent calls share rounds. done must not block and
// may run on the calling goroutine.
func (l *Log) RequestReadIndex(done func(index uint64, err error)) {}

// ReadIndex is the blocking form of RequestReadIndex.
func (l *Log) ReadIndex(ctx context.Context) (uint64, error) { return 0, errors.ErrUnsupported }

// ReadEntries returns committed entries in [from, to): at least one, and more while their data is
// within maxBytes. It returns txn.ErrTruncated if from is not above the snapshot index.
func (l *Log) ReadEntries(from, to uint64, maxBytes int) ([]Entry, error) {
	return nil, errors.ErrUnsupported
}

// Compact discards the entries through index, in the background. snapshot is the state after
// applying index, which may be any index that Apply has delivered. A replica that is further
// behind gets this snapshot. An index at or below the current snapshot is ignored.
func (l *Log) Compact(index uint64, snapshot []byte) error { return errors.ErrUnsupported }

// GetLeader returns the current leader without locking.
func (l *Log) GetLeader() Leader { return Leader{} }

// GetStatus describes the replica.
func (l *Log) GetStatus() Status { return Status{} }

// CheckReady returns nil if the replica has recovered, has a leader and has caught up with it.
func (l *Log) CheckReady() error { return errors.ErrUnsupported }

// TransferLeadership makes the named voter, or for "" the most current one, the leader. Leader only.
func (l *Log) TransferLeadership(ctx context.Context, name string) error {
	return errors.ErrUnsupported
}

// AddMember adds a running replica as a learner, waits until it has caught up and makes it a
// voter. It can be repeated after a failure. Leader only.
func (l *Log) AddMember(ctx context.Context, name, address string) error {
	return errors.ErrUnsupported
}

// RemoveMember removes a member, unless the active voters that remain are no quorum. Leader only.
// To remove the leader, transfer leadership first.
func (l *Log) RemoveMember(ctx context.Context, name string) error { return errors.ErrUnsupported }

// ForceRecovery ends the wait for Status.Awaited: the replica recovers from the peers that
// answer. Acknowledged entries are lost if this disk is stale and only awaited members have them.
func (l *Log) ForceRecovery(ctx context.Context) error { return errors.ErrUnsupported }

// PrepareShutdown waits until no peer is recovering and then hands leadership over, within ctx.
func (l *Log) PrepareShutdown(ctx context.Context) error { return errors.ErrUnsupported }

// Context ends when the replica stops. Its cause is the error that stopped it, such as a failed
// fsync, after which the process must exit.
func (l *Log) Context() context.Context { return context.TODO() }

// Close stops the replica and waits for a running StateMachine call.
func (l *Log) Close() error { return errors.ErrUnsupported }
