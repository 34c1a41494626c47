// Package bulk imports and exports keys as JSON lines, through the API of any backend.
package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// transientTimeout limits the retries of one call, and maxRetryDelay the pause between two.
	transientTimeout = 2 * time.Minute
	maxRetryDelay    = 100 * time.Millisecond
)

// Database is the part of seqkv.DB that this package uses.
type Database interface {
	NewID() seqkv.ID
	Commit(ctx context.Context, transaction *seqkv.Transaction) (*seqkv.Outcome, error)
	Read(ctx context.Context, request seqkv.ReadRequest) (*seqkv.ReadResponse, error)
	Scan(ctx context.Context, request seqkv.ScanRequest) (*seqkv.ScanResponse, error)
}

// CommitMutations commits mutations once. It takes a new ID only after a final outcome without effect.
func CommitMutations(ctx context.Context, db Database, mutations []seqkv.Mutation) error {
	return commitTransaction(ctx, db, seqkv.Transaction{Mutations: mutations})
}

// commitTransaction is CommitMutations for any transaction, whose ID it ignores.
func commitTransaction(ctx context.Context, db Database, template seqkv.Transaction) error {
	newTransaction := func() *seqkv.Transaction {
		template.ID = db.NewID()
		return new(template)
	}
	transaction := newTransaction()
	_, err := RetryTransient(ctx, func() (*seqkv.Outcome, error) {
		outcome, err := db.Commit(ctx, transaction)
		if err == nil && outcome.Status != seqkv.StatusCommitted {
			transaction = newTransaction()
			err = &seqkv.OutcomeError{Outcome: outcome}
		}
		return outcome, err
	})
	return err
}

// RetryTransient repeats call while it fails for overload or unavailability.
func RetryTransient[T any](ctx context.Context, call func() (T, error)) (T, error) {
	deadline := time.Now().Add(transientTimeout)
	for {
		result, err := call()
		isTransient := errors.Is(err, seqkv.ErrOverloaded) || errors.Is(err, seqkv.ErrUnavailable) ||
			errors.Is(err, seqkv.ErrDeadlineExceeded) || errors.Is(err, seqkv.ErrAborted)
		if !isTransient || time.Now().After(deadline) || !wakeup.Sleep(ctx, rand.N(maxRetryDelay)) {
			return result, err
		}
	}
}
