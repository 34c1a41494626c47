package txn

import (
	"context"
	"time"
)

const (
	// MaxWatches limits the watches of one node.
	MaxWatches = 1 << 16
	// ProgressInterval is the period of progress marks on a node with few watches, and of the empty batches that
	// move the horizon of an idle cluster.
	ProgressInterval = time.Second
)

// WatchRequest selects the changes of a key range.
type WatchRequest struct {
	// Prefix selects the keys that start with it. It excludes Start and End.
	Prefix []byte
	// Start is inclusive. End is exclusive, and empty for no upper bound.
	Start, End []byte
	// AfterVersion, if HasAfterVersion is set, is the last version that the caller has seen. Otherwise
	// the watch starts at the current version.
	AfterVersion    uint64
	HasAfterVersion bool
	// PreviousValues makes the changes carry Change.Previous. The cluster records those from the first such request for
	// a range on, so earlier changes lack them.
	PreviousValues bool

	// skippedPartitions is set by SkipPartitions.
	skippedPartitions uint64
}

// GetRange validates r and returns the range that it selects.
func (r *WatchRequest) GetRange() (Range, error) {
	return (&ScanRequest{Prefix: r.Prefix, Start: r.Start, End: r.End}).GetRange()
}

// Watcher is an open watch. One goroutine at a time may call Next.
type Watcher interface {
	// Next waits for the next transaction or progress mark. The first event is a progress mark with the
	// version at which the watch starts. If ctx ends, Next returns an error and the watch goes on. Any
	// other error is final.
	Next(ctx context.Context) (*Event, error)
	// Buffered returns a number of events that Next can return without waiting.
	Buffered() int
	// Close ends the watch, and a Next in progress. It may be called again.
	Close()
}

// ErrWatchClosed is the result of Next after Close.
var ErrWatchClosed = ErrCanceled.Withf("watch is closed")

type catchUpKey struct{}

// WithCatchUp returns the context for a watch that is far behind and should get a reader of its own: the archive if its
// node has one, which costs the stores nothing, and otherwise a replay of the log that it need not wait to share.
func WithCatchUp(ctx context.Context) context.Context {
	return context.WithValue(ctx, catchUpKey{}, true)
}

// IsCatchUp reports whether ctx is from WithCatchUp.
func IsCatchUp(ctx context.Context) bool { return ctx.Value(catchUpKey{}) != nil }
