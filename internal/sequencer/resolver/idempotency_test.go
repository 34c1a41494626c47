package resolver_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestStoredIdempotencyKeysAreReadInBoundedParts(t *testing.T) {
	const keysPerKind, maxFullValueBytes = 100, 16 << 20
	r := resolver.New(resolver.DefaultLimits, &pb.State{Version: 1}, 1)
	defer r.Close()
	values := map[string][]byte{}
	var entries []txn.Entry
	for _, value := range []string{txn.NewID(sequencertest.StartTime).String(), string(bytes.Repeat([]byte("x"), 36))} {
		for range keysPerKind {
			key := fmt.Sprint(len(values))
			values[key] = []byte(value)
			// The condition comes first, so the idempotency key shares its operand.
			condition := txn.Condition{Kind: txn.ConditionAbsent, Key: []byte(key)}
			entries = append(entries, encode(txn.Transaction{Conditions: []txn.Condition{condition}}),
				encode(txn.Transaction{IdempotencyKey: []byte(key)}))
		}
	}
	b, fullValueCount := fillBatch(r, entries...), 0
	for requests := r.Prepare(b); ; requests = r.PlanPrefetch(b) {
		require.Len(t, requests, 1)
		result := &pb.ReadResult{Version: 1}
		for _, key := range requests[0].Keys {
			value := values[string(key)]
			if requests[0].Summarize {
				value = txn.AppendValueSummary(nil, value)
			} else {
				require.LessOrEqual(t, len(requests[0].Keys)*txn.MaxValueBytes, maxFullValueBytes)
				fullValueCount++
			}
			result.Values = store.AppendValue(result.Values, 1, value)
		}
		require.NoError(t, r.Supply(b, []*pb.ReadResult{result}))
		if !r.IsStale(b) {
			break
		}
	}
	r.Resolve(startTime, 1)
	require.Equal(t, len(values), fullValueCount)
	require.Equal(t, keysPerKind, b.Counts[txn.StatusDuplicate])
	require.Equal(t, 3*keysPerKind, b.Counts[txn.StatusConditionFailed])
}

func TestRecentDuplicateNeedsNoPrefetch(t *testing.T) {
	r := newResolver(t, resolver.DefaultLimits)
	transaction := txn.Transaction{IdempotencyKey: []byte("trade/1")}
	resolveEntries(t, r, encode(transaction))
	b, requests := resolveEntries(t, r, encode(transaction))
	require.Nil(t, requests)
	require.Equal(t, 1, b.Counts[txn.StatusDuplicate])
}
