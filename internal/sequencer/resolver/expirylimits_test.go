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

func TestKeyWithManyObsoleteDeadlinesIsReadOnce(t *testing.T) {
	const entryCount = 1000
	key, expireTime := []byte("state"), startTime.Cluster+entryCount/2
	r := resolver.New(resolver.DefaultLimits, &pb.State{MaxExpireTime: startTime.Cluster + entryCount}, 1)
	defer r.Close()
	page := &pb.ReadResult{ExpiryEnd: store.AppendExpiryEntry(nil, startTime.Cluster+entryCount, nil)}
	for index := range int64(entryCount) {
		page.ExpiryEntries = append(page.ExpiryEntries, store.AppendExpiryEntry(nil, startTime.Cluster+index, key))
	}
	r.PlanDeadlineRead(startTime.Cluster)
	require.NoError(t, r.SupplyDeadlines([]*pb.ReadResult{page}))
	requests, _ := r.PlanDeadlineRead(startTime.Cluster)
	require.Len(t, requests, 1)
	require.Equal(t, [][]byte{key}, requests[0].Keys)

	version, value := store.PackValue(new([]byte), 1, nil, expireTime)
	require.NoError(t, r.SupplyDeadlines([]*pb.ReadResult{{Values: store.AppendValue(nil, version, value)}}))
	require.Equal(t, expireTime, r.GetExpiryTime())
}

// newLongExpiringPuts returns puts whose keys have 3.5 MB in all.
func newLongExpiringPuts(prefix string) (mutations []txn.Mutation) {
	for index := range 3500 {
		mutations = append(mutations, newExpiringPut(fmt.Sprintf("%s%0999d", prefix, index)))
	}
	return mutations
}

// A watch receives the expired keys of a batch in one message.
func TestExpiredKeysOfOneBatchHaveAByteLimit(t *testing.T) {
	for name, readRanges := range map[string][]txn.Range{
		"without reads":    nil,
		"with range reads": {txn.PrefixRange([]byte("a")), txn.PrefixRange([]byte("b"))},
	} {
		t.Run(name, func(t *testing.T) {
			r, now := newResolver(t, resolver.DefaultLimits), resolver.Time{Cluster: startTime.Cluster + 1000}
			rowsByPrefix, remainingCount := map[string][]*pb.Row{}, 0
			for _, prefix := range []string{"a", "b"} {
				mutations := newLongExpiringPuts(prefix)
				resolveEntries(t, r, encode(txn.Transaction{Mutations: mutations}))
				for _, mutation := range mutations {
					rowsByPrefix[prefix] = append(rowsByPrefix[prefix], &pb.Row{Key: mutation.Key, ExpireTime: now.Cluster})
				}
				remainingCount += len(mutations)
			}
			for remainingCount > 0 {
				r.ObserveTime(now)
				b := fillBatch(r, encode(txn.Transaction{HasReadVersion: true, ReadVersion: 2, ReadRanges: readRanges}))
				requests := r.Prepare(b)
				results := answerAbsent(requests, 2)
				for index, request := range requests {
					results[index].Rows = rowsByPrefix[string(request.Scan.Start)]
				}
				require.NoError(t, r.Supply(b, results))
				expiredKeys := r.Resolve(now, 1).ExpiredKeys
				require.NotEmpty(t, expiredKeys)
				require.LessOrEqual(t, len(bytes.Join(expiredKeys, nil)), txn.MaxTransactionBytes)
				remainingCount -= len(expiredKeys)
			}
			require.Zero(t, remainingCount)
		})
	}
}

// Every key of a batch can be expired, and must then be deleted before its transactions.
func TestKeysOfOneBatchDoNotExceedOneTransaction(t *testing.T) {
	r, mutations := newResolver(t, resolver.DefaultLimits), newLongExpiringPuts("a")
	large := resolver.DecodeSegment([][]byte{encode(txn.Transaction{Mutations: mutations})},
		[]int64{sequencertest.StartTime})
	require.True(t, fillBatch(r).CanAdd(large))
	b := fillBatch(r, encode(txn.Transaction{Mutations: mutations[:1800]}))
	require.False(t, b.IsFull())
	require.False(t, b.CanAdd(large))
}
