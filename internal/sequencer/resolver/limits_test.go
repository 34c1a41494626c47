package resolver_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func listStatuses(b *resolver.Batch) (statuses []txn.Status) {
	for _, verdict := range b.Verdicts {
		statuses = append(statuses, verdict.Record.Status())
	}
	return statuses
}

func requireTooOld(t *testing.T, verdict store.Verdict) {
	t.Helper()
	outcome, err := verdict.Record.Decode()
	require.NoError(t, err)
	require.Equal(t, &txn.Conflict{Reason: txn.ConflictTooOld}, outcome.Conflict)
}

func TestScansOfOneBatchHaveAByteLimit(t *testing.T) {
	const rangeCount, expectedMaxBytes = 2000, 33 << 20
	state := &pb.State{MaxExpireTime: startTime.Cluster}
	r := resolver.New(resolver.DefaultLimits, state, 1)
	defer r.Close()
	largeRange, smallRange := txn.PrefixRange([]byte("large/")), txn.PrefixRange([]byte("small/"))
	deletion := txn.Mutation{Kind: txn.MutationDeleteRange, Key: largeRange.Start, End: largeRange.End}
	b := fillBatch(r,
		encode(txn.Transaction{HasReadVersion: true, ReadRanges: slices.Repeat([]txn.Range{largeRange}, rangeCount)}),
		encode(txn.Transaction{HasReadVersion: true, ReadRanges: []txn.Range{smallRange}}),
		encode(txn.Transaction{Mutations: slices.Repeat([]txn.Mutation{deletion}, rangeCount)}))
	r.ObserveTime(startTime)
	row, byteCount := &pb.Row{Key: largeRange.Start, Value: make([]byte, txn.MaxValueBytes)}, 0
	for requests := r.Prepare(b); requests != nil; requests = r.PlanPrefetch(b) {
		results := answerAbsent(requests, 0)
		for index, request := range requests {
			if bytes.Equal(request.Scan.Start, largeRange.Start) {
				rowCount := max(store.GetByteLimit(request, txn.MaxScanBytes)/len(row.Value), 1)
				results[index].Rows, results[index].More = slices.Repeat([]*pb.Row{row}, rowCount), true
				byteCount += rowCount * len(row.Value)
			}
		}
		require.LessOrEqual(t, byteCount, expectedMaxBytes)
		require.NoError(t, r.Supply(b, results))
	}
	r.Resolve(startTime, 1)
	require.Equal(t, []txn.Status{txn.StatusAborted, txn.StatusCommitted, txn.StatusCommitted}, listStatuses(b))
}

// Each repetition of an ID would otherwise be read, held and published with its whole outcome.
func TestEarlierOutcomesOfOneBatchHaveAByteLimit(t *testing.T) {
	const idCount, recordBytes = 100, 1 << 20
	for name, isRepeated := range map[string]bool{"distinct IDs": false, "one ID": true} {
		t.Run(name, func(t *testing.T) {
			r := resolver.New(resolver.DefaultLimits, &pb.State{MaxIdTime: startTime.Cluster}, 1)
			defer r.Close()
			r.SetClusterVersion(wire.MaxVersion)
			var entries []txn.Entry
			for range idCount {
				entries = append(entries, encodeAdd("key"))
			}
			if isRepeated {
				entries = slices.Repeat(entries[:1], idCount)
			}
			b, readBytes := fillBatch(r, entries...), 0
			read := func(_ context.Context, request *pb.ReadRequest) (*pb.ReadResult, error) {
				if len(request.OutcomeIds)*recordBytes > store.MaxOutcomeBytes {
					return nil, store.ErrReadTooLarge
				}
				result := answerAbsent([]*pb.ReadRequest{request}, 0)[0]
				for index, id := range request.OutcomeIds {
					result.Outcomes[index] = txn.AppendRecord(nil, txn.ID(id), txn.Hash{}, txn.StatusConditionFailed,
						0, 0, make([]byte, recordBytes))
					readBytes += recordBytes
				}
				return result, nil
			}
			require.NoError(t, r.Supply(b, store.ReadEachInParts(t.Context(), read, r.Prepare(b))))
			require.False(t, r.IsStale(b))
			r.Resolve(startTime, 1)
			require.LessOrEqual(t, readBytes, 2*store.MaxOutcomeBytes)
			countByStatus := map[txn.Status]int{}
			for _, status := range listStatuses(b) {
				countByStatus[status]++
			}
			const answeredCount = store.MaxOutcomeBytes / recordBytes
			require.Equal(t, map[txn.Status]int{
				txn.StatusConditionFailed: answeredCount, txn.StatusDeferred: idCount - answeredCount,
			}, countByStatus)
		})
	}
}

// newNarrowReads returns a transaction that reads rangeCount ranges without a write and without a shared prefix.
func newNarrowReads(readVersion uint64, rangeCount int) txn.Entry {
	keyRange := txn.Range{Start: []byte("q"), End: []byte("s")}
	return encode(txn.Transaction{
		HasReadVersion: true, ReadVersion: readVersion, ReadRanges: slices.Repeat([]txn.Range{keyRange}, rangeCount),
	})
}

func TestRangeReadsOfOneBatchHaveAStepLimit(t *testing.T) {
	const versionCount = 500
	r, w := newResolver(t, resolver.DefaultLimits), newWorkload(sequencertest.NewRandom(1), 1_000_000)
	for range versionCount {
		resolveEntries(t, r, encode(*w.drawBulkLoad()))
		r.Acknowledge()
	}
	b, _ := resolveEntries(t, r, newNarrowReads(0, txn.MaxOperations), newNarrowReads(versionCount-1, 1))
	requireTooOld(t, b.Verdicts[0])
	require.Equal(t, txn.StatusCommitted, b.Verdicts[1].Record.Status())

	b, _ = resolveEntries(t, r, newNarrowReads(0, 1), newNarrowReads(versionCount-50, txn.MaxOperations))
	require.Equal(t, []txn.Status{txn.StatusCommitted, txn.StatusCommitted}, listStatuses(b))
}

func TestWindowHasALimitOfRangeDeletes(t *testing.T) {
	r, versionCount := newResolver(t, resolver.DefaultLimits), resolver.DefaultLimits.RangeDeletes/txn.MaxOperations+1
	var deletions txn.Transaction
	for index := range txn.MaxOperations {
		keyRange := txn.PrefixRange(fmt.Appendf(nil, "%d/", index))
		deletions.Mutations = append(deletions.Mutations,
			txn.Mutation{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End})
	}
	for range versionCount {
		resolveEntries(t, r, encode(deletions))
		r.Acknowledge()
	}
	b, _ := resolveEntries(t, r, newNarrowReads(0, 1), newNarrowReads(uint64(versionCount/2), 1))
	requireTooOld(t, b.Verdicts[0])
	require.Equal(t, txn.StatusCommitted, b.Verdicts[1].Record.Status())
}
