package resp

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// retryTimeout limits how long after its first attempt a Redis command may start another.
	retryTimeout = 10 * time.Second
	// defaultResolveTimeout limits the outcome queries after a commit without an answer.
	defaultResolveTimeout = 30 * time.Second
	resolveRetryDelay     = 50 * time.Millisecond
	// maxUnneededValues is the number of values that a read fetches needlessly, to save a second round trip.
	maxUnneededValues = 16
)

var (
	// errConflict means that the attempts of a command conflicted or were aborted, and had no effect.
	errConflict = &txn.Error{
		Code: txn.CodeUnavailable, Reason: "CONFLICT",
		Message: "every attempt conflicted with another transaction or was aborted; the command had no effect",
	}
	errWatchedKeyChanged = errors.New("a watched key has changed")
)

// execution runs operations as one transaction.
type execution struct {
	operations []operation
	// commands divides operations.
	commands []pipelinedCommand
	// watches is nil except for EXEC after WATCH.
	watches *watchSet
	// readsIncrements is set once an add has failed or was refused, to find out which reply is the error.
	readsIncrements bool
	// script and addResults belong to the last attempt.
	script     script
	addResults []txn.AddResult
}

func sleepUnlessCanceled(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// executeWithRetries repeats attempts while they conflict, at once, because the sequencer orders retries.
// Unless the error is errOutcomeUnknown, a failed execution has no effect.
func (c *connection) executeWithRetries(e *execution) error {
	startTime := time.Now()
	for attemptCount := 1; ; attemptCount++ {
		err := c.executeAttempt(e)
		if !errors.Is(err, errConflict) || time.Since(startTime) > retryTimeout ||
			len(e.commands) > 1 && attemptCount == maxMergedAttempts {
			return err
		}
	}
}

// executeAttempt takes at most one snapshot and one commit. It returns errConflict if another attempt can succeed.
func (c *connection) executeAttempt(e *execution) error {
	e.script = script{operations: e.operations, commands: e.commands, replies: encoder{isRESP3: c.replies.isRESP3}}
	e.addResults = nil
	s := &e.script
	s.charge = &c.replies.charge
	s.charge.Release()
	readKeys := s.planReads(e.readsIncrements)
	if len(s.keys) == 0 && e.watches == nil {
		return s.evaluate()
	}
	err := c.resolveEarlierCommit()
	if err == nil && len(readKeys) > 0 {
		s.snapshot, err = c.readSnapshot(readKeys, s.listValueIndexes())
	}
	if err == nil {
		err = s.evaluate()
	}
	if err != nil || len(s.mutations) == 0 && e.watches == nil {
		return err
	}

	transaction := &txn.Transaction{Mutations: s.mutations}
	if len(e.commands) > 1 && !s.hasBulkCommand {
		// A connection that many callers share is no job. Its pause would also make its next merge larger.
		txn.MarkMerged(transaction)
	}
	if e.watches != nil {
		e.watches.addChecks(transaction)
	}
	hasWatchedReads, watchConditionCount := transaction.HasReadVersion, len(transaction.Conditions)
	s.addChecks(transaction)
	outcome, err := c.commitAndResolve(transaction)
	switch {
	case err != nil:
		return err
	case outcome.Status == txn.StatusCommitted:
		e.addResults = outcome.AddResults
		return nil
	case outcome.Status == txn.StatusConflict && hasWatchedReads:
		if outcome.Conflict.Reason != txn.ConflictTooOld || e.watches.isTooOld {
			return errWatchedKeyChanged
		}
		e.watches.isTooOld = true
	case slices.ContainsFunc(outcome.Failures, func(failure txn.Failure) bool {
		return !failure.Reason.IsAdd() && failure.Index < watchConditionCount
	}):
		return errWatchedKeyChanged
	case slices.ContainsFunc(outcome.Failures, func(failure txn.Failure) bool { return failure.Reason.IsAdd() }):
		e.readsIncrements = true
	}
	return errConflict
}

// readSnapshot reads keys, with at least the values of those at valueIndexes.
func (c *connection) readSnapshot(keys [][]byte, valueIndexes []int) (*txn.ReadResponse, error) {
	if unneededCount := len(keys) - len(valueIndexes); len(valueIndexes) > 0 && unneededCount <= maxUnneededValues {
		snapshot, err := c.session.Read(c.server.ctx, txn.ReadRequest{Keys: keys})
		if unneededCount == 0 || !txn.IsResultTooLarge(err) {
			return snapshot, err
		}
	}
	// The first read has all keys, because only a fresh one waits for the deletion of those that have expired.
	snapshot, err := c.session.Read(c.server.ctx, txn.ReadRequest{Keys: keys, KeysOnly: true})
	if err != nil || len(valueIndexes) == 0 {
		return snapshot, err
	}
	request := txn.ReadRequest{ReadVersion: snapshot.ReadVersion, HasReadVersion: true}
	for _, index := range valueIndexes {
		request.Keys = append(request.Keys, keys[index])
	}
	values, err := c.session.Read(c.server.ctx, request)
	if errors.Is(err, txn.ErrSnapshotExpired) {
		return nil, errConflict
	} else if err != nil {
		return nil, err
	}
	for position, index := range valueIndexes {
		snapshot.Entries[index].Value = values.Entries[position].Value
	}
	return snapshot, nil
}

// commitAndResolve commits transaction under a new ID, and queries its outcome if there is no answer.
func (c *connection) commitAndResolve(transaction *txn.Transaction) (*txn.Outcome, error) {
	id, err := c.session.NewTransactionID()
	if err != nil {
		return nil, err
	}
	transaction.ID = *id
	outcome, err := c.session.Commit(c.server.ctx, transaction)
	if err == nil || isRefusal(err) {
		return outcome, err
	}
	ctx, cancel := context.WithTimeout(c.server.ctx, c.server.resolveTimeout)
	defer cancel()
	for {
		outcome, queryErr := c.session.GetOwnOutcome(ctx, *id)
		if queryErr == nil {
			return outcome, nil
		}
		if sleepUnlessCanceled(ctx, resolveRetryDelay) != nil {
			c.unresolvedID = *id
			return nil, newUnknownOutcomeError(*id, err)
		}
	}
}

// resolveEarlierCommit makes an unknown outcome final, so that its commit cannot follow a later command.
func (c *connection) resolveEarlierCommit() error {
	if c.unresolvedID.IsZero() {
		return nil
	}
	if _, err := c.session.GetOutcome(c.server.ctx, c.unresolvedID); err != nil && !errors.Is(err, txn.ErrIDExpired) {
		return txn.ErrUnavailable.Withf("command was not run, because transaction %s has no known outcome: %s",
			c.unresolvedID, txn.AsError(err).Message)
	}
	c.unresolvedID = txn.ID{}
	return nil
}
