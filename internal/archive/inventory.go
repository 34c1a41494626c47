package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Objects can disappear, so the archiver lists the archive again and again, and in between probes the
// objects that a move or a lifecycle rule removes first. See journal/archive-readiness.md.

const (
	// The time between two listings is listingDelayPerObject for each object, within these limits. An S3
	// server thus gets about one request in 2 s, since a page has 1,000 names.
	minListingInterval    = 5 * time.Second
	maxListingInterval    = 10 * time.Minute
	listingDelayPerObject = 2 * time.Millisecond
	// earlierLogTimeout limits one attempt to rewrite log that precedes the newest base. The stores cannot tell whether they
	// still have it while one of them is down.
	earlierLogTimeout = 10 * time.Second
)

var (
	errNoBase     = errors.New("the archive has no complete base that its log continues")
	errObjectLost = errors.New("the archive has lost an object")
)

// inventory is the result of a listing.
type inventory struct {
	// startTime is when the listing began.
	startTime time.Time
	// base and unfinished are the newest of their kind that the log continues to the present, or nil.
	base, unfinished *manifest
	// probedNames are the marker and the oldest objects that base needs.
	probedNames []string
}

// checkRestorable returns nil if the last listing found everything that a restore of the present needs.
func (a *Archiver) checkRestorable() error {
	if err := a.listingError.Load(); err != nil {
		return *err
	} else if current := a.inventory.Load(); current == nil {
		return fmt.Errorf("%w, or is not listed yet", errNoBase)
	} else if current.base == nil {
		return errNoBase
	}
	return nil
}

// trackInventory lists the archive at intervals and after each base, and offers each catalog to deleteExpired.
func (a *Archiver) trackInventory(ctx context.Context) error {
	for damage := ""; ; {
		var c *catalog
		err := retry(ctx, "list the archive", func() (err error) {
			if c, err = a.updateInventory(ctx); err != nil {
				a.listingError.Store(new(fmt.Errorf("cannot check the archive: %w", err)))
			}
			return err
		})
		if err != nil {
			return err
		}
		if c.damage != nil && c.damage.Error() != damage {
			damage = c.damage.Error()
			slog.Error("the archive has a damaged base", "error", damage)
		}
		a.indexer.offerCatalog(c)
		select {
		case a.catalogs <- c:
		default:
		}
		interval := min(max(time.Duration(c.countObjects())*listingDelayPerObject, minListingInterval),
			maxListingInterval, a.config.BaseInterval/4, a.config.Retention/4)
		if wakeup.Wait(ctx, a.listingSignal, interval); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (a *Archiver) updateInventory(ctx context.Context) (*catalog, error) {
	next, archived := &inventory{startTime: time.Now()}, *a.archived.Load()
	if err := a.claimDestination(ctx); err != nil {
		return nil, err
	}
	c, err := a.loadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	next.base, next.unfinished = c.findNewest(c.bases, archived), c.findNewest(c.unfinished, archived)
	if next.base == nil && len(c.bases) > 0 {
		_, start := c.findChain(c.bases[len(c.bases)-1].Start)
		if err := a.rewriteMissingLog(ctx, c, start, archived.Sequence, func(Position) {}); err != nil {
			return nil, err
		}
	}
	if len(c.bases) > 0 && len(c.startVersions) == 0 {
		// A failure must not stop the retention, which frees a destination that is full.
		if err := a.raiseStart(ctx, c, c.getStartVersion()); err == nil {
			a.confirmStart(next.startTime)
		} else if ctx.Err() == nil {
			slog.Warn("will try again to record the start of the archive", "error", err)
		}
	}
	if err := a.checkEarlierVersions(ctx, c, next.base); err != nil {
		return nil, err
	}
	next.probedNames = []string{a.getMarkerName()}
	if base := next.base; base != nil {
		next.probedNames = append(next.probedNames, base.Parts[:min(len(base.Parts), 1)]...)
		next.probedNames = append(next.probedNames, base.name)
		if chain, _ := c.findChain(base.Start); len(chain) > 0 {
			next.probedNames = append(next.probedNames, chain[0].getName())
		}
	} else if a.hadBase {
		reportGap("a base or segment that it needs is missing", c.damage)
	}
	a.hadBase = next.base != nil
	a.inventory.Store(next)
	a.listingError.Store(nil)
	return c, nil
}

// findNewest returns the last of bases that the log continues through position, or nil.
func (c *catalog) findNewest(bases []*manifest, position Position) *manifest {
	for _, base := range slices.Backward(bases) {
		if _, end := c.findChain(base.Start); comparePositions(end, position) >= 0 && comparePositions(end, base.End) >= 0 {
			return base
		}
	}
	return nil
}

// checkEarlierVersions repairs or reports each new gap between the start of the archive and newest, which is the base
// that restores the present, or nil. It returns nil only if c is still current.
func (a *Archiver) checkEarlierVersions(ctx context.Context, c *catalog, newest *manifest) error {
	gaps, nextVersion := c.findListedGaps()
	for _, gap := range gaps {
		if oldest := a.findOldestRetained(c); oldest != nil {
			gap.first = max(gap.first, oldest.End.Version)
		}
		containsGap := func(known versionRange) bool { return known.first <= gap.first && gap.last <= known.last }
		if gap.first > gap.last || slices.ContainsFunc(a.knownGaps, containsGap) {
			continue
		} else if err := a.rewriteEarlierLog(ctx, c, gap); err != nil {
			return err
		}
		a.knownGaps = append(a.knownGaps, gap)
		gapCount.Inc()
		slog.Error("THE ARCHIVE HAS A GAP: some versions before its newest base cannot be restored",
			"first_version", gap.first, "last_version", gap.last, "cause", c.damage)
	}
	if newest == nil {
		// reportGap covers the gap that the next base will end.
		gaps = append(gaps, versionRange{nextVersion, math.MaxUint64})
	}
	a.knownGaps = gaps
	return nil
}

// rewriteEarlierLog is rewriteMissingLog for the log that ends at gap. An attempt that times out without progress counts as
// one whose batches the stores no longer have.
func (a *Archiver) rewriteEarlierLog(ctx context.Context, c *catalog, gap versionRange) error {
	for _, base := range slices.Backward(c.bases) {
		if _, start := c.findChain(base.Start); start.Version < gap.last {
			attemptContext, cancel := context.WithTimeout(ctx, earlierLogTimeout)
			hasProgress := false
			err := a.rewriteMissingLog(attemptContext, c, start, c.head.Sequence, func(Position) { hasProgress = true })
			cancel()
			if !hasProgress && errors.Is(err, context.DeadlineExceeded) {
				return ctx.Err()
			}
			return err
		}
	}
	return nil
}

// rewriteMissingLog fills the gap in the log of c that follows start. It returns nil only if c is still
// current, because there is no such gap or the stores no longer have its batches.
func (a *Archiver) rewriteMissingLog(
	ctx context.Context, c *catalog, start Position, archived uint64, onWritten func(Position),
) error {
	if start.Sequence < a.minRetainedSequence || start.Sequence >= archived {
		return nil
	}
	lastSequence := archived
	for _, s := range c.segments {
		if s.start.Sequence > start.Sequence {
			lastSequence = min(lastSequence, s.start.Sequence)
		}
	}
	missing := fmt.Errorf("the archive had lost batches %d to %d", start.Sequence+1, lastSequence)
	a.listingError.Store(&missing)
	err := a.archiveLog(ctx, start, lastSequence, onWritten)
	if errors.Is(err, txn.ErrHistoryTruncated) {
		a.minRetainedSequence = start.Sequence + 1
		return nil
	}
	return errors.Join(missing, err)
}

// probeObjects returns errObjectLost if one of the inventory's probedNames is gone.
func (a *Archiver) probeObjects(ctx context.Context) error {
	current := a.inventory.Load()
	if current == nil {
		return nil
	}
	for _, name := range current.probedNames {
		err := a.objects.CheckExists(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			// A newer inventory may have let deleteExpired remove the object.
			if a.inventory.CompareAndSwap(current, nil) {
				return fmt.Errorf("%w: %s", errObjectLost, name)
			}
			return nil
		} else if err != nil {
			return fmt.Errorf("probe %s: %w", name, err)
		}
	}
	return nil
}
