package standby

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// archiveTimeout is how long a standby waits for an archive that lacks its next batch, before it copies again. The archiver
// may be behind, or the bucket unreachable.
const archiveTimeout = time.Minute

var errOtherHistory = errors.New("the primary has started another history, so the standby must be a new cluster")

// outage measures for how long a position has had no continuation.
type outage struct {
	mutex    sync.Mutex
	sequence uint64
	start    time.Time
}

// measureDuration returns the time since the first of the consecutive calls with sequence.
func (o *outage) measureDuration(sequence uint64) time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.start.IsZero() || o.sequence != sequence {
		o.sequence, o.start = sequence, time.Now()
	}
	return time.Since(o.start)
}

// isSameHistory reports whether a primary with restoreTime and version continues standby. Each history begins with a restore.
func isSameHistory(standby *pb.State, restoreTime int64, version uint64) bool {
	return max(restoreTime, 1) == max(standby.RestoreTime, 1) && version >= standby.Version
}

// beginNewCopy returns an error unless the feed has ended with a cause that a new copy resolves. If the standby has promotable rows,
// they become its fallback.
func (f *follower) beginNewCopy(ctx context.Context, cause error) error {
	if !errors.Is(cause, txn.ErrHistoryTruncated) {
		return cause
	}
	primary, err := f.primary.FetchState(ctx)
	if err != nil {
		return err
	} else if !isSameHistory(f.writer.state, primary.RestoreTime, primary.Version) {
		// The standby may have the only copy of acknowledged commits.
		return txn.ErrHistoryTruncated.Withf("%w: %v", errOtherHistory, cause)
	} else if f.config.PrimaryArchive != nil && f.archiveOutage.measureDuration(f.getPosition().Sequence) < archiveTimeout {
		return txn.ErrHistoryTruncated.Withf("a new copy begins after %s: %v", archiveTimeout, cause)
	}
	isPromotable := store.HasPromotableRows(f.writer.state)
	slog.Warn("the standby copies the primary again", "version", f.writer.state.Version, "becomes_fallback", isPromotable, "cause", cause)
	batch := f.writer.newBatch()
	batch.Restore = &pb.Dump{RestoreTime: max(f.writer.state.RestoreTime, 1)}
	batch.Replicated.BeginsNewCopy, batch.Replicated.Copy = isPromotable, &pb.CopyProgress{}
	return f.writer.sendBatch(ctx, batch, nil)
}
