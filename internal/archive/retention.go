package archive

import (
	"context"
	"log/slog"
	"time"

	"github.com/seqkv/seqkv/internal/wakeup"
)

// deletionRetryDelay follows a failure to delete, which may be a policy of the destination.
const deletionRetryDelay = 10 * time.Second

// maintainBases takes a base whenever one is due. Listings that fail or stall do not stop it.
func (a *Archiver) maintainBases(ctx context.Context) error {
	// lastEndTime is the end of the last known base, and at first the start of this function.
	lastEndTime, completionTime := a.cluster.Now(), time.Time{}
	for wakeup.Sleep(ctx, pollInterval) {
		current := a.inventory.Load()
		// An earlier listing lacks the base that was just taken.
		isCurrent := current != nil && current.startTime.After(completionTime)
		if isCurrent && current.base != nil {
			lastEndTime = current.base.End.Time
		}
		now := a.cluster.Now()
		if (!isCurrent || current.base != nil) && now-lastEndTime < a.config.BaseInterval.Microseconds() {
			continue
		}
		base := newManifest(*a.archived.Load(), now)
		if isCurrent && current.unfinished != nil &&
			(current.base == nil || current.unfinished.Directory > current.base.Directory) {
			base = current.unfinished
		}
		if err := retry(ctx, "take a base", func() error { return a.takeBase(ctx, base) }); err != nil {
			return err
		}
		lastEndTime, completionTime = base.End.Time, time.Now()
		wakeup.Notify(a.listingSignal)
	}
	return ctx.Err()
}

// enforceRetention deletes from the catalogs of trackInventory. That can take hours, so it delays no other task.
func (a *Archiver) enforceRetention(ctx context.Context) error {
	for {
		select {
		case c := <-a.catalogs:
			if err := a.deleteExpired(ctx, c); err != nil && ctx.Err() == nil {
				slog.Warn("cannot delete expired objects of the archive", "error", err)
				wakeup.Sleep(ctx, deletionRetryDelay)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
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
