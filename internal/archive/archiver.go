package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Defaults of Config.
const (
	DefaultRetention    = 7 * 24 * time.Hour
	DefaultBaseInterval = 24 * time.Hour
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
)

var (
	writtenBytes = metrics.NewCounter("seqkv_archive_written_bytes_total", "Compressed bytes written to the archive.")
	gapCount     = metrics.NewCounter("seqkv_archive_gaps_total",
		"Times that the archiver fell behind the retained log, or the archive lost objects that a restore needs.")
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
	ReportArchiverProgress(archiveID string, sequence uint64)
}

// Config configures an Archiver.
type Config struct {
	// Retention is how far back a restore can go, and BaseInterval the time between two bases.
	Retention, BaseInterval time.Duration
	// Parallelism is the number of ranges of a base that are read at a time. Zero chooses it by the number of stores.
	Parallelism int
	// BytesPerSecond limits the reading of a base. It may be AutomaticRate, and zero means no limit.
	BytesPerSecond int64
	// Location is the directory or the URL of the destination.
	Location string

	// partBytes is the size after which a part of a base ends.
	partBytes int
	// fileBlocks is the number of blocks in a file of postings.
	fileBlocks int
}

// Archiver copies the log of a cluster, and now and then a base, to an object store.
type Archiver struct {
	repository
	config  Config
	cluster Cluster
	// archiveID has a string once loadID has succeeded.
	archiveID atomic.Value
	// archived is the end of the last segment.
	archived atomic.Pointer[Position]
	// coveredTime is the last time whose acknowledged commits are all archived, or nil if that is unknown.
	coveredTime atomic.Pointer[time.Time]
	// earlierHeadTime is when a head of an earlier release was last read, or nil once the recorded start is current.
	earlierHeadTime atomic.Pointer[time.Time]
	// lastHeadTime is the Position.Time of the last putHead.
	lastHeadTime atomic.Int64
	// partStarts has, for each *partResult or *manifest in progress, a batch that all of its pages include.
	partStarts sync.Map
	// inventory is nil before the first listing, and after the loss of an object.
	inventory atomic.Pointer[inventory]
	// listingError is set while inventory cannot be confirmed.
	listingError  atomic.Pointer[error]
	listingSignal chan struct{}
	catalogs      chan *catalog
	fence         fenceState
	writer        writerRegistration
	indexer       *indexer

	// trackInventory owns these fields while it runs.
	hadBase bool
	// minRetainedSequence is a batch before which the stores are known to have no log.
	minRetainedSequence uint64
	// knownGaps are those of the last listing.
	knownGaps []versionRange

	// holdTimes has the time at which enforceRetention first saw each hold.
	holdTimes map[string]time.Time
}

// NewArchiver returns an Archiver that does nothing until Run.
func NewArchiver(cluster Cluster, objects objectstore.Store, config Config) *Archiver {
	config.partBytes = cmp.Or(config.partBytes, defaultPartBytes)
	config.fileBlocks = cmp.Or(config.fileBlocks, defaultFileBlocks)
	a := &Archiver{
		repository: repository{objects: objects}, config: config, cluster: cluster,
		listingSignal: make(chan struct{}, 1), catalogs: make(chan *catalog),
	}
	a.indexer = newIndexer(a)
	a.writer.repository, a.writer.now = &a.repository, func() int64 { return a.cluster.Now() }
	return a
}

// getLagSeconds returns infinity while the lag is unknown.
func (a *Archiver) getLagSeconds() float64 {
	if coveredTime := a.coveredTime.Load(); coveredTime != nil {
		return time.Since(*coveredTime).Seconds()
	}
	return math.Inf(1)
}

// CheckReady returns nil if the archive can restore a state that is at most MaxLag old.
func (a *Archiver) CheckReady() error {
	if err := a.checkRestorable(); err != nil {
		return err
	} else if lag := a.getLagSeconds(); lag > MaxLag.Seconds() {
		return fmt.Errorf("the archive is %.0fs behind, limit is %s", lag, MaxLag)
	}
	return nil
}

// Run archives until ctx ends, and then returns nil. Once it has started, it retries every failure that can pass.
func (a *Archiver) Run(ctx context.Context) error {
	reportContext, stopReporting := context.WithCancel(ctx)
	var reporting sync.WaitGroup
	reporting.Go(func() { a.runReports(reportContext) })
	defer func() { stopReporting(); reporting.Wait(); a.writer.release(ctx) }()
	if err := a.waitForStart(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	// From this report on, the stores refuse a bulk load.
	a.reportProgress()
	reporting.Go(func() { a.loadID(reportContext) })
	reporting.Go(func() { a.acknowledgeFences(reportContext) })
	start := *a.archived.Load()
	reporting.Go(func() { a.indexer.run(reportContext, start) })
	for {
		err := a.runTasks(ctx)
		if errors.Is(err, errObjectLost) {
			// The tasks restart, since a base in progress may have lost parts too.
			slog.Error("archiver will check and repair the archive", "error", err)
			err = nil
		} else if errors.Is(err, txn.ErrHistoryTruncated) {
			err = a.skipTruncatedLog(ctx, err)
		}
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (a *Archiver) runTasks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.archiveLog(ctx, *a.archived.Load(), math.MaxUint64, a.setArchived) })
	for _, task := range []func(context.Context) error{
		a.trackHead, a.trackInventory, a.maintainBases, a.enforceRetention,
	} {
		group.Go(func() error { return task(ctx) })
	}
	defer a.inventory.Store(nil)
	return group.Wait()
}

func (a *Archiver) setArchived(end Position) { a.archived.Store(&end) }

// skipTruncatedLog continues after the last segment, which another archiver may have written, or else after a gap.
func (a *Archiver) skipTruncatedLog(ctx context.Context, cause error) error {
	if err := a.checkRecovery(ctx); err != nil {
		return err
	}
	last := *a.archived.Load()
	a.minRetainedSequence = last.Sequence + 1
	end, err := a.findLogEnd(ctx, last)
	if end != last {
		a.setArchived(end)
		return nil
	}
	a.hadBase = false
	reportGap("the stores no longer have its next batch after "+last.String(), errors.Join(cause, err))
	return retry(ctx, "read the version", func() error {
		// A standby refuses a fresh read, and any batch will do here. trackHead still needs a fresh one.
		head, err := a.fetchPosition(ctx, &pb.ReadRequest{AcceptsLag: true})
		if err == nil {
			a.setArchived(head)
		}
		return err
	})
}

func reportGap(reason string, cause error) {
	gapCount.Inc()
	slog.Error("THE ARCHIVE HAS A GAP: nothing later can be restored until a new base is complete",
		"reason", reason, "cause", cause)
}

// retry repeats attempt until it succeeds, ctx ends, or it fails in a way that Run must handle.
func retry(ctx context.Context, action string, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || ctx.Err() != nil || errors.Is(err, txn.ErrPermissionDenied) || errors.Is(err, errDiverged) ||
			errors.Is(err, txn.ErrIncompatible) || errors.Is(err, errForeignDestination) || errors.Is(err, errObjectLost) {
			return err
		}
		slog.Warn("will try again to "+action, "error", err)
		if !wakeup.Sleep(ctx, retryDelay) {
			return ctx.Err()
		}
	}
}

func (a *Archiver) fetchHead(ctx context.Context) (Position, error) {
	return a.fetchPosition(ctx, &pb.ReadRequest{})
}

func (a *Archiver) fetchPosition(ctx context.Context, request *pb.ReadRequest) (Position, error) {
	now := a.cluster.Now()
	result, err := a.cluster.Read(ctx, request)
	return Position{Sequence: result.GetSequence(), Version: result.GetVersion(), Time: now}, err
}

var errStandbyCopying = errors.New("the cluster is a standby that is copying its primary")

// waitForStart repeats findStart while the cluster is a standby that copies. It returns nil if ctx ends meanwhile.
func (a *Archiver) waitForStart(ctx context.Context) error {
	waitLog := rate.Sometimes{Interval: timing.LogInterval}
	for {
		if err := a.findStart(ctx); !errors.Is(err, errStandbyCopying) {
			return err
		}
		waitLog.Do(func() { slog.Warn("the archiver waits", "cause", errStandbyCopying) })
		if !wakeup.Sleep(ctx, retryDelay) {
			return nil
		}
	}
}

// findStart sets the position at which the log continues, and the lag. It lists nothing if the
// destination has a head of this cluster, because the listing of a large archive takes minutes.
func (a *Archiver) findStart(ctx context.Context) error {
	status, err := a.cluster.GetStatus(ctx)
	if err != nil {
		return err
	} else if status.GetState().GetReplication().GetCopy() != nil {
		return errStandbyCopying
	} else if status.GetState().GetRestoring() {
		return errRestoring
	}
	a.clusterID = status.ClusterId
	start, err := a.readHead(ctx)
	if errors.Is(err, ErrDamaged) {
		start, err = a.findStartWithoutHead(ctx)
	}
	if err != nil {
		return err
	}
	a.setArchived(start)
	age := time.Duration(max(a.cluster.Now()-start.Time, 0)) * time.Microsecond
	a.coveredTime.Store(new(time.Now().Add(-age)))
	return nil
}

func (a *Archiver) findStartWithoutHead(ctx context.Context) (Position, error) {
	if err := a.claimDestination(ctx); err != nil {
		return Position{}, err
	}
	c, err := a.loadCatalog(ctx)
	if err != nil {
		return Position{}, err
	} else if len(c.segments) > 0 {
		return c.segments[len(c.segments)-1].end, nil
	} else if len(c.bases) > 0 {
		// The base of an idle cluster may have no segment after it.
		return c.bases[len(c.bases)-1].Start, nil
	}
	return a.fetchHead(ctx)
}

func (a *Archiver) waitUntilArchived(ctx context.Context, position Position) error {
	for comparePositions(*a.archived.Load(), position) < 0 {
		if !wakeup.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// trackHead measures the lag against fresh reads, because a silent stream may also be a stalled one.
func (a *Archiver) trackHead(ctx context.Context) error {
	for isFirst := true; ; isFirst = false {
		startTime := time.Now()
		err := retry(ctx, "record the head", func() error {
			head, err := a.fetchLaterHead(ctx)
			if err != nil {
				return err
			} else if err := a.probeObjects(ctx); err != nil {
				return err
			} else if err := a.waitUntilHeadArchived(ctx, head); err != nil {
				return err
			} else if !isFirst {
				// The write can take several requests beside another archiver. If it keeps failing, the lag grows.
				a.coveredTime.Store(&startTime)
			}
			return a.putHead(ctx, head)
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

func (a *Archiver) runReports(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, segmentInterval/4) {
		a.reportProgress()
		lagSeconds.Set(a.getLagSeconds())
		if a.checkRestorable() == nil {
			hasBase.Set(1)
		} else {
			hasBase.Set(0)
		}
	}
}

// reportProgress lets an erasure wait until the archiver needs no earlier log, and can write no erased row.
func (a *Archiver) reportProgress() {
	// A part that starts after this load includes that batch.
	archived := a.archived.Load()
	if archived == nil {
		return
	}
	sequence := archived.Sequence
	for _, start := range a.partStarts.Range {
		sequence = min(sequence, start.(uint64))
	}
	archiveID, _ := a.archiveID.Load().(string)
	a.cluster.ReportArchiverProgress(archiveID, sequence)
}
