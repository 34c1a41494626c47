package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/term"
	"golang.org/x/time/rate"
)

// logProgressInterval is the time between lines when the output is not a terminal.
const logProgressInterval = 5 * time.Second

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
func ForEachChunk(ctx context.Context, options ChunkOptions, process func(ctx context.Context, first, end int) error) error {
	advance, finish := startProgress(options.Progress, options.Description, options.End-options.First)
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

// startProgress shows a bar on a terminal, and otherwise writes a line now and then.
func startProgress(output io.Writer, description string, total int) (advance func(count int), finish func()) {
	start := time.Now()
	var done atomic.Int64
	writeLine := func() {
		fmt.Fprintf(output, "%s: %d of %d players in %.1f s\n", description, done.Load(), total, time.Since(start).Seconds())
	}
	if file, ok := output.(*os.File); !ok || !term.IsTerminal(int(file.Fd())) {
		lines := rate.NewLimiter(rate.Every(logProgressInterval), 1)
		lines.Allow()
		return func(count int) {
			if done.Add(int64(count)); lines.Allow() {
				writeLine()
			}
		}, writeLine
	}
	bar := progressbar.NewOptions(total, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("players"),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
	advance = func(count int) {
		done.Add(int64(count))
		_ = bar.Add(count)
	}
	return advance, func() {
		_ = bar.Clear()
		writeLine()
	}
}
