package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// HistoryQuery selects the transactions that changed Range, with commit times from Since through Until.
type HistoryQuery struct {
	Range txn.Range
	// Since and Until are Unix microseconds.
	Since, Until int64
}

var errPastUntil = errors.New("the log has passed the end of the query")

// ReadHistory passes visit each archived transaction that query selects, in version order, with only
// its changes in the range. It calls onStart first, with the position at which the log begins. It
// goes on past a gap or a damaged segment, and then returns an error that names the missing versions.
func ReadHistory(
	ctx context.Context, objects objectstore.Store, query HistoryQuery,
	onStart func(Position), visit func(*txn.Event) error,
) error {
	r, err := openRepository(ctx, mediaCheckingStore{objects})
	if err != nil {
		return err
	}
	c, err := r.loadCatalog(ctx)
	if err != nil {
		return err
	}
	position := c.head
	if len(c.bases) > 0 {
		position = c.bases[0].Start
	}
	for _, s := range c.segments {
		if comparePositions(s.start, position) < 0 {
			position = s.start
		}
	}
	onStart(position)
	segments := c.segments
	for ; len(segments) > 0 && segments[0].end.Time < query.Since; segments = segments[1:] {
		position = segments[0].end
	}
	var failure error
	skipTo := func(version uint64) {
		if version > position.Version {
			failure = errors.Join(failure,
				fmt.Errorf("%w: it lacks versions %d to %d", ErrDamaged, position.Version+1, version))
		}
	}
	load := func(ctx context.Context, s segment) ([]*pb.ChangeBatch, error) {
		batches, err := r.loadSegment(ctx, s)
		if errors.Is(err, ErrDamaged) {
			return nil, nil
		}
		return batches, err
	}
	// Ordered by their start, overlapping segments leave no gap that a later one would have filled.
	slices.SortStableFunc(segments, func(a, b segment) int { return comparePositions(a.start, b.start) })
	err = visitInOrder(ctx, segments, load, func(_ segment, batches []*pb.ChangeBatch) error {
		for _, batch := range batches {
			if comparePositions(getPositionAfter(batch), position) <= 0 {
				continue
			}
			skipTo(batch.FirstVersion - 1)
			position = getPositionAfter(batch)
			if batch.Time > query.Until {
				return errPastUntil
			} else if batch.Time < query.Since {
				continue
			}
			if err := visitChanges(batch, query.Range, visit); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errPastUntil) {
		return failure
	} else if err != nil {
		return err
	}
	skipTo(c.head.Version)
	return failure
}

func visitChanges(batch *pb.ChangeBatch, keyRange txn.Range, visit func(*txn.Event) error) error {
	var event txn.Event
	for _, encoded := range batch.Events {
		if err := event.Decode(encoded); err != nil {
			return err
		}
		// Below cluster version 5, an event is dated by the expiry clock.
		event.CommitTime, event.ExpiryClockLag = batch.Time, batch.GetExpiryClockLag()
		selected := event.Changes[:0]
		for _, change := range event.Changes {
			if clipped, isInRange := change.Clip(keyRange); isInRange {
				selected = append(selected, clipped)
			}
		}
		event.Changes = selected
		if len(selected) > 0 {
			if err := visit(&event); err != nil {
				return err
			}
		}
	}
	return nil
}
