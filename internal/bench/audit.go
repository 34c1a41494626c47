package bench

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

const (
	outcomeQueryConcurrency = 64
	// A chunk of 900 players normally fits one scan page.
	scanChunkPlayers   = 900
	maxScanConcurrency = 16
)

// auditor gathers AuditData from the workers' records and from the stores.
type auditor struct {
	db *seqkv.DB

	mutex     sync.Mutex
	auditData AuditData
	// undecided has the records whose commit may or may not have happened.
	undecided []loadgen.Record
}

func (a *auditor) observe(record *loadgen.Record) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch record.State {
	case loadgen.StateCommitted:
		a.auditData.addCommit(record.Version, record.Tag&^loadgen.TagFlags)
	case loadgen.StateWrongAnswer:
		a.auditData.WrongAnswerCount++
	case loadgen.StatePending, loadgen.StateError:
		// Without a valid ID no commit was sent.
		if seqkv.ID(record.ID).Validate() == nil {
			a.undecided = append(a.undecided, *record)
		}
	}
}

// describeWrongAnswer keeps an example for the report.
func (a *auditor) describeWrongAnswer(message string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.auditData.WrongAnswer = cmp.Or(a.auditData.WrongAnswer, message)
}

// resolveUndecided gets the final outcome of each transaction that a worker left undecided.
func (a *auditor) resolveUndecided(ctx context.Context) error {
	a.mutex.Lock()
	records := a.undecided
	a.undecided = nil
	a.mutex.Unlock()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(outcomeQueryConcurrency)
	for _, record := range records {
		group.Go(func() error {
			outcome, err := retryTransient(ctx, func() (*seqkv.Outcome, error) {
				return a.db.GetOutcome(ctx, record.ID)
			})
			if err == nil && outcome.Status == seqkv.StatusCommitted {
				record.State, record.Version = loadgen.StateCommitted, outcome.Version
				a.observe(&record)
			}
			return err
		})
	}
	return group.Wait()
}

// readCounters adds sign times each hot counter to CounterGrowth and returns the current version.
func (a *auditor) readCounters(ctx context.Context, sign int64) (uint64, error) {
	keys := make([][]byte, workload.CounterCount)
	for index := range keys {
		keys[index] = workload.AppendCounterKey(nil, index)
	}
	response, err := retryTransient(ctx, func() (*seqkv.ReadResponse, error) {
		return a.db.Read(ctx, seqkv.ReadRequest{Keys: keys})
	})
	if err != nil {
		return 0, err
	}
	for index, item := range response.Entries {
		if !item.Exists {
			continue
		}
		number, err := strconv.ParseInt(string(item.Value), 10, 64)
		if err != nil {
			return 0, fmt.Errorf("key %q: %w", item.Key, err)
		}
		a.auditData.CounterGrowth[index] += sign * number
	}
	return response.ReadVersion, nil
}

// recordStart must be called before the first transaction.
func (a *auditor) recordStart(ctx context.Context) (err error) {
	a.auditData.StartVersion, err = a.readCounters(ctx, -1)
	return err
}

// recordEnd must be called when every transaction is decided.
func (a *auditor) recordEnd(ctx context.Context) (err error) {
	a.auditData.EndVersion, err = a.readCounters(ctx, 1)
	return err
}

// scanTotals adds up the rows of this part of the run. The pages need no common
// snapshot, because each must show that nothing was committed after recordEnd.
func (a *auditor) scanTotals(ctx context.Context, dataset *workload.Dataset, options *Options) error {
	playerCount := options.Workload.PlayerCount
	first, end := options.Part.getRange(playerCount)
	a.auditData.Totals = &workload.Totals{}
	chunks := ChunkOptions{
		Description: "check", Progress: options.Progress,
		First: first, End: end, ChunkSize: scanChunkPlayers, Concurrency: min(runtime.NumCPU(), maxScanConcurrency),
	}
	return ForEachChunk(ctx, chunks, func(ctx context.Context, first, end int) error {
		for _, keys := range dataset.ListRanges(first, end, playerCount) {
			if err := a.scanRange(ctx, keys, func(page *seqkv.ScanResponse) error {
				a.addRows(dataset, page.Entries, page.ReadVersion)
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (a *auditor) scanRange(ctx context.Context, keys seqkv.Range, visit func(*seqkv.ScanResponse) error) error {
	request := seqkv.ScanRequest{Start: keys.Start, End: keys.End}
	for hasMore := string(keys.Start) < string(keys.End); hasMore; {
		page, err := retryTransient(ctx, func() (*seqkv.ScanResponse, error) { return a.db.Scan(ctx, request) })
		if err != nil {
			return err
		}
		if err := visit(page); err != nil {
			return err
		}
		request.Start, hasMore = page.ContinueKey, page.More
	}
	return nil
}

func (a *auditor) addRows(dataset *workload.Dataset, rows []seqkv.Item, readVersion uint64) {
	var totals workload.Totals
	var violation error
	if readVersion != a.auditData.EndVersion {
		violation = fmt.Errorf("a scan after the run read version %d, expected %d", readVersion,
			a.auditData.EndVersion)
	}
	for _, item := range rows {
		if err := dataset.AddRow(&totals, item.Key, item.Value); err != nil {
			violation = err
		}
	}
	if violation != nil {
		a.observe(&loadgen.Record{State: loadgen.StateWrongAnswer})
		a.describeWrongAnswer(violation.Error())
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.auditData.Totals.Add(totals)
}
