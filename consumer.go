package seqkv

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

type (
	// ConsumerConfig has the Name and the Prefix of a consumer, its first position AfterVersion if HasAfterVersion is
	// set, and whether its changes have PreviousValues.
	ConsumerConfig = txn.ConsumerConfig
	// ConsumeRequest has the Name of a consumer and that of a Member, which no other caller may use at the same time.
	// MaxChanges limits one response, and is 1,000 by default. Lease is the time without a call after which the other
	// members take over, and is 10 s by default. Leave makes them take over at once.
	ConsumeRequest = txn.ConsumeRequest
	// ConsumeResponse has Events with the changes of the member's keys, and if there are any, their Checkpoint.
	ConsumeResponse = txn.ConsumeResponse
	// Checkpoint is the argument of [Txn.SetCheckpoint].
	Checkpoint = txn.Checkpoint
	// ConsumerStatus has the Name, Prefix and PreviousValues of a consumer, the Version through which it has committed
	// all changes, its LagVersions and Lag, and its live Members.
	ConsumerStatus = txn.ConsumerStatus
)

// leaveTimeout limits the call with which RunConsumer leaves. Without it, the others take over after the lease.
const leaveTimeout = 2 * time.Second

// CreateConsumer creates a named consumer of the changes of a prefix, whose position is stored in the cluster. If it
// exists with the same Prefix and PreviousValues, it keeps its position, so every process can call this when it starts.
func (db *DB) CreateConsumer(ctx context.Context, config ConsumerConfig) error {
	return db.consumers.CreateConsumer(ctx, config)
}

// DeleteConsumer deletes a consumer, if it exists.
func (db *DB) DeleteConsumer(ctx context.Context, name string) error {
	return db.consumers.DeleteConsumer(ctx, name)
}

// ListConsumers describes the consumer with name, if it exists, or all for an empty name.
func (db *DB) ListConsumers(ctx context.Context, name string) ([]ConsumerStatus, error) {
	return db.consumers.ListConsumers(ctx, name)
}

// Consume returns the changes that follow the stored position of a member, or none after about a second. It returns them
// again until their checkpoint is committed. The caller must not modify them. Most programs call [DB.RunConsumer] instead.
func (db *DB) Consume(ctx context.Context, request ConsumeRequest) (*ConsumeResponse, error) {
	return db.consumers.Consume(ctx, request)
}

// SetCheckpoint makes the commit move the position of a consumer. It fails with [ErrConditionFailed] if those changes have
// been committed, or have passed to another member.
func (tx *Txn) SetCheckpoint(checkpoint Checkpoint) {
	tx.RequireVersion(checkpoint.Key, checkpoint.Version)
	tx.Put(checkpoint.Key, checkpoint.Value)
}

// RunConsumer makes the caller a member of a consumer until ctx ends, and returns the error that has ended it. The members
// divide the keys among them, and take over from one that has died. An empty request.Member means a random name.
//
// It passes the changes to function, in version order for each key, and commits the writes of function together with the
// position. So those writes take effect exactly once. function can get the same changes again after a conflict or a failure,
// so its other effects happen at least once. It must not modify events. options are those of [DB.RunTransaction].
func (db *DB) RunConsumer(
	ctx context.Context, request ConsumeRequest, function func(tx *Txn, events []*Event) error, options ...TransactionOption,
) error {
	if request.Member == "" {
		request.Member = rand.Text()
	}
	if request.Leave || slices.ContainsFunc(options, func(option TransactionOption) bool { return option.hasIdempotencyKey }) {
		return ErrInvalidArgument.Withf("RunConsumer takes neither Leave nor an idempotency key")
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
		defer cancel()
		request.Leave = true
		_, _ = db.Consume(ctx, request)
	}()
	for failureCount := 0; ; {
		err := db.consumeOnce(ctx, request, function, options)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err == nil {
			failureCount = 0
		} else if failureCount++; !isTransientForConsumer(err) || db.isClosed.Load() {
			return err
		} else if err := waitFor(ctx, getBackoff(failureCount)); err != nil {
			return err
		}
	}
}

// consumeOnce returns nil also if the checkpoint is outdated.
func (db *DB) consumeOnce(
	ctx context.Context, request ConsumeRequest, function func(*Txn, []*Event) error, options []TransactionOption,
) error {
	response, err := db.Consume(ctx, request)
	if err != nil || len(response.Events) == 0 {
		return err
	}
	outcome, err := db.RunTransaction(ctx, func(tx *Txn) error {
		if err := function(tx, response.Events); err != nil {
			return err
		}
		tx.SetCheckpoint(response.Checkpoint)
		return nil
	}, options...)
	if outcome != nil && slices.ContainsFunc(outcome.Failures, func(failure txn.Failure) bool {
		return bytes.Equal(failure.Key, response.Checkpoint.Key)
	}) {
		return nil
	}
	return err
}

// isTransientForConsumer includes an unknown outcome, which the stored position resolves.
func isTransientForConsumer(err error) bool {
	return slices.ContainsFunc([]error{
		ErrUnavailable, ErrDeadlineExceeded, ErrOverloaded, ErrDiskFull, ErrOutcomeUnknown, ErrConflict, ErrAborted, ErrStandby,
	}, func(transient error) bool { return errors.Is(err, transient) })
}
