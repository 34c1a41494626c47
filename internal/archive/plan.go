package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
)

// RestorePoint selects a state. With neither field it is the last one in the archive.
type RestorePoint struct {
	Version *uint64
	// Time selects the last commit at or before it.
	Time *time.Time
}

// Plan is the objects that restore one state, all of which have been checked.
type Plan struct {
	ClusterID string
	// Target is the state that is restored.
	Target Position
	// Bulk, if set, lets the rows of the base bypass the log of the new cluster.
	Bulk *BulkTarget

	repository *repository
	base       *manifest
	// sections are the parts of base.
	sections []*section
	segments []segment
	// logBytes is the size of the changes after base.
	logBytes int64
	// part selects the sections that have been checked.
	part bulkload.Part
	// share is nil unless another base divides the keys among the parts.
	share   *partShare
	catalog *catalog
	// horizon is the time before which IDs had expired at Target.
	horizon int64
	// expiryClockLag is that at Target.
	expiryClockLag int64
}

// PlanRestore checks everything that point needs. It uses an older base if the nearest one is damaged.
// If none will do, the error names the last version that the archive can restore.
func PlanRestore(
	ctx context.Context, objects objectstore.Store, point RestorePoint, progressOutput io.Writer,
) (*Plan, error) {
	return PlanRestoreOfPart(ctx, objects, point, bulkload.Part{}, progressOutput)
}

// PlanRestoreOfPart is PlanRestore for a Plan.Bulk with part. It skips the objects of the base that only other parts need.
func PlanRestoreOfPart(
	ctx context.Context, objects objectstore.Store, point RestorePoint, part bulkload.Part, progressOutput io.Writer,
) (*Plan, error) {
	r, err := openRepository(ctx, mediaCheckingStore{objects})
	if err != nil {
		return nil, err
	}
	c, err := r.loadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return r.planRestore(ctx, c, point, part, nil, progressOutput)
}

func (r *repository) planRestore(
	ctx context.Context, c *catalog, point RestorePoint, part bulkload.Part, share *partShare, progressOutput io.Writer,
) (*Plan, error) {
	failure := c.damage
	var last, first *Position
	for _, base := range slices.Backward(c.bases) {
		if (point.Version != nil && *point.Version < base.End.Version) ||
			(point.Time != nil && point.Time.UnixMicro() < base.End.Time) {
			first = &base.End
			continue
		}
		plan := &Plan{ClusterID: r.clusterID, repository: r, base: base, catalog: c, part: part, share: share}
		if _, end := c.findChain(base.Start); last != nil && end.Version <= last.Version {
			continue
		}
		isRestorable, err := plan.verify(ctx, c, point, progressOutput)
		if err == nil {
			if failure != nil {
				slog.Warn("the restore point is intact, but the archive has a damaged base", "error", failure)
			}
			return plan, nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		failure = errors.Join(failure, err)
		if isRestorable && (last == nil || plan.Target.Version > last.Version) {
			last = &plan.Target
		}
	}
	switch {
	case last != nil:
		return nil, fmt.Errorf(
			"%w\nthe last version that it can restore up to that point is %d (%s); use --until-version %[2]d",
			failure, last.Version, time.UnixMicro(last.Time).UTC().Format(time.RFC3339Nano))
	case first != nil:
		return nil, errors.Join(failure, fmt.Errorf("the archive has no usable base before %s", first))
	default:
		return nil, errors.Join(failure,
			fmt.Errorf("%w: it has no usable base, and can restore no version", ErrDamaged))
	}
}

// selectParts sets p.sections, and returns the indexes of those that p.part needs. They are described only once they
// are checked, unless the base has summaries.
func (p *Plan) selectParts() (indexes []int) {
	hasSummaries := len(p.base.Summaries) == len(p.base.Parts) && p.part.Count > 1
	for index, name := range p.base.Parts {
		s := &section{loadChunks: func(ctx context.Context) ([][]byte, error) { return retryLoad(p.repository.loadRecords)(ctx, name) }}
		if p.sections = append(p.sections, s); hasSummaries {
			s.partSummary = p.base.Summaries[index]
		}
	}
	keys := p.listReadKeys()
	for index, s := range p.sections {
		if !hasSummaries || (s.HasOutcomes && p.part.Index == 0) || (s.RowBytes > 0 && keys.Overlaps(s.getRange())) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkPart reads the part of the base with index.
func (p *Plan) checkPart(ctx context.Context, index int, point RestorePoint) (*section, error) {
	checked := &section{}
	var timeErr error
	err := p.repository.getRecords(ctx, p.base.Parts[index], func(record []byte) error {
		rest, _, err := checked.addChunk(record)
		timeErr = cmp.Or(timeErr, point.checkLaggingTimes(p.base.ExpiryClockLag, rest.GetOutcomes()))
		return err
	})
	return checked, cmp.Or(err, timeErr)
}

// verify reads the base and its log up to point. After an error, isRestorable reports whether p.Target, the
// last state before the damage, can be restored.
func (p *Plan) verify(
	ctx context.Context, c *catalog, point RestorePoint, progressOutput io.Writer,
) (isRestorable bool, err error) {
	chain, _ := c.findChain(p.base.Start)
	indexes := p.selectParts()
	advance, finish := progress.Start(progressOutput, "verify", int64(len(indexes)+len(chain)), "objects")
	defer finish()
	checkPart := func(ctx context.Context, index int) (*section, error) { return p.checkPart(ctx, index, point) }
	err = visitInOrder(ctx, indexes, checkPart, func(index int, checked *section) error {
		// All parts must divide the keys alike, also if an erasure has removed rows since the summary.
		if advance(1); p.sections[index].RowBytes == 0 {
			p.sections[index].partSummary = checked.partSummary
		}
		p.sections[index].isUnsorted = checked.isUnsorted
		return nil
	})
	if err != nil {
		return false, err
	}
	p.Target, p.expiryClockLag = p.base.Start, *cmp.Or(p.base.ExpiryClockLag, new(int64))
	hasClusterTime := p.base.ExpiryClockLag != nil
	errReached := errors.New("restore point is reached")
	isReached := func() bool {
		if point == (RestorePoint{}) {
			// Batches after the last commit have outcomes and the lag of the expiry clock.
			return comparePositions(p.Target, c.head) >= 0
		}
		return point.Version != nil && p.Target.Version >= *point.Version
	}
	if !isReached() {
		err = p.repository.visitChain(ctx, c, p.base.Start, func(s segment, batches []*pb.ChangeBatch) error {
			advance(1)
			p.segments = append(p.segments, s)
			for _, batch := range batches {
				if batch.Sequence <= p.Target.Sequence {
					continue
				} else if point.Time != nil && batch.Time > point.Time.UnixMicro() &&
					p.Target.Version >= p.base.End.Version {
					return errReached
				} else if err := point.checkLaggingTimes(batch.ExpiryClockLag, batch.Outcomes); err != nil {
					return err
				}
				p.Target, p.horizon = getPositionAfter(batch), batch.Horizon
				p.expiryClockLag = batch.GetExpiryClockLag()
				for _, event := range batch.Events {
					p.logBytes += int64(len(event))
				}
				hasClusterTime = batch.ExpiryClockLag != nil
				if isReached() {
					p.Target.Version = *cmp.Or(point.Version, &batch.LastVersion)
					return errReached
				}
			}
			return nil
		})
	}
	isIdle := err == nil && point.Time != nil && comparePositions(p.Target, c.head) >= 0 &&
		point.Time.UnixMicro() <= c.head.Time
	if isReached() || isIdle || errors.Is(err, errReached) {
		if point.Time != nil && !hasClusterTime {
			return true, errUnknownLag
		}
		return true, nil
	} else if err == nil {
		err = fmt.Errorf("%w: its log ends or has a gap after batch %d, before the restore point",
			ErrDamaged, p.Target.Sequence)
	}
	return p.Target.Version >= p.base.End.Version, err
}

// visitChain passes visit the segments that continue start. It removes a damaged one from c, and continues if
// other segments have its batches.
func (r *repository) visitChain(
	ctx context.Context, c *catalog, start Position, visit func(segment, []*pb.ChangeBatch) error,
) error {
	chain, _ := c.findChain(start)
	var damage error
	for damagedEnd := uint64(0); ; {
		var visitErr error
		err := visitInOrder(ctx, chain, r.loadSegment, func(s segment, batches []*pb.ChangeBatch) error {
			start, chain, visitErr = s.end, chain[1:], visit(s, batches)
			return visitErr
		})
		if err == nil && start.Sequence < damagedEnd {
			return damage
		} else if visitErr != nil || !errors.Is(err, ErrDamaged) {
			return err
		}
		slog.Warn("the archive has a damaged segment", "error", err)
		damage, damagedEnd = err, max(damagedEnd, chain[0].end.Sequence)
		c.segments = slices.DeleteFunc(c.segments, func(s segment) bool { return s == chain[0] })
		chain, _ = c.findChain(start)
	}
}
