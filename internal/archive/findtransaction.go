package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

var errTransactionFound = errors.New("the transaction is found")

// FindTransaction returns the event of the transaction with id, or nil. The index has no IDs, so it reads the log from
// the time of id on. An ID that is dated ahead costs a second pass.
func (r *Reader) FindTransaction(ctx context.Context, clusterID string, id txn.ID, since, until int64) (*txn.Event, error) {
	q, err := r.openQuery(ctx, clusterID, true)
	if err != nil {
		return nil, err
	}
	var bounds [3]uint64
	for index, commitTime := range []int64{id.Time() - txn.MaxIDLead.Microseconds(), id.Time() - time.Second.Microseconds(), until} {
		minVersion, maxVersion, err := q.findVersionAt(ctx, min(max(commitTime, since-1), until))
		if bounds[index] = minVersion; err != nil {
			return nil, err
		} else if index == len(bounds)-1 {
			bounds[index] = maxVersion
		}
	}
	var found *txn.Event
	var failure error
	for remaining := slices.Concat(clipSpans(q.spans, bounds[1], bounds[2]), clipSpans(q.spans, bounds[0], bounds[1])); len(remaining) > 0; {
		var spans []span
		if spans, remaining, err = q.takeSegments(ctx, remaining); err != nil {
			return nil, err
		}
		err = visitLog(ctx, q, spans, func(ctx context.Context, s span, match **txn.Event) error {
			var event txn.Event
			return q.visitEvents(ctx, s, func(archived archivedEvent) (err error) {
				if err = archived.decodeInto(&event); event.ID == id {
					*match, err = archived.decodeCopy()
				}
				return err
			})
		}, func(_ span, match *txn.Event) error {
			if found = match; found != nil {
				return errTransactionFound
			}
			return nil
		}, func(gap span) error {
			failure = errors.Join(failure, NewGapError(gap.start.Version+1, gap.end.Version))
			return nil
		})
		if found != nil {
			return found, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, failure
}

// NewGapError returns the ErrDamaged for versions that the archive has lost.
func NewGapError(firstVersion, lastVersion uint64) error {
	return fmt.Errorf("%w: it lacks versions %d to %d", ErrDamaged, firstVersion, lastVersion)
}
