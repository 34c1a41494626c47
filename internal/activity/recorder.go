// Package activity finds the busiest keys and the slowest stages of a cluster, for `seqkv top`.
//
// Every read, commit and verdict passes through exactly one store process, whose Recorder samples it. Samples are
// aggregated only for a report, and a node's Fetcher adds up the reports of all stores. See journal/top.md.
package activity

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// A report covers the current period and the previous one.
	period = 15 * time.Second
	// These limit the samples of a period. A Recorder holds at most 6 MiB.
	maxAccessSamples   = 4096
	maxConflictSamples = 512
)

var busiestKeyRate = metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{
	Name: "seqkv_store_busiest_key_rate",
	Help: "Reads, writes, bytes, conflicts or refusals per second of the key that has most of them, among the " +
		"requests to this store in the last 30 s. 'seqkv top' names the key.",
}, []string{"measure"})

// Recorder samples the requests of one store process. It is safe for concurrent use.
type Recorder struct {
	reads, writes, conflicts, refusals *sampler
	pending                            pendingCommits
	stages                             *StageMeter
	// hotKeys is recomputed only while hasConflictChanges is set.
	hotKeys            atomic.Pointer[[]*pb.SequencerStatus_HotKey]
	hasConflictChanges atomic.Bool

	// mutex also limits the reports to one core.
	mutex                       sync.Mutex
	previousStart, currentStart time.Time
}

// NewRecorder returns a Recorder whose reports have the stages of stages. The caller runs Run.
func NewRecorder(stages *StageMeter) *Recorder {
	now := time.Now()
	r := &Recorder{
		reads: newSampler(maxAccessSamples), writes: newSampler(maxAccessSamples),
		conflicts: newSampler(maxConflictSamples), refusals: newSampler(maxConflictSamples),
		stages: stages, previousStart: now, currentStart: now,
	}
	r.hotKeys.Store(new([]*pb.SequencerStatus_HotKey))
	return r
}

// ObserveRead counts each key or row of result, which has resultBytes. A scan without rows counts for its start.
func (r *Recorder) ObserveRead(request *pb.ReadRequest, result *pb.ReadResult, resultBytes int) {
	selection, ok := r.reads.startDraw(len(request.Keys)+len(result.Rows)+1, resultBytes)
	if !ok || result.Error != nil || request.Summarize {
		return
	}
	values := txn.NewReader(result.Values)
	for _, key := range request.Keys {
		_, value, _ := store.UnpackValue(store.ReadValue(&values))
		selection.offerAccess(key, len(value))
	}
	for _, row := range result.Rows {
		selection.offerAccess(row.Key, len(row.Value))
	}
	if request.Scan != nil && len(result.Rows) == 0 {
		selection.offerAccess(request.Scan.Start, 0)
	}
}

// ObserveCommit samples each mutation of transaction, whose entry has entryBytes, and each key of its script. They count
// as writes once ObserveVerdicts has seen it commit.
func (r *Recorder) ObserveCommit(transaction *txn.Transaction, entryBytes int) {
	var scriptKeys [][]byte
	if transaction.Script != nil {
		scriptKeys = transaction.Script.Keys
	}
	selection, ok := r.writes.startDraw(len(transaction.Mutations)+len(scriptKeys), entryBytes)
	if !ok {
		return
	}
	selection.isCommitted = r.pending.add(transaction.ID)
	for index := range transaction.Mutations {
		selection.offerAccess(transaction.Mutations[index].Key, len(transaction.Mutations[index].Value))
	}
	for _, key := range scriptKeys {
		selection.offerAccess(key, 0)
	}
}

// ObserveVerdicts also counts each conflict and each refusal for its key, or for the start of its range.
func (r *Recorder) ObserveVerdicts(verdicts []store.Verdict) {
	r.pending.observeVerdicts(verdicts)
	for _, verdict := range verdicts {
		switch verdict.Record.Status() {
		case txn.StatusConflict:
			r.observeConflict(verdict.Record)
		case txn.StatusRefused:
			r.observeRefusal(verdict.Record)
		}
	}
}

func (r *Recorder) observeConflict(record txn.Record) {
	selection, ok := r.conflicts.startDraw(1, 0)
	if !ok {
		return
	}
	outcome, err := record.Decode()
	switch {
	case err != nil:
	case outcome.Conflict.Reason == txn.ConflictKey:
		selection.offerAccess(outcome.Conflict.Key, 0)
	case outcome.Conflict.Reason == txn.ConflictRange:
		selection.offerAccess(outcome.Conflict.Range.Start, 0)
	}
	r.hasConflictChanges.Store(true)
}

func (r *Recorder) observeRefusal(record txn.Record) {
	selection, ok := r.refusals.startDraw(1, 0)
	if !ok {
		return
	}
	if refusal, err := record.DecodeRefusal(); err == nil {
		selection.offerAccess(refusal.Key, 0)
		r.hasConflictChanges.Store(true)
	}
}

// Run starts the periods, and updates the hot keys and the metrics, until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	for wakeup.SleepUntilTick(ctx, timing.HeartbeatInterval) {
		r.stages.advancePeriod()
		// Only this goroutine changes currentStart.
		if time.Since(r.currentStart) >= period {
			r.startPeriod()
		}
		if r.hasConflictChanges.Swap(false) {
			r.hotKeys.Store(new(r.computeHotKeys()))
		}
	}
}

func (r *Recorder) computeHotKeys() (hotKeys []*pb.SequencerStatus_HotKey) {
	for key, sum := range sumSamples(r.conflicts.copySamples(), "", appendKey) {
		hotKeys = append(hotKeys, &pb.SequencerStatus_HotKey{Key: []byte(key), ConflictCount: sum.getCount()})
	}
	for key, sum := range sumSamples(r.refusals.copySamples(), "", appendKey) {
		hotKeys = append(hotKeys, &pb.SequencerStatus_HotKey{Key: []byte(key), RefusalCount: sum.getCount()})
	}
	return MergeHotKeys(hotKeys)
}

func (r *Recorder) startPeriod() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keys := r.computeRates("", appendKey)
	for measure, name := range measureNames {
		var highest float64
		for _, keyRates := range keys {
			highest = max(highest, keyRates[measure])
		}
		busiestKeyRate.WithLabelValues(name).Set(highest)
	}
	r.previousStart, r.currentStart = r.currentStart, time.Now()
	r.reads.startPeriod()
	r.writes.startPeriod()
	r.conflicts.startPeriod()
	r.refusals.startPeriod()
	r.hasConflictChanges.Store(true)
}

// computeRates requires r.mutex. prefix and appendNames are as for sumSamples.
func (r *Recorder) computeRates(prefix string, appendNames nameFunc) rateTable {
	table, seconds := rateTable{}, max(time.Since(r.previousStart).Seconds(), 1)
	for measure, source := range []*sampler{
		measureReads: r.reads, measureWrites: r.writes, measureConflicts: r.conflicts, measureRefusals: r.refusals,
	} {
		for name, sum := range sumSamples(source.copySamples(), prefix, appendNames) {
			nameRates := table[name]
			nameRates[measure] = sum.accessCount / seconds
			nameRates[measureBytes] += sum.valueBytes / seconds
			table[name] = nameRates
		}
	}
	return table
}

// GetHotKeys returns the keys with the most conflicts and refusals, which the caller must not modify. It does not
// block.
func (r *Recorder) GetHotKeys() []*pb.SequencerStatus_HotKey { return *r.hotKeys.Load() }

// NewReport returns this process's part of the activity under prefix, with MaxLimit rows per measure.
func (r *Recorder) NewReport(prefix []byte) *seqkvv1.Top {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &seqkvv1.Top{
		Keys:     r.computeRates(string(prefix), appendKey).selectBusiest(MaxLimit),
		Prefixes: r.computeRates(string(prefix), appendPrefixes).selectBusiest(MaxLimit),
		Stages:   r.stages.GetStages(),
	}
}
