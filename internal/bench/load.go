package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/bulk"
	"github.com/seqkv/seqkv/internal/store/client"
)

const (
	// playerCountMarker has the player count. It marks the keys of a data set as disposable.
	playerCountMarker = "players"
	// renamedKey exists once the inventory workload has run.
	renamedKey = "bench/renamed"
	// loadedMarker is followed by the first player and the end of each range that is loaded. Its value is the Unix
	// time, in seconds, at which that load ended.
	loadedMarker = "loaded/"
	loadedFormat = loadedMarker + "%09d-%09d"

	// A chunk of 400 players is at most 4,000 puts and about 1 MB.
	loadChunkPlayers = 400
	// maxCheckedRanges limits the scans of checkLoadedPlayers.
	maxCheckedRanges = 64
	// DefaultLoadConcurrency is the number of load transactions in flight.
	DefaultLoadConcurrency = 16
	MaxLoadConcurrency     = 256
	// loadPollInterval separates two checks whether all parts are loaded.
	loadPollInterval = 500 * time.Millisecond
)

// LoadOptions describes a bulk load.
type LoadOptions struct {
	Connection  Connection
	Dataset     *workload.Dataset
	PlayerCount int
	Part        Part
	Concurrency int
	Progress    io.Writer
	// OpenCluster, if set, lets a data set of at least MinBulkBytes bypass the log where that is possible.
	OpenCluster  func() (*client.Client, error)
	MinBulkBytes int64
	// AllowsFeeds is that of bulkload.Options.
	AllowsFeeds bool
}

// Load writes one part of the data set, unless it is loaded already.
func Load(ctx context.Context, options LoadOptions) error {
	db, err := options.Connection.open(ctx, "", nil)
	if err != nil {
		return err
	}
	// A bulk load is resumable, and the other parts may keep a large cluster busy for longer than one call waits.
	_, err = retryTransient(ctx, func() (any, error) { return nil, loadInBulk(ctx, db, options) })
	if errors.Is(err, errNoBulkLoad) {
		err = loadPart(ctx, db, options)
	}
	return errors.Join(err, db.Close())
}

func loadPart(ctx context.Context, db *seqkv.DB, options LoadOptions) error {
	dataset := options.Dataset
	if err := claimDataset(ctx, db, dataset, options.PlayerCount); err != nil {
		return err
	}
	start, end := options.Part.getRange(options.PlayerCount)
	first, _, err := findUnloadedPlayer(ctx, db, dataset, start)
	if err == nil && first > start {
		err = checkLoadedPlayers(ctx, db, dataset, options.PlayerCount)
	}
	if err != nil {
		return err
	}
	if first >= end {
		fmt.Fprintln(options.Progress, "load: the players are loaded already")
		return nil
	}
	chunks := ChunkOptions{
		Description: "load", Progress: options.Progress,
		First: first, End: end, ChunkSize: loadChunkPlayers, Concurrency: options.Concurrency,
	}
	err = ForEachChunk(ctx, chunks, func(ctx context.Context, first, end int) error {
		mutations := make([]seqkv.Mutation, 0, (end-first)*dataset.RowsPerPlayer)
		dataset.GenerateRows(first, end, func(key, value []byte) {
			mutations = append(mutations, seqkv.Mutation{Kind: seqkv.MutationPut, Key: key, Value: value})
		})
		return bulk.CommitMutations(ctx, db, mutations)
	})
	if err != nil {
		return err
	}
	return markLoaded(ctx, db, dataset, first, end)
}

// checkLoadedPlayers returns an error if players that are marked as loaded have been deleted. Workloads change every row,
// so it requires only one key in each of up to maxCheckedRanges ranges.
func checkLoadedPlayers(ctx context.Context, db *seqkv.DB, dataset *workload.Dataset, playerCount int) error {
	loadedCount, _, err := findUnloadedPlayer(ctx, db, dataset, 0)
	rangeCount := 1
	if loadedCount >= playerCount {
		rangeCount = min(max(playerCount/loadChunkPlayers, 1), maxCheckedRanges)
	}
	for index := 0; index < rangeCount && err == nil; index++ {
		keys := dataset.ListRanges(playerCount*index/rangeCount, playerCount*(index+1)/rangeCount, playerCount)[0]
		var page *seqkv.ScanResponse
		page, err = retryTransient(ctx, func() (*seqkv.ScanResponse, error) {
			return db.Scan(ctx, seqkv.ScanRequest{Start: keys.Start, End: keys.End, Limit: 1})
		})
		if err == nil && len(page.Entries) == 0 {
			err = fmt.Errorf("the keys under %q say that players are loaded, but there is no key from %q to %q; delete the "+
				"keys under %[4]q and the rest of the data set, and load it again", dataset.MarkerPrefix+loadedMarker,
				keys.Start, keys.End, dataset.MarkerPrefix)
		}
	}
	return err
}

// markLoaded records that the players from first up to end are loaded.
func markLoaded(ctx context.Context, db *seqkv.DB, dataset *workload.Dataset, first, end int) error {
	marker := fmt.Appendf(nil, dataset.MarkerPrefix+loadedFormat, first, end)
	endTime := strconv.AppendInt(nil, time.Now().Unix(), 10)
	return bulk.CommitMutations(ctx, db, []seqkv.Mutation{{Kind: seqkv.MutationPut, Key: marker, Value: endTime}})
}

// WaitForStartTime returns, once all players are loaded, the time at which the parts of a run without a StartTime begin.
func WaitForStartTime(ctx context.Context, options LoadOptions) (time.Time, error) {
	db, err := options.Connection.open(ctx, "", nil)
	if err != nil {
		return time.Time{}, err
	}
	startTime, err := waitForLoad(ctx, db, options.Dataset, options.PlayerCount)
	return startTime, errors.Join(err, db.Close())
}

// waitForLoad is WaitForStartTime for an open db.
func waitForLoad(ctx context.Context, db *seqkv.DB, dataset *workload.Dataset, playerCount int) (time.Time, error) {
	for {
		player, endTime, err := findUnloadedPlayer(ctx, db, dataset, 0)
		if err != nil || player >= playerCount {
			return endTime.Add(stepGap), err
		}
		if err := loadgen.SleepUntil(ctx, loadgen.Now().Add(loadPollInterval)); err != nil {
			return time.Time{}, err
		}
	}
}

// claimDataset writes playerCountMarker, unless the cluster has keys of dataset that a benchmark did not write.
func claimDataset(ctx context.Context, db *seqkv.DB, dataset *workload.Dataset, playerCount int) error {
	expected, datasetKey := strconv.Itoa(playerCount), dataset.MarkerPrefix+playerCountMarker
	_, err := retryTransient(ctx, func() (*seqkv.Outcome, error) {
		return db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			marker, err := tx.Get(ctx, []byte(datasetKey))
			if err != nil {
				return err
			}
			if marker.Exists {
				if string(marker.Value) != expected {
					return fmt.Errorf("--players is %d, but the cluster has a data set of %.20q players",
						playerCount, marker.Value)
				}
				return nil
			}
			for _, keys := range dataset.ListRanges(0, playerCount, playerCount) {
				page, err := tx.Scan(ctx, seqkv.ScanRequest{Start: keys.Start, End: keys.End, Limit: 1})
				if err != nil {
					return err
				}
				if len(page.Entries) > 0 {
					return fmt.Errorf("the cluster has key %q, which no benchmark wrote; the data set would "+
						"overwrite keys from %q to %q",
						page.Entries[0].Key, keys.Start, keys.End)
				}
			}
			tx.Put([]byte(datasetKey), []byte(expected))
			return nil
		})
	})
	return err
}

// checkKeyNames refuses a workload that needs the initial keys after the inventory workload has
// renamed them.
func checkKeyNames(ctx context.Context, db *seqkv.DB, workloadName string) error {
	if !strings.HasPrefix(renamedKey, workload.GetDataset(workloadName).MarkerPrefix) {
		return nil
	}
	_, err := retryTransient(ctx, func() (*seqkv.Outcome, error) {
		return db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			marker, err := tx.Get(ctx, []byte(renamedKey))
			switch isInventory := workloadName == workload.Inventory; {
			case err == nil && marker.Exists && !isInventory:
				return fmt.Errorf("--workload %s needs a new data set, because the inventory workload has renamed "+
					"this one's keys", workloadName)
			case err == nil && !marker.Exists && isInventory:
				tx.Put([]byte(renamedKey), nil)
			}
			return err
		})
	})
	return err
}

// findUnloadedPlayer returns the first player from start on whom no finished load covers, and the time at which the
// last load ended.
func findUnloadedPlayer(
	ctx context.Context, db *seqkv.DB, dataset *workload.Dataset, start int,
) (player int, endTime time.Time, err error) {
	page, err := retryTransient(ctx, func() (*seqkv.ScanResponse, error) {
		return db.Scan(ctx, seqkv.ScanRequest{Prefix: []byte(dataset.MarkerPrefix + loadedMarker)})
	})
	if err != nil {
		return 0, time.Time{}, err
	}
	var endSeconds int64
	var loaded [][2]int
	for _, item := range page.Entries {
		var first, end int
		if _, err := fmt.Sscanf(string(item.Key), dataset.MarkerPrefix+loadedMarker+"%d-%d", &first, &end); err != nil {
			return 0, time.Time{}, fmt.Errorf("key %q is not a loaded range: %w", item.Key, err)
		}
		loaded = append(loaded, [2]int{first, end})
		// The markers of an earlier release have no value.
		seconds, _ := strconv.ParseInt(string(item.Value), 10, 64)
		endSeconds = max(endSeconds, seconds)
	}
	// From ten digits on, the keys are not in the order of their numbers.
	slices.SortFunc(loaded, func(a, b [2]int) int { return a[0] - b[0] })
	for _, players := range loaded {
		if players[0] <= start {
			start = max(start, players[1])
		}
	}
	return start, time.Unix(endSeconds, 0), nil
}

func retryTransient[T any](ctx context.Context, call func() (T, error)) (T, error) {
	return bulk.RetryTransient(ctx, call)
}
