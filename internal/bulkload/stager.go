package bulkload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// DefaultConcurrency is the number of runs in flight.
	DefaultConcurrency = 16
	// stallTimeout is the time without progress after which a load fails. It can then be resumed.
	stallTimeout = 3 * time.Minute
	// minorityTimeout is the time without progress after which a load leaves the last copies to their repair. A copy is
	// ready txn.SnapshotAge after its checkpoint.
	minorityTimeout = 3 * txn.SnapshotAge
	// silenceTimeout is how long a copy may delay the others by not reading, or by sending no keepalive.
	silenceTimeout = 5 * time.Second
	// reminderInterval separates two messages about the cause of a stall.
	reminderInterval = time.Minute
	// pollIntervalPerStore gives Stager.pollInterval.
	pollIntervalPerStore = 10 * time.Millisecond
)

// Stager moves the rows of a Source to the copies of shards.
type Stager struct {
	endpoint *wire.Endpoint
	operator *admin.Operator
	source   *Source
	options  Options
	// pollInterval grows with the stores, because each of many loaders asks all of them.
	pollInterval time.Duration
}

// Options configures a load.
type Options struct {
	// Concurrency is DefaultConcurrency if it is zero.
	Concurrency int
	Part        Part
	// AllowsFeeds lets a load begin while a watch or an archiver is connected. It is off by default because the log
	// lacks the loaded rows, which ends the watches of their range and gives the archive a gap. Set it for a migration
	// into a live cluster. See journal/bulk-loads.md.
	AllowsFeeds bool
	// Progress gets lines or a bar with Description.
	Progress    io.Writer
	Description string
}

// NewStager returns a Stager for the cluster of the stores at addresses.
func NewStager(endpoint *wire.Endpoint, addresses []string, source *Source, options Options) *Stager {
	options.Concurrency = cmp.Or(options.Concurrency, DefaultConcurrency)
	return &Stager{
		endpoint: endpoint, operator: admin.NewOperator(endpoint, addresses), source: source, options: options,
		pollInterval: max(timing.HeartbeatInterval, time.Duration(len(addresses))*pollIntervalPerStore),
	}
}

func (s *Stager) fetchTopology(ctx context.Context) (*clusterpb.Topology, error) {
	description, err := s.operator.Describe(ctx)
	if err == nil && description.Topology == nil {
		err = membership.ErrNotInitialized
	}
	return description.GetTopology(), err
}

// permanentError is an error that no repetition resolves, whatever its cause.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// pollUntil calls attempt until it returns nil or an error that cannot pass, or until timeout has passed since the start
// or since it last reported progress.
func pollUntil(ctx context.Context, timeout time.Duration, attempt func() (hasProgress bool, err error)) error {
	return pollEvery(ctx, timing.HeartbeatInterval, timeout, attempt)
}

// pollStores is pollUntil for an attempt whose cost grows with the cluster.
func (s *Stager) pollStores(ctx context.Context, attempt func() (hasProgress bool, err error)) error {
	return pollEvery(ctx, s.pollInterval, stallTimeout, attempt)
}

func pollEvery(ctx context.Context, interval, timeout time.Duration, attempt func() (hasProgress bool, err error)) error {
	for lastProgress := time.Now(); ; {
		hasProgress, err := attempt()
		if hasProgress {
			lastProgress = time.Now()
		}
		isTransient := transport.IsRetryable(err) || errors.Is(err, context.DeadlineExceeded)
		if _, isPermanent := errors.AsType[permanentError](err); isPermanent || !isTransient || time.Since(lastProgress) > timeout {
			return err
		} else if !wakeup.Sleep(ctx, interval) {
			return context.Cause(ctx)
		}
	}
}

// SpreadRange divides the range of the source, which is empty, over the stores, and waits for those moves.
func (s *Stager) SpreadRange(ctx context.Context) error {
	keyRange := s.source.GetRange()
	keys, byteCount := s.source.listSplitKeys()
	request := &clusterpb.SpreadRequest{
		Range: &clusterpb.KeyRange{Start: keyRange.Start, End: keyRange.End}, SplitKeys: keys, ByteCount: uint64(byteCount),
	}
	var version uint64
	if err := pollUntil(ctx, stallTimeout, func() (_ bool, err error) {
		version, err = s.operator.Spread(ctx, request)
		return false, err
	}); err != nil {
		return err
	}
	previousCount := 0
	return s.pollStores(ctx, func() (bool, error) {
		layout, err := s.fetchTopology(ctx)
		if err != nil {
			return false, err
		}
		movingCount := 0
		for _, shard := range layout.Shards {
			if len(shard.Placement.Leaving) > 0 && topology.GetRange(shard.Extent).Overlaps(keyRange) {
				movingCount++
			}
		}
		if layout.Version >= version && movingCount == 0 {
			return true, nil
		} else if previousCount == 0 && movingCount > 0 {
			fmt.Fprintf(s.options.Progress, "%s: placing %d shards\n", s.options.Description, movingCount)
		}
		hasProgress := movingCount < previousCount
		previousCount = movingCount
		return hasProgress, txn.ErrUnavailable.Withf("%d shards of the range are still moving", movingCount)
	})
}

// StageRows returns once a majority of the copies of each shard is ready with the rows of Options.Part. It sends only
// what they lack. load is staging, and checkLoad returns an error once it may not be any more.
func (s *Stager) StageRows(ctx context.Context, load *pb.BulkLoad, checkLoad func() error) error {
	return s.StageRanges(ctx, load, s.source.GetPartRanges(s.options.Part), checkLoad)
}

// StageRanges is StageRows for the rows of ranges.
func (s *Stager) StageRanges(ctx context.Context, load *pb.BulkLoad, ranges txn.RangeSet, checkLoad func() error) error {
	lastProgress, warnings := time.Now(), rate.Sometimes{Interval: reminderInterval}
	return s.pollStores(ctx, func() (bool, error) {
		current, err := s.takeSurvey(ctx, load.Number, ranges)
		if err = cmp.Or(err, checkLoad()); err != nil {
			return false, err
		}
		hasProgress, err := s.sendRuns(ctx, load, current.planRuns(s.source))
		if hasProgress {
			lastProgress = time.Now()
		}
		if refusal := current.findDiskRefusal(); refusal != nil {
			warnings.Do(func() { fmt.Fprintf(s.options.Progress, "%s: %v\n", s.options.Description, refusal) })
			// Each attempt encodes and sends runs that are then discarded.
			wakeup.Sleep(ctx, timing.PersistentRetryDelay)
		}
		return hasProgress, cmp.Or(err, current.checkActivation(lastProgress))
	})
}

// CheckAllParts returns nil if load may be activated.
func (s *Stager) CheckAllParts(ctx context.Context, load *pb.BulkLoad) error {
	current, err := s.takeSurvey(ctx, load.Number, txn.RangeSet{store.GetBulkRange(load)})
	if err != nil {
		return err
	}
	return current.checkMajority()
}

// sendRuns reports whether any store took a run. It fails only if the source does.
func (s *Stager) sendRuns(ctx context.Context, load *pb.BulkLoad, runs []*run) (bool, error) {
	var totalBytes int64
	pending := make(chan *run, len(runs))
	for _, r := range runs {
		totalBytes += r.byteCount
		pending <- r
	}
	close(pending)
	if len(runs) == 0 {
		return false, nil
	}
	advance, finish := progress.Start(s.options.Progress, s.options.Description, totalBytes, progress.Bytes)
	var hasProgress atomic.Bool
	workers, ctx := errgroup.WithContext(ctx)
	for range min(s.options.Concurrency, len(runs)) {
		workers.Go(func() error {
			for r := range pending {
				if isTaken, err := s.sendRun(ctx, load, r); err != nil {
					return err
				} else if isTaken {
					hasProgress.Store(true)
					advance(int(r.byteCount))
				}
			}
			return nil
		})
	}
	err := workers.Wait()
	if hasProgress.Load() {
		finish()
	}
	return hasProgress.Load(), err
}

// callStore sends request to the store at address, and parses its one reply into response.
func (s *Stager) callStore(
	ctx context.Context, address string, frameType wire.Type, request wire.Message, response wire.Unmarshaler,
) error {
	conn, err := transport.Dial(ctx, s.endpoint, address, timing.LinkTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(wire.Frame{Type: frameType}, request)
	return receiveReply(conn, response)
}
