package bulkload

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
)

// The record of an active load shows only that its rows were visible once. A process that finds such a record reports
// success only after it has read those rows from the cluster.

// maxComparedCells is the number of cells that are compared at a time. The reads compete with those of players.
const maxComparedCells = 4

// errRowsDiffer marks a difference between the cluster and a Source.
var errRowsDiffer = errors.New("the cluster has other rows")

// compareRows returns errRowsDiffer unless the cluster has exactly the keys and values of the source in ranges, which
// is at most one range. A row with a deadline may be absent.
func (s *Stager) compareRows(ctx context.Context, cluster *client.Client, ranges txn.RangeSet) error {
	advance, finish := progress.Start(s.options.Progress, "compare", s.source.countBytes(ranges), progress.Bytes)
	defer finish()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxComparedCells)
	for index, cell := range s.source.Cells {
		for _, keyRange := range ranges.Intersect(txn.RangeSet{s.source.GetCellRange(index, index+1)}) {
			group.Go(func() error {
				if err := groupContext.Err(); err != nil {
					return err
				}
				defer advance(int(cell.ByteCount))
				return s.compareRun(groupContext, cluster, &run{keyRange: keyRange, firstCell: index, endCell: index + 1})
			})
		}
	}
	return group.Wait()
}

func (s *Stager) compareRun(ctx context.Context, cluster *client.Client, r *run) error {
	cursor := &rowCursor{cluster: cluster, unread: r.keyRange}
	if err := s.source.readRun(ctx, r, func(expected *pb.Row) error {
		actual, err := cursor.peekRow(ctx)
		switch order := bytes.Compare(actual.GetKey(), expected.Key); {
		case err != nil:
			return err
		case actual != nil && order < 0:
			return newDifferenceError(actual.Key, "added")
		case order != 0 && expected.ExpireTime != 0:
			return nil
		case order != 0:
			return newDifferenceError(expected.Key, "deleted")
		case !bytes.Equal(actual.Value, expected.Value):
			return newDifferenceError(expected.Key, "changed")
		}
		cursor.rows = cursor.rows[1:]
		return nil
	}); err != nil {
		return err
	}
	actual, err := cursor.peekRow(ctx)
	if actual != nil {
		return newDifferenceError(actual.Key, "added")
	}
	return err
}

func newDifferenceError(key []byte, change string) error {
	return fmt.Errorf("%w now: key %.64q was %s", errRowsDiffer, key, change)
}

// rowCursor reads the rows of a range, each page from a fresh snapshot.
type rowCursor struct {
	cluster *client.Client
	// rows is the rest of the last page. unread follows it, unless isLastPage.
	rows       []*pb.Row
	unread     txn.Range
	isLastPage bool
}

// peekRow returns the first of c.rows, or nil at the end of the range.
func (c *rowCursor) peekRow(ctx context.Context) (*pb.Row, error) {
	if len(c.rows) == 0 && !c.isLastPage {
		if err := pollUntil(ctx, stallTimeout, func() (bool, error) { return false, c.readPage(ctx) }); err != nil {
			return nil, err
		}
	}
	if len(c.rows) == 0 {
		return nil, nil
	}
	return c.rows[0], nil
}

func (c *rowCursor) readPage(ctx context.Context) error {
	scan := &pb.ScanRange{Start: c.unread.Start, End: c.unread.End, Limit: txn.MaxScanRows}
	result, err := c.cluster.Read(ctx, &pb.ReadRequest{Scan: scan})
	if errors.Is(err, txn.ErrOverloaded) {
		return txn.ErrUnavailable.Withf("%v", err)
	} else if err != nil {
		return err
	}
	if c.rows, c.isLastPage = result.Rows, !result.More; len(c.rows) > 0 {
		c.unread.Start = append(bytes.Clone(c.rows[len(c.rows)-1].Key), 0)
		c.isLastPage = c.isLastPage || c.unread.IsEmpty()
	}
	return nil
}
