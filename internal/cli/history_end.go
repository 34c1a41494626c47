package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// archiveEndPollInterval separates the requests that wait for a running archiver.
const archiveEndPollInterval = 200 * time.Millisecond

var (
	errArchiveBehind      = errors.New("the archive has not reached the request yet")
	errPeriodAfterArchive = errors.New("the requested period extends beyond the end of the archive, so changes may be missing")
)

func describeArchiveEnd(page *txn.HistoryResponse) string {
	return fmt.Sprintf("the archived log ends at %s", archive.Position{Version: page.EndVersion, Time: page.EndTime})
}

// hasUpperBoundWithin reports whether the archive of page has every version that request can select.
func hasUpperBoundWithin(request txn.HistoryRequest, page *txn.HistoryResponse) bool {
	return (request.Until != 0 && request.Until <= page.EndTime) || (request.MaxVersion != 0 && request.MaxVersion <= page.EndVersion)
}

// getAwaitedTime returns the commit time that the archive of page must reach for the explicit bounds of request, or 0 if
// it has them. No commit after startTime is awaited.
func getAwaitedTime(request txn.HistoryRequest, page *txn.HistoryResponse, startTime int64) int64 {
	switch {
	case hasUpperBoundWithin(request, page):
		return 0
	case request.Until != 0 || request.MaxVersion != 0 || request.MinVersion > page.EndVersion:
		return min(cmp.Or(request.Until, startTime), startTime)
	case request.Since > page.EndTime:
		return min(request.Since, startTime)
	}
	return 0
}

// visitCurrentPages passes visit the pages of h.request, once an archive that is at most archive.MaxLag old has reached
// its bounds. isEndMissing reports that an older archive ends before one of them.
func (h *historyCommand) visitCurrentPages(
	ctx context.Context, source historySource, visit func(*txn.HistoryResponse) error,
) (isEndMissing bool, err error) {
	for startTime := h.wallClock().UnixMicro(); ; {
		// The time that the first page takes is no lag of the archive.
		isFirst, requestTime := true, h.wallClock()
		err = source.visitPages(ctx, h.request, func(page *txn.HistoryResponse) error {
			if isFirst {
				isFirst, isEndMissing = false, page.EndTime < getAwaitedTime(h.request, page, startTime)
				isOld := requestTime.Sub(time.UnixMicro(page.EndTime)) > archive.MaxLag
				if isEndMissing && !isOld {
					return errArchiveBehind
				}
				// A past --until is beyond the archive also if the local clock takes it for the future.
				if !hasUpperBoundWithin(h.request, page) && (isOld || h.request.Until != 0 || h.request.Since > page.EndTime) {
					fmt.Fprintln(h.stderr, describeArchiveEnd(page))
				}
			}
			return visit(page)
		})
		if !errors.Is(err, errArchiveBehind) {
			return isEndMissing, err
		} else if !wakeup.Sleep(ctx, archiveEndPollInterval) {
			return false, ctx.Err()
		}
	}
}
