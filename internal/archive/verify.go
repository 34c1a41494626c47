package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
)

// VerifyEarlierVersions checks the objects that restore the versions from the start of the archive to the base of p,
// whose Target must be the end of the archive. The error names each range of versions that cannot be restored.
func (p *Plan) VerifyEarlierVersions(ctx context.Context, progressOutput io.Writer) error {
	advance, finish := progress.Start(progressOutput, "verify earlier versions", 0, "objects")
	defer finish()
	damage, readErr := p.catalog.damage, error(nil)
	gaps, _ := p.catalog.findGaps(func(base *manifest) (Position, bool) {
		if base == p.base || readErr != nil {
			return p.Target, true
		}
		end, isUsable, err := p.verifyEarlierBase(ctx, base, advance)
		if errors.Is(err, ErrDamaged) {
			damage = errors.Join(damage, err)
		} else {
			readErr = err
		}
		return end, isUsable
	})
	if readErr != nil || len(gaps) == 0 {
		return readErr
	}
	// The retention may have deleted objects meanwhile.
	current, err := p.repository.loadCatalog(ctx)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		if gap.first = max(gap.first, current.getStartVersion()); gap.first <= gap.last {
			err = errors.Join(err, fmt.Errorf("%w: it cannot restore %s", ErrDamaged, gap))
		}
	}
	if err != nil {
		return fmt.Errorf("%w\nit can restore the other versions through %s", errors.Join(damage, err), p.Target)
	}
	return nil
}

// verifyEarlierBase reads base, and its log until that joins the log of p. It returns the last position that they restore.
func (p *Plan) verifyEarlierBase(
	ctx context.Context, base *manifest, advance func(int),
) (end Position, isUsable bool, err error) {
	if err := visitInOrder(ctx, base.Parts, p.repository.loadPart, func(string, []*pb.Dump) error {
		advance(1)
		return nil
	}); err != nil {
		return Position{}, false, err
	}
	end, errJoined := base.Start, errors.New("the log of the plan is reached")
	err = p.repository.visitChain(ctx, p.catalog, base.Start, func(s segment, _ []*pb.ChangeBatch) error {
		advance(1)
		if end = s.end; comparePositions(end, p.base.Start) >= 0 {
			return errJoined
		}
		return nil
	})
	if errors.Is(err, errJoined) {
		return p.Target, true, nil
	}
	return end, true, err
}
