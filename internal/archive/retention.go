package archive

import (
	"context"
	"log/slog"
	"slices"

	"github.com/seqkv/seqkv/internal/wakeup"
)

// maintainBases takes a base whenever one is due, and deletes what the retention period no longer needs.
func (a *Archiver) maintainBases(ctx context.Context) error {
	for {
		isTaken := false
		err := retry(ctx, "maintain the bases", func() (err error) {
			isTaken, err = a.takeBaseIfDue(ctx)
			return err
		})
		if err != nil {
			return err
		}
		if !isTaken && !wakeup.Sleep(ctx, min(maxMaintenanceInterval, a.config.BaseInterval/4, a.config.Retention/4)) {
			return ctx.Err()
		}
	}
}

func (a *Archiver) takeBaseIfDue(ctx context.Context) (isTaken bool, err error) {
	archived := *a.archived.Load()
	c, err := a.loadCatalog(ctx)
	if err != nil {
		return false, err
	}
	if c.damage != nil {
		slog.Error("the archive has a damaged base", "error", c.damage)
	}
	findNewest := func(bases []*manifest) *manifest {
		for _, base := range slices.Backward(bases) {
			if c.reaches(base, max(archived.Sequence, base.End.Sequence)) {
				return base
			}
		}
		return nil
	}
	newest := findNewest(c.bases)
	a.setHasBase(newest != nil)
	// A destination that refuses deletions must still get its bases.
	if err := a.deleteExpired(ctx, c); err != nil && ctx.Err() == nil {
		slog.Warn("cannot delete expired objects of the archive", "error", err)
	}
	if newest != nil && a.cluster.Now()-newest.End.Time < a.config.BaseInterval.Microseconds() {
		return false, nil
	}
	base := findNewest(c.unfinished)
	if base == nil || (newest != nil && base.Directory < newest.Directory) {
		base = newManifest(archived, a.cluster.Now())
	}
	return true, a.takeBase(ctx, base)
}

// deleteExpired keeps the last base that can restore the start of the retention period, and all that follows it.
func (a *Archiver) deleteExpired(ctx context.Context, c *catalog) error {
	var oldest *manifest
	for _, base := range c.bases {
		age := a.cluster.Now() - base.End.Time
		if age >= a.config.Retention.Microseconds() && c.reaches(base, base.End.Sequence) {
			oldest = base
		}
	}
	if oldest == nil {
		return nil
	}
	var names []string
	for directory, objects := range c.baseObjects {
		if directory < oldest.Directory {
			// The manifest sorts before the parts, so an interrupted deletion leaves no damaged base.
			names = append(names, objects...)
		}
	}
	for _, s := range c.segments {
		// The last segment tells a restarted archiver where to continue.
		if s.end.Sequence < oldest.Start.Sequence {
			names = append(names, s.getName())
		}
	}
	for _, name := range names {
		if err := a.objects.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
