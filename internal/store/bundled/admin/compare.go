package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxPinAttempts limits the attempts to pin one snapshot in all copies of a shard.
	maxPinAttempts = 10
	// compareBurstBytes is the burst of the rate limit of CompareCopies.
	compareBurstBytes = 2 << 20
)

// Difference is a key whose rows differ between the copies of its shard, after the same batch.
type Difference struct {
	Key []byte
	// Rows has the row of each store in Names, or nil if that lacks the key.
	Names []string
	Rows  []*pb.Row
}

// ListOutdatedNames returns the stores whose row has a lower version than another. An absent row has no version, so it
// does not show whether its store skipped a put, or the others a delete.
func (d Difference) ListOutdatedNames() (names []string) {
	for index, row := range d.Rows {
		if row != nil && slices.ContainsFunc(d.Rows, func(other *pb.Row) bool { return other.GetVersion() > row.Version }) {
			names = append(names, d.Names[index])
		}
	}
	return names
}

// CompareCopies reads each member's own copy of each shard, and passes visit the keys that differ. It receives at most
// bytesPerSecond, unless that is 0. It returns an error if a member cannot send its copy.
func (o *Operator) CompareCopies(ctx context.Context, bytesPerSecond int64, visit func(Difference) error) (keyCount uint64, err error) {
	limiter := rate.NewLimiter(rate.Inf, compareBurstBytes)
	if bytesPerSecond > 0 {
		limiter.SetLimit(rate.Limit(bytesPerSecond))
	}
	// Shards may be split, merged and moved meanwhile.
	for start := []byte(nil); ; {
		copies, end, err := o.pinCopies(ctx, start)
		for attempt := 1; err != nil && attempt < maxPinAttempts && wakeup.Sleep(ctx, timing.MaxRetryDelay); attempt++ {
			copies, end, err = o.pinCopies(ctx, start)
		}
		if err != nil {
			return keyCount, err
		}
		count, err := compareRows(ctx, copies, limiter, visit)
		closeCopies(copies)
		if keyCount, start = keyCount+count, end; err != nil || len(end) == 0 {
			return keyCount, err
		}
	}
}

// copyReader reads the rows of one store's copy in key order.
type copyReader struct {
	name   string
	stream *transport.Stream
	// rows have been received and not compared. isComplete is set once no more follow.
	rows       []*pb.Row
	isComplete bool
}

func closeCopies(copies []*copyReader) {
	for _, reader := range copies {
		reader.stream.Close()
	}
}

func newCopyError(name string, start []byte, cause error) error {
	return txn.ErrUnavailable.Withf("cannot read the copy of store %q from key %.64q: %v", name, start, cause)
}

// pinCopies opens one snapshot in all copies of the keys from start to end, the end of their shard.
func (o *Operator) pinCopies(ctx context.Context, start []byte) (copies []*copyReader, end []byte, err error) {
	description, err := o.describeLatest(ctx)
	if err != nil {
		return nil, nil, err
	} else if description.Topology == nil {
		return nil, nil, membership.ErrNotInitialized
	}
	layout := description.Topology
	shard := layout.Shards[slices.IndexFunc(layout.Shards, func(shard *clusterpb.Shard) bool {
		return topology.GetRange(shard.Extent).Contains(start)
	})]
	request := &clusterpb.ExportRequest{Kind: clusterpb.ExportRequest_KIND_SNAPSHOT, Extent: shard.Extent.CloneVT()}
	request.Extent.Start = start
	names := shard.Placement.Members
	addresses := topology.GetAddresses(layout, names)
	for index, name := range names {
		own, err := NewOperator(o.endpoint, addresses[index:index+1]).describeFirst(ctx)
		if err == nil && own.Reports[0].Name != name {
			err = fmt.Errorf("store %q has its address", own.Reports[0].Name)
		}
		if err != nil {
			return nil, nil, newCopyError(name, start, err)
		}
		request.Sequence = max(request.Sequence, own.Reports[0].AppliedSequence)
	}
	for index, name := range names {
		stream, err := transport.OpenStream(ctx, o.endpoint, addresses[index], timing.LinkTimeout, transport.TypeExport, request)
		if err == nil {
			copies = append(copies, &copyReader{name: name, stream: stream})
			err = stream.Receive(&pb.Dump{}, timing.TransferTimeout)
		}
		if err != nil {
			closeCopies(copies)
			return nil, nil, newCopyError(name, start, err)
		}
	}
	return copies, shard.Extent.End, nil
}

// peekRow returns the next row without consuming it, or nil after the last.
func (r *copyReader) peekRow(ctx context.Context, limiter *rate.Limiter) (*pb.Row, error) {
	for len(r.rows) == 0 && !r.isComplete {
		dump := &pb.Dump{}
		if err := r.stream.Receive(dump, timing.TransferTimeout); err != nil {
			return nil, txn.ErrUnavailable.Withf("cannot read the copy of store %q: %v", r.name, err)
		}
		if err := limiter.WaitN(ctx, min(dump.SizeVT(), compareBurstBytes)); err != nil {
			return nil, txn.AsError(err)
		}
		// The outcomes follow the last row.
		r.rows, r.isComplete = dump.Rows, dump.Last || len(dump.Outcomes) > 0
	}
	if len(r.rows) == 0 {
		return nil, nil
	}
	return r.rows[0], nil
}

// compareRows merges the rows of copies, and returns the number of keys that any of them has.
func compareRows(ctx context.Context, copies []*copyReader, limiter *rate.Limiter, visit func(Difference) error) (keyCount uint64, err error) {
	names, rows := make([]string, len(copies)), make([]*pb.Row, len(copies))
	for index, reader := range copies {
		names[index] = reader.name
	}
	for ; ; keyCount++ {
		var first *pb.Row
		for index, reader := range copies {
			if rows[index], err = reader.peekRow(ctx, limiter); err != nil {
				return keyCount, err
			} else if row := rows[index]; row != nil && (first == nil || bytes.Compare(row.Key, first.Key) < 0) {
				first = row
			}
		}
		if first == nil {
			return keyCount, nil
		}
		for index, reader := range copies {
			if rows[index] != nil && bytes.Equal(rows[index].Key, first.Key) {
				reader.rows = reader.rows[1:]
			} else {
				rows[index] = nil
			}
		}
		if slices.ContainsFunc(rows, func(row *pb.Row) bool { return !first.EqualVT(row) }) {
			if err := visit(Difference{Key: first.Key, Names: names, Rows: slices.Clone(rows)}); err != nil {
				return keyCount, err
			}
		}
	}
}
