package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

// directTxn is a workload.Txn on DB.Read, DB.Scan and DB.Commit, as a program without RunTransaction
// would write it. It does not read its own writes.
type directTxn struct {
	db      *seqkv.DB
	request seqkv.Transaction
}

func (tx *directTxn) GetMany(ctx context.Context, keys [][]byte) ([]seqkv.Item, error) {
	request := &tx.request
	response, err := tx.db.Read(ctx,
		seqkv.ReadRequest{Keys: keys, ReadVersion: request.ReadVersion, HasReadVersion: request.HasReadVersion})
	if err != nil {
		return nil, err
	}
	request.ReadVersion, request.HasReadVersion = response.ReadVersion, true
	for _, key := range keys {
		request.ReadKeys = append(request.ReadKeys, slices.Clone(key))
	}
	return response.Entries, nil
}

func (tx *directTxn) Scan(ctx context.Context, scan seqkv.ScanRequest) (*seqkv.ScanResponse, error) {
	request := &tx.request
	scan.Prefix = slices.Clone(scan.Prefix)
	scan.ReadVersion, scan.HasReadVersion = request.ReadVersion, request.HasReadVersion
	response, err := tx.db.Scan(ctx, scan)
	if err != nil {
		return nil, err
	}
	request.ReadVersion, request.HasReadVersion = response.ReadVersion, true
	request.ReadRanges = append(request.ReadRanges, response.Covered)
	return response, nil
}

func (tx *directTxn) addMutation(mutation seqkv.Mutation) {
	mutation.Key, mutation.Value = slices.Clone(mutation.Key), slices.Clone(mutation.Value)
	tx.request.Mutations = append(tx.request.Mutations, mutation)
}

func (tx *directTxn) Put(key, value []byte, _ ...seqkv.PutOption) {
	tx.addMutation(seqkv.Mutation{Kind: seqkv.MutationPut, Key: key, Value: value})
}

func (tx *directTxn) Delete(key []byte) {
	tx.addMutation(seqkv.Mutation{Kind: seqkv.MutationDelete, Key: key})
}

// runDirectly is DB.RunTransaction on a directTxn, except that it also retries refusals at once.
func runDirectly(
	ctx context.Context, db *seqkv.DB, transaction *workload.Transaction, record *loadgen.Record,
) (*seqkv.Outcome, error) {
	for start := time.Now(); ; {
		record.BeginAttempt()
		tx := &directTxn{db: db}
		var outcome *seqkv.Outcome
		err := transaction.Run(ctx, tx)
		if err == nil {
			tx.request.ID = db.NewID()
			record.ID = tx.request.ID
			outcome, err = db.Commit(ctx, &tx.request)
		}
		// A refused attempt did not conflict, so it does not count.
		if errors.Is(err, seqkv.ErrOverloaded) {
			record.Attempts--
		}
		if err == nil && outcome.Status != seqkv.StatusCommitted {
			err = &seqkv.OutcomeError{Outcome: outcome}
		}
		isRetryable := !errors.Is(err, seqkv.ErrOutcomeUnknown) && (errors.Is(err, seqkv.ErrOverloaded) ||
			errors.Is(err, seqkv.ErrConflict) || errors.Is(err, seqkv.ErrAborted) || errors.Is(err,
			seqkv.ErrSnapshotExpired))
		if !isRetryable || time.Since(start) >= workload.RetryTimeout {
			return outcome, err
		}
	}
}
