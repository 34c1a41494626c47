package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// playerBytes is about the size of the keys and values of one player.
const playerBytes = workload.ItemsPerPlayer * (22 + workload.ValueBytes)

// errNoBulkLoad means that the players must be loaded by transactions.
var errNoBulkLoad = errors.New("no bulk load is possible")

// ConvertToBulk returns the same share of a bulk load.
func (p *Part) ConvertToBulk() bulkload.Part {
	return bulkload.Part{Index: p.Number - 1, Count: p.Count}
}

// DescribePending is the message for a bulk load in which only p is known to be complete.
func (p *Part) DescribePending() string {
	return fmt.Sprintf("part %s is stored; the last part to finish makes all keys visible, as does a run without --part", p)
}

// newPlayerSource returns the rows of workload.GenerateRows for playerCount players.
func newPlayerSource(playerCount int) *bulkload.Source {
	cellPlayers := int(bulkload.GetCellBytes(int64(playerCount)*playerBytes) / playerBytes)
	source := &bulkload.Source{
		Fingerprint: fmt.Appendf(nil, "%d players in format %d", playerCount, workload.RowFormat),
		End:         workload.GetKeyRange(0, playerCount).End,
	}
	for first := 0; first < playerCount; first += cellPlayers {
		source.Cells = append(source.Cells, bulkload.Cell{
			Start: workload.AppendPlayerPrefix(nil, first), ByteCount: int64(min(cellPlayers, playerCount-first)) * playerBytes,
		})
	}
	source.ReadCells = func(ctx context.Context, first, end int, emit func(*pb.Row) error) (err error) {
		var row pb.Row
		var generator workload.RowGenerator
		for player := first * cellPlayers; player < min(end*cellPlayers, playerCount) && err == nil; player++ {
			generator.GeneratePlayer(player, func(key, value []byte) {
				if row.Key, row.Value, row.Version = key, value, 0; err == nil {
					err = emit(&row)
				}
			})
		}
		return errors.Join(err, ctx.Err())
	}
	return source
}

// loadInBulk is loadPart without the log. It returns errNoBulkLoad if that is not possible.
func loadInBulk(ctx context.Context, db *seqkv.DB, options LoadOptions) error {
	if options.OpenCluster == nil || options.Dataset != workload.GetDataset(workload.Trade) ||
		int64(options.PlayerCount)*playerBytes < options.MinBulkBytes {
		return errNoBulkLoad
	}
	cluster, err := options.OpenCluster()
	if err != nil {
		return err
	}
	defer cluster.Close()
	if status, err := cluster.GetStatus(ctx); err != nil {
		return err
	} else if bulkload.CheckSupport(status) != nil {
		return errNoBulkLoad
	} else if err := claimDataset(ctx, db, options.Dataset, options.PlayerCount); err != nil {
		return err
	}
	if _, endTime, err := findUnloadedPlayer(ctx, db, options.Dataset, 0); err != nil {
		return err
	} else if endTime.Unix() != 0 {
		// Some players are loaded.
		return errNoBulkLoad
	}
	result, err := bulkload.Run(ctx, cluster, newPlayerSource(options.PlayerCount), bulkload.Options{
		Concurrency: options.Concurrency, Part: options.Part.ConvertToBulk(), AllowsFeeds: options.AllowsFeeds,
		Progress: options.Progress, Description: "load",
	})
	switch {
	case errors.Is(err, bulkload.ErrRangeNotEmpty), errors.Is(err, txn.ErrPermissionDenied):
		// A load by transactions was interrupted, or this process has only a node certificate.
		return errNoBulkLoad
	case err != nil:
		return err
	case result.Version == 0:
		fmt.Fprintln(options.Progress, "load:", options.Part.DescribePending())
		return nil
	}
	return markLoaded(ctx, db, options.Dataset, 0, options.PlayerCount)
}
