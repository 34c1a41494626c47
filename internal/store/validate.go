package store

import (
	"fmt"
	"math"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxVersion is the highest version that every backend can store.
const maxVersion = math.MaxInt64

// ValidateBatch returns a definite error unless Changes.Expand and storage accept batch with any
// valid entries whose adds match its results.
// A backend calls it before the append: a batch in the log is final, and one that
// cannot be applied would stop every copy, again at each replay. It is not part of ApplyBatch, whose
// answer for a stored batch must be the same in every release.
func ValidateBatch(batch *pb.Batch) error {
	var err error
	switch {
	case batch.LastVersion > maxVersion:
		err = fmt.Errorf("last_version is %d, limit is %d", batch.LastVersion, uint64(maxVersion))
	case batch.Restore != nil && len(batch.Spans) > 0:
		return txn.ErrBatchGap.Withf("batch %d is part of a restore, but consumes queue entries", batch.Sequence)
	case batch.Replicated != nil:
		err = validateReplicated(batch)
	case batch.Restore != nil:
		err = validateRestore(batch)
	default:
		err = validateResults(batch)
	}
	if err != nil {
		return txn.ErrInvalidArgument.Withf("batch %d is invalid: %w", batch.Sequence, err)
	}
	return nil
}

func validateResults(batch *pb.Batch) error {
	var entryCount, resultCount, winnerCount uint64
	for _, span := range batch.Spans {
		entryCount += uint64(span.Count)
	}
	for index, key := range batch.ExpiredKeys {
		if len(key) == 0 || len(key) > txn.MaxKeyBytes {
			return fmt.Errorf("expired key %d has %d bytes, expected 1 to %d", index, len(key), txn.MaxKeyBytes)
		}
	}
	if err := validatePreviousValues(batch.PreviousValues); err != nil {
		return err
	}
	var record txn.Record
	var decoder txn.Decoder
	for results := txn.NewReader(batch.Results); results.Len() > 0; resultCount++ {
		status, detail, scriptWrites := ReadScriptResult(&results)
		if results.Failed() {
			return fmt.Errorf("result %d is truncated", resultCount)
		}
		if len(scriptWrites) > 0 {
			decoder.Reset()
			if _, err := decoder.DecodeScriptWrites(scriptWrites); err != nil || status != txn.StatusCommitted {
				return fmt.Errorf("result %d has status %d and invalid script writes of %d bytes", resultCount, status,
					len(scriptWrites))
			}
		}
		if status == txn.StatusCommitted {
			winnerCount++
		}
		if len(detail) == 0 && (status == StatusSkipped || status == txn.StatusCommitted) {
			continue
		}
		record = txn.AppendRecord(record[:0], txn.ID{}, txn.Hash{}, status, 0, 0, detail)
		if _, err := record.Decode(); err != nil || status == txn.StatusDeferred {
			return fmt.Errorf("result %d has status %d and a malformed detail of %d bytes", resultCount,
				status, len(detail))
		}
	}
	if resultCount != entryCount {
		return fmt.Errorf("it has %d results for %d entries", resultCount, entryCount)
	}
	if GetFirstWinnerVersion(batch)+winnerCount != batch.LastVersion+1 {
		return fmt.Errorf("it has %d winners for versions %d to %d", winnerCount, batch.FirstVersion, batch.LastVersion)
	}
	return nil
}

// ValidateAddResults returns a definite error unless detail, from the result of a winner, has one result for each
// add of t and no other.
func ValidateAddResults(t *txn.Transaction, detail []byte) error {
	results, isValid := txn.NewAddResultReader(detail), true
	for index := range t.Mutations {
		if t.Mutations[index].Kind == txn.MutationAdd {
			isValid = isValid && results.ReadAddResult().Index == index
		}
	}
	if !isValid || results.Failed() || results.Len() > 0 {
		return txn.ErrInvalidArgument.Withf("add results of transaction %s do not match its mutations", t.ID)
	}
	return nil
}

func validateRestore(batch *pb.Batch) error {
	index := -1
	for row := range ListRows(batch.Restore) {
		index++
		if row.ExpireTime < 0 || row.ExpireTime > txn.MaxExpireTime {
			return fmt.Errorf("row %d has expire_time %d, expected 0 to %d", index, row.ExpireTime, txn.MaxExpireTime)
		}
		isKeyValid := len(row.Key) > 0 && len(row.Key) <= txn.MaxKeyBytes
		if !isKeyValid || len(row.Value) > txn.MaxValueBytes || row.Version == 0 || row.Version > batch.LastVersion {
			return fmt.Errorf("row %d has a key of %d bytes, a value of %d bytes and version %d; "+
				"expected 1 to %d bytes, at most %d bytes and 1 to %d",
				index, len(row.Key), len(row.Value), row.Version, txn.MaxKeyBytes, txn.MaxValueBytes, batch.LastVersion)
		}
	}
	for index, deletion := range batch.Restore.Deletions {
		mutation := txn.Mutation{Kind: txn.MutationDelete, Key: deletion.Key}
		if len(deletion.End) > 0 {
			mutation.Kind, mutation.End = txn.MutationDeleteRange, deletion.End
		}
		transaction := txn.Transaction{ID: txn.NewID(batch.Time), Mutations: []txn.Mutation{mutation}}
		if err := transaction.Validate(); err != nil {
			return fmt.Errorf("deletion %d: %w", index, err)
		}
	}
	for index, record := range batch.Restore.Outcomes {
		if _, err := txn.Record(record).Decode(); err != nil {
			return fmt.Errorf("outcome %d: %w", index, err)
		}
	}
	return nil
}
