package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// A hold is an empty object that suspends the retention. Its owner renews it under a new name, and an archiver measures
// for how long it has seen a name, so no wall clock ends a renewed hold.

const (
	// holdPrefix is in a directory that exists, because an archiver could not list one that another user had created.
	// The second release accepts no other object than the marker in clusterDirectory.
	holdPrefix          = baseDirectory + "/hold-"
	holdRenewalInterval = time.Minute
	// holdTimeout ends the hold of a process that has died.
	holdTimeout = time.Hour
	// holdTimesName has the wall-clock time at which an archiver first saw each hold, for one that restarts. That still
	// observes a hold for minHoldObservation, in case the clocks differ.
	holdTimesName      = "holds"
	minHoldObservation = 5 * holdRenewalInterval
	// holdReleaseTimeout limits how long the deletion of a hold delays the exit of its owner.
	holdReleaseTimeout = 5 * time.Second
)

// SuspendRetention keeps archivers from deleting what a later PlanRestore selects, until release is called. It only logs
// a failure to write the hold, because a restore must work with read access alone.
func SuspendRetention(ctx context.Context, objects objectstore.Store) (release func(), err error) {
	if _, err := openRepository(ctx, objects); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var name string
	deleteHold := func() {
		if name == "" {
			return
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), holdReleaseTimeout)
		defer cancel()
		if err := objects.Delete(ctx, name); err != nil {
			slog.Warn("cannot delete a hold; an archiver will after its timeout", "timeout", holdTimeout, "error", err)
		}
	}
	renewHold := func() {
		nextName := holdPrefix + rand.Text()
		if err := objects.Put(ctx, nextName, nil); err == nil {
			deleteHold()
			name = nextName
		} else if ctx.Err() == nil {
			slog.Warn("cannot suspend the retention; stop any archiver that writes to this archive", "error", err)
		}
	}
	renewHold()
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for wakeup.Sleep(ctx, holdRenewalInterval) {
			renewHold()
		}
		deleteHold()
	})
	return func() { cancel(); renewal.Wait() }, nil
}

// checkHolds reports whether a restore suspends the retention, and deletes the holds that have timed out.
func (a *Archiver) checkHolds(ctx context.Context) (isHeld bool, err error) {
	names, err := a.objects.List(ctx, baseDirectory, holdPrefix)
	if err != nil {
		return false, err
	}
	if a.holdTimes == nil {
		a.holdTimes = a.loadHoldTimes(ctx)
	}
	holdTimes := map[string]time.Time{}
	for _, name := range names {
		if !strings.HasPrefix(name, holdPrefix) {
			continue
		}
		firstTime, isKnown := a.holdTimes[name]
		if !isKnown {
			firstTime = time.Now()
		}
		if holdTimes[name] = firstTime; time.Since(firstTime) < holdTimeout {
			isHeld = true
		} else if err := a.objects.Delete(ctx, name); err != nil && !errors.Is(err, context.Canceled) {
			slog.Warn("cannot delete a hold that has timed out", "name", name, "error", err)
		}
	}
	if isHeld && len(a.holdTimes) == 0 {
		slog.Info("a restore has suspended the retention")
	}
	if isHeld && !maps.Equal(holdTimes, a.holdTimes) {
		if err := a.putJSON(ctx, holdTimesName, holdTimes); err != nil && ctx.Err() == nil {
			slog.Warn("cannot record the age of the holds; a restart resets their timeout", "error", err)
		}
	}
	a.holdTimes = holdTimes
	return isHeld, nil
}

func (a *Archiver) loadHoldTimes(ctx context.Context) (holdTimes map[string]time.Time) {
	_ = a.getJSON(ctx, holdTimesName, &holdTimes)
	for name, firstTime := range holdTimes {
		holdTimes[name] = time.Now().Add(-min(max(time.Since(firstTime), 0), holdTimeout-minHoldObservation))
	}
	return holdTimes
}
