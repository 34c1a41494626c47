package bulkload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// partTimeout is how long the parts of a restore wait for each other without progress. Each checks its input first.
	partTimeout = time.Hour
	// partPollInterval separates two surveys of the other parts, each of which makes the stores write a checkpoint.
	partPollInterval = time.Second
)

// FingerprintError refuses a part of a restore, because the cluster has a load with the fingerprint Actual, or none.
type FingerprintError struct {
	error
	Actual []byte
}

func (e *FingerprintError) Unwrap() error { return e.error }

// JoinRestore waits until the first part of the restore of the source has begun staging, and then stages ranges.
func (s *Stager) JoinRestore(ctx context.Context, cluster *client.Client, ranges txn.RangeSet) error {
	var load *pb.BulkLoad
	// wasComplete says that the restore had ended when this process first saw it.
	wasComplete := false
	// checkLoad advances load, because a status may be outdated.
	checkLoad := func() error {
		status, err := cluster.GetStatus(ctx)
		state := status.GetState()
		switch actual := state.GetBulkLoad(); {
		case err != nil:
			return err
		case bytes.Equal(actual.GetFingerprint(), s.source.Fingerprint) && actual.Phase > load.GetPhase():
			load, wasComplete = actual, wasComplete || (load == nil && !state.Restoring)
		case load == nil && state.GetVersion() != 0:
			err = txn.ErrFenced.Withf("the first part restores other data; give all parts the same input and --until-version")
			if !state.Restoring {
				err = txn.ErrFenced.Withf("restore requires a new cluster, but this one is at version %d", state.Version)
			}
			return &FingerprintError{error: err, Actual: actual.GetFingerprint()}
		}
		return nil
	}
	hasWaited := false
	if err := pollEvery(ctx, s.pollInterval, partTimeout, func() (bool, error) {
		if err := checkLoad(); err != nil || load.GetPhase() >= pb.BulkLoad_PHASE_STAGING {
			return false, err
		} else if !hasWaited {
			hasWaited = true
			fmt.Fprintf(s.options.Progress, "%s: waiting for part 1\n", s.options.Description)
		}
		return false, txn.ErrUnavailable.Withf("part 1 has not begun the restore within %s", partTimeout)
	}); err != nil {
		return err
	}
	if wasComplete {
		err := s.compareRows(ctx, cluster, ranges)
		if errors.Is(err, errRowsDiffer) {
			return txn.ErrFenced.Withf("restore requires a new cluster; this data was restored here before, but %v", err)
		}
		return err
	}
	err := s.StageRanges(ctx, load, ranges, func() error {
		if err := checkLoad(); err != nil || load.Phase == pb.BulkLoad_PHASE_STAGING {
			return err
		}
		return errPhaseChanged
	})
	if load.Phase == pb.BulkLoad_PHASE_ACTIVE {
		return nil
	}
	return err
}

// WaitForAllParts returns once load may be activated. This process has staged ownRanges.
func (s *Stager) WaitForAllParts(ctx context.Context, load *pb.BulkLoad, ownRanges txn.RangeSet) error {
	allRanges := txn.RangeSet{s.source.GetRange()}
	otherRanges := allRanges.Subtract(ownRanges)
	if len(otherRanges) == 0 {
		// A copy may have been lost since then.
		if s.CheckAllParts(ctx, load) == nil {
			return nil
		}
		return s.StageRanges(ctx, load, ownRanges, func() error { return nil })
	}
	advance, finish := progress.Start(s.options.Progress, s.options.Description+" other parts", s.source.countBytes(otherRanges),
		progress.Bytes)
	defer finish()
	var doneBytes int64
	lastProgress, reminders := time.Now(), rate.Sometimes{Interval: reminderInterval}
	return pollEvery(ctx, max(s.pollInterval, partPollInterval), partTimeout, func() (bool, error) {
		current, err := s.takeSurvey(ctx, load.Number, allRanges)
		if err != nil {
			return false, err
		}
		newBytes := max(s.source.countBytes(current.getStagedRanges().Intersect(otherRanges))-doneBytes, 0)
		doneBytes += newBytes
		advance(int(newBytes))
		// A copy that was rebuilt has no staged rows.
		hasProgress, err := s.sendRuns(ctx, load, current.selectRanges(ownRanges).planRuns(s.source))
		if err != nil {
			return false, err
		} else if hasProgress = hasProgress || newBytes > 0; hasProgress {
			lastProgress = time.Now()
		}
		if err := current.selectRanges(otherRanges).checkMajority(); err != nil && time.Since(lastProgress) > minorityTimeout {
			reminders.Do(func() {
				fmt.Fprintf(s.options.Progress, "%s: waiting for other parts: %v; if they have ended, run them again\n",
					s.options.Description, err)
			})
		}
		if err = current.checkActivation(lastProgress); err != nil {
			err = txn.ErrUnavailable.Withf("a part is incomplete: %v", err)
		}
		return hasProgress, err
	})
}
