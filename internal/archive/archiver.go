package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Defaults of Config.
const (
	DefaultRetention    = 7 * 24 * time.Hour
	DefaultBaseInterval = 24 * time.Hour
	DefaultParallelism  = 4
)

const (
	// MaxLag is the lag above which an Archiver is not ready.
	MaxLag = 5 * time.Second
	// A segment is written segmentInterval after its first batch, or once it has segmentBytes.
	segmentInterval = time.Second
	segmentBytes    = 16 << 20
	// pollInterval separates two checks of how far the log has been archived.
	pollInterval = 50 * time.Millisecond
	retryDelay   = time.Second
	// maxMaintenanceInterval separates two listings of the archive.
	maxMaintenanceInterval = 10 * time.Minute
)

var (
	writtenBytes = metrics.NewCounter("seqkv_archive_written_bytes_total", "Compressed bytes written to the archive.")
	gapCount     = metrics.NewCounter("seqkv_archive_gaps_total",
		"Times that the archiver fell behind the retained log.")
	lagSeconds = metrics.NewGauge("seqkv_archive_lag_seconds",
		"Time since the last moment whose acknowledged commits are all in the archive.")
	hasBase = metrics.NewGauge("seqkv_archive_has_base", "1 if a complete base and the log reach the present.")
)

// Cluster is the part of the store client that an Archiver uses.
type Cluster interface {
	Now() int64
	GetExpiryClockLag() int64
	GetStatus(ctx context.Context) (*pb.StoreStatus, error)
	Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResult, error)
	ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error
	FollowChanges(ctx context.Context, afterSequence uint64, emit func(*pb.ChangeBatch) error) error
}

// Config configures an Archiver.
type Config struct {
	// Retention is how far back a restore can go, and BaseInterval the time between two bases.
	Retention, BaseInterval time.Duration
	// Parallelism is the number of ranges of a base that are read at a time.
	Parallelism int
	// BytesPerSecond limits the reading of a base. Zero means no limit.
	BytesPerSecond int64

	// partBytes is the size after which a part of a base ends.
	partBytes int
}

// Archiver copies the log of a cluster, and now and then a base, to an object store.
type Archiver struct {
	repository
	config  Config
	cluster Cluster
	// archived is the end of the last segment.
	archived atomic.Pointer[Position]
	// coveredTime is the last time whose acknowledged commits are all archived.
	coveredTime atomic.Pointer[time.Time]
	hasBase     atomic.Bool
}

// NewArchiver returns an Archiver that does nothing until Run.
func NewArchiver(cluster Cluster, objects objectstore.Store, config Config) *Archiver {
	config.partBytes = cmp.Or(config.partBytes, defaultPartBytes)
	a := &Archiver{repository: repository{objects: objects}, config: config, cluster: cluster}
	a.coveredTime.Store(new(time.Now()))
	return a
}

func (a *Archiver) getLag() time.Duration { return time.Since(*a.coveredTime.Load()) }

// CheckReady returns nil if the archive can restore a state that is at most MaxLag old.
func (a *Archiver) CheckReady() error {
	if !a.hasBase.Load() {
		return errors.New("the archive has no complete base that its log continues")
	} else if lag := a.getLag(); lag > MaxLag {
		return fmt.Errorf("the archive is %s behind, limit is %s", lag.Round(time.Second), MaxLag)
	}
	return nil
}

// Run archives until ctx ends, and then returns nil. Once it has started, it retries every failure that can pass.
func (a *Archiver) Run(ctx context.Context) error {
	start, err := a.claimDestination(ctx)
	if err != nil {
		return err
	}
	for {
		a.archived.Store(&start)
		a.setHasBase(false)
		group, groupContext := errgroup.WithContext(ctx)
		for _, task := range []func(context.Context) error{a.archiveLog, a.maintainBases, a.trackHead, a.reportLag} {
			group.Go(func() error { return task(groupContext) })
		}
		if err = group.Wait(); errors.Is(err, txn.ErrHistoryTruncated) {
			gapCount.Inc()
			slog.Error("THE ARCHIVE HAS A GAP: the stores no longer have its next batch. "+
				"Nothing later can be restored until a new base is complete", "last", *a.archived.Load(), "cause", err)
			err = retry(ctx, "read the version", func() (err error) {
				start, err = a.fetchHead(ctx)
				return err
			})
		}
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// retry repeats attempt until it succeeds, ctx ends, or the cluster refuses it for good.
func retry(ctx context.Context, action string, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || ctx.Err() != nil || errors.Is(err, txn.ErrPermissionDenied) ||
			errors.Is(err, txn.ErrIncompatible) {
			return err
		}
		slog.Warn("archiver will try again to "+action, "error", err)
		if !wakeup.Sleep(ctx, retryDelay) {
			return ctx.Err()
		}
	}
}

func (a *Archiver) fetchHead(ctx context.Context) (Position, error) {
	now := a.cluster.Now()
	result, err := a.cluster.Read(ctx, &pb.ReadRequest{})
	return Position{Sequence: result.GetSequence(), Version: result.GetVersion(), Time: now}, err
}

// claimDestination reserves the object store for this cluster, and returns where its log continues.
func (a *Archiver) claimDestination(ctx context.Context) (Position, error) {
	status, err := a.cluster.GetStatus(ctx)
	if err != nil {
		return Position{}, err
	} else if status.GetState().GetRestoring() {
		return Position{}, errRestoring
	}
	a.clusterID = status.ClusterId
	marker := path.Join(clusterDirectory, a.clusterID)
	names, err := a.objects.List(ctx, clusterDirectory)
	if err == nil && len(names) == 0 {
		// Of two clusters that claim at once, at least one sees the other's marker.
		if err = a.objects.Put(ctx, marker, nil); err == nil {
			names, err = a.objects.List(ctx, clusterDirectory)
		}
		if len(names) > 1 {
			err = a.objects.Delete(ctx, marker)
		}
	}
	if err != nil {
		return Position{}, fmt.Errorf("cannot use the destination: %w", err)
	} else if !slices.Equal(names, []string{marker}) {
		return Position{}, fmt.Errorf("the destination has %q, and this is cluster %s; use a new one",
			names, a.clusterID)
	}
	c, err := a.loadCatalog(ctx)
	if err != nil {
		return Position{}, err
	}
	// The base of an idle cluster may have no segment after it.
	var ends []Position
	for _, base := range slices.Concat(c.bases, c.unfinished) {
		ends = append(ends, base.Start)
	}
	if len(c.segments) > 0 {
		ends = append(ends, c.segments[len(c.segments)-1].end)
	} else if len(ends) == 0 {
		return a.fetchHead(ctx)
	}
	return slices.MaxFunc(ends, func(a, b Position) int { return cmp.Compare(a.Sequence, b.Sequence) }), nil
}

func (a *Archiver) waitUntilArchived(ctx context.Context, sequence uint64) error {
	for a.archived.Load().Sequence < sequence {
		if !wakeup.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// trackHead measures the lag against fresh reads, because a silent stream may also be a stalled one.
func (a *Archiver) trackHead(ctx context.Context) error {
	for {
		startTime := time.Now()
		err := retry(ctx, "record the head", func() error {
			head, err := a.fetchHead(ctx)
			if err != nil {
				return err
			} else if err := a.waitUntilArchived(ctx, head.Sequence); err != nil {
				return err
			}
			return a.putJSON(ctx, headName, head)
		})
		if err != nil {
			return err
		}
		a.coveredTime.Store(&startTime)
		if !wakeup.Sleep(ctx, segmentInterval-time.Since(startTime)) {
			return ctx.Err()
		}
	}
}

func (a *Archiver) reportLag(ctx context.Context) error {
	for wakeup.Sleep(ctx, segmentInterval/4) {
		lagSeconds.Set(a.getLag().Seconds())
	}
	return ctx.Err()
}

func (a *Archiver) setHasBase(isComplete bool) {
	a.hasBase.Store(isComplete)
	hasBase.Set(0)
	if isComplete {
		hasBase.Set(1)
	}
}
