package bench

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/progress"
)

// ChunkOptions describes work on a range of players.
type ChunkOptions struct {
	// Description labels the progress bar.
	Description string
	Progress    io.Writer
	// The players from First up to End are processed in chunks of ChunkSize, in ascending order.
	First, End, ChunkSize int
	Concurrency           int
}

// ForEachChunk calls process for each chunk of players and shows a progress bar.
func ForEachChunk(
	ctx context.Context,
	options ChunkOptions,
	process func(ctx context.Context, first, end int) error,
) error {
	advance, finish := progress.Start(options.Progress, options.Description,
		int64(options.End-options.First), "players")
	defer finish()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(options.Concurrency)
	for first := options.First; first < options.End && groupContext.Err() == nil; first += options.ChunkSize {
		end := min(first+options.ChunkSize, options.End)
		group.Go(func() error {
			err := process(groupContext, first, end)
			if err == nil {
				advance(end - first)
			}
			return err
		})
	}
	err := group.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
