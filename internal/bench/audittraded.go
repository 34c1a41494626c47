package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

// A scan of a data set of terabytes would take longer than its run. But the counters of each player start with a sum of
// zero, so those of the players that any run could change must still have it. Each run records those before it begins.

const (
	// tradedPrefix is followed by a workload.LoginInterval.
	tradedPrefix = "bench/traded/"
	tradedFormat = tradedPrefix + "%d+%d"
	// The check reads everything unless the runs could change at most one in minUntradedRatio players.
	minUntradedRatio = 10
	// readChunkPlayers are read at a time. They are close in key order, and so in one or two shards.
	readChunkPlayers = 80
	// All parts together compare sampleCount evenly spread runs of samplePlayers players with their initial rows.
	sampleCount   = 20_000
	samplePlayers = 10
)

// recordTradedPlayers commits at most once for all parts, and before any of them reads its first version.
func (r *runner) recordTradedPlayers(ctx context.Context) error {
	options := &r.options
	interval := workload.LoginInterval{Count: options.Workload.PlayerCount}
	if r.dataset != workload.GetDataset(workload.Trade) {
		return nil
	} else if !options.StartTime.IsZero() && !options.Search && !options.Soak && len(options.Events) == 0 {
		getStart := func(index int) loadgen.Time {
			return getStepStart(options.StartTime, options.Warmup, options.Duration, index)
		}
		interval = options.Workload.GetLoginInterval(getStart(0), getStart(len(options.Rates)),
			len(options.Rates)*len(options.LoginStormTimes)*options.StormPlayerCount)
	}
	key := fmt.Appendf(nil, tradedFormat, interval.First, interval.Count)
	_, err := retryTransient(ctx, func() (*seqkv.Outcome, error) {
		return r.db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			marker, err := tx.Get(ctx, key)
			if err == nil && !marker.Exists {
				tx.Put(key, nil)
			}
			return err
		})
	})
	return err
}

// loadTradedIntervals returns those of all runs on the data set, or nil if they have too many of playerCount players.
func (a *auditor) loadTradedIntervals(ctx context.Context, playerCount int) (intervals []workload.LoginInterval, err error) {
	tradedCount := 0
	err = a.scanRange(ctx, seqkv.PrefixRange([]byte(tradedPrefix)), func(page *seqkv.ScanResponse) error {
		for _, item := range page.Entries {
			var interval workload.LoginInterval
			if _, err := fmt.Sscanf(string(item.Key), tradedFormat, &interval.First, &interval.Count); err != nil {
				return fmt.Errorf("key %q is not an interval of logins: %w", item.Key, err)
			}
			intervals, tradedCount = append(intervals, interval), tradedCount+interval.Count
		}
		return nil
	})
	if tradedCount > playerCount/minUntradedRatio {
		return nil, err
	}
	return intervals, err
}

// checkDataset is scanTotals. Where that is much cheaper, it reads only the traded players and a sample of the others.
func (a *auditor) checkDataset(ctx context.Context, dataset *workload.Dataset, options *Options) error {
	playerCount := options.Workload.PlayerCount
	if options.ScansAllPlayers || dataset != workload.GetDataset(workload.Trade) {
		return a.scanTotals(ctx, dataset, options)
	}
	intervals, err := a.loadTradedIntervals(ctx, playerCount)
	if err != nil {
		return err
	} else if intervals == nil {
		return a.scanTotals(ctx, dataset, options)
	}
	first, end := options.Part.getRange(playerCount)
	players, totalCount := workload.ListTradedPlayers(intervals, playerCount, first, end)
	a.auditData.Totals, a.auditData.TradedPlayerCount = &workload.Totals{}, totalCount
	if err := a.readPlayers(ctx, dataset, players, options); err != nil {
		return err
	}
	count := max(min(sampleCount/options.Part.Count, (end-first)/samplePlayers/minUntradedRatio), 1)
	chunks := ChunkOptions{
		Description: "check sample", Progress: options.Progress, End: count * samplePlayers, ChunkSize: samplePlayers,
		Concurrency: maxScanConcurrency,
	}
	order := rand.Perm(count)
	return ForEachChunk(ctx, chunks, func(ctx context.Context, offset, _ int) error {
		index := order[offset/samplePlayers]
		low, high := first+index*(end-first)/count, first+(index+1)*(end-first)/count
		sampleFirst := low + rand.N(max(high-low-samplePlayers, 0)+1)
		return a.compareSample(ctx, sampleFirst, min(sampleFirst+samplePlayers, high), players)
	})
}

// readPlayers adds the rows of players, which ascend, to the totals. Its chunks are in random order, so that they are on
// many stores at a time.
func (a *auditor) readPlayers(ctx context.Context, dataset *workload.Dataset, players []int, options *Options) error {
	groups := slices.Collect(slices.Chunk(players, readChunkPlayers))
	rand.Shuffle(len(groups), func(first, second int) { groups[first], groups[second] = groups[second], groups[first] })
	chunks := ChunkOptions{
		Description: "check", Progress: options.Progress, End: len(players), ChunkSize: readChunkPlayers, Concurrency: maxScanConcurrency,
	}
	return ForEachChunk(ctx, chunks, func(ctx context.Context, offset, _ int) error {
		var request seqkv.ReadRequest
		for _, player := range groups[offset/readChunkPlayers] {
			request.Keys = workload.AppendPlayerKeys(request.Keys, player)
		}
		response, err := retryTransient(ctx, func() (*seqkv.ReadResponse, error) { return a.db.Read(ctx, request) })
		if err == nil {
			a.addRows(dataset, response.Entries, response.ReadVersion)
		}
		return err
	})
}

// compareSample requires that the players from first up to end have their initial keys, and unless they are in traded,
// which ascends, their initial values.
func (a *auditor) compareSample(ctx context.Context, first, end int, traded []int) error {
	var actual []seqkv.Item
	if err := a.scanRange(ctx, workload.GetKeyRange(first, end), func(page *seqkv.ScanResponse) error {
		actual = append(actual, page.Entries...)
		return nil
	}); err != nil {
		return err
	}
	index, isEqual := 0, len(actual) == (end-first)*workload.ItemsPerPlayer
	workload.GenerateRows(first, end, func(key, value []byte) {
		_, isTraded := slices.BinarySearch(traded, first+index/workload.ItemsPerPlayer)
		isEqual = isEqual && bytes.Equal(actual[index].Key, key) && (isTraded || bytes.Equal(actual[index].Value, value))
		index++
	})
	if !isEqual {
		a.observe(&loadgen.Record{State: loadgen.StateWrongAnswer})
		a.describeWrongAnswer(fmt.Sprintf("the %d players from %q lack their initial rows", end-first, workload.AppendPlayerPrefix(nil, first)))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.auditData.SampledPlayerCount += end - first
	return nil
}
