package resolver_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestResendsAfterATakeoverGetTheirOutcomesWithoutARead(t *testing.T) {
	limits := resolver.DefaultLimits
	limits.CacheBytes = 16 << 10
	r := newResolver(t, limits)
	entries := make([]txn.Entry, 1000)
	for index := range entries {
		entries[index] = encode(txn.Transaction{})
	}
	first, _ := resolveEntries(t, r, entries...)
	expected := bytes.Clone(first.Verdicts[7].Record)
	r.Acknowledge()

	resent, requests := resolveEntries(t, r, entries[7])
	require.Nil(t, requests)
	require.EqualValues(t, expected, resent.Verdicts[0].Record)
	r.Acknowledge()

	_, requests = resolveEntries(t, r, entries[999])
	require.Len(t, requests, 1, "the outcome exceeds CacheBytes")
	r.Acknowledge()

	r.Prepare(fillBatch(r))
	r.Resolve(resolver.Time{Monotonic: 2 * time.Second, Cluster: startTime.Cluster}, 1)
	r.Acknowledge()
	require.Len(t, r.Prepare(fillBatch(r, entries[7])), 1, "the takeover has ended")
}
