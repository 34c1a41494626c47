package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// deletionRetryDelay follows a failure to delete, which may be a policy of the destination.
	deletionRetryDelay = 10 * time.Second
	// maxDeletionFailures in a row end one attempt to delete a base or the log.
	maxDeletionFailures = 100
	// minBucketRetention keeps an object until the PUTs of its first RequestLifetime have expired, so that an erasure
	// need not wait for those if the object exists. See rowWriteTracker.
	minBucketRetention = 2 * objectstore.RequestLifetime
)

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

// findOldestRetained returns the last base that can restore the start of the retention period, or nil.
func (a *Archiver) findOldestRetained(c *catalog) (oldest *manifest) {
	retention := a.config.Retention
	if objectstore.CanWriteLate(a.objects) {
		retention = max(retention, minBucketRetention)
	}
	var startVersion uint64
	for _, base := range c.bases {
		if startVersion = max(startVersion, base.Start.Version); base.Start.Version < startVersion {
			// A forced recovery has discarded its history.
			continue
		}
		age := a.cluster.Now() - base.End.Time
		if age >= retention.Microseconds() && c.reaches(base, base.End.Sequence) {
			oldest = base
		}
	}
	return oldest
}

// deleteExpired deletes what precedes the oldest retained base.
func (a *Archiver) deleteExpired(ctx context.Context, c *catalog) error {
	if isHeld, err := a.checkHolds(ctx); isHeld || err != nil {
		return err
	}
	oldest := a.findOldestRetained(c)
	if oldest == nil {
		return nil
	}
	// A destination that is full refuses this write until something is deleted.
	startErr := a.raiseStart(ctx, c, oldest.End.Version)
	failure := startErr
	// Manifests go first, so that an interrupted deletion leaves no damaged base, and no later restore selects one.
	var groups [][]string
	for directory, names := range c.baseObjects {
		if directory >= oldest.Directory {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(names), isManifest)
		if err := a.deleteObjects(ctx, names[:len(names)-len(others)]); err != nil {
			failure = cmp.Or(failure, err)
		} else {
			groups = append(groups, others)
		}
	}
	// A restore that has selected one of these bases since the first check wrote its hold before that.
	if isHeld, err := a.checkHolds(ctx); isHeld || err != nil {
		return errors.Join(failure, err)
	}
	var segmentNames, startNames []string
	for _, s := range c.segments {
		// The last segment tells a restarted archiver where to continue.
		if s.end.Sequence < oldest.Start.Sequence {
			segmentNames = append(segmentNames, s.getName())
		}
	}
	for _, version := range c.startVersions {
		if version < oldest.End.Version && startErr == nil {
			startNames = append(startNames, getStartName(version))
		}
	}
	for _, names := range append(groups, segmentNames, startNames) {
		failure = cmp.Or(failure, a.deleteObjects(ctx, names))
	}
	return failure
}

// deleteObjects continues after an object that it cannot delete, and returns the first error.
func (a *Archiver) deleteObjects(ctx context.Context, names []string) (failure error) {
	failureCount := 0
	for _, name := range names {
		if ctx.Err() != nil || failureCount == maxDeletionFailures {
			break
		} else if err := a.objects.Delete(ctx, name); err != nil {
			failure, failureCount = cmp.Or(failure, err), failureCount+1
		} else {
			failureCount = 0
		}
	}
	return cmp.Or(failure, ctx.Err())
}
