package recent

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// idleTimeout is the time without a query after which an Indexer frees its index.
	idleTimeout = 10 * time.Second
	// A query waits for an index that is up to maxAwaitedLag batches behind. At maxLag the index starts again.
	maxAwaitedLag = 128
	maxLag        = 256
	// It waits for up to awaitedRounds of the streams to storage, which is about what each of its reads would wait for a
	// copy without an answer.
	awaitedRounds = 3
)

// Indexer keeps an Index of the committed batches for as long as this process gets queries. It reads them like storage,
// so the application of the log does not wait for it, and it prefetches the entries of the other queue partitions.
type Indexer struct {
	feed          *feed.Feed
	capacityBytes int

	// index is nil while the Indexer is idle.
	index atomic.Pointer[Index]
	// indexed follows the last sequence of index.
	indexed waitlist.List
	// stalledSequence is the value of indexed at the last wait that timed out.
	stalledSequence atomic.Uint64
	isQueried       atomic.Bool
	// restarts has a head after which the index should start.
	restarts chan partition.Head
}

// NewIndexer returns an Indexer whose index has about capacityBytes.
func NewIndexer(source *feed.Feed, capacityBytes int) *Indexer {
	return &Indexer{feed: source, capacityBytes: capacityBytes, restarts: make(chan partition.Head, 1)}
}

// Answer calls done with the result of Index.Answer, which may be nil, once the index has head or is unlikely to get it
// soon. It does not block.
func (x *Indexer) Answer(head partition.Head, queries [][]byte, done func(*clusterpb.RecentWrites)) {
	x.isQueried.Store(true)
	index := x.index.Load()
	if index == nil || isObsolete(index.GetHead(), head) {
		select {
		case x.restarts <- head:
		default:
		}
		missedProbes.Inc()
		done(nil)
		return
	}
	answer := func() {
		writes := index.Answer(head, queries)
		if writes == nil {
			missedProbes.Inc()
		}
		done(writes)
	}
	if last := x.indexed.GetValue(); last >= head.Sequence || last+maxAwaitedLag < head.Sequence ||
		last == x.stalledSequence.Load() {
		answer()
		return
	}
	go func() {
		timeout := awaitedRounds * x.feed.GetRoundInterval()
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		if x.indexed.WaitFor(ctx, head.Sequence, timeout) != nil {
			x.stalledSequence.Store(x.indexed.GetValue())
		}
		answer()
	}()
}

// isObsolete reports whether an index that ends at last should start again after head.
func isObsolete(last, head partition.Head) bool {
	return last.Sequence+maxLag < head.Sequence || head.Excludes(last.Sequence, last.Version)
}

// Run maintains the index until ctx ends.
func (x *Indexer) Run(ctx context.Context) {
	stop := func() {}
	defer func() { stop() }()
	ticker := time.NewTicker(idleTimeout)
	defer ticker.Stop()
	for {
		select {
		case head := <-x.restarts:
			if index := x.index.Load(); index == nil || isObsolete(index.GetHead(), head) {
				stop()
				stop = x.startIndexing(ctx, head)
			}
		case <-ticker.C:
			if !x.isQueried.Swap(false) {
				stop()
				x.index.Store(nil)
			}
		case <-ctx.Done():
			return
		}
	}
}

// startIndexing empties the index, and adds the batches after floor until stop is called.
func (x *Indexer) startIndexing(ctx context.Context, floor partition.Head) (stop func()) {
	index := x.index.Load()
	if index == nil {
		index = NewIndex(x.capacityBytes, floor)
	}
	index.Reset(floor)
	x.indexed.Advance(floor.Sequence)
	x.index.Store(index)
	indexStarts.Inc()
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		err := x.addBatches(ctx, index)
		// The delay keeps a lasting failure from allocating an index for each query.
		if wakeup.Sleep(ctx, timing.MaxRetryDelay) {
			slog.Debug("cannot index the recent writes", "error", err)
			x.index.Store(nil)
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

func (x *Indexer) addBatches(ctx context.Context, index *Index) error {
	reader, joiner := x.feed.NewBatchReader(index.GetHead().Sequence), x.feed.NewPrefetchingJoiner()
	defer reader.Close()
	defer joiner.Close()
	everything := topology.ExtentSet{{SlotEnd: math.MaxUint64}}
	for {
		batches, err := reader.ReadBatches(ctx)
		if err != nil {
			return err
		}
		for len(batches) > 0 {
			group, err := joiner.JoinBatches(ctx, batches, everything)
			if err != nil {
				return err
			}
			index.Add(group...)
			x.indexed.Advance(group[len(group)-1].Batch.Sequence)
			batches = batches[len(group):]
		}
	}
}
