package bulk

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxPendingPages limits the pages that are read but not written.
const maxPendingPages = 16

// A scan that fails after slowScanDuration divides the rows of a page by pageShrinkFactor, because the page may be too
// large to arrive before the timeout. One that succeeds sooner doubles them.
const (
	slowScanDuration = time.Second
	pageShrinkFactor = 4
)

// ExportOptions configures Export.
type ExportOptions struct {
	Range seqkv.Range
	// Concurrency limits the scans in flight. It must be positive. Only 1 gives the lines in key order.
	Concurrency int
	// AllowInconsistent continues at the latest snapshot when one expires. That lets a large export finish under load
	// without long snapshots, as on PostgreSQL. It is off by default because a transaction may then appear in part.
	// See journal/long-snapshots.md.
	AllowInconsistent bool
	// OpenSnapshot is called if the range has more than one page. It returns nil if there is no long snapshot.
	OpenSnapshot func(context.Context) *seqkv.Snapshot
	// FormatItem returns a line without its end. It must be safe for concurrent use.
	FormatItem func(seqkv.Item) string
	// OnProgress is called, on the caller's goroutine, with the number of keys in each page that was written.
	OnProgress func(keyCount int)
}

// ExportSummary is the work that is complete.
type ExportSummary struct {
	KeyCount int64
	// LastKey is the key of the last line.
	LastKey []byte
	// FirstVersion and LastVersion are the first and the last snapshot that were read. They differ only with
	// AllowInconsistent.
	FirstVersion, LastVersion uint64
}

// page is the result of one scan, which another goroutine formats.
type page struct {
	*seqkv.ScanResponse
	text chan []byte
}

// exporter is the state of one call of Export.
type exporter struct {
	ExportOptions
	db    Database
	scans *errgroup.Group
	pages chan page
	// scanCount is the number of goroutines that scan.
	scanCount atomic.Int32
	// pageRows limits the rows of a scan.
	pageRows atomic.Int64
	// version is the snapshot that scans read for as long as it lasts.
	version atomic.Uint64
	// snapshot is the long snapshot of version, or nil if there is none or it has expired.
	snapshot atomic.Pointer[seqkv.Snapshot]
}

// Export writes one line per key to output. It reads one snapshot, and returns seqkv.ErrSnapshotExpired if that
// expires. With options.AllowInconsistent it continues instead, and each key that exists throughout appears once.
func Export(ctx context.Context, db Database, output io.Writer, options ExportOptions) (ExportSummary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e := &exporter{ExportOptions: options, db: db, pages: make(chan page, min(runtime.GOMAXPROCS(0), maxPendingPages))}
	e.pageRows.Store(seqkv.MaxScanRows)
	request := seqkv.ScanRequest{Start: options.Range.Start, End: options.Range.End, Limit: seqkv.MaxScanRows}
	first, err := e.scanPage(ctx, request, false)
	if err != nil {
		return ExportSummary{}, err
	}
	if first.More {
		if snapshot := options.OpenSnapshot(ctx); snapshot != nil {
			defer snapshot.Close()
			e.snapshot.Store(snapshot)
			e.version.Store(snapshot.GetID().Version)
		} else if _, err := e.scanPage(ctx, request, false); err != nil {
			// This scan renews e.version, because a failed OpenSnapshot can take as long as a snapshot lasts.
			return ExportSummary{}, err
		}
	}
	summary := ExportSummary{FirstVersion: e.version.Load(), LastVersion: e.version.Load()}
	e.scans, ctx = errgroup.WithContext(ctx)
	e.scanCount.Store(1)
	e.scans.Go(func() error { return e.scanRange(ctx, options.Range) })
	var scanErr error
	go func() {
		scanErr = e.scans.Wait()
		close(e.pages)
	}()
	for p := range e.pages {
		if _, err := output.Write(<-p.text); err != nil {
			return summary, err
		}
		summary.LastVersion = max(summary.LastVersion, p.ReadVersion)
		if count := len(p.Entries); count > 0 {
			summary.KeyCount, summary.LastKey = summary.KeyCount+int64(count), p.Entries[count-1].Key
			options.OnProgress(count)
		}
	}
	return summary, scanErr
}

// scanPage reads at e.version if hasVersion is set. Otherwise it reads the latest snapshot, and sets e.version.
func (e *exporter) scanPage(
	ctx context.Context, request seqkv.ScanRequest, hasVersion bool,
) (*seqkv.ScanResponse, error) {
	request.ReadVersion, request.HasReadVersion, request.SnapshotID = 0, hasVersion, ""
	if hasVersion {
		request.ReadVersion = e.version.Load()
		if snapshot := e.snapshot.Load(); snapshot != nil {
			request.ReadVersion, request.SnapshotID = snapshot.GetID().Version, snapshot.GetID().String()
		}
	}
	response, err := RetryTransient(ctx, func() (*seqkv.ScanResponse, error) { return e.attemptScan(ctx, request) })
	switch isExpired := errors.Is(err, seqkv.ErrSnapshotExpired); {
	case isExpired && request.SnapshotID != "":
		// The version is still readable without the long snapshot if no commit has superseded it.
		e.snapshot.Store(nil)
		return e.scanPage(ctx, request, true)
	case isExpired && hasVersion && e.AllowInconsistent:
		return e.scanPage(ctx, request, false)
	case err == nil && !hasVersion:
		e.version.Store(response.ReadVersion)
	}
	return response, err
}

// attemptScan scans at most e.pageRows, and adapts those to the speed of the link.
func (e *exporter) attemptScan(ctx context.Context, request seqkv.ScanRequest) (*seqkv.ScanResponse, error) {
	pageRows, startTime := e.pageRows.Load(), time.Now()
	request.Limit = min(request.Limit, int(pageRows))
	response, err := e.db.Scan(ctx, request)
	if isSlow := time.Since(startTime) >= slowScanDuration; err != nil && isSlow {
		e.pageRows.CompareAndSwap(pageRows, max(pageRows/pageShrinkFactor, 1))
	} else if err == nil && !isSlow && request.Limit == int(pageRows) {
		e.pageRows.CompareAndSwap(pageRows, min(pageRows*2, seqkv.MaxScanRows))
	}
	return response, err
}

// scanRange gives the upper part of what remains to another goroutine whenever there are too few.
func (e *exporter) scanRange(ctx context.Context, keys seqkv.Range) error {
	defer e.scanCount.Add(-1)
	for {
		request := seqkv.ScanRequest{Start: keys.Start, End: keys.End, Limit: seqkv.MaxScanRows}
		response, err := e.scanPage(ctx, request, true)
		if err != nil {
			return err
		}
		p := page{response, make(chan []byte, 1)}
		go func() { p.text <- e.formatItems(p.Entries) }()
		select {
		case e.pages <- p:
		case <-ctx.Done():
			return ctx.Err()
		}
		keys.Start = response.ContinueKey
		if !response.More {
			return nil
		}
		if keys.End, err = e.shareRange(ctx, keys); err != nil {
			return err
		}
	}
}

// shareRange returns the end of the part of keys that is left to the caller.
func (e *exporter) shareRange(ctx context.Context, keys seqkv.Range) ([]byte, error) {
	if int(e.scanCount.Add(1)) > e.Concurrency {
		e.scanCount.Add(-1)
		return keys.End, nil
	}
	var middle []byte
	last, err := e.scanPage(ctx, seqkv.ScanRequest{Start: keys.Start, End: keys.End, Limit: 1, Reverse: true}, true)
	if err == nil && len(last.Entries) > 0 {
		middle = txn.FindMiddleKey(keys.Start, last.Entries[0].Key)
	}
	if middle == nil {
		e.scanCount.Add(-1)
		return keys.End, err
	}
	e.scans.Go(func() error { return e.scanRange(ctx, seqkv.Range{Start: middle, End: keys.End}) })
	return middle, nil
}

func (e *exporter) formatItems(items []seqkv.Item) (text []byte) {
	for _, item := range items {
		text = append(append(text, e.FormatItem(item)...), '\n')
	}
	return text
}
