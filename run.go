package seqkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	defaultRetryTimeout = 10 * time.Second
	// outcomeQueryTimeout limits the queries that follow one commit with an unknown outcome.
	outcomeQueryTimeout = 30 * time.Second
)

// TransactionOption is an option of [DB.RunTransaction].
type TransactionOption struct {
	idempotencyKey    []byte
	maxAttempts       int
	retryTimeout      time.Duration
	hasRetryTimeout   bool
	hasIdempotencyKey bool
	idempotencyTTL    time.Duration
	hasIdempotencyTTL bool
	isBackground      bool
	label             string
}

// WithIdempotencyKey names the business operation. The commit writes its transaction ID to key.
// Any later transaction with the same key has no effect and gets StatusDuplicate with the first
// commit's version.
//
// The transaction fails with [ErrInvalidArgument] if key is nil or empty, if it holds anything but
// a transaction ID, or if the transaction also writes it.
func WithIdempotencyKey(key []byte) TransactionOption {
	return TransactionOption{idempotencyKey: key, hasIdempotencyKey: true}
}

// WithMaxAttempts limits how often the transaction function runs; 1 turns retries off. By default
// only the retry timeout limits it.
func WithMaxAttempts(count int) TransactionOption { return TransactionOption{maxAttempts: count} }

// WithRetryTimeout limits how long after the first lost attempt another may start. The default is
// 10 s. Unlike a context deadline, it never interrupts a commit and leaves no outcome unknown.
func WithRetryTimeout(timeout time.Duration) TransactionOption {
	return TransactionOption{retryTimeout: timeout, hasRetryTimeout: true}
}

// WithBackgroundPriority makes the reads and the commit yield to the requests without it. A job that writes
// 128 keys or more in each transaction is slowed without this option too.
func WithBackgroundPriority() TransactionOption { return TransactionOption{isBackground: true} }

// WithLabel attaches up to [MaxLabelBytes] of text, which watches and [DB.ReadHistory] show with the transaction.
func WithLabel(label string) TransactionOption { return TransactionOption{label: label} }

func mergeOptions(options []TransactionOption) (TransactionOption, error) {
	merged := TransactionOption{retryTimeout: defaultRetryTimeout}
	for _, option := range options {
		switch {
		case option.hasIdempotencyKey:
			if err := txn.ValidateIdempotencyKey(option.idempotencyKey); err != nil {
				return merged, err
			}
			merged.idempotencyKey = option.idempotencyKey
		case option.hasIdempotencyTTL:
			if err := txn.ValidateTTL("idempotency_ttl", option.idempotencyTTL); err != nil {
				return merged, err
			}
			merged.idempotencyTTL = option.idempotencyTTL
		case option.label != "":
			if err := txn.ValidateLabel(option.label); err != nil {
				return merged, err
			}
			merged.label = option.label
		case option.isBackground:
			merged.isBackground = true
		case option.maxAttempts > 0:
			merged.maxAttempts = option.maxAttempts
		case option.hasRetryTimeout:
			merged.retryTimeout = option.retryTimeout
		}
	}
	return merged, nil
}

// RunTransaction runs function and commits its writes as one serializable transaction.
//
// After a conflict, an abort or an expired snapshot it runs function again with a new Txn, so
// function must have no other side effects. Retries are immediate, because the sequencer orders
// them. If a commit gets no answer, RunTransaction queries its outcome for up to 30 s,
// and runs function again only when that outcome is a final "no effect".
//
// The error is nil only for StatusCommitted and StatusDuplicate. Otherwise it is
//   - the error of function or of a read, and nothing was written;
//   - an [*OutcomeError], returned with its Outcome, and nothing was written;
//   - an error that matches [ErrOutcomeUnknown]; or
//   - another [*Error], such as [ErrOverloaded], and nothing was written.
//
// An Outcome has a zero ID if the reads decided it and no commit was sent. That is the case for a
// duplicate found by a read, and for a transaction without mutations, conditions, script or idempotency
// key, which gets StatusCommitted with its read version.
func (db *DB) RunTransaction(
	ctx context.Context,
	function func(tx *Txn) error,
	options ...TransactionOption,
) (*Outcome, error) {
	settings, err := mergeOptions(options)
	if err != nil {
		return nil, err
	}
	if err := db.checkOpen(); err != nil {
		return nil, err
	}
	reservation, err := db.reserveAdmission(ctx, settings.isBackground)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	var firstLossTime time.Time
	startTime, expiryCutoff := time.Now(), int64(0)
	for attempt := 1; ; attempt++ {
		tx := newTxn(db, settings.idempotencyKey)
		tx.isRetry, tx.reservation, tx.request.IdempotencyTTL = attempt > 1, reservation, settings.idempotencyTTL
		tx.startTime, tx.expiryCutoff, tx.request.Background = startTime, expiryCutoff, settings.isBackground
		tx.request.Label = settings.label
		outcome, err := tx.runAttempt(ctx, function)
		expiryCutoff = tx.expiryCutoff
		isRetryable := errors.Is(tx.err, ErrSnapshotExpired) && outcome == nil
		if outcome != nil {
			if outcome.Status == StatusCommitted || outcome.Status == StatusDuplicate {
				return outcome, nil
			}
			err, isRetryable = &OutcomeError{Outcome: outcome}, outcome.Status != StatusConditionFailed
		}
		if !isRetryable || attempt == settings.maxAttempts {
			return outcome, err
		}
		if attempt == 1 {
			firstLossTime = time.Now()
		}
		if time.Since(firstLossTime) >= settings.retryTimeout {
			return outcome, err
		}
		if ctx.Err() != nil {
			return outcome, fmt.Errorf("%w after %w", ctx.Err(), err)
		}
	}
}

// reserveAdmission waits for admission before the transaction has a deep stack and buffers, because an overload
// has thousands of waiters. The result is nil if there was no wait.
func (db *DB) reserveAdmission(ctx context.Context, isBackground bool) (*flow.Reservation, error) {
	if db.node == nil || isBackground {
		return nil, nil
	}
	return db.node.ReserveAdmission(ctx)
}

// getBackoff returns the random delay whose bound has doubled doublingCount times.
func getBackoff(doublingCount int) time.Duration {
	return rand.N(min(timing.MinRetryDelay<<min(doublingCount, 20), timing.MaxRetryDelay))
}

func waitFor(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// runAttempt runs function once. It returns either a final outcome or an error.
func (tx *Txn) runAttempt(ctx context.Context, function func(*Txn) error) (*Outcome, error) {
	defer tx.releaseBuffers()
	err := function(tx)
	if tx.refuseCalls() {
		return nil, cmp.Or[error](err,
			ErrInvalidArgument.Withf("transaction function returned while another goroutine was using the transaction"))
	}
	if err == nil && tx.err == nil {
		return tx.commit(ctx)
	}
	// A function that has read may have failed only because the operation is already done.
	if tx.isIdempotencyKeyUnread && tx.request.HasReadVersion && (tx.err == nil || tx.localOutcome != nil) {
		response, readErr := tx.db.readIdempotencyKey(ctx, tx.request.IdempotencyKey)
		if readErr != nil {
			tx.mayBeInUse = true
			return nil, readErr
		}
		tx.checkIdempotencyKey(response.Entries[0])
		if errors.Is(tx.err, ErrInvalidArgument) {
			return nil, tx.err
		}
	}
	if tx.err == nil || tx.localOutcome != nil && tx.localOutcome.Status != StatusDuplicate {
		if err := tx.checkExpiredItems(ctx); err != nil {
			return nil, err
		}
	}
	switch {
	case tx.localOutcome != nil && (tx.localOutcome.Status == StatusDuplicate || err == nil || errors.Is(err, tx.err)):
		return tx.localOutcome, nil
	case err != nil:
		return nil, err
	default:
		return nil, tx.err
	}
}

func (tx *Txn) commit(ctx context.Context) (*Outcome, error) {
	request := tx.request
	if len(request.Mutations)+len(request.Conditions)+len(request.IdempotencyKey) == 0 && request.Script == nil {
		if err := tx.checkExpiredItems(ctx); err != nil {
			return nil, err
		}
		return &Outcome{Status: StatusCommitted, Version: request.ReadVersion}, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	request.ID = tx.ID()
	tx.compactReadKeys()
	// Only a transaction with reads can be refused for a key.
	request.FirstAttempt = !tx.isRetry && len(request.ReadKeys) > 0
	outcome, err := tx.db.sendCommit(tx.markContext(ctx), request)
	if err == nil || !errors.Is(err, ErrOutcomeUnknown) {
		return outcome, err
	}
	tx.mayBeInUse = true
	if outcome, err = tx.db.resolveOutcome(ctx, request, err); err != nil {
		return nil, err
	}
	return tx.db.checkIdempotencyOutcome(ctx, request, outcome)
}

// resolveOutcome queries the outcome of a commit that failed with unknownErr. A query is used
// instead of a resend because it is small and is admitted even under overload.
func (db *DB) resolveOutcome(ctx context.Context, request *Transaction, unknownErr error) (*Outcome, error) {
	if ctx.Err() != nil {
		return nil, unknownErr
	}
	queryCtx, cancel := context.WithTimeout(ctx, outcomeQueryTimeout)
	defer cancel()
	for retryCount := 0; ; retryCount++ {
		outcome, err := db.backend.GetOutcome(queryCtx, request.ID)
		if err == nil && lacksAddResults(request, outcome) {
			outcome, err = db.backend.Commit(queryCtx, request)
		}
		if err == nil {
			return outcome, nil
		}
		isTransient := errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDeadlineExceeded) ||
			errors.Is(err, ErrOverloaded) || errors.Is(err, ErrDiskFull) || (db.node == nil && errors.Is(err, ErrStandby))
		if !isTransient || db.isClosed.Load() || waitFor(queryCtx, getBackoff(retryCount)) != nil {
			return nil, newUnknownOutcomeError(request.ID, cmp.Or(ctx.Err(), err))
		}
	}
}

// lacksAddResults reports whether a query has omitted the add results of request, as it does for a token with
// prefixes. A resend gets them.
func lacksAddResults(request *Transaction, outcome *Outcome) bool {
	return outcome.Status == StatusCommitted && len(outcome.AddResults) == 0 &&
		slices.ContainsFunc(request.Mutations, func(mutation Mutation) bool { return mutation.Kind == MutationAdd })
}
