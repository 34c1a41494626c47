package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
)

// ReadLog emits the batches of the cluster with clusterID that continue after without a gap, as far as the archive has
// them now. It skips a damaged segment if another covers it. emit may retain its argument.
func ReadLog(ctx context.Context, objects objectstore.Store, clusterID string, after Position, emit func(*pb.ChangeBatch) error) error {
	r, err := openRepository(ctx, objects)
	if err != nil {
		return err
	} else if r.clusterID != clusterID {
		return fmt.Errorf("the archive belongs to cluster %q, expected %q", r.clusterID, clusterID)
	}
	segments, err := r.listSegments(ctx, after.Sequence+1)
	if err != nil {
		return err
	}
	for len(segments) > 0 {
		chain, _ := (&catalog{segments: segments}).findChain(after)
		visitedCount := 0
		err := visitInOrder(ctx, chain, r.loadSegment, func(_ segment, batches []*pb.ChangeBatch) error {
			for _, batch := range batches {
				if next := getPositionAfter(batch); comparePositions(next, after) > 0 {
					if err := emit(batch); err != nil {
						return err
					}
					after = next
				}
			}
			visitedCount++
			return nil
		})
		if !errors.Is(err, ErrDamaged) {
			return err
		}
		segments = slices.DeleteFunc(segments, func(s segment) bool { return s == chain[visitedCount] })
	}
	return nil
}
