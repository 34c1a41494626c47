package activity

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

func newHistograms() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(
		prometheus.HistogramOpts{Name: "stage_seconds", Buckets: metrics.LatencyBuckets}, []string{"stage"})
}

func newTestRecorder() *Recorder { return NewRecorder(NewStageMeter("store", newHistograms())) }

func newRead(valueBytes int, keys ...string) (*pb.ReadRequest, *pb.ReadResult, int) {
	request, result := &pb.ReadRequest{}, &pb.ReadResult{}
	for _, key := range keys {
		request.Keys = append(request.Keys, []byte(key))
		result.Values = store.AppendValue(result.Values, 1, make([]byte, valueBytes))
	}
	return request, result, result.SizeVT()
}

func newWrite(valueBytes int, keys ...string) (*txn.Transaction, int) {
	transaction := &txn.Transaction{ID: txn.NewID(1e15)}
	for _, key := range keys {
		transaction.Mutations = append(transaction.Mutations,
			txn.Mutation{Kind: txn.MutationPut, Key: []byte(key), Value: make([]byte, valueBytes)})
	}
	return transaction, len(keys) * (valueBytes + 32)
}

func newVerdict(id txn.ID, status txn.Status) []store.Verdict {
	return []store.Verdict{{Record: txn.AppendRecord(nil, id, txn.Hash{}, status, 1, 1, nil)}}
}

func commitWrite(r *Recorder, valueBytes int, keys ...string) {
	transaction, entryBytes := newWrite(valueBytes, keys...)
	r.ObserveCommit(transaction, entryBytes)
	r.ObserveVerdicts(newVerdict(transaction.ID, txn.StatusCommitted))
}

func newConflict(conflict txn.Conflict) []store.Verdict {
	detail := txn.AppendDetail(nil, &txn.Outcome{Status: txn.StatusConflict, Conflict: &conflict})
	return []store.Verdict{{Record: txn.AppendRecord(nil, txn.ID{}, txn.Hash{}, txn.StatusConflict, 0, 0, detail)}}
}

func drawPlayerKeys(keyCount int) (keys []string) {
	player := rand.IntN(1e8)
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("player/%d/item/%d", player, index))
	}
	return keys
}

func newRateTable(rows []*seqkvv1.Top_Usage) rateTable {
	table := rateTable{}
	table.addRows(rows)
	return table
}

func TestLowRatesAreExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRecorder()
		r.ObserveRead(newRead(100, "a/b:c/d/e", "x"))
		r.ObserveRead(&pb.ReadRequest{Scan: &pb.ScanRange{}},
			&pb.ReadResult{Rows: []*pb.Row{{Key: []byte("x"), Value: make([]byte, 10)}}}, 20)
		r.ObserveRead(&pb.ReadRequest{Scan: &pb.ScanRange{Start: []byte("empty")}}, &pb.ReadResult{}, 0)
		r.ObserveRead(&pb.ReadRequest{Keys: [][]byte{[]byte("x")}}, store.NewFailedResult(store.ErrLargeResult), 9)
		commitWrite(r, 30, "x")
		// An aborted entry, a deferred one and one without a verdict write nothing.
		for _, status := range []txn.Status{txn.StatusAborted, txn.StatusDeferred, 0} {
			transaction, entryBytes := newWrite(30, "x", "lost")
			if r.ObserveCommit(transaction, entryBytes); status != 0 {
				r.ObserveVerdicts(newVerdict(transaction.ID, status))
			}
		}
		script := &txn.Transaction{ID: txn.NewID(1e15), Script: &txn.Script{Keys: [][]byte{[]byte("ledger")}}}
		r.ObserveCommit(script, 100)
		r.ObserveVerdicts(newVerdict(script.ID, txn.StatusCommitted))
		r.ObserveVerdicts([]store.Verdict{{Record: txn.NewRefusedRecord(txn.ID{}, txn.Hash{}, txn.Refusal{Key: []byte("x")})}})
		r.ObserveVerdicts(newConflict(txn.Conflict{Reason: txn.ConflictKey, Key: []byte("x")}))
		r.ObserveVerdicts(newConflict(txn.Conflict{Reason: txn.ConflictRange, Range: txn.Range{Start: []byte("r")}}))
		r.ObserveVerdicts(newConflict(txn.Conflict{Reason: txn.ConflictTooOld}))
		time.Sleep(2 * time.Second)

		report, oneRead := r.NewReport(nil), rates{measureReads: 0.5, measureBytes: 50}
		require.Equal(t, rateTable{
			"a/b:c/d/e": oneRead, "empty": {measureReads: 0.5}, "r": {measureConflicts: 0.5},
			"x":      {measureReads: 1, measureWrites: 0.5, measureConflicts: 0.5, measureRefusals: 0.5, measureBytes: 70},
			"ledger": {measureWrites: 0.5},
		}, newRateTable(report.Keys))
		require.Equal(t, rateTable{"a/": oneRead, "a/b:": oneRead, "a/b:c/": oneRead}, newRateTable(report.Prefixes))
		report = r.NewReport([]byte("a/b:"))
		require.Equal(t, rateTable{"a/b:c/d/e": oneRead}, newRateTable(report.Keys))
		require.Equal(t, rateTable{"a/b:": oneRead, "a/b:c/": oneRead, "a/b:c/d/": oneRead}, newRateTable(report.Prefixes))
	})
}

// The tolerances are more than six standard deviations.
func TestBusyKeysAreEstimatedUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transactionCount, largeBytes = 20_000, 250_000
		r := newTestRecorder()
		for index := range transactionCount {
			r.ObserveRead(newRead(100, append(drawPlayerKeys(9), "config")...))
			commitWrite(r, 100, drawPlayerKeys(5)...)
			if index%1000 == 0 {
				r.ObserveRead(newRead(largeBytes, "map/1"))
				commitWrite(r, largeBytes, "save/1")
			}
		}
		report := r.NewReport(nil)
		keys, prefixes := newRateTable(report.Keys), newRateTable(report.Prefixes)
		require.Len(t, keys, 3, "a key with few samples must be omitted")
		require.InEpsilon(t, transactionCount, keys["config"][measureReads], 0.5)
		require.InEpsilon(t, 20*largeBytes, keys["map/1"][measureBytes], 0.01)
		require.InEpsilon(t, 20*largeBytes, keys["save/1"][measureBytes], 0.01)
		require.InEpsilon(t, 9*transactionCount, prefixes["player/"][measureReads], 0.2)
		require.InEpsilon(t, 5*transactionCount, prefixes["player/"][measureWrites], 0.2)
	})
}

func TestSamplesAreBounded(t *testing.T) {
	r, longKey := newTestRecorder(), strings.Repeat("k", txn.MaxKeyBytes)
	transaction, entryBytes := newWrite(0, longKey)
	for len(transaction.Mutations) < txn.MaxOperations {
		transaction.Mutations = append(transaction.Mutations, transaction.Mutations[0])
	}
	for range 20 {
		r.ObserveCommit(transaction, entryBytes)
		r.ObserveVerdicts(newVerdict(transaction.ID, txn.StatusCommitted))
	}
	require.Less(t, len(r.writes.copySamples()), maxAccessSamples)
	sums := sumSamples(r.writes.copySamples(), "", appendKey)
	require.InEpsilon(t, 20*txn.MaxOperations, sums[longKey[:maxSampleKeyBytes]].accessCount, 0.2)
}

func TestActivityExpiresAfterTwoPeriods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		histograms := newHistograms()
		histograms.WithLabelValues("earlier").Observe(1)
		r := NewRecorder(NewStageMeter("store", histograms))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go r.Run(ctx)
		r.ObserveRead(newRead(1500, "a"))
		r.ObserveVerdicts(newConflict(txn.Conflict{Reason: txn.ConflictKey, Key: []byte("a")}))
		for index := range 100 {
			histograms.WithLabelValues("read").Observe(map[bool]float64{false: 0.001, true: 0.101}[index < 2])
		}

		time.Sleep(2*period - time.Second)
		report := r.NewReport(nil)
		require.Len(t, report.Keys, 1)
		require.Len(t, report.Stages, 1)
		require.InEpsilon(t, 0.003, report.Stages[0].MeanSeconds, 1e-6)
		require.InEpsilon(t, 0.0768, report.Stages[0].P99Seconds, 1e-6)
		require.EqualValues(t, 1, r.GetHotKeys()[0].ConflictCount)
		var metric dto.Metric
		require.NoError(t, busiestKeyRate.WithLabelValues("bytes").Write(&metric))
		require.InEpsilon(t, 100, metric.Gauge.GetValue(), 1e-6)

		time.Sleep(2 * time.Second)
		require.Zero(t, r.NewReport(nil).SizeVT())
		require.Empty(t, r.GetHotKeys())
	})
}

func TestReportsAreMerged(t *testing.T) {
	newReport := func(process string, p99Seconds float64, key string) *seqkvv1.Top {
		return &seqkvv1.Top{
			Keys: []*seqkvv1.Top_Usage{
				{Key: []byte("shared"), ReadsPerSecond: 2}, {Key: []byte(key), ReadsPerSecond: 3},
				{Key: []byte("large"), BytesPerSecond: 1},
			},
			Stages: []*seqkvv1.Top_Stage{{Name: "commit", P99Seconds: 2}, {Name: "read", Process: process, P99Seconds: p99Seconds}},
		}
	}
	top := MergeReports([]*seqkvv1.Top{newReport("fast", 1, "a"), nil, newReport("slow", 3, "b")}, 1)
	require.Equal(t, rateTable{"shared": {measureReads: 4}, "large": {measureBytes: 2}}, newRateTable(top.Keys))
	require.Len(t, top.Stages, 2)
	require.Equal(t, "slow", top.Stages[0].Process)

	var hotKeys []*pb.SequencerStatus_HotKey
	for index := range 2 * maxHotKeys {
		hotKeys = append(hotKeys, &pb.SequencerStatus_HotKey{Key: []byte("shared"), ConflictCount: 1},
			&pb.SequencerStatus_HotKey{Key: bytes.Repeat([]byte("k"), index), ConflictCount: 2})
	}
	hotKeys = MergeHotKeys(hotKeys)
	require.Len(t, hotKeys, maxHotKeys)
	require.Equal(t, "shared", string(hotKeys[0].Key))
	require.EqualValues(t, 2*maxHotKeys, hotKeys[0].ConflictCount)
}

// BenchmarkTransaction includes the start of a period, at 20,000 transactions per second and store.
func BenchmarkTransaction(b *testing.B) {
	r, keys := newTestRecorder(), drawPlayerKeys(12)
	request, result, resultBytes := newRead(100, keys...)
	transaction, entryBytes := newWrite(100, keys...)
	verdicts := newVerdict(transaction.ID, txn.StatusCommitted)
	for index := 1; b.Loop(); index++ {
		r.ObserveRead(request, result, resultBytes)
		r.ObserveCommit(transaction, entryBytes)
		r.ObserveVerdicts(verdicts)
		if index%(20_000*int(period.Seconds())) == 0 {
			r.startPeriod()
		}
	}
}
