package resolver_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

var startTime = resolver.Time{Cluster: sequencertest.StartTime}

func newResolver(t testing.TB, limits resolver.Limits) *resolver.Resolver {
	r := resolver.New(limits, &pb.State{}, 1)
	t.Cleanup(r.Close)
	return r
}

func encode(t txn.Transaction) txn.Entry {
	if t.ID.IsZero() {
		t.ID = txn.NewID(sequencertest.StartTime)
	}
	return txn.EncodeEntry(&t, 1)
}

func encodeAdd(key string) txn.Entry {
	return encode(txn.Transaction{Mutations: []txn.Mutation{{Kind: txn.MutationAdd, Key: []byte(key), Delta: 1}}})
}

func addEntry(b *resolver.Batch, entry txn.Entry, enqueueTime int64) {
	b.Add(resolver.DecodeSegment([][]byte{entry}, []int64{enqueueTime}))
}

func fillBatch(r *resolver.Resolver, entries ...txn.Entry) *resolver.Batch {
	b := r.NewBatch()
	for _, entry := range entries {
		addEntry(b, entry, sequencertest.StartTime)
	}
	return b
}

// answerAbsent returns the results of a store that has no rows and no outcomes at version.
func answerAbsent(requests []*pb.ReadRequest, version uint64) (results []*pb.ReadResult) {
	for _, request := range requests {
		results = append(results, &pb.ReadResult{
			Version: version, Sequence: *request.MinSequence, Outcomes: make([][]byte, len(request.OutcomeIds)),
			Values: bytes.Repeat(store.AppendValue(nil, 0, nil), len(request.Keys)),
		})
	}
	return results
}

// resolveEntries runs one batch against an empty store and returns it with its prefetch.
func resolveEntries(t *testing.T, r *resolver.Resolver, entries ...txn.Entry) (*resolver.Batch, []*pb.ReadRequest) {
	b := fillBatch(r, entries...)
	requests := r.Prepare(b)
	require.NoError(t, r.Supply(b, answerAbsent(requests, 0)))
	r.Resolve(startTime, 1)
	return b, requests
}

func TestOnlyUnknownKeysArePrefetched(t *testing.T) {
	r := newResolver(t, resolver.DefaultLimits)
	condition := txn.Transaction{Conditions: []txn.Condition{{Kind: txn.ConditionAbsent, Key: []byte("banned")}}}
	_, requests := resolveEntries(t, r, encodeAdd("stock"), encodeAdd("stock"), encode(condition))
	require.Len(t, requests, 1)
	require.Equal(t, [][]byte{[]byte("stock"), []byte("banned")}, requests[0].Keys)

	b, requests := resolveEntries(t, r, encodeAdd("stock"), encode(condition))
	require.Nil(t, requests)
	outcome, err := b.Verdicts[0].Record.Decode()
	require.NoError(t, err)
	require.Equal(t, []txn.AddResult{{Number: 3}}, outcome.AddResults)
}

func TestIDDatedAheadDoesNotSendOthersToTheStore(t *testing.T) {
	r := newResolver(t, resolver.DefaultLimits)
	resolveEntries(t, r, encode(txn.Transaction{ID: txn.NewID(sequencertest.StartTime + time.Minute.Microseconds())}))
	_, requests := resolveEntries(t, r, encode(txn.Transaction{}))
	require.Nil(t, requests)
}

func TestMalformedEntriesHaveNoEffect(t *testing.T) {
	r := newResolver(t, resolver.DefaultLimits)
	truncated := encodeAdd("key")
	unsummarized := encode(txn.Transaction{
		Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: []byte("key"), Value: make([]byte, 100)}},
	})
	b, _ := resolveEntries(t, r, txn.Entry("short"), truncated[:len(truncated)-1], unsummarized, encodeAdd("key"))
	require.Equal(t, 3, b.MalformedCount)
	require.Equal(t, 1, b.Counts[store.StatusSkipped])
	require.Equal(t, 2, b.Counts[txn.StatusAborted])
	outcome, err := b.Verdicts[2].Record.Decode()
	require.NoError(t, err)
	require.EqualValues(t, 1, outcome.Version)
	require.Equal(t, []txn.AddResult{{Number: 1}}, outcome.AddResults)
}

func TestSupplyRefusesResultsThatDoNotMatch(t *testing.T) {
	for name, corrupt := range map[string]func(*pb.ReadResult){
		"missing value": func(result *pb.ReadResult) { result.Values = nil },
		"value is no summary": func(result *pb.ReadResult) {
			result.Values = store.AppendValue(nil, 1, make([]byte, 22))
		},
		"snapshot is too old":  func(result *pb.ReadResult) { result.Sequence = 0 },
		"unrequested outcomes": func(result *pb.ReadResult) { result.Outcomes = [][]byte{nil} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newResolver(t, resolver.DefaultLimits)
			resolveEntries(t, r)
			r.Acknowledge()
			b := fillBatch(r, encodeAdd("key"))
			results := answerAbsent(r.Prepare(b), 0)
			corrupt(results[0])
			require.ErrorIs(t, r.Supply(b, results), txn.ErrMalformed)
		})
	}
}

// Prefix compression makes an entry much smaller than its failures, which repeat each key.
func TestBatchBytesBoundTheResults(t *testing.T) {
	r := newResolver(t, resolver.DefaultLimits)
	var failing txn.Transaction
	for range 500 {
		failing.Conditions = append(failing.Conditions,
			txn.Condition{Kind: txn.ConditionExists, Key: bytes.Repeat([]byte("k"), txn.MaxKeyBytes)})
	}
	b := r.NewBatch()
	for !b.IsFull() {
		addEntry(b, encode(failing), sequencertest.StartTime)
	}
	require.NoError(t, r.Supply(b, answerAbsent(r.Prepare(b), 0)))
	write := r.Resolve(startTime, 1)
	require.Equal(t, b.Len(), b.Counts[txn.StatusConditionFailed])
	require.Less(t, len(write.Results), resolver.DefaultLimits.BatchBytes+len(write.Results)/b.Len())
}

func TestTransactionsAtTheLimitsCommit(t *testing.T) {
	r := newResolver(t, resolver.DefaultLimits)
	longKey := bytes.Repeat([]byte("z"), txn.MaxKeyBytes)
	longKeys := txn.Transaction{IdempotencyKey: longKey, Mutations: []txn.Mutation{
		{Kind: txn.MutationDeleteRange, Key: longKey, End: append(bytes.Clone(longKey), 0)},
		{Kind: txn.MutationAdd, Key: longKey},
	}}
	large := newWorkload(sequencertest.NewRandom(1), 2).drawLarge(txn.MaxOperations)
	large.Conditions = append(large.Conditions, large.Conditions...)
	large.ReadKeys = nil
	b, _ := resolveEntries(t, r, encode(longKeys), encode(*large))
	require.Equal(t, 2, b.Counts[txn.StatusCommitted])
}

func TestWindowStaysWithinItsLimit(t *testing.T) {
	limits := resolver.DefaultLimits
	limits.WindowBytes = 5 << 20
	r, w := newResolver(t, limits), newWorkload(sequencertest.NewRandom(1), 1_000_000)
	for range 300 {
		resolveEntries(t, r, encode(*w.drawBulkLoad()))
		r.Acknowledge()
		require.LessOrEqual(t, r.GetWindowBytes(), uint64(limits.WindowBytes))
	}
	read := func(version uint64) txn.Entry {
		return encode(txn.Transaction{HasReadVersion: true, ReadVersion: version, ReadKeys: [][]byte{[]byte("other")}})
	}
	b, _ := resolveEntries(t, r, read(250), read(100))
	require.Equal(t, txn.StatusCommitted, b.Verdicts[0].Record.Status())
	outcome, err := b.Verdicts[1].Record.Decode()
	require.NoError(t, err)
	require.Equal(t, txn.ConflictTooOld, outcome.Conflict.Reason)
}

// FuzzResolveAndReplay checks that no entry, prefetched value or result makes the resolver panic.
func FuzzResolveAndReplay(f *testing.F) {
	generator := sequencertest.NewGenerator(sequencertest.NewRandom(1), sequencertest.NewStore(1))
	for range 20 {
		f.Add([]byte(sequencertest.Summarize(generator.DrawEntry(sequencertest.StartTime))), []byte{0, 0, 0},
			[]byte{byte(txn.StatusCommitted)})
	}
	limits := resolver.Limits{
		BatchEntries: 2, WindowBytes: 1 << 20, VersionBits: 4, BucketBits: 4, PageBits: 12, LeafRecords: 2, IDBits: 3,
		RangeDeletes: 100, SearchSteps: 100,
	}
	f.Fuzz(func(t *testing.T, entry, values, results []byte) {
		standby := newResolver(t, limits)
		_ = standby.Replay(fillBatch(standby, entry),
			&pb.Batch{Sequence: 1, FirstVersion: 1, LastVersion: 1, Results: results}, 0)

		r := newResolver(t, limits)
		b := fillBatch(r, entry, entry)
		answers := answerAbsent(r.Prepare(b), 0)
		if len(answers) > 0 {
			answers[0].Values = values
		}
		if r.Supply(b, answers) == nil {
			require.LessOrEqual(t, r.Resolve(startTime, 1).LastVersion, uint64(1))
		}
	})
}
